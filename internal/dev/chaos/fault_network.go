package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const normalLinkMbit = 1000

func (c *campaign) holdPartition(ctx context.Context, random *rand.Rand, event *history.Event, partition sim.Partition) error {
	event.Sites = partition.Sites
	err := c.federation.AddPartition(partition)
	waitDuringFault(ctx, random)
	return errors.Join(err, c.federation.HealPartitions())
}

func (c *campaign) partitionMinority(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdPartition(ctx, random, event, sim.Partition{Sites: shuffleItems(random, c.sites)[:1+random.IntN(5)]})
}

func (c *campaign) partitionHalf(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdPartition(ctx, random, event, sim.Partition{Sites: shuffleItems(random, c.sites)[:siteCount/2]})
}

// partitionLeader cuts off the busiest leader together with a publisher and some readers.
func (c *campaign) partitionLeader(ctx context.Context, random *rand.Rand, event *history.Event) error {
	sites := slices.Concat(c.findVoters(ctx, random)[:1], c.sites[:1], shuffleItems(random, c.sites)[:3])
	return c.holdPartition(ctx, random, event, sim.Partition{Sites: slices.Compact(slices.Sorted(slices.Values(sites)))})
}

func (c *campaign) partitionOneWay(ctx context.Context, random *rand.Rand, event *history.Event) error {
	sites := shuffleItems(random, c.sites)[:drawItem(random, []int{1, 3, siteCount - 3, siteCount - 1})]
	return c.holdPartition(ctx, random, event, sim.Partition{Sites: sites, OneWay: true})
}

// partitionNonTransitively separates two sets of sites, both of which still reach the remaining ones.
func (c *campaign) partitionNonTransitively(ctx context.Context, random *rand.Rand, event *history.Event) error {
	sites := shuffleItems(random, c.sites)
	return c.holdPartition(ctx, random, event, sim.Partition{Sites: sites[:6], Others: sites[6 : 11+random.IntN(3)], CutsRelays: true})
}

func (c *campaign) slowLinks(ctx context.Context, random *rand.Rand, event *history.Event) (err error) {
	event.Sites = shuffleItems(random, c.sites)[:2+random.IntN(4)]
	for _, site := range event.Sites {
		err = errors.Join(err, c.federation.SetLinkRate(site, drawItem(random, []float64{0.2, 1, 5})))
	}
	waitDuringFault(ctx, random)
	for _, site := range event.Sites {
		err = errors.Join(err, c.federation.SetLinkRate(site, normalLinkMbit))
	}
	return err
}

// rollBackVoter lets a bare majority commit, restores all disks of one of its members to an earlier
// state, and moves that site to the side of the voters that missed the commits. If it voted there,
// acknowledged writes would be lost.
func (c *campaign) rollBackVoter(ctx context.Context, random *rand.Rand, event *history.Event) error {
	const commitDuration, electionDuration = 4 * time.Second, 6 * time.Second
	voters := c.damage.selectRunningSites(c.findVoters(ctx, random))
	if len(voters) < 5 || !c.damage.useOnce(event.Detail) {
		return nil
	}
	return c.damageSite(voters[1:4], event, func(site string) error {
		event.Disk = check.AllDisks
		disks, err := c.getDisks(site, "")
		if err != nil {
			return err
		}
		outdatedSites := slices.Concat(voters[4:], shuffleItems(random, excludeItems(c.sites, voters...))[:3])
		if err := errors.Join(c.federation.AddPartition(sim.Partition{Sites: outdatedSites}), c.snapshotDisks(ctx, site, disks)); err != nil {
			return err
		}
		sleepFor(ctx, commitDuration)
		err = errors.Join(c.federation.KillTarget(ctx, site), c.restoreDisks(disks),
			c.federation.ReplacePartitions(append(outdatedSites, site)), c.federation.StartTarget(ctx, site))
		sleepFor(ctx, electionDuration)
		return errors.Join(err, c.federation.HealPartitions())
	})
}
