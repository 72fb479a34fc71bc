package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/client"
)

// maxOpenedFileCount bounds the resolved files that a reader keeps and reads again later.
const maxOpenedFileCount = 8

var sources = []client.Source{client.SourceAuto, client.SourceAuto, client.SourceOrigin, client.SourceDurable}

// newLoop returns a task that repeats runRound, with the random stream name.
func (c *campaign) newLoop(
	name string, meanInterval time.Duration, runRound func(*rand.Rand) error,
) func(context.Context) {
	return func(loopContext context.Context) {
		for random := c.newRandom(name); sleepFor(loopContext, drawDuration(random, 0, 2*meanInterval)); {
			_ = runRound(random)
		}
	}
}

// getClientTasks returns the concurrent clients. A task's own context only ends its loop: requests
// use ctx, so the last ones run to completion. The history has the error of every round.
func (c *campaign) getClientTasks(ctx context.Context) []func(context.Context) {
	var tasks []func(context.Context)
	addLoop := func(name string, meanInterval time.Duration, runRound func(*rand.Rand) error) {
		tasks = append(tasks, c.newLoop(name, meanInterval, runRound))
	}
	for _, shared := range c.projects {
		addLoop("owner "+shared.name, 500*time.Millisecond, func(*rand.Rand) error { return shared.runOwnerRound(ctx) })
		addLoop("owner reader "+shared.name, 300*time.Millisecond, func(random *rand.Rand) error { return shared.runOwnerReadRound(ctx, random) })
		addLoop("local lister "+shared.name, time.Second, func(*rand.Rand) error { return shared.listCollection(ctx, false, getHashesByPath) })
		addLoop("lookup "+shared.name, 40*time.Millisecond, func(random *rand.Rand) error { return shared.lookUpFile(ctx, drawSkewedItem(random, workPaths)) })
		addLoop("copy lister "+shared.name, 500*time.Millisecond, func(random *rand.Rand) error { return shared.listCopies(ctx, drawItem(random, shared.members)) })
		addLoop("visibility "+shared.name, 3*time.Second, func(random *rand.Rand) error { return shared.runVisibilityRound(ctx, random) })
		addLoop("tree reader "+shared.name, 2*time.Second, func(random *rand.Rand) error {
			return c.fetchDirectory(ctx, drawItem(random, shared.members), client.Target{Name: shared.name}, drawItem(random, sources))
		})
		for _, site := range slices.Concat(shared.managers, []string{shared.site}) {
			addLoop("manager "+shared.name+site, 500*time.Millisecond, func(random *rand.Rand) error { return shared.runManagerRound(ctx, site, random) })
		}
	}
	for _, site := range c.sites {
		siteReader := &reader{campaign: c, site: site}
		addLoop("reader "+site, 120*time.Millisecond, func(random *rand.Rand) error { return siteReader.runRound(ctx, random) })
	}
	for index, tree := range c.treeOwners {
		held, narrowed := c.holdOwners[index], &regionOwner{campaign: c, site: tree.site}
		addLoop("tree owner "+tree.site, 2*time.Second, func(random *rand.Rand) error {
			return tree.runRound(ctx, random)
		})
		addLoop("snapshot reader "+tree.site, 500*time.Millisecond, func(random *rand.Rand) error {
			return tree.runReadRound(ctx, random)
		})
		addLoop("hold owner "+tree.site, time.Second, func(random *rand.Rand) error {
			return held.runRound(ctx, random)
		})
		addLoop("region owner "+tree.site, 2*time.Second, func(random *rand.Rand) error {
			return narrowed.runRound(ctx, random)
		})
	}
	addLoop("archiver", 4*time.Second, func(random *rand.Rand) error { return c.archiver.runRound(ctx, random) })
	addLoop("quota owner", 2*time.Second, func(random *rand.Rand) error { return c.quotaOwner.runRound(ctx, random) })
	for _, owner := range c.blobOwners {
		tasks = append(tasks, owner.getTasks(ctx, "faults")...)
	}
	for _, extended := range c.extendedClients {
		for index, runRound := range extended.rounds {
			addLoop(fmt.Sprint(extended.name, " ", index), extended.meanInterval, func(random *rand.Rand) error { return runRound(ctx, random) })
		}
	}
	site := c.sites[bulkRoleIndex]
	bulk := &bulkPublisher{publisher: publisher{campaign: c, site: site, collection: "bulk-" + site}}
	addLoop("bulk", time.Second, func(*rand.Rand) error { return bulk.runRound(ctx) })
	if large := c.largePublisher; large != nil {
		addLoop("large", time.Second, func(random *rand.Rand) error { return large.runRound(ctx, random) })
	}
	return tasks
}

// runOwnerReadRound reads by collection path, concurrently with the edits of runOwnerRound.
func (p *project) runOwnerReadRound(ctx context.Context, random *rand.Rand) error {
	switch action := random.IntN(20); {
	case action == 0:
		return p.fetchDirectory(ctx, p.site, client.Target{Name: p.collection}, drawItem(random, sources))
	case action < 10:
		return p.listCollection(ctx, action < 7, getHashesByPath)
	default:
		return p.resolveAndReadFile(ctx, p.site, client.Target{Name: p.collection, Path: drawSkewedItem(random, workPaths)}, drawItem(random, sources))
	}
}

// reader reads the projects of other sites, whether or not it has access.
type reader struct {
	*campaign
	site        string
	openedFiles []openedFile
}

func (r *reader) runRound(ctx context.Context, random *rand.Rand) error {
	shared, path, source := drawSkewedItem(random, r.projects), drawSkewedItem(random, sharedPaths), drawItem(random, sources)
	action, slot, rangeStart, rangeLength := random.IntN(100), random.IntN(maxOpenedFileCount), random.Float64(), random.Uint64N(400_000)
	switch {
	case shared.site == r.site:
		return nil
	case action < 2:
		return r.fetchDirectory(ctx, r.site, client.Target{Name: shared.name}, source)
	case action < 20:
		return shared.listCopies(ctx, r.site)
	case action < 50 && slot < len(r.openedFiles):
		file := r.openedFiles[slot]
		return r.readFile(ctx, file, uint64(rangeStart*float64(file.Size)), 1+rangeLength)
	}
	file, err := r.resolveFile(ctx, r.site, shared.getTarget(path), source)
	if err != nil {
		return err
	}
	if slot < len(r.openedFiles) {
		r.openedFiles[slot] = file
	} else {
		r.openedFiles = append(r.openedFiles, file)
	}
	return r.readFile(ctx, file, 0, client.ToEnd)
}
