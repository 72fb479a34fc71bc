package chaos

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

var processSuffixes = []string{"-core", "-gateway", "-store", "-agent"}

// processFault applies start to processes of some sites, waits, and applies end.
type processFault struct {
	candidates []string
	siteCount  int
	// suffix selects one process of each site, or all if it is empty.
	suffix     string
	start, end func(ctx context.Context, target string) error
}

func (c *campaign) holdProcessFault(ctx context.Context, random *rand.Rand, event *history.Event, fault processFault) (err error) {
	sites, unlock := c.lockSites(fault.candidates, fault.siteCount)
	defer unlock()
	event.Sites, event.Name = sites, fault.suffix
	for _, site := range sites {
		err = errors.Join(err, fault.start(ctx, site+fault.suffix))
	}
	if len(sites) > 0 && len(sites) <= siteCount/2 {
		waitDuringFault(ctx, random)
	}
	for _, site := range sites {
		err = errors.Join(err, fault.end(ctx, site+fault.suffix))
	}
	return err
}

func (c *campaign) newKillFault(candidates []string, siteCount int, suffix string) processFault {
	return processFault{candidates, siteCount, suffix, c.federation.KillTarget, c.federation.StartTarget}
}

func (c *campaign) newPauseFault(candidates []string, siteCount int, suffix string) processFault {
	return processFault{candidates, siteCount, suffix, c.federation.PauseTarget, c.federation.ResumeTarget}
}

func (c *campaign) killProcess(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, c.newKillFault(shuffleItems(random, c.sites), 3, drawItem(random, processSuffixes)))
}

func (c *campaign) killLeader(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, c.newKillFault(c.findVoters(ctx, random), 1, "-core"))
}

func (c *campaign) killSites(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, c.newKillFault(shuffleItems(random, c.sites), 1+random.IntN(3), ""))
}

// killAllCores restarts them at once.
func (c *campaign) killAllCores(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, c.newKillFault(shuffleItems(random, c.sites), siteCount, "-core"))
}

func (c *campaign) pauseProcess(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, c.newPauseFault(shuffleItems(random, c.sites), 3, drawItem(random, processSuffixes)))
}

func (c *campaign) pauseLeader(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, c.newPauseFault(c.findVoters(ctx, random), 1, "-core"))
}

func (c *campaign) pauseSite(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, c.newPauseFault(shuffleItems(random, c.sites), 1+random.IntN(2), ""))
}

// fillStore leaves room for a fragment's header, but not for most of its cells.
func (c *campaign) fillStore(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, processFault{shuffleItems(random, c.sites), 2, "-store",
		func(_ context.Context, process string) error { return c.federation.LimitFileSize(process, 128) },
		func(_ context.Context, process string) error {
			return c.federation.LimitFileSize(process, math.MaxUint64)
		},
	})
}

// fillCore fails the writes to both mirrors. The core may exit; it is then started again.
func (c *campaign) fillCore(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.holdProcessFault(ctx, random, event, processFault{shuffleItems(random, c.findVoters(ctx, random)), 1, "-core",
		func(_ context.Context, process string) error { return c.federation.LimitFileSize(process, 0) },
		c.restartTarget,
	})
}

func (c *campaign) restartTarget(ctx context.Context, target string) error {
	return errors.Join(c.federation.KillTarget(ctx, target), c.federation.StartTarget(ctx, target))
}
