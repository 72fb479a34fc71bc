package projects

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	pruneInterval = time.Minute
	// pruneDelay is how long a project's items must be unchanged before they are pruned. It outlasts
	// an addition in progress, the staleness at which a replica still lists a project version, and the skew of clocks.
	pruneDelay = 10*time.Minute + view.MaxLookupStaleness + 2*kv.MaxClockSkew
)

// markForPruning does not wait for the shard. If the mark is lost, the removed items occupy space
// until the project next changes.
func markForPruning(core *view.Core, project *pb.Project, collection *pb.Collection) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), view.MaxConsensusWait)
		defer cancel()
		empty := &pb.IndexStage{ProjectId: project.Id, CollectionId: collection.Id}
		_ = core.ProposeIndex(ctx, collection.Shard, &pb.IndexCommand{Command: &pb.IndexCommand_StageItems{StageItems: empty}})
	}()
}

// pruneShards deletes the invisible items of projects that last changed before cutoff, in the
// shards that this core leads.
func pruneShards(ctx context.Context, core *view.Core, cutoff time.Time) error {
	// In one view, an old mark proves that none of its stages is recent.
	return scanLedMarks(core, func(shard uint32, stateView kv.Reader, mark *pb.IndexPruneMark) error {
		if mark.TimeNs > cutoff.UnixNano() {
			return nil
		}
		return pruneItems(ctx, core, shard, stateView, mark)
	})
}

// scanLedMarks visits the marks of the shards that this core leads, each with the view that has it.
func scanLedMarks(core *view.Core, visit func(shard uint32, stateView kv.Reader, mark *pb.IndexPruneMark) error) error {
	for shard := uint32(0); int(raftgroup.GetIndexID(shard)) < core.Replica.GetGroupCount(); shard++ {
		if !core.Replica.IsLeader(raftgroup.GetIndexID(shard)) {
			continue
		}
		stateView := core.Replica.OpenView(raftgroup.GetIndexID(shard))
		err := index.ScanPruneMarks(stateView, func(mark *pb.IndexPruneMark) error { return visit(shard, stateView, mark) })
		stateView.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

func pruneItems(ctx context.Context, core *view.Core, shard uint32, stateView kv.Reader, mark *pb.IndexPruneMark) error {
	visibility, err := abandonUnpublishedStages(ctx, core, stateView, mark)
	if err != nil {
		return err
	}
	// A tag that is created after this read names a version no older than that of visibility.
	visibilities, err := loadTagVisibilities(ctx, core, mark.ProjectId)
	if err != nil {
		return err
	}
	pruning := &pb.IndexPruning{Mark: mark}
	// A restore may combine this shard with an earlier access state, in which the items are visible.
	if core.Replica.GetVersion(raftgroup.GetIndexID(shard)) >= version.V4 {
		project, err := sharing.FindProject(core.Replica.GetReader(raftgroup.Access), mark.ProjectId)
		if err != nil {
			return err
		}
		pruning.ProjectVersion = max(project.GetItemVersion(), project.GetHoldVersion())
	}
	if err := proposePrunings(ctx, core, shard, stateView, pruning, append(visibilities, visibility), nil); err != nil {
		return err
	}
	pruning.IsLast = true
	return proposePruning(ctx, core, shard, pruning)
}

// proposePrunings proposes the result of index.ScanInvisibleItems, except for a last batch, which it leaves in pruning.
func proposePrunings(
	ctx context.Context, core *view.Core, shard uint32, stateView kv.Reader, pruning *pb.IndexPruning,
	visibilities []index.Visibility, isSelected func(stageID uint64) bool,
) error {
	pruningBytes := 0
	return index.ScanInvisibleItems(stateView, pruning.Mark, visibilities, isSelected, func(item *pb.IndexPruning_Item) error {
		pruning.Items = append(pruning.Items, item)
		if pruningBytes += index.GetItemSize(item.Path); pruningBytes < plannedStageBytes {
			return nil
		}
		err := proposePruning(ctx, core, shard, pruning)
		pruning.Items, pruningBytes = nil, 0
		return err
	})
}

func proposePruning(ctx context.Context, core *view.Core, shard uint32, pruning *pb.IndexPruning) error {
	return core.ProposeIndex(ctx, shard, &pb.IndexCommand{Command: &pb.IndexCommand_PruneItems{PruneItems: pruning}})
}

// abandonUnpublishedStages returns a visibility under which every invisible item of mark in view
// stays invisible for ever. It fences the unpublished stages in access, so no timeout is involved.
func abandonUnpublishedStages(ctx context.Context, core *view.Core, stateView kv.Reader, mark *pb.IndexPruneMark) (*sharing.Visibility, error) {
	loadLatest := func() (*sharing.Visibility, error) {
		if err := core.Replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
			return nil, err
		}
		return sharing.LoadVisibility(core.Replica.GetReader(raftgroup.Access), mark.ProjectId, sharing.LatestVersion)
	}
	visibility, err := loadLatest()
	if err != nil {
		return nil, err
	}
	stages := &pb.AbandonedStages{ProjectId: mark.ProjectId}
	err = index.ScanInvisibleItems(stateView, mark, []index.Visibility{visibility}, nil, func(item *pb.IndexPruning_Item) error {
		if !visibility.IsPublished(item.StageId) && !slices.Contains(stages.StageIds, item.StageId) {
			stages.StageIds = append(stages.StageIds, item.StageId)
		}
		return nil
	})
	if err != nil || len(stages.StageIds) == 0 {
		return visibility, err
	}
	if _, _, err := core.ProposeSharing(ctx, nil, &pb.SharingCommand{Command: &pb.SharingCommand_AbandonStages{AbandonStages: stages}}); err != nil {
		return nil, err
	}
	// A stage may have been published just before the fence.
	return loadLatest()
}
