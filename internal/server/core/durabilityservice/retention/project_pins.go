package retention

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/projectpins"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// maxCachedVisibilityRecordCount is a few tens of megabytes.
const maxCachedVisibilityRecordCount = 1 << 19

// visibilityCache spares each batch of a sweep the replay of its projects' changes. Its zero value is empty.
type visibilityCache struct {
	mutex        sync.Mutex
	visibilities *cache.Cache[sharing.View, *sharing.Visibility]
}

func (s *Service) loadVisibility(view sharing.View) (*sharing.Visibility, error) {
	c := &s.visibilityCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.visibilities == nil {
		c.visibilities = cache.New[sharing.View, *sharing.Visibility](maxCachedVisibilityRecordCount)
	}
	if visibility, isCached := c.visibilities.Get(view); isCached {
		return visibility, nil
	}
	visibility, err := view.LoadVisibility(s.replica.GetReader(raftgroup.Access))
	if err == nil {
		c.visibilities.SetWeighted(view, visibility, 1+visibility.GetRecordCount())
	}
	return visibility, err
}

// findPinningProjects returns the names of the projects that pin each of files, which belong to one collection. It
// is linearizable.
func (s *Service) findPinningProjects(
	ctx context.Context, files []*pb.FileVersion,
) (_ map[*pb.FileVersion][]string, err error) {
	if len(files) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
	defer cancel()
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	access, collectionID := s.replica.GetReader(raftgroup.Access), files[0].CollectionId
	projects, err := projectpins.ListProjects(access, collectionID)
	if err != nil || len(projects) == 0 {
		return nil, err
	}
	collection, err := sharing.GetCollection(access, collectionID)
	if err != nil {
		return nil, err
	}
	shard := raftgroup.GetIndexID(collection.Shard)
	if err := s.replica.WaitLinearizable(ctx, shard); err != nil {
		return nil, err
	}
	finder, err := projectpins.NewFinder(s.replica.GetReader(shard), collectionID, projects, s.loadVisibility)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, finder.Close()) }()
	projectsByFile := map[*pb.FileVersion][]string{}
	for _, file := range files {
		projectNames, err := finder.ListProjectNames(file)
		if err != nil {
			return nil, err
		}
		if len(projectNames) > 0 {
			projectsByFile[file] = projectNames
		}
	}
	return projectsByFile, nil
}

// partitionByPin is findPinningProjects, and keeps the order of files.
func (s *Service) partitionByPin(ctx context.Context, files []*pb.FileVersion) (pinned, unpinned []*pb.FileVersion, _ error) {
	projectsByFile, err := s.findPinningProjects(ctx, files)
	if err != nil {
		return nil, nil, err
	}
	for _, file := range files {
		if len(projectsByFile[file]) > 0 {
			pinned = append(pinned, file)
		} else {
			unpinned = append(unpinned, file)
		}
	}
	return pinned, unpinned, nil
}

// markProjectItems sets has_project_item for the copies of files, which belong to one collection.
func (s *Service) markProjectItems(ctx context.Context, files []*pb.FileVersion, hasProjectItem bool) error {
	for len(files) > 0 {
		batch := &pb.MarkProjectItemsCommand{
			HasProjectItem: hasProjectItem, RetentionPeriodNs: s.trust.GetRegistry().GetRetentionPeriodNs(),
		}
		command := &pb.SnapshotCommand{
			CollectionId: files[0].CollectionId, Command: &pb.SnapshotCommand_MarkProjectItems{MarkProjectItems: batch},
		}
		for pathBytes := 0; len(files) > 0 && !isBatchFull(len(batch.Files), pathBytes); files = files[1:] {
			batch.Files = append(batch.Files, &pb.FileVersion{Path: files[0].Path, Hash: files[0].Hash})
			pathBytes += len(files[0].Path)
		}
		if _, _, err := s.applySnapshotCommand(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// listSweptCopies returns those of files, which belong to one collection, that a sweep has released, and their fence.
func (s *Service) listSweptCopies(files []*pb.FileVersion) (swept []*pb.FileVersion, _ *pb.SweepFence, _ error) {
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	fence := &pb.SweepFence{CollectionId: files[0].CollectionId}
	isSwept, err := contentstate.LoadSweptCheck(view, fence.CollectionId)
	if err != nil {
		return nil, nil, err
	}
	tree, err := contentstate.NewTreeReader(view, fence.CollectionId)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = tree.Close() }() // FindCopy reports its errors.
	for _, file := range files {
		durableCopy, err := tree.FindCopy(file)
		if err != nil {
			return nil, nil, err
		}
		if isSwept(durableCopy) {
			swept, fence.SweepIndex = append(swept, file), max(fence.SweepIndex, durableCopy.SweepIndex)
		}
	}
	// A sweep of version 3 has index 0, and so has each stage that began before it.
	if len(swept) > 0 && s.replica.GetVersion(raftgroup.Access) >= version.V4 {
		fence.SweepIndex = max(fence.SweepIndex, 1)
	}
	return swept, fence, nil
}

// checkSweptCopies lets deletion include the copies that a sweep has released, unless a project pins some of them. It
// then cancels their releases, and reports that.
func (s *Service) checkSweptCopies(ctx context.Context, deletion *pb.UpdateCopiesCommand) (hasPinned bool, _ error) {
	swept, fence, err := s.listSweptCopies(deletion.Files)
	if err != nil {
		return false, err
	}
	fencedIndex, err := sharing.GetSweepFence(s.replica.GetReader(raftgroup.Access), fence.CollectionId)
	if err == nil && fencedIndex < fence.SweepIndex {
		command := &pb.SharingCommand{Command: &pb.SharingCommand_FenceSweep{FenceSweep: fence}}
		_, err = s.replica.Propose(ctx, consensus.Proposal{
			Group: raftgroup.Access, Message: &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: command}},
		})
	}
	if err != nil {
		return false, err
	}
	pinned, _, err := s.partitionByPin(ctx, swept)
	if err != nil {
		return false, err
	}
	if len(pinned) == 0 {
		deletion.FencedSweepIndex = fence.SweepIndex
		return false, nil
	}
	if s.replica.GetVersion(raftgroup.Durability) >= version.V4 {
		return true, s.markProjectItems(ctx, pinned, true)
	}
	// Version 3 has no marks. This command schedules a sweep, which defers the paths.
	_, logIndex, err := s.replica.ProposeCommand(ctx,
		local.NewUpdateCopiesCommand(&pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RESTORE, Files: pinned}))
	if err != nil {
		return false, err
	}
	return true, s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
}

