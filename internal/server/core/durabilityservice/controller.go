package durabilityservice

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	controlInterval = time.Second
	// sessionTimeout is six renewals.
	sessionTimeout = time.Minute
	// maxObservationGap is the longest pause of this core, or lag of its replica, after which it
	// still trusts the silence that it observed.
	maxObservationGap = 5 * time.Second
	// leaderSyncTimeout is how long other cores leave a new registry to the durability leader.
	leaderSyncTimeout = 5 * time.Second
)

// controller proposes the commands that no request triggers. Timeouts are measured on this
// process's monotonic clock and affect only liveness.
type controller struct {
	*service
	// observingSince is when this core last started to run, and to be current, without a gap.
	observingSince, lastPass time.Time
	// renewals holds, on the leader, when it first saw each open session's latest renewal.
	renewals map[uint64]renewal
	// expulsionIndex is that of the latest approved expulsion, which this core first saw at expulsionSeenAt.
	expulsionIndex  uint64
	expulsionSeenAt time.Time
	// registryVersion is the result of getAwaitedVersion at registrySeenAt.
	registryVersion uint64
	registrySeenAt  time.Time
	// lastDepartureCheck is the time of the last check by completeOverdueDepartures.
	lastDepartureCheck time.Time
}

type renewal struct {
	logIndex uint64
	seenAt   time.Time
}

func (c *controller) runLoop(ctx context.Context) {
	var counting sync.WaitGroup
	defer counting.Wait()
	counting.Go(func() { c.runStripeCounts(ctx) })
	ticker := time.NewTicker(controlInterval)
	defer ticker.Stop()
	for {
		registryChanged := c.trust.GetChangeSignal()
		if err := c.runPass(ctx, time.Now()); err != nil && ctx.Err() == nil {
			c.logger.Warn("durability controller pass failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-registryChanged:
		case <-ticker.C:
		}
	}
}

func (c *controller) runPass(ctx context.Context, now time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
	defer cancel()
	if now.Sub(c.lastPass) > maxObservationGap || c.replica.GetStaleness(raftgroup.Durability) > maxObservationGap {
		c.observingSince, c.renewals = now, nil
	}
	c.lastPass = now
	if index := membership.GetLastExpulsionIndex(c.trust.GetRegistry()); index != c.expulsionIndex {
		c.expulsionIndex, c.expulsionSeenAt = index, now
	}
	c.repair.ChargeConsensusTraffic(now)
	state, err := c.replica.OpenSnapshot()
	if err != nil {
		return err
	}
	defer state.Close()
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return err
	}
	c.observeRegistry(c.trust.GetRegistry(), header.RegistryVersion, now)
	err = errors.Join(c.markSilentStores(ctx, state.Table, now), c.repair.AddRateSample(state, now))
	if c.replica.GetActiveVersion() < version.Minimum {
		return errors.Join(err, c.replica.SyncSites(ctx))
	}
	if !c.replica.IsLeader(raftgroup.Durability) {
		c.renewals = nil
		c.expulsionWarnings.Store(nil)
		// A leader without a link to the access leader never sees the registry change.
		isCurrent := c.replica.GetStaleness(raftgroup.Durability) <= maxObservationGap
		if isCurrent && now.Sub(c.registrySeenAt) > leaderSyncTimeout {
			err = errors.Join(err, c.replica.SyncSites(ctx), c.completeOverdueDepartures(ctx, state, now))
		}
		return err
	}
	return errors.Join(err, c.replica.SyncSites(ctx), c.expireSessions(ctx, now), c.removeEmptyDisks(ctx, state),
		c.completeLeaves(ctx, state), c.completeExpulsions(ctx, state), c.chargeTrailers(ctx, header))
}

