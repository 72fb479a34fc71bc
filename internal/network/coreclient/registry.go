package coreclient

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// RefreshRegistry updates the connection's Trust from a core.
func (c *Connection) RefreshRegistry(ctx context.Context) error {
	registry, err := pb.NewMembershipClient(c).GetDirectory(ctx, &pb.GetDirectoryRequest{})
	if err == nil {
		c.trust.Update(registry)
	}
	return err
}

// WatchRegistry keeps the connection's Trust current until ctx ends.
func (c *Connection) WatchRegistry(ctx context.Context) { c.WatchRegistryAndReport(ctx, func() {}) }

// WatchRegistryAndReport is WatchRegistry, and calls reportAttempt after each attempt at the first refresh.
func (c *Connection) WatchRegistryAndReport(ctx context.Context, reportAttempt func()) {
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { c.runHistoryChecks(ctx) })
	client := pb.NewMembershipClient(c)
	// An upgraded agent gets another federation version with the same version of the registry.
	for c.RefreshRegistry(ctx) != nil && ctx.Err() == nil {
		reportAttempt()
		_ = timing.Sleep(ctx, roundBackoff.MaxDelay)
	}
	reportAttempt()
	for ctx.Err() == nil {
		version := c.trust.GetRegistry().GetVersion()
		registry, err := client.GetDirectory(ctx, &pb.GetDirectoryRequest{AfterVersion: version}, LongPoll)
		if err == nil && registry.GetVersion() > version {
			c.trust.Update(registry)
		}
		if c.trust.GetRegistry().GetVersion() == version {
			_ = timing.Sleep(ctx, roundBackoff.MaxDelay)
		}
	}
}

// historyCheckInterval separates and bounds the calls of runHistoryChecks.
const historyCheckInterval = 2 * time.Second

// runHistoryChecks replaces a registry that follows a restore, once the site's own core reports that restore as undone.
func (c *Connection) runHistoryChecks(ctx context.Context) {
	for range timing.Repeat(ctx, historyCheckInterval, timing.Immediately, timing.FixedDelay) {
		request := &pb.CheckHistoryRequest{LogIndex: c.trust.GetHistoryIndex()}
		if !raftgroup.IsLaterHistory(request.LogIndex, 0) {
			continue
		}
		if connection, err := c.dialer.GetConnection(transport.GetCoreTarget(c.trust.GetSite(c.site)), ""); err == nil {
			callContext, cancel := context.WithTimeout(ctx, historyCheckInterval)
			response, _ := pb.NewHistoriesClient(connection).CheckHistory(callContext, request)
			cancel()
			_ = c.trust.AbandonHistory(response.GetReplacement()) // The next start repeats what was not cached.
		}
	}
}
