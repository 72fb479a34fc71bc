package repair

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/repair"
)

// RunScheduler plans repairs while this core leads the durability group. On every core it probes the site's link.
func (s *Service) RunScheduler(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() { s.runLinkProbes(ctx) })
	scheduler := repair.NewScheduler(local.NewRandom())
	planPass := func() (repair.Plan, error) {
		plan, err := s.planRepairs(scheduler)
		s.repairWarnings.Store(new(scheduler.ListWarnings()))
		return plan, err
	}
	applyCommand := func(command *pb.DurabilityCommand) error {
		ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
		defer cancel()
		return s.replica.ProposeAndApply(ctx, command)
	}
	for delay := time.Duration(0); timing.Sleep(ctx, delay) == nil; {
		if s.replica.IsLeader(raftgroup.Durability) {
			var err error
			if delay, err = repair.RunPasses(planPass, applyCommand); err == nil {
				continue
			}
			if ctx.Err() == nil {
				s.logger.Warn("repair scheduling failed", "error", err)
			}
		}
		scheduler.RestartScans()
		s.repairWarnings.Store(nil)
		delay = repair.IdlePassInterval
	}
}

// planRepairs returns an empty plan once this core has lost the leadership.
func (s *Service) planRepairs(scheduler *repair.Scheduler) (repair.Plan, error) {
	if !s.replica.IsLeader(raftgroup.Durability) {
		return repair.Plan{}, nil
	}
	collections := map[uint64]*pb.Collection{}
	getOwnerSite := func(collectionID uint64) (string, bool) {
		collection, isCached := collections[collectionID]
		if !isCached {
			// A collection that cannot be read costs only the chance of regeneration.
			collection, _ = sharing.GetCollection(s.replica.GetReader(raftgroup.Access), collectionID)
			collections[collectionID] = collection
		}
		return collection.GetAgentSite(), !collection.GetUnpublished()
	}
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	return scheduler.PlanPass(repair.Input{
		Reader: view, NowNanos: s.replica.GetUnixNanos(), LeaderSite: s.site, GetOwnerSite: getOwnerSite,
		ListWithheldStores: s.health.ListWithheldStores, IsSuspended: s.replica.NewRepairSuspensionCheck(),
		GetSettings: func(site string) *pb.MaintenanceSettings { return s.trust.GetSite(site).GetMaintenance() },
	})
}

func (s *Service) ListSchedulerWarnings() []*pb.Warning {
	if warnings := s.repairWarnings.Load(); warnings != nil {
		return *warnings
	}
	return nil
}