// completeOverdueDepartures stands in for a leader whose replica of some group is stale behind a broken link. The
// log rejects the second of two departures that were checked against one registry.
func (c *controller) completeOverdueDepartures(ctx context.Context, state local.Snapshot, now time.Time) error {
	if now.Sub(c.lastDepartureCheck) < leaderSyncTimeout {
		return nil
	}
	for group := range c.replica.GetGroupCount() {
		if c.replica.GetStaleness(raftgroup.ID(group)) > maxObservationGap {
			return nil
		}
	}
	c.lastDepartureCheck = now
	defer c.expulsionWarnings.Store(nil) // `status` has the leader's.
	return errors.Join(c.completeLeaves(ctx, state), c.completeExpulsions(ctx, state))
}

// observeRegistry restarts the wait for the leader only once durability has the last awaited registry, so that frequent
// changes cannot extend it.
func (c *controller) observeRegistry(registry *pb.SiteRegistry, syncedVersion uint64, now time.Time) {
	if version := getAwaitedVersion(registry); version != c.registryVersion && syncedVersion >= c.registryVersion {
		c.registryVersion, c.registrySeenAt = version, now
	}
}

// getAwaitedVersion returns the version of registry whose change restarts the wait for the leader. During a departure
// only the topology counts, so that no site can extend the wait.
func getAwaitedVersion(registry *pb.SiteRegistry) uint64 {
	for _, site := range registry.GetSites() {
		if site.Leaving && !membership.HasLeft(site) {
			return membership.GetTopologyVersion(registry)
		}
	}
	return registry.GetVersion()
}

// markSilentStores marks the stores of this core's site down when their heartbeats stop. The
// registry covers the case that the core is down too.
func (c *controller) markSilentStores(ctx context.Context, table *keyspace.SiteTable, now time.Time) error {
	if now.Sub(c.observingSince) < health.StoreTimeout {
		return nil
	}
	for _, store := range table.GetSite(c.site).GetStores() {
		// A leader of version 1 would wait for the grace period if a lost store were marked down.
		if store.Down || placement.IsStoreLost(store) || c.health.IsStoreReporting(ctx, table, store, now) {
			continue
		}
		c.logger.Warn("store stopped reporting", "store", store.Name, "timeout", health.StoreTimeout)
		// A store that reports to a core of an earlier release marks itself up again; this limits the flapping.
		c.health.RestartStoreTimeout(store.Id)
		if err := c.replica.UpdateStore(ctx, c.site, &pb.StorageStore{Name: store.Name, Down: true}); err != nil {
			return err
		}
	}
	return nil
}

func (c *controller) removeEmptyDisks(ctx context.Context, state local.Snapshot) error {
	for _, site := range state.Table.Sites {
		for _, store := range site.Stores {
			for _, disk := range store.Disks {
				if !disk.Evacuating {
					continue
				}
				if !disk.Failed && stripestate.CheckRestoreReleased(state) != nil {
					continue // `disk remove` gives the cause.
				}
				isEmpty, err := stripestate.IsDiskEmpty(state, store, disk)
				if isEmpty && err == nil {
					err = c.changeDisk(ctx, &pb.ChangeDiskCommand{Site: site.Name, DiskId: disk.Id, Action: pb.DiskAction_DISK_ACTION_REMOVE})
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *controller) expireSessions(ctx context.Context, now time.Time) error {
	renewals := map[uint64]renewal{}
	err := contentstate.ScanSessions(c.replica.GetReader(raftgroup.Durability), func(sessionID uint64, session *pb.ProtectSession) error {
		if renewals[sessionID] = c.renewals[sessionID]; renewals[sessionID].logIndex != session.RenewalIndex {
			renewals[sessionID] = renewal{logIndex: session.RenewalIndex, seenAt: now}
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.renewals = renewals
	for sessionID, last := range renewals {
		if now.Sub(last.seenAt) < sessionTimeout {
			continue
		}
		c.logger.Info("protect session expired", "session_id", sessionID, "timeout", sessionTimeout)
		_, _, err := c.replica.ProposeCommand(ctx, &pb.DurabilityCommand{
			SessionId: sessionID, Command: &pb.DurabilityCommand_EndSession{EndSession: &pb.EndSessionCommand{ExpiredRenewalIndex: last.logIndex}},
		})
		if err != nil {
			return err
		}
	}
	return nil
}
