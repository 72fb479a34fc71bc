package chaos

import (
	"context"
	"math/rand/v2"

	"github.com/fedstore/fedstore/internal/chaos/check"
	"github.com/fedstore/fedstore/internal/chaos/history"
	"github.com/fedstore/fedstore/internal/sim"
)

// addSite completes in the foreground, so that no approver leaves or is destroyed meanwhile.
func (c *campaign) addSite(ctx context.Context, _ *rand.Rand, event *history.Event) error {
	c.siteLocks[addedSite].Lock()
	defer c.siteLocks[addedSite].Unlock()
	event.Sites = []string{addedSite}
	ctx, cancel := context.WithTimeout(ctx, check.RedundancyRecoveryLimit)
	defer cancel()
	return c.federation.AddSite(ctx, sim.SiteTopology{Name: addedSite})
}

// removeSite drains a site in the background, and erases it as soon as 'site leave' succeeds.
func (c *campaign) removeSite(ctx context.Context, _ *rand.Rand, event *history.Event) error {
	site := c.getLeavingSite()
	event.Sites = []string{site}
	c.backgroundTasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, c.options.FaultDuration+check.RedundancyRecoveryLimit)
		defer cancel()
		err := sim.RetryUntilSuccess(ctx, func() error {
			_, err := c.federation.RunCommand(ctx, c.federation.GetAdminProfile(site), "site", "leave", site)
			return err
		})
		c.leaveError = err
		if err == nil {
			c.siteLocks[site].Lock()
			defer c.siteLocks[site].Unlock()
			c.damage.markGone(site)
			c.leaveError = c.federation.DestroyTarget(ctx, site)
		}
	})
	return nil
}

// destroySite erases a site, which another site's administrator then declares lost.
func (c *campaign) destroySite(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.damageSite(shuffleItems(random, c.sites), event, func(site string) error {
		event.Disk = check.AllDisks
		c.damage.markGone(site)
		declaringSite := excludeItems(c.sites, site)[0]
		c.backgroundTasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, c.options.FaultDuration+check.RedundancyRecoveryLimit)
			defer cancel()
			// If this never succeeds, the recovery check fails.
			_ = sim.RetryUntilSuccess(ctx, func() error {
				_, err := c.runAdminCommand(ctx, declaringSite, "site", "declare-lost", site)
				return err
			})
		})
		return c.federation.DestroyTarget(ctx, site)
	})
}

// takeSiteAway stops a site during an announced window, or unannounced if the window is refused.
func (c *campaign) takeSiteAway(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, processFault{shuffleItems(random, excludeItems(c.sites, c.getLeavingSite())), 1, "",
		func(ctx context.Context, site string) error {
			if _, err := c.runAdminCommand(ctx, site, "site", "away", site, "--for", "15s"); err != nil {
				event.Error = err.Error()
			}
			return c.federation.KillTarget(ctx, site)
		},
		c.federation.StartTarget,
	})
}
