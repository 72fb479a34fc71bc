package chaos

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	// remainingRegion has the first collectionCount sites, which stay. Its stripes delay no departure, so
	// only the key and the votes can.
	remainingRegion = "remaining"
	// leaveTimeout is enough for a resharing and a change of voters.
	leaveTimeout = 30 * time.Second
)

// runDepartures lets more sites ask to leave than the key permits, admits one replacement, and erases
// each site whose 'site leave' succeeds. The promised failure and a read of every saved file follow.
func (c *campaign) runDepartures(ctx context.Context) error {
	var restores []restoreTask
	for _, site := range c.sites[:collectionCount] {
		restore, err := c.saveScenarioFile(ctx, site)
		if err != nil {
			return err
		}
		restores = append(restores, restore)
	}
	random := c.newRandom("departures")
	for end := collectionCount; end < siteCount; {
		start := end
		end += 1 + random.IntN(siteCount-end)
		if err := c.requestDepartures(ctx, c.sites[start:end]); err != nil {
			return err
		}
	}
	addContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := c.federation.AddSite(addContext, sim.SiteTopology{Name: addedSite}, c.sites[collectionCount:]...); err != nil {
		return err
	}
	if err := c.requestDepartures(ctx, c.damage.selectRunningSites(c.sites[collectionCount:])); err != nil {
		return err
	}
	if err := c.injectPromisedFailure(ctx); err != nil {
		return err
	}
	c.runRestores(ctx, restores, c.recorder.GetTime())
	return ctx.Err()
}

func (c *campaign) saveScenarioFile(ctx context.Context, site string) (restoreTask, error) {
	collection := "saved-" + site
	directory, hash, err := c.writeScenarioFile(collection)
	if err != nil {
		return restoreTask{}, err
	}
	file := collection + ":" + scenarioFileName
	err = c.recordOperation(history.Event{Kind: history.Command, Site: site, Name: collection, Hash: hash}, func(*history.Event) error {
		return c.retryCommands(ctx, site,
			[]string{"publish", directory, "--name", collection, "--region", remainingRegion}, []string{"protect", file})
	})
	read := func(ctx context.Context, event *history.Event) (err error) {
		event.Hash, err = c.readHash(ctx, site, file, "--source", "durable")
		return err
	}
	return restoreTask{history.Event{Kind: history.Observe, Site: site, Name: collection}, read}, err
}

func (c *campaign) requestDepartures(ctx context.Context, sites []string) error {
	var group errgroup.Group
	for _, site := range sites {
		group.Go(func() error {
			err := c.recordOperation(history.Event{Kind: history.Leave, Site: site}, func(*history.Event) error {
				_, err := c.runAdminCommand(ctx, site, addTimeout([]string{"site", "leave", site}, leaveTimeout)...)
				return err
			})
			if classifyError(err) != history.OK {
				return nil // The departure waits.
			}
			c.damage.markGone(site)
			return c.federation.DestroyTarget(ctx, site)
		})
	}
	return group.Wait()
}