// markComparison identifies the marks and the projects of one collection that have been compared.
type markComparison struct {
	lastMarkIndex uint64
	views         []sharing.View
}

// runMarkExpiry clears the marks whose last pin has ended, while this core leads the durability group.
func (s *Service) runMarkExpiry(ctx context.Context) {
	comparisons := map[uint64]markComparison{}
	for range timing.Repeat(ctx, retentionInterval, timing.FixedDelay) {
		if !s.replica.IsLeader(raftgroup.Durability) {
			continue
		}
		if err := s.expireMarks(ctx, comparisons); err != nil && ctx.Err() == nil {
			s.logger.Warn("releasing the copies that projects no longer pin failed", "error", err)
		}
	}
}

// expireMarks skips the collections that have not changed since comparisons, which it updates.
func (s *Service) expireMarks(ctx context.Context, comparisons map[uint64]markComparison) error {
	reader := s.replica.GetReader(raftgroup.Durability)
	collectionIDs, err := contentstate.ListMarkedCollections(reader)
	if err != nil || len(collectionIDs) == 0 {
		return err
	}
	viewsByCollection, err := s.listProjectViews()
	errs := []error{err}
	for _, collectionID := range collectionIDs {
		state, err := contentstate.GetSnapshotState(reader, collectionID)
		last, current := comparisons[collectionID], markComparison{state.LastProjectMarkIndex, viewsByCollection[collectionID]}
		if err == nil && (last.lastMarkIndex != current.lastMarkIndex || !slices.Equal(last.views, current.views)) {
			err = s.clearUnpinnedMarks(ctx, collectionID)
		}
		if errs = append(errs, err); err == nil {
			comparisons[collectionID] = current
		}
	}
	return errors.Join(errs...)
}

// listProjectViews returns, by collection, the current versions of the projects that have had its items.
func (s *Service) listProjectViews() (map[uint64][]sharing.View, error) {
	viewsByCollection := map[uint64][]sharing.View{}
	_, err := sharing.ListProjects(s.replica.GetReader(raftgroup.Access), func(project *pb.Project) bool {
		for _, collectionID := range project.CollectionIds {
			viewsByCollection[collectionID] = append(viewsByCollection[collectionID], sharing.GetView(project, nil))
		}
		return false
	})
	return viewsByCollection, err
}

// clearUnpinnedMarks needs no fence, because the sweep that follows looks for pins again.
func (s *Service) clearUnpinnedMarks(ctx context.Context, collectionID uint64) error {
	for startAfter := (*pb.FileVersion)(nil); ; {
		var files, unpinned []*pb.FileVersion
		err := contentstate.ScanMarkedCopies(s.replica.GetReader(raftgroup.Durability), collectionID, startAfter,
			func(file *pb.FileVersion) error {
				if files = append(files, file); len(files) == local.MaxPagePathCount {
					return kv.ErrStopScan
				}
				return nil
			})
		if err == nil {
			_, unpinned, err = s.partitionByPin(ctx, files)
		}
		if err == nil {
			err = s.markProjectItems(ctx, unpinned, false)
		}
		if err != nil || len(files) == 0 {
			return err
		}
		startAfter = files[len(files)-1]
	}
}
