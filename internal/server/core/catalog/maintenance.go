package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	expiryInterval = time.Second
	pruneInterval  = time.Minute
	// pruneDelay is how long a project's items must be unchanged before they are pruned. It outlasts
	// an addition in progress, the staleness at which a replica still lists a project version, and the skew of clocks.
	pruneDelay = 10*time.Minute + maxLookupStaleness + 2*kv.MaxClockSkew
)

func (s *server) runMaintenance(ctx context.Context) error {
	defer s.auditLog.Close()
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.runAuditRepairs(ctx) })
	if !s.replica.WaitForVersion(ctx, version.Minimum) {
		return nil
	}
	loops.Go(func() { s.runLinkMaintenance(ctx) })
	loops.Go(func() { s.repeatPass(ctx, expiryInterval, "expire grants", s.expireGrants) })
	loops.Go(func() {
		s.repeatPass(ctx, pruneInterval, "prune project items", func(ctx context.Context) error {
			return s.pruneShards(ctx, time.Unix(0, s.replica.GetUnixNanos()).Add(-pruneDelay))
		})
	})
	loops.Go(func() {
		s.repeatPass(ctx, holdInterval, "maintain holds", func(ctx context.Context) error {
			return s.maintainHolds(ctx, time.Unix(0, s.replica.GetUnixNanos()).Add(-attemptTimeout))
		})
	})
	return nil
}

func (s *server) repeatPass(ctx context.Context, interval time.Duration, task string, runPass func(context.Context) error) {
	for range timing.Repeat(ctx, interval) {
		if err := runPass(ctx); err != nil && ctx.Err() == nil {
			s.runtime.Logger.Warn("catalog maintenance failed and will be retried", "task", task, "error", err)
		}
	}
}

func (s *server) expireGrants(ctx context.Context) error {
	if !s.replica.IsLeader(raftgroup.Access) {
		return nil
	}
	expired, err := sharing.HasExpiredGrant(s.replica.GetReader(raftgroup.Access), s.replica.GetUnixNanos())
	if !expired {
		return err
	}
	_, _, err = s.proposeSharing(ctx, nil, &pb.SharingCommand{Command: &pb.SharingCommand_ExpireGrants{ExpireGrants: &pb.Empty{}}})
	return err
}

// markForPruning does not wait for the shard. If the mark is lost, the removed items occupy space
// until the project next changes.
func (s *server) markForPruning(project *pb.Project, collection *pb.Collection) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxConsensusWait)
		defer cancel()
		empty := &pb.IndexStage{ProjectId: project.Id, CollectionId: collection.Id}
		_ = s.proposeIndex(ctx, collection.Shard, &pb.IndexCommand{Command: &pb.IndexCommand_StageItems{StageItems: empty}})
	}()
}

// pruneShards deletes the invisible items of projects that last changed before cutoff, in the
// shards that this core leads.
func (s *server) pruneShards(ctx context.Context, cutoff time.Time) error {
	for shard := uint32(0); int(raftgroup.GetIndexID(shard)) < s.replica.GetGroupCount(); shard++ {
		if !s.replica.IsLeader(raftgroup.GetIndexID(shard)) {
			continue
		}
		// In one view, an old mark proves that none of its stages is recent.
		view := s.replica.OpenView(raftgroup.GetIndexID(shard))
		err := index.ScanPruneMarks(view, func(mark *pb.IndexPruneMark) error {
			if mark.TimeNs > cutoff.UnixNano() {
				return nil
			}
			return s.pruneItems(ctx, shard, view, mark)
		})
		view.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *server) pruneItems(ctx context.Context, shard uint32, view kv.Reader, mark *pb.IndexPruneMark) error {
	visibility, err := s.abandonUnpublishedStages(ctx, view, mark)
	if err != nil {
		return err
	}
	// A tag that is created after this read names a version no older than that of visibility.
	visibilities, err := s.loadTagVisibilities(ctx, mark.ProjectId)
	if err != nil {
		return err
	}
	pruning, pruningBytes := &pb.IndexPruning{Mark: mark}, 0
	command := &pb.IndexCommand{Command: &pb.IndexCommand_PruneItems{PruneItems: pruning}}
	err = index.ScanInvisibleItems(view, mark, append(visibilities, visibility), func(item *pb.IndexPruning_Item) error {
		pruning.Items = append(pruning.Items, item)
		if pruningBytes += index.GetItemSize(item.Path); pruningBytes < plannedStageBytes {
			return nil
		}
		err := s.proposeIndex(ctx, shard, command)
		pruning.Items, pruningBytes = nil, 0
		return err
	})
	if err != nil {
		return err
	}
	pruning.IsLast = true
	return s.proposeIndex(ctx, shard, command)
}

// abandonUnpublishedStages returns a visibility under which every invisible item of mark in view
// stays invisible for ever. It fences the unpublished stages in access, so no timeout is involved.
func (s *server) abandonUnpublishedStages(ctx context.Context, view kv.Reader, mark *pb.IndexPruneMark) (*sharing.Visibility, error) {
	loadLatest := func() (*sharing.Visibility, error) {
		if err := s.replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
			return nil, err
		}
		return sharing.LoadVisibility(s.replica.GetReader(raftgroup.Access), mark.ProjectId, sharing.LatestVersion)
	}
	visibility, err := loadLatest()
	if err != nil {
		return nil, err
	}
	stages := &pb.AbandonedStages{ProjectId: mark.ProjectId}
	err = index.ScanInvisibleItems(view, mark, []index.Visibility{visibility}, func(item *pb.IndexPruning_Item) error {
		if !visibility.IsPublished(item.StageId) && !slices.Contains(stages.StageIds, item.StageId) {
			stages.StageIds = append(stages.StageIds, item.StageId)
		}
		return nil
	})
	if err != nil || len(stages.StageIds) == 0 {
		return visibility, err
	}
	if _, _, err := s.proposeSharing(ctx, nil, &pb.SharingCommand{Command: &pb.SharingCommand_AbandonStages{AbandonStages: stages}}); err != nil {
		return nil, err
	}
	// A stage may have been published just before the fence.
	return loadLatest()
}
