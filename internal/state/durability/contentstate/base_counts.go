package contentstate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// progressPathCount is the number of paths between two reports of AddBaseCounts.
const progressPathCount = 1 << 16

// AddBaseCounts adds to the counts of snapshots, which ascend by ID, the files that they carry over from the base.
// It reads the whole tree, unless the collection has no base or the first of snapshots scanned all of it.
func AddBaseCounts(
	reader kv.Reader, collectionID uint64, snapshots []*pb.Snapshot, reportProgress func() error,
) (err error) {
	if end := slices.IndexFunc(snapshots, func(snapshot *pb.Snapshot) bool { return len(snapshot.Path) == 0 }); end >= 0 {
		snapshots = snapshots[:end]
	}
	tree, err := NewTreeReader(reader, collectionID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tree.Close()) }()
	if len(snapshots) == 0 || !tree.State.HasBase {
		return nil
	}
	base, err := NewBaseReader(reader, tree, snapshots[0], 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, base.Close()) }()
	for _, snapshot := range snapshots {
		snapshot.Counts = cmp.Or(snapshot.Counts, &pb.TreeCounts{})
	}
	path, found := base.SeekPath(nil)
	for pathCount := 1; found && err == nil; pathCount++ {
		path = bytes.Clone(path)
		if err = base.countPath(path, snapshots); err == nil && pathCount%progressPathCount == 0 {
			err = reportProgress()
		}
		path, found = base.SeekPath(names.AppendSuccessor(nil, path))
	}
	return err
}

func (r *BaseReader) countPath(path []byte, snapshots []*pb.Snapshot) error {
	latest, err := r.findVersion(path)
	if err != nil || !latest.isFile() {
		return err
	}
	for _, snapshot := range snapshots {
		_, entryStageID, err := r.tree.FindEntry(path, snapshot.StageId)
		if err != nil || entryStageID != 0 || !latest.isShownBy(snapshot.StageId) {
			return err
		}
		snapshot.Counts.FileCount++
		snapshot.Counts.TotalBytes += int64(latest.record.File.Size)
	}
	return nil
}
