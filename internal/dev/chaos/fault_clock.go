package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

const (
	fiveYears = 5 * 365 * 24 * time.Hour
	// grantLifetime applies with Options.ExtendsFaults, so that the grants checker sees an early expiry.
	grantLifetime = 2 * time.Hour
)

// clockSteps has one step within the permitted skew. It is short, because it postpones by as much the
// expiry of write sessions, which the recovery limit includes.
var clockSteps = []time.Duration{fiveYears, fiveYears, 3 * time.Hour, 20 * time.Second}

// requireClockExecutable rejects a binary on which the clock faults would have no effect.
func (c *campaign) requireClockExecutable() error {
	if _, err := os.Stat(filepath.Join(c.getSiteDirectory(c.sites[0]), "config", "core.toml.clock")); err != nil {
		return fmt.Errorf("%q ignores clock steps; build it with -build-fedstore: %w", c.options.Executable, err)
	}
	return nil
}

// newClockFault steps the clock of one site in direction, which is 1 or -1. It takes no lock, so other
// faults restart nodes while their clock is wrong.
func newClockFault(direction time.Duration, isAtLeader bool) injectFunc {
	return func(c *campaign, ctx context.Context, random *rand.Rand, event *history.Event) error {
		offset, site := direction*drawItem(random, clockSteps), drawItem(random, c.sites)
		if isAtLeader {
			site = c.findVoters(ctx, random)[0]
		}
		event.Sites, event.Name = []string{site}, offset.String()
		err := c.federation.SetClockOffset(site, offset)
		sleepFor(ctx, drawDuration(random, 2*time.Second, 13*time.Second))
		return errors.Join(err, c.federation.SetClockOffset(site, 0))
	}
}
