package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

const (
	previousFederationVersion = 3
	// lastUpgradeCount sites are upgraded after all others. At most two of them are gone.
	lastUpgradeCount = 3
)

// releases tracks which processes and profiles run Options.PreviousExecutable. It is safe for concurrent use.
type releases struct {
	previousNames sync.Map
	// keptNames are the agents and profiles that are never upgraded.
	keptNames []string
}

func (c *campaign) isUpgrading() bool { return c.options.PreviousExecutable != "" }

func (c *campaign) selectExecutable(name string) string {
	if _, isPrevious := c.releases.previousNames.Load(name); isPrevious {
		return c.options.PreviousExecutable
	}
	return c.options.Executable
}

// getUpgradeOnlySites returns, during an upgrade, the sites of the archiver and the quotaOwner. Their first
// rounds follow the activation, so no fault may destroy them.
func (c *campaign) getUpgradeOnlySites() []string {
	if !c.isUpgrading() {
		return nil
	}
	return []string{c.sites[treeRoleIndex], c.sites[bulkRoleIndex]}
}

// assignPreviousRelease selects the previous release for everything but the clients that need new commands. About half
// of the other agents and users' clients keep it after the activation.
func (c *campaign) assignPreviousRelease() {
	random := c.newRandom("releases")
	for roleIndex, site := range c.sites {
		names := []string{site + "-core", site + "-gateway", site + "-store", site + "-admin", site + "-agent"}
		if roleIndex != mirrorRoleIndex && roleIndex != treeRoleIndex && !slices.Contains(extendedRoleIndexes, roleIndex) {
			names = append(names, site+"-user")
			for _, name := range names[len(names)-2:] {
				if random.IntN(2) == 0 {
					c.releases.keptNames = append(c.releases.keptNames, name)
				}
			}
		}
		for _, name := range names {
			c.releases.previousNames.Store(name, true)
		}
	}
}

// upgradeSite requires the lock of site.
func (c *campaign) upgradeSite(ctx context.Context, site string) error {
	return c.recordOperation(history.Event{Kind: history.Upgrade, Site: site}, func(*history.Event) (err error) {
		for _, suffix := range append([]string{"-user", "-admin"}, processSuffixes...) {
			if name := site + suffix; !slices.Contains(c.releases.keptNames, name) {
				c.releases.previousNames.Delete(name)
				if slices.Contains(processSuffixes, suffix) && c.damage.isRunning(site) {
					err = errors.Join(err, c.restartTarget(ctx, name))
				}
			}
		}
		return err
	})
}

// upgradeSites upgrades sites one at a time, in their order unless a fault has locked one.
func (c *campaign) upgradeSites(ctx context.Context, sites []string) error {
	random := c.newRandom(fmt.Sprint("upgrade ", sites))
	for len(sites) > 0 && sleepFor(ctx, drawDuration(random, time.Second, 4*time.Second)) {
		lockedSites, unlock := c.lockMatchingSites(sites, 1, func(string) bool { return true })
		var err error
		for _, site := range lockedSites {
			err = c.upgradeSite(ctx, site)
		}
		if unlock(); err != nil {
			return err
		}
		sites = excludeItems(sites, lockedSites...)
	}
	return ctx.Err()
}

// upgradeFederation runs beside the faults, and returns once the next federation version is active or overdue. It avoids
// the two cases of docs/operations/upgrade.md that need an operator: a lost site that returns on the previous release, and
// a request to join that is pending at the activation.
func (c *campaign) upgradeFederation(ctx context.Context) error {
	sites := shuffleItems(c.newRandom("upgrade order"), c.sites)
	lastSites := excludeItems(sites, c.getLossCandidates()...)[:lastUpgradeCount]
	if err := c.upgradeSites(ctx, excludeItems(sites, lastSites...)); err != nil {
		return err
	}
	c.siteLocks[addedSite].Lock()
	defer c.siteLocks[addedSite].Unlock()
	if err := c.upgradeSites(ctx, lastSites); err != nil {
		return err
	}
	random := c.newRandom("activation")
	event := history.Event{Kind: history.AwaitRecovery, Start: c.recorder.GetTime(), Detail: "activation"}
	c.awaitCondition(ctx, event, check.RedundancyRecoveryLimit, func(ctx context.Context) error {
		health, err := c.getHealth(ctx, drawItem(random, c.damage.selectRunningSites(c.sites)))
		if err == nil && health.FederationVersion <= previousFederationVersion {
			return fmt.Errorf("federation version %d is active", health.FederationVersion)
		}
		return err
	})
	return nil
}
