package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// hangFragmentDisk lasts, in a third of the cases, until the store has marked the disk as failed.
func (c *campaign) hangFragmentDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	duration := drawItem(random, []time.Duration{3 * time.Second, 8 * time.Second, 40 * time.Second})
	return c.hangDisk(ctx, random, event, shuffleItems(random, c.sites), sim.HoldsFragments, duration)
}

// hangMetadataDisk prefers the busiest leader.
func (c *campaign) hangMetadataDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	duration := drawDuration(random, 2*time.Second, 20*time.Second)
	return c.hangDisk(ctx, random, event, c.findVoters(ctx, random), sim.HoldsMetadata, duration)
}

func (c *campaign) hangDisk(ctx context.Context, random *rand.Rand, event *history.Event,
	candidates []string, holds string, duration time.Duration,
) error {
	return c.useLockedDisks(random, event, candidates, holds, func(_ string, disks []sim.Disk) error {
		event.Disk = disks[0].ID
		ctx, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		return disks[0].HangOpens(ctx)
	})
}

// useLockedDisks runs a fault that destroys nothing on the shuffled disks of the first free candidate.
func (c *campaign) useLockedDisks(random *rand.Rand, event *history.Event, candidates []string, holds string,
	action func(site string, disks []sim.Disk) error,
) error {
	sites, unlock := c.lockSites(candidates, 1)
	defer unlock()
	if len(sites) == 0 {
		return nil
	}
	event.Sites = sites
	disks, err := c.getDisks(sites[0], holds)
	if err != nil {
		return err
	}
	return action(sites[0], shuffleItems(random, disks))
}
