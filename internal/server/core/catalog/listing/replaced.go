package listing

import (
	"errors"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// An original that was overwritten and then deleted may have been shredded, or redacted. So its archived version stays listed for
// the readers of snapshots, who may read it in either case. Another reader gets no entry, but a mirror that has it keeps it.

const maxPageFingerprintCount = MaxPageBytes / 8

// includesReplaced reports whether q lists the entries with pb.Entry.is_replaced.
func (q *Query) includesReplaced(resolved *view.Resolution) bool {
	return q.isForReader && resolved.ReadsSnapshots() && !q.SelectsSnapshot() && !q.IncludeVersions && !q.isForProtect
}

// refuseReplacedEntries is for a client that would restore them as current. They stay listed, so that its mirror keeps them.
func refuseReplacedEntries(entries []*pb.Entry) {
	for _, entry := range entries {
		if entry.IsReplaced && entry.Failure == nil {
			entry.Failure = view.NewRefusal(errcode.Denied, "it is archived, but its original was overwritten before its deletion, "+
				"and a restore would share the earlier content again; fetch it with --snapshot 0, or upgrade the client")
		}
	}
}

// setArchivedMtime sets pb.Entry.archived_mtime_ns of an entry at the path that Seek found.
func (j *joinCursor) setArchivedMtime(entry *pb.Entry) error {
	if !j.query.isForMirror() {
		return nil
	}
	entry.ArchivedMtimeNs = j.firstMtimes.FindMtime(j.path, entry.File.Hash)
	if entry.ArchivedMtimeNs != nil || !entry.IsArchived || j.entries == nil || j.items == nil && j.isArchiveOnly {
		return nil
	}
	file, err := j.entries.FindArchivedVersion(j.path, entry.File.Hash)
	if file != nil && file.MtimeNs != entry.File.MtimeNs {
		entry.ArchivedMtimeNs = &file.MtimeNs
	}
	return err
}

// listReplacedFingerprints returns pb.FetchPage.replaced_fingerprints for page, which follows q.StartAfter. A project has all in
// its last page, so that its rules are loaded once.
func (q *Query) listReplacedFingerprints(core *view.Core, resolved *view.Resolution, page *Page) (fingerprints []uint64, _ error) {
	if !q.isForMirror() || q.includesReplaced(resolved) || resolved.Tag != nil || resolved.Project != nil && page.IsFull {
		return nil, nil
	}
	loadRules := sync.OnceValues(func() (*sharing.ProjectRules, error) {
		return sharing.LoadProjectRules(core.Replica.GetReader(raftgroup.Access), resolved.Project)
	})
	for _, collection := range resolved.SelectCollections(q.Path) {
		cursor, err := archived.NewCursor(core.GetShardReader(collection), core.Replica.GetReader(raftgroup.Durability), collection)
		if err != nil {
			return nil, err
		}
		firstMtimes, err := index.NewFirstMtimeCursor(core.GetShardReader(collection), collection.Id)
		if err != nil {
			return nil, errors.Join(err, cursor.Close())
		}
		addFingerprint := func(file *pb.FileVersion) {
			path := resolved.ToNamePath(collection, file.Path)
			fingerprints = append(fingerprints, content.GetVersionFingerprint(path, file.MtimeNs))
			if mtimeNanos := firstMtimes.FindMtime(file.Path, file.Hash); mtimeNanos != nil && *mtimeNanos != file.MtimeNs {
				fingerprints = append(fingerprints, content.GetVersionFingerprint(path, *mtimeNanos))
			}
		}
		if resolved.Project == nil {
			start, _ := getStart(resolved, collection, q.StartAfter)
			var end []byte
			if page.IsFull {
				end = names.AppendSuccessor(nil, page.ResumeAfter)
			}
			err = cursor.ScanReplaced(q.Path, start, end, addFingerprint)
		} else if cursor.HasRecords() {
			var rules *sharing.ProjectRules
			if rules, err = loadRules(); err == nil {
				err = scanReplacedItems(cursor, resolved, rules.GetPathRules(collection.Id), resolved.ToCollectionPath(q.Path), addFingerprint)
			}
		}
		if err = errors.Join(err, cursor.Close(), firstMtimes.Close()); err != nil {
			return nil, err
		}
	}
	return fingerprints, nil
}

// scanReplacedItems visits the replaced versions within scope that an update would add to a project if they were current.
func scanReplacedItems(cursor *archived.Cursor, resolved *view.Resolution, rules sharing.PathRules, scope []byte, visit func(*pb.FileVersion)) error {
	for _, root := range slices.Concat(rules.ListRoots(pb.PathRuleKind_PATH_RULE_KIND_MIRRORED), rules.ListRoots(pb.PathRuleKind_PATH_RULE_KIND_NAMED)) {
		subtree := []byte(root)
		if names.IsWithin(scope, subtree) {
			subtree = scope
		} else if !names.IsWithin(subtree, scope) {
			continue
		}
		err := cursor.ScanReplaced(subtree, nil, nil, func(file *pb.FileVersion) {
			if (rules.IsMirrored(file.Path) || rules.IsNamed(file.Path)) && !resolved.Visibility.IsWithdrawn(file.CollectionId, file.Path) {
				visit(file)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
