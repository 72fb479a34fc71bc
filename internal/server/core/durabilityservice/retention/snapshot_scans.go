package retention

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// scanPages calls scanPage with a new view and its own last result, until that is done. finishPage runs without a view.
func (s *Service) scanPages(
	scanPage func(view kv.Reader, start []byte) (next []byte, isDone bool, _ error), finishPage func() error,
) (err error) {
	for start, isDone := []byte(nil), false; !isDone && err == nil; {
		view := s.replica.OpenView(raftgroup.Durability)
		start, isDone, err = scanPage(view, start)
		if view.Close(); err == nil {
			err = finishPage()
		}
	}
	return err
}

// listFallbackSnapshots returns pb.PruneRules.kept_snapshot_ids. The index keeps the entries of a failed disk or an
// unreadable directory, so the copy of a missing file may be all that is left of it. For a missing or unstable file it
// selects the last snapshot with a readable copy, and the last with a saved one.
func (s *Service) listFallbackSnapshots(collectionID uint64, reportProgress func() error) ([]uint64, error) {
	snapshots, err := contentstate.ListSnapshots(s.replica.GetReader(raftgroup.Durability), collectionID)
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *pb.Snapshot) bool { return snapshot.DeleteAfterNs != 0 })
	if err != nil || len(snapshots) < 2 || s.replica.GetVersion(raftgroup.Durability) < version.V5 {
		return nil, err
	}
	last := snapshots[len(snapshots)-1]
	if last.Counts.GetMissingCount() == 0 && len(last.Counts.GetUnstableCounts()) == 0 {
		return nil, nil
	}
	isKept := map[uint64]bool{}
	err = s.scanPages(func(view kv.Reader, start []byte) ([]byte, bool, error) {
		tree, err := contentstate.NewTreeReader(view, collectionID)
		if err != nil {
			return nil, false, err
		}
		next, isDone, err := local.ScanTreePage(tree, start, false, func(path []byte) (bool, error) {
			return true, addFallbackSnapshots(tree, path, snapshots, isKept)
		})
		return next, isDone, errors.Join(err, tree.Close())
	}, reportProgress)
	return slices.Sorted(maps.Keys(isKept)), err
}

// addFallbackSnapshots sets isKept for the snapshots that path needs if the last of snapshots has it as missing or unstable.
func addFallbackSnapshots(tree *contentstate.TreeReader, path []byte, snapshots []*pb.Snapshot, isKept map[uint64]bool) error {
	lastStageID := snapshots[len(snapshots)-1].StageId
	entry, _, err := tree.FindEntry(path, lastStageID)
	needsFallback := entry.IsUnstable()
	if err == nil && entry.IsMissing() {
		needsFallback, err = tree.IsMissingFile(path, lastStageID)
	}
	if err != nil || !needsFallback {
		return err
	}
	path = bytes.Clone(path)
	restorable, restorableErr := tree.FindRestorableSnapshot(path, snapshots)
	saved, savedErr := tree.FindSavedSnapshot(path, snapshots)
	for _, snapshot := range []*pb.Snapshot{restorable, saved} {
		if snapshot != nil {
			isKept[snapshot.Id] = true
		}
	}
	return errors.Join(restorableErr, savedErr)
}

// countLostFiles returns pb.SnapshotPage.lost_file_counts. It reads the collection only while a copy can be lost.
func (s *Service) countLostFiles(collectionID uint64, snapshots []*pb.Snapshot, reportProgress func() error) (map[uint64]uint64, error) {
	table, err := keyspace.LoadSiteTable(s.replica.GetReader(raftgroup.Durability))
	if err != nil || len(snapshots) == 0 || !contentstate.CanHaveUnreadableCopies(table) {
		return nil, err
	}
	countsByID := map[uint64]uint64{}
	return countsByID, s.scanPages(func(view kv.Reader, start []byte) ([]byte, bool, error) {
		counter, err := contentstate.NewLossCounter(view, collectionID)
		if err != nil {
			return nil, false, err
		}
		next, isDone, err := local.ScanTreePage(counter.TreeReader, start, false, func(path []byte) (bool, error) {
			return true, counter.CountPath(path)
		})
		counter.AddCounts(snapshots, countsByID)
		return next, isDone, errors.Join(err, counter.Close())
	}, reportProgress)
}
