package retention

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// prunedPath has a copy that loses its last snapshot to the prune.
type prunedPath struct {
	copies []contentstate.PrunedCopy
	// keptStates are those of the copies that do not depend on the pruned snapshots.
	keptStates []copystate.State
	// isMissing is set if the last snapshot could not read the file, so its index entry proves no original.
	isMissing bool
}

// effectCounter computes the pb.PruneEffect of each snapshot of one prune.
type effectCounter struct {
	*Service
	collection *pb.Collection
	pruned     []*pb.Snapshot
	// effects is by snapshot ID.
	effects map[uint64]*pb.PruneEffect
}

// sendPruneEffects also sends an empty page for each page of paths, which shows progress.
func (s *Service) sendPruneEffects(
	ctx context.Context, collection *pb.Collection, pruned []*pb.Snapshot, send func(*pb.SnapshotPage) error,
) error {
	if len(pruned) == 0 {
		return nil
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.GetIndexID(collection.Shard)); err != nil {
		return err
	}
	c := &effectCounter{Service: s, collection: collection, pruned: pruned, effects: map[uint64]*pb.PruneEffect{}}
	for _, snapshot := range pruned {
		c.effects[snapshot.Id] = &pb.PruneEffect{SnapshotId: snapshot.Id, PinnedFileCounts: map[string]uint64{}}
	}
	for start, isDone := []byte(nil), false; !isDone; {
		var paths []prunedPath
		var err error
		if paths, start, isDone, err = c.listPrunedPaths(start); err == nil {
			err = c.countPaths(ctx, paths)
		}
		if err == nil {
			err = send(&pb.SnapshotPage{})
		}
		if err != nil {
			return err
		}
	}
	for _, snapshot := range pruned {
		if err := send(&pb.SnapshotPage{PruneEffects: []*pb.PruneEffect{c.effects[snapshot.Id]}}); err != nil {
			return err
		}
	}
	return nil
}

// listPrunedPaths reads one page of the paths from start on.
func (c *effectCounter) listPrunedPaths(start []byte) (paths []prunedPath, next []byte, isDone bool, _ error) {
	view := c.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	forecast, err := contentstate.NewPruneForecast(view, c.collection.Id, c.pruned)
	if err != nil {
		return nil, nil, false, err
	}
	next, isDone, err = local.ScanTreePage(forecast.TreeReader, start, false, func(path []byte) (bool, error) {
		copies, keptStates, err := forecast.ListPrunedCopies(path)
		if err == nil && slices.ContainsFunc(copies, func(pruned contentstate.PrunedCopy) bool { return pruned.SnapshotID != 0 }) {
			var isMissing bool
			isMissing, err = forecast.IsMissingFile(path, forecast.State.LastStageId)
			paths = append(paths, prunedPath{copies, keptStates, isMissing})
		}
		return true, err
	})
	return paths, next, isDone, errors.Join(err, forecast.Close())
}

func (c *effectCounter) countPaths(ctx context.Context, paths []prunedPath) (err error) {
	var files []*pb.FileVersion
	for _, path := range paths {
		for _, pruned := range path.copies {
			files = append(files, pruned.File)
		}
	}
	projectsByFile, err := c.findPinningProjects(ctx, files)
	if err != nil {
		return err
	}
	entries, err := index.NewEntryCursor(c.replica.GetReader(raftgroup.GetIndexID(c.collection.Shard)), c.collection.Id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	holds := contentstate.NewHoldFinder(c.replica.GetReader(raftgroup.Durability))
	for _, path := range paths {
		if err := c.countPath(path, projectsByFile, entries, holds); err != nil {
			return err
		}
	}
	return nil
}

func (c *effectCounter) countPath(
	path prunedPath, projectsByFile map[*pb.FileVersion][]string, entries *index.EntryCursor, holds *contentstate.HoldFinder,
) error {
	currentHash, err := entries.FindHash(path.copies[0].File.Path)
	if err != nil {
		return err
	}
	hasOriginal := !c.collection.Unpublished && !path.isMissing && len(currentHash) > 0
	keptStates, isOriginalPruned, lastSnapshotID := path.keptStates, false, uint64(0)
	for _, pruned := range path.copies {
		projectNames, err := holds.ListHolders(pruned.File)
		if err != nil {
			return err
		}
		projectNames = slices.Compact(slices.Sorted(slices.Values(append(projectNames, projectsByFile[pruned.File]...))))
		for _, name := range projectNames {
			if pruned.SnapshotID != 0 {
				c.effects[pruned.SnapshotID].PinnedFileCounts[name]++
			}
		}
		isOriginalPruned = isOriginalPruned || bytes.Equal(currentHash, pruned.File.Hash)
		if len(projectNames) > 0 {
			keptStates = append(keptStates, pruned.State)
		} else {
			lastSnapshotID = max(lastSnapshotID, pruned.SnapshotID)
		}
	}
	// A remaining copy that is not saved suffices only for a file that has not been deleted.
	isKept := slices.Contains(keptStates, copystate.Saved) || hasOriginal && (isOriginalPruned || len(keptStates) > 0)
	if !isKept && lastSnapshotID != 0 {
		c.effects[lastSnapshotID].LastCopyCount++
	}
	return nil
}
