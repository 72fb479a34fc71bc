package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// newCloneFault runs a copy of a node beside the original. The fragment-presence checker reports a group
// that the clone of a store acknowledges, because the site's disks then lack it.
func newCloneFault(suffix string) injectFunc {
	return func(c *campaign, ctx context.Context, random *rand.Rand, event *history.Event) error {
		candidates := c.sites
		if suffix == "-agent" {
			candidates = c.sites[:collectionCount]
		}
		sites, unlock := c.lockSites(shuffleItems(random, candidates), 1)
		defer unlock()
		if len(sites) == 0 {
			return nil
		}
		event.Sites = sites
		process := sites[0] + suffix
		err := errors.Join(c.federation.SuspendSite(ctx, sites[0]), c.federation.CloneNode(process),
			c.federation.ResumeTarget(ctx, sites[0]))
		if err != nil {
			return err
		}
		err = c.federation.StartClone(process)
		sleepFor(ctx, drawDuration(random, 4*time.Second, 15*time.Second))
		return errors.Join(err, c.federation.KillClone(ctx, process))
	}
}

// blockPort refuses the connections of other sites to one node, which keeps its outbound ones. The
// restart ends those that were open.
func (c *campaign) blockPort(ctx context.Context, random *rand.Rand, event *history.Event) error {
	role := drawItem(random, []string{"core", "gateway", "store"})
	return c.holdProcessFault(ctx, random, event, processFault{shuffleItems(random, c.sites), 1, "",
		func(ctx context.Context, site string) error {
			event.Name = role
			return c.blockNode(ctx, site, role)
		},
		func(context.Context, string) error { return c.federation.UnblockPorts() },
	})
}

func (c *campaign) blockNode(ctx context.Context, site, role string) error {
	return errors.Join(c.federation.BlockPort(site, role), c.restartTarget(ctx, site+"-"+role))
}

// A lasting fault ends with the fault phase, or never with Options.HasNoOperator. No other fault hits its site.
type lastingFault struct {
	// deadProcess is empty if all processes of the site run.
	deadProcess string
	end         func(ctx context.Context) error
}

// getReservedSites returns the sites of the lasting faults: that of the gateway, and that of the store or
// core, which is an owner's in region north for half of the seeds. They invite no site, and have no other
// destructive fault.
func (c *campaign) getReservedSites() []string {
	if !c.options.ExtendsFaults {
		return nil
	}
	return []string{c.sites[northSiteCount+1], c.sites[drawItem(c.newRandom("reserved"), []int{2, northSiteCount + 2})]}
}

func (c *campaign) startLastingFault(site string, event *history.Event, fault lastingFault, start func() error) error {
	c.siteLocks[site].Lock()
	defer c.siteLocks[site].Unlock()
	event.Sites, event.Start = []string{site}, c.recorder.GetTime()
	c.damage.lastingFaults.Store(site, fault)
	return start()
}

func newDeadRoleFault(suffix string) injectFunc {
	return func(c *campaign, ctx context.Context, _ *rand.Rand, event *history.Event) error {
		site := c.getReservedSites()[1]
		if suffix == "-gateway" {
			site = c.getReservedSites()[0]
		}
		process := site + suffix
		restart := func(ctx context.Context) error { return c.federation.StartTarget(ctx, process) }
		return c.startLastingFault(site, event, lastingFault{process, restart}, func() error {
			if suffix == "-core" && c.options.HasNoOperator {
				c.damage.markGone(site)
			}
			return c.federation.KillTarget(ctx, process)
		})
	}
}

func (c *campaign) blockStore(ctx context.Context, _ *rand.Rand, event *history.Event) error {
	site, unblock := c.getReservedSites()[1], func(context.Context) error { return c.federation.UnblockPorts() }
	return c.startLastingFault(site, event, lastingFault{end: unblock}, func() error {
		return c.blockNode(ctx, site, "store")
	})
}

func (c *campaign) endLastingFaults(ctx context.Context) (err error) {
	for site, fault := range c.damage.lastingFaults.Range {
		err = errors.Join(err, fault.(lastingFault).end(ctx))
		c.damage.lastingFaults.Delete(site)
	}
	return err
}

func (d *damage) getLastingFault(site string) (lastingFault, bool) {
	value, _ := d.lastingFaults.Load(site)
	fault, exists := value.(lastingFault)
	return fault, exists
}

// getSkippedKinds keeps the faults within the tolerance: of the kinds that take one site for good, and
// of those that revert one, the seed selects one each.
func (c *campaign) getSkippedKinds() []string {
	if !c.options.ExtendsFaults {
		return c.options.ExcludedFaults
	}
	random := c.newRandom("exclusive faults")
	losses := shuffleItems(random, []string{"destroy-site", "dead-store", "dead-core", "block-store"})
	reversions := shuffleItems(random, []string{"roll-back-voter", "revert-site"})
	if losses[0] == "block-store" {
		losses = append(losses, "block-port") // Its end would unblock the store too.
	}
	return slices.Concat(c.options.ExcludedFaults, losses[1:], reversions[1:])
}
