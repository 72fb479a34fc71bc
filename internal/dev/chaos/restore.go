package chaos

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

const restoreConcurrency = 24

// restoreTask is a read after the promised failure. read adds its response to the event.
type restoreTask struct {
	event history.Event
	read  func(context.Context, *history.Event) error
}

// restoreSavedData reads everything that was saved. The checkers decide what had to be there.
func (c *campaign) restoreSavedData(ctx context.Context) {
	failureTime := c.recorder.GetTime()
	var group sync.WaitGroup
	for _, owner := range c.publishers {
		group.Go(func() { c.runRestores(ctx, owner.listRestores(ctx, failureTime), failureTime) })
	}
	for _, owner := range c.treeOwners {
		group.Go(func() { c.runRestores(ctx, owner.getRestores(owner.listFetches()), failureTime) })
	}
	for _, owner := range c.blobOwners {
		// The latest snapshots go first, since a read of a pruned one may take until the deadline.
		fetches := owner.listSnapshotFetches()
		slices.Reverse(fetches)
		group.Go(func() { c.runRestores(ctx, owner.getRestores(fetches), failureTime) })
	}
	for _, owner := range c.holdOwners {
		group.Go(func() { c.runRestores(ctx, owner.restores, failureTime) })
	}
	for _, extended := range c.extendedClients {
		group.Go(func() { c.runRestores(ctx, extended.listRestores(), failureTime) })
	}
	listing := history.Event{Kind: history.ListRegions, Site: c.damage.selectRunningSites(c.sites)[0]}
	c.runRestores(ctx, []restoreTask{{listing, c.listRegions}}, failureTime)
	group.Wait()
}

// runRestores repeats each read while it is unavailable and has returned no wrong byte.
func (c *campaign) runRestores(ctx context.Context, restores []restoreTask, failureTime time.Duration) {
	ctx, cancel := context.WithDeadline(ctx, c.recorder.StartTime.Add(failureTime+check.ServiceRecoveryLimit))
	defer cancel()
	var readers errgroup.Group
	readers.SetLimit(restoreConcurrency / collectionCount)
	for _, restore := range restores {
		readers.Go(func() error {
			return c.recordOperation(restore.event, func(event *history.Event) error {
				for {
					err := restore.read(ctx, event)
					isFinal := classifyError(err) != history.Unavailable || event.ActualDigest != event.ExpectedDigest
					if isFinal || !sleepFor(ctx, time.Second) {
						return err
					}
				}
			})
		})
	}
	_ = readers.Wait() // The history has the outcomes.
}

// listRestores returns a read of every version that was ever protected and is still listed.
func (p *publisher) listRestores(ctx context.Context, failureTime time.Duration) (restores []restoreTask) {
	var entries []client.Entry
	var snapshotIDs map[check.Version]uint64
	event := history.Event{
		Kind: history.AwaitRecovery, Start: failureTime, Detail: check.ServiceCondition,
		Name: "versions of " + p.collection,
	}
	p.awaitCondition(ctx, event, check.ServiceRecoveryLimit, func(ctx context.Context) (err error) {
		options := client.ListOptions{Versions: true, Linearizable: true}
		entries, err = p.listEntries(ctx, p.site, client.Target{Name: p.collection}, options)
		if err == nil {
			snapshotIDs, err = p.findSnapshotIDs(ctx)
		}
		return err
	})
	for _, entry := range entries {
		if !hasKeptCopy(entry) {
			continue
		}
		target := client.Target{Name: p.collection, Path: entry.Path}
		event := newClientEvent(history.Restore, p.site, target)
		event.Hash, event.Regions = entry.Hash, []string{entry.Region}
		options := client.OpenOptions{SnapshotID: snapshotIDs[p.getVersion(entry)]}
		if options.SnapshotID == 0 { // An interrupted protect saved it.
			options = client.OpenOptions{SnapshotID: client.OutsideSnapshots, At: entry.ProtectTime}
		}
		restores = append(restores, restoreTask{event, func(ctx context.Context, event *history.Event) error {
			return p.readDurableFile(ctx, target, options, event)
		}})
	}
	return restores
}

func (p *publisher) getVersion(entry client.Entry) check.Version {
	return check.Version{Collection: p.collection, Path: entry.Path, Hash: entry.Hash}
}

// findSnapshotIDs returns the last snapshot that has a copy of each version.
func (p *publisher) findSnapshotIDs(ctx context.Context) (map[check.Version]uint64, error) {
	snapshots, err := p.clients[p.site].ListSnapshots(ctx, p.collection)
	snapshotIDs := map[check.Version]uint64{}
	for index := 0; index < len(snapshots) && err == nil; index++ {
		var entries []client.Entry
		options := client.ListOptions{SnapshotID: snapshots[index].ID}
		entries, err = p.listEntries(ctx, p.site, client.Target{Name: p.collection}, options)
		for _, entry := range entries {
			if hasKeptCopy(entry) {
				snapshotIDs[p.getVersion(entry)] = snapshots[index].ID
			}
		}
	}
	return snapshotIDs, err
}

// readDurableFile reads the whole of target from fragments into the digests of event, as its user.
func (c *campaign) readDurableFile(
	ctx context.Context, target client.Target, options client.OpenOptions, event *history.Event,
) error {
	options.Source = client.SourceDurable
	file, err := c.clients[event.Site].OpenFile(ctx, target, options)
	if err != nil {
		return err
	}
	return c.readRange(ctx, file, 0, client.ToEnd, event)
}
