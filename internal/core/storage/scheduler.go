package storage

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/access/sharing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/repair"
	"github.com/fedstore/fedstore/internal/watchdog"
)

// runScheduler plans repairs while this core leads the durability group.
func (s *service) runScheduler(ctx context.Context) {
	scheduler := repair.NewScheduler(newRandom())
	for delay := time.Duration(0); watchdog.Sleep(ctx, delay) == nil; {
		if s.replica.IsLeader(consensus.DurabilityGroup) {
			plan, err := s.runSchedulerPass(ctx, scheduler)
			if err == nil {
				delay = plan.GetDelay()
				continue
			}
			if ctx.Err() == nil {
				s.logger.Warn("repair scheduling failed", "error", err)
			}
		}
		scheduler.RestartScans()
		delay = repair.IdlePassInterval
	}
}

// runSchedulerPass returns once the local replica has applied the plan.
func (s *service) runSchedulerPass(ctx context.Context, scheduler *repair.Scheduler) (repair.Plan, error) {
	collections := map[uint64]*pb.Collection{}
	getOwnerSite := func(collectionID uint64) (string, bool) {
		collection, isCached := collections[collectionID]
		if !isCached {
			// A collection that cannot be read costs only the chance of regeneration.
			collection, _ = sharing.GetCollection(s.replica.GetReader(consensus.AccessGroup), collectionID)
			collections[collectionID] = collection
		}
		return collection.GetAgentSite(), !collection.GetUnpublished()
	}
	view := s.replica.OpenView(consensus.DurabilityGroup)
	plan, err := scheduler.PlanPass(repair.Input{Reader: view, NowNanos: time.Now().UnixNano(), GetOwnerSite: getOwnerSite})
	view.Close()
	if err != nil {
		return plan, err
	}
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	var proposals errgroup.Group
	for _, command := range plan.Commands {
		proposals.Go(func() error { return s.proposeAndApply(ctx, command) })
	}
	return plan, proposals.Wait()
}
