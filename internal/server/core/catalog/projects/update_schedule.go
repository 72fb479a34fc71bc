package projects

import (
	"bytes"
	"context"
	"math"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// scheduledUpdate restricts the update of a schedule to the saved versions of one collection's last snapshot. The index still
// selects the paths, so that a file which was deleted or excluded during the run is not added.
type scheduledUpdate struct {
	job  *pb.Job
	tree *contentstate.TreeReader
	// lastSnapshot has at most one element.
	lastSnapshot []*pb.Snapshot
	// isJobCollection is false for the other collections of the schedule's creator.
	isJobCollection bool
	// findFirstVersionOfRun returns the least version of the project that was created after the start of the run.
	findFirstVersionOfRun func() (uint64, error)
	duplicates            duplicateCounts
}

// openScheduledUpdate sets s.schedule, whose tree closeSources closes.
func (s *itemSource) openScheduledUpdate() error {
	job, err := jobstate.GetJob(s.archive, s.message.JobCollectionId, s.message.JobId)
	if err != nil {
		return err
	}
	snapshots, err := contentstate.ListSnapshots(s.archive, s.collection.Id)
	if err != nil {
		return err
	}
	duplicates, err := sharing.GetItemDuplicates(s.Replica.GetReader(raftgroup.Access), s.resolved.Project.Id, s.collection.Id)
	if err != nil {
		return err
	}
	tree, err := contentstate.NewTreeReader(s.archive, s.collection.Id)
	if err != nil {
		return err
	}
	s.schedule = &scheduledUpdate{
		job: job, tree: tree, lastSnapshot: snapshots[max(0, len(snapshots)-1):], isJobCollection: job.Options.CollectionId == s.collection.Id,
		duplicates: duplicateCounts{recorded: duplicates, current: map[uint64]uint32{}, currentPairs: map[uint64]bool{}},
		findFirstVersionOfRun: once.NewValues(func() (uint64, error) {
			return findFirstVersionSince(s.Replica.GetReader(raftgroup.Access), s.resolved.Project, job.CurrentRun.GetStartNs())
		}),
	}
	return nil
}

// findFirstVersionSince returns math.MaxUint64 if project has not changed since unixNanos.
func findFirstVersionSince(access kv.Reader, project *pb.Project, unixNanos int64) (uint64, error) {
	firstVersion := uint64(math.MaxUint64)
	err := sharing.ScanHistory(access, project.Id, func(record *pb.AuditRecord) error {
		if record.TimeNs >= unixNanos && record.ProjectVersion != 0 {
			firstVersion = min(firstVersion, record.ProjectVersion)
		}
		return nil
	})
	return firstVersion, err
}

func (u *scheduledUpdate) coversPath(path []byte) bool {
	return u.isJobCollection && names.IsWithin(path, u.job.Options.Path)
}

// findSavedVersion returns the last snapshot's version at the path of file, or nil if it has none with a usable copy.
func (u *scheduledUpdate) findSavedVersion(file *pb.FileVersion) (*pb.FileVersion, error) {
	snapshot, err := u.tree.FindSavedSnapshot(file.Path, u.lastSnapshot)
	if snapshot == nil || err != nil {
		return nil, err
	}
	entry, _, err := u.tree.FindEntry(file.Path, snapshot.StageId)
	if err != nil {
		return nil, err
	}
	saved := &pb.FileVersion{CollectionId: file.CollectionId, Path: file.Path}
	_, err = contentstate.TreeEntry(bytes.Clone(entry)).Decode(saved)
	return saved, err
}

// selectVersion returns current, the run's version in its place, or nil to keep old, which may be zero.
func (u *scheduledUpdate) selectVersion(current *pb.FileVersion, old leaf) (*pb.FileVersion, error) {
	saved, err := u.findSavedVersion(current)
	switch {
	case saved == nil || err != nil:
		return nil, err
	case isSameVersion(saved, current):
		return current, nil
	case saved.Type.IsDirectory() != current.Type.IsDirectory():
		return nil, nil
	case !u.coversPath(current.Path):
		// The snapshot may be older than old. The target of a link is saved with the run, but may have been touched since.
		if saved.Type == current.Type && bytes.Equal(saved.Hash, current.Hash) {
			return current, nil
		}
		return nil, nil
	}
	// The owner may have pinned a later version during the run.
	if firstVersion, err := u.findFirstVersionOfRun(); err != nil || old.itemVersion >= firstVersion {
		return nil, err
	}
	return saved, nil
}

// pinCurrentVersion is pinVersion for an entry of the index. If a schedule has not saved that, it stages the run's version, or
// keeps or drops old, and returns false.
func (m *itemMerge) pinCurrentVersion(ctx context.Context, current *pb.FileVersion, old leaf) (isNew bool, _ error) {
	if m.schedule == nil || old.file != nil && isSameVersion(current, old.file) {
		return m.pinVersion(ctx, current, old)
	}
	selected, err := m.schedule.selectVersion(current, old)
	m.mayWithholdEntries = m.mayWithholdEntries || selected != current
	switch {
	case err != nil:
		return false, err
	case selected == current:
		return m.pinVersion(ctx, current, old)
	case selected != nil:
		if isNew, err = m.pinVersion(ctx, selected, old); err != nil || !isNew {
			return false, err
		}
		if err := m.finishRun(ctx); err != nil {
			return false, err
		}
		return false, m.stage.addFile(ctx, m.collection, selected)
	}
	if !current.Type.IsDirectory() && !m.schedule.coversPath(current.Path) {
		m.Progress.AddWarning(m.getProjectPath(current.Path),
			"not updated, because this version is in no snapshot and outside the schedule's path: protect it")
	}
	if old.file == nil {
		return false, nil
	}
	if isReplacedByOtherKind(old.file, current) {
		m.schedule.duplicates.retainCount(old.file.Path)
		if isDeferred, err := m.defersDeletion(ctx, old.file); err != nil {
			return false, err
		} else if !isDeferred {
			return false, m.dropItem(ctx, old)
		}
	}
	return false, m.keepItem(ctx, old)
}

// isReplacedByOtherKind reports whether exactly one of item, which may be nil, and entry is a directory. The item was then deleted or renamed.
func isReplacedByOtherKind(item, entry *pb.FileVersion) bool {
	return item != nil && item.Type.IsDirectory() != entry.Type.IsDirectory()
}
