package storage

import (
	"context"
	"errors"
	"time"

	"github.com/fedstore/fedstore/internal/access/membership"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/durability"
	"github.com/fedstore/fedstore/internal/identity"
	"github.com/fedstore/fedstore/internal/pb"
)

const (
	controlInterval = time.Second
	// passTimeout bounds the proposals of one pass; the next pass repeats what is left.
	passTimeout = 10 * time.Second
	// storeTimeout is five heartbeats.
	storeTimeout = 10 * time.Second
	// sessionTimeout is six renewals.
	sessionTimeout = time.Minute
	// maxObservationGap is the longest pause of this core, or lag of its replica, after which it
	// still trusts the silence that it observed.
	maxObservationGap = 5 * time.Second
)

// controller proposes the commands that no request triggers. Timeouts are measured on this
// process's monotonic clock and affect only liveness.
type controller struct {
	*service
	trust *identity.Trust
	// observingSince is when this core last started to run, and to be current, without a gap.
	observingSince, lastPass time.Time
	// renewals holds, on the leader, when it first saw each open session's latest renewal.
	renewals map[uint64]renewal
}

type renewal struct {
	logIndex uint64
	seenAt   time.Time
}

func newController(s *service, trust *identity.Trust) *controller {
	return &controller{service: s, trust: trust}
}

func (c *controller) run(ctx context.Context) {
	ticker := time.NewTicker(controlInterval)
	defer ticker.Stop()
	for {
		directoryChanged := c.trust.GetChangeSignal()
		if err := c.runPass(ctx, time.Now()); err != nil && ctx.Err() == nil {
			c.logger.Warn("durability controller pass failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-directoryChanged:
		case <-ticker.C:
		}
	}
}

func (c *controller) runPass(ctx context.Context, now time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	if now.Sub(c.lastPass) > maxObservationGap || c.replica.GetStaleness(consensus.DurabilityGroup) > maxObservationGap {
		c.observingSince, c.renewals = now, nil
	}
	c.lastPass = now
	err := c.markSilentStores(ctx, now)
	if !c.replica.IsLeader(consensus.DurabilityGroup) {
		c.renewals = nil
		return err
	}
	return errors.Join(err, c.syncSites(ctx), c.expireSessions(ctx, now))
}

// syncSites copies the local directory into the durability group if it is newer, and waits for the
// local replica to apply it.
func (s *service) syncSites(ctx context.Context) error {
	directory, err := membership.GetDirectory(s.replica.GetReader(consensus.AccessGroup))
	if err != nil {
		return err
	}
	header, err := durability.GetHeader(s.replica.GetReader(consensus.DurabilityGroup))
	if err != nil || header.DirectoryVersion >= directory.Version {
		return err
	}
	_, logIndex, err := s.proposeCommand(ctx, durability.NewSyncSitesCommand(directory))
	if err != nil {
		return err
	}
	return s.replica.WaitApplied(ctx, consensus.DurabilityGroup, logIndex)
}

// markSilentStores marks the stores of this core's site down when their heartbeats stop. The
// directory covers the case that the core is down too.
func (c *controller) markSilentStores(ctx context.Context, now time.Time) error {
	if now.Sub(c.observingSince) < storeTimeout {
		return nil
	}
	table, err := c.loadSiteTable()
	if err != nil {
		return err
	}
	for _, store := range table.GetSite(c.site).GetStores() {
		if store.Down || now.Sub(c.heartbeats.getLastHeartbeat(store.Name)) < storeTimeout {
			continue
		}
		c.logger.Warn("store stopped reporting", "store", store.Name, "timeout", storeTimeout)
		// A store that reports through another core marks itself up again; this limits the flapping.
		c.heartbeats.recordHeartbeat(store.Name)
		if err := c.updateStore(ctx, c.site, &pb.StorageStore{Name: store.Name, Down: true}); err != nil {
			return err
		}
	}
	return nil
}

func (c *controller) expireSessions(ctx context.Context, now time.Time) error {
	renewals := map[uint64]renewal{}
	err := durability.ScanSessions(c.replica.GetReader(consensus.DurabilityGroup), func(sessionID uint64, session *pb.ProtectSession) error {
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
		_, _, err := c.proposeCommand(ctx, &pb.DurabilityCommand{
			SessionId: sessionID, Command: &pb.DurabilityCommand_EndSession{EndSession: &pb.EndSessionCommand{ExpiredRenewalIndex: last.logIndex}},
		})
		if err != nil {
			return err
		}
	}
	return nil
}
