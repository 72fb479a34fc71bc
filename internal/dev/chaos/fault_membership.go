package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// getLossCandidates returns the sites that loseAndReturnSite may declare lost: half of them, by the seed.
func (c *campaign) getLossCandidates() []string {
	return shuffleItems(c.newRandom("loss candidates"), excludeItems(c.sites, c.getLeavingSite()))[:siteCount/2]
}

// addSite completes in the foreground, so that no approver is destroyed meanwhile. A site that may leave or
// be lost must not invite: a lost site is refused, and a token names only the addresses of its issuer.
func (c *campaign) addSite(ctx context.Context, _ *rand.Rand, event *history.Event) error {
	c.siteLocks[addedSite].Lock()
	defer c.siteLocks[addedSite].Unlock()
	event.Sites = []string{addedSite}
	ctx, cancel := context.WithTimeout(ctx, check.RedundancyRecoveryLimit)
	defer cancel()
	excludedInviters := slices.Concat(c.getLossCandidates(), c.getReservedSites(), []string{c.getLeavingSite()})
	return c.federation.AddSite(ctx, sim.SiteTopology{Name: addedSite}, excludedInviters...)
}

// removeSite drains a site in the background, and erases it as soon as 'site leave' succeeds.
func (c *campaign) removeSite(ctx context.Context, _ *rand.Rand, event *history.Event) error {
	site := c.getLeavingSite()
	event.Sites = []string{site}
	c.backgroundTasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, c.getMaxFaultDuration()+check.RedundancyRecoveryLimit)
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

// destroySite erases a site, which another site's administrator then declares lost if there is an operator.
func (c *campaign) destroySite(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.damageSite(shuffleItems(random, c.sites), event, func(site string) error {
		event.Disk = check.AllDisks
		c.damage.markGone(site)
		if !c.options.HasNoOperator {
			c.backgroundTasks.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, c.getMaxFaultDuration()+check.RedundancyRecoveryLimit)
				defer cancel()
				_ = c.declareSiteLost(ctx, site) // If this never succeeds, the recovery check fails.
			})
		}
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

// loseAndReturnSite stops a site until it has been declared lost, and brings it back with its old
// fragments while they are being rebuilt elsewhere.
func (c *campaign) loseAndReturnSite(ctx context.Context, random *rand.Rand, event *history.Event) error {
	const declarationTimeout = 20 * time.Second
	sites, unlock := c.lockSites(c.getLossCandidates(), 1)
	defer unlock()
	event.Sites = sites
	if len(sites) == 0 {
		return nil
	}
	site := sites[0]
	if err := c.federation.KillTarget(ctx, site); err != nil {
		return err
	}
	declarationContext, cancel := context.WithTimeout(ctx, declarationTimeout)
	defer cancel()
	if err := c.declareSiteLost(declarationContext, site); err != nil {
		event.Detail, event.Error = "kill-site-for-long", err.Error()
	}
	sleepFor(ctx, drawDuration(random, 0, 2*time.Second))
	if err := c.federation.StartTarget(ctx, site); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, check.RedundancyRecoveryLimit)
	defer cancel()
	return sim.RetryUntilSuccess(ctx, func() error {
		_, err := c.runAdminCommand(ctx, site, "site", "resume", site)
		return err
	})
}

func (c *campaign) declareSiteLost(ctx context.Context, site string) error {
	return sim.RetryUntilSuccess(ctx, func() error {
		declaringSite := c.damage.selectRunningSites(excludeItems(c.sites, site))[0]
		_, err := c.runAdminCommand(ctx, declaringSite, "site", "declare-lost", site)
		return err
	})
}
