package listing

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// An original that was overwritten and then deleted may have been shredded, or redacted. So its archived version stays listed for
// the readers of snapshots, who may read it in either case. Another reader gets no entry, but a mirror that has it keeps it.

const maxPageFingerprintCount = MaxPageBytes / 8

// includesReplaced reports whether q lists the entries with pb.Entry.is_replaced.
func (q *Query) includesReplaced(resolved *view.Resolution) bool {
	return q.isForReader && resolved.ReadsSnapshots() && !q.SelectsSnapshot() && !q.IncludeVersions && !q.isForProtect
}

// listReplacedFingerprints returns pb.FetchPage.replaced_fingerprints for page, which follows q.StartAfter.
func (q *Query) listReplacedFingerprints(core *view.Core, resolved *view.Resolution, page *Page) (fingerprints []uint64, _ error) {
	if resolved.Project != nil || !q.isForMirror() || q.includesReplaced(resolved) {
		return nil, nil
	}
	collection := resolved.Collection
	cursor, err := archived.NewCursor(core.GetShardReader(collection), core.Replica.GetReader(raftgroup.Durability), collection)
	if err != nil {
		return nil, err
	}
	start, _ := getStart(resolved, collection, q.StartAfter)
	var end []byte
	if page.IsFull {
		end = names.AppendSuccessor(nil, page.ResumeAfter)
	}
	err = cursor.ScanReplaced(q.Path, start, end, func(file *pb.FileVersion) {
		fingerprints = append(fingerprints, content.GetVersionFingerprint(file.Path, file.MtimeNs))
	})
	return fingerprints, errors.Join(err, cursor.Close())
}
