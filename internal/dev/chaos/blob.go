package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/filetree"
)

const (
	// keptSnapshotCount is the argument of 'snapshot prune --keep-last' during the faults.
	keptSnapshotCount = 2
	// The file at fixedPath has fixedFileSize incompressible bytes, and shares its first stripe with the others.
	fixedFileSize = 5000
	// maxReadDelay is long enough for a compaction to delete the stripes that a read has resolved.
	maxReadDelay = 6 * time.Second
	// maxCompactionTime interrupts some compactions, and ends the wait for the deletions of a stopped store.
	maxCompactionTime = 4 * time.Second
)

// blobRegions has a region for each blobOwner, so that a listing of the manifests identifies its stripes.
var blobRegions = []string{"reef1", "reef2", "reef3"}

// blobOwner edits parts of files of several blocks, commits snapshots, prunes them and compacts.
type blobOwner struct {
	snapshotOwner
	region string
	editor filetree.BlockEditor
	// isProtected is set while the last snapshot is known to equal the tree, which is edited only then.
	// So a snapshot refers to whatever an interrupted protect has saved, and pruning releases it.
	isProtected bool
}

func (c *campaign) newBlobOwner(site, region string) *blobOwner {
	owner := &blobOwner{snapshotOwner: snapshotOwner{campaign: c, site: site, collection: "blobs-" + site}}
	owner.region = region
	owner.editor.Directory = filepath.Join(owner.getDirectory(), "edited")
	owner.editor.Random = c.newRandom(owner.collection)
	return owner
}

func (o *blobOwner) createCollection(ctx context.Context) error {
	path, data := filepath.Join(o.getDirectory(), fixedPath), generateBytes(o.editor.Random, fixedFileSize)
	if err := errors.Join(o.editor.CreateFiles(), os.WriteFile(path, data, 0o644)); err != nil {
		return err
	}
	publish := func() error {
		return o.runUserCommand(ctx, o.site, "publish", o.getDirectory(), "--name", o.collection, "--region", o.region)
	}
	protect := func() error { return o.runRound(ctx, o.editor.Random) }
	return retrySteps(ctx, publish, protect, protect, protect)
}

// getTasks returns the owner's concurrent clients, as campaign.getClientTasks does.
func (o *blobOwner) getTasks(ctx context.Context, phase string) (tasks []func(context.Context)) {
	addLoop := func(meanInterval time.Duration, runRound func(context.Context, *rand.Rand) error) {
		name := fmt.Sprint(o.collection, phase, len(tasks))
		tasks = append(tasks, o.newLoop(name, meanInterval, func(random *rand.Rand) error {
			return runRound(ctx, random)
		}))
	}
	addLoop(500*time.Millisecond, o.runRound)
	addLoop(time.Second, func(ctx context.Context, _ *rand.Rand) error {
		return o.pruneSnapshots(ctx, keptSnapshotCount)
	})
	addLoop(time.Second, o.compactCollection)
	for range 3 {
		addLoop(200*time.Millisecond, o.runReadRound)
	}
	return tasks
}

func (o *blobOwner) runRound(ctx context.Context, random *rand.Rand) error {
	for editCount := 1 + random.IntN(3); o.isProtected && editCount > 0; editCount-- {
		if err := o.editor.ApplyEdit(); err != nil {
			return err
		}
	}
	return o.protectBlobs(ctx)
}

func (o *blobOwner) protectBlobs(ctx context.Context) error {
	o.isProtected = false
	paths, _ := filepath.Glob(filepath.Join(o.editor.Directory, "*"))
	for _, path := range append(paths, filepath.Join(o.getDirectory(), fixedPath)) {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		o.contents.addVersion(data)
	}
	err := o.protectTree(ctx, "")
	o.isProtected = err == nil
	return err
}

// pruneSnapshots may run concurrently with the owner's other methods, as may all that follow.
func (o *blobOwner) pruneSnapshots(ctx context.Context, keptCount int) error {
	event := history.Event{Kind: history.Prune, Site: o.site, Name: o.collection, Count: keptCount}
	return o.recordOperation(event, func(*history.Event) error {
		return o.runUserCommand(ctx, o.site, "snapshot", "prune", o.collection, "--keep-last", fmt.Sprint(keptCount))
	})
}

func (o *blobOwner) compactCollection(ctx context.Context, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, drawDuration(random, 0, maxCompactionTime))
	defer cancel()
	event := history.Event{Kind: history.Compact, Site: o.site, Name: o.collection}
	return o.recordOperation(event, func(event *history.Event) error {
		result, err := o.clients[o.site].Compact(ctx, o.collection)
		event.Count = int(result.ReplacedStripeCount)
		return err
	})
}

// runReadRound reads one of the latest snapshots from fragments: all of it, one file or a range. Some of these
// snapshots have been pruned.
func (o *blobOwner) runReadRound(ctx context.Context, random *rand.Rand) error {
	snapshots := o.listSnapshots()
	snapshot := drawItem(random, snapshots[max(0, len(snapshots)-keptSnapshotCount-1):])
	event := snapshot.fetch
	event.Source = string(client.SourceDurable)
	if random.IntN(10) == 0 {
		return o.recordOperation(event, func(event *history.Event) error { return o.fetchTree(ctx, event) })
	}
	files := snapshot.tree.SelectEntries(func(_ string, entry filetree.Entry) bool { return entry.Mode.IsRegular() })
	event.Kind, event.Path = history.ReadSnapshot, drawItem(random, files.ListPaths())
	event.Hash = files[event.Path].Content
	offset, length := uint64(0), uint64(client.ToEnd)
	if size := uint64(len(o.contents.getVersion(event.Hash))); random.IntN(2) == 0 && size > 0 {
		offset, length = random.Uint64N(size), 1+random.Uint64N(400_000)
	}
	delay := drawItem(random, []time.Duration{0, 0, drawDuration(random, 0, maxReadDelay)})
	return o.recordOperation(event, func(event *history.Event) error {
		options := client.OpenOptions{Source: client.SourceDurable, SnapshotID: event.SnapshotID}
		file, err := o.clients[o.site].OpenFile(ctx, client.Target{Name: event.Name, Path: event.Path}, options)
		if err != nil {
			return err
		}
		if file.Hash != event.Hash {
			event.ActualDigest, event.ExpectedDigest = file.Hash, event.Hash
			return nil
		}
		sleepFor(ctx, delay)
		return o.readRange(ctx, file, offset, length, event)
	})
}
