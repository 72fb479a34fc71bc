package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// maxUpdateAttemptCount bounds the repetitions of an update whose epoch or cache failed.
	maxUpdateAttemptCount = 3
	// batchDelay is the longest time that a change waits for its batch to fill.
	batchDelay = 50 * time.Millisecond
)

// updater serializes the index updates of one collection.
type updater struct {
	agent *agent
	name  string
	// lock holds a token during an update.
	lock      chan struct{}
	workCount atomic.Uint64
	// stageLock is held while a protect opens a stage, and for as long as no other protect may abort that stage.
	stageLock      *semaphore.Weighted
	compactionLock compactionLock
	projectUploads projectUploads
	// fileCalls holds the collection's running reads, by scans and by readers.
	fileCalls   watchdog.FileCalls
	mountProbes scan.MountProbes
	// registrationError is set from a refused registration after a restore until the next that succeeds.
	registrationError atomic.Pointer[error]
	// lostCollection is the agent's record of the collection if the last restored state lacked it.
	lostCollection atomic.Pointer[pb.Collection]
	// isRegistrationUnconfirmed is set if the last registration failed, since it may still have committed.
	// lock guards it.
	isRegistrationUnconfirmed bool
	// confirmedEpoch is the last in which the collection was not suspended. lock guards it.
	confirmedEpoch *epoch

	// monitor is nil while the collection is not published. agent.mutex guards it.
	monitor *monitor
}

// indexUpdate describes a scan whose differences go to the index.
type indexUpdate struct {
	epoch      *epoch
	collection *pb.Collection
	// isIndexEmpty saves the listing of a collection that has just been created.
	isIndexEmpty bool
	// confirmsEpoch sends a batch even if nothing changed, to prove that no other process has written
	// the index.
	confirmsEpoch bool
	// observeChanges, if set, is called concurrently with what goes to the index.
	observeChanges func([]statcache.Change)
	// job needs only its options, Counts and report functions.
	job     scan.Job
	targets map[string]scan.Scope
}

func (a *agent) getUpdater(name string) *updater {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.getUpdaterLocked(name)
}

func (a *agent) getUpdaterLocked(name string) *updater {
	if a.updaters[name] == nil {
		a.updaters[name] = &updater{agent: a, name: name, lock: make(chan struct{}, 1), stageLock: semaphore.NewWeighted(1)}
		a.updaters[name].compactionLock.token = semaphore.NewWeighted(1)
	}
	return a.updaters[name]
}

// runExclusive calls update while no other runs for the collection, and again if it lost its epoch
// or its cache.
func (u *updater) runExclusive(ctx context.Context, update func(*epoch) error) error {
	unlock, err := u.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	for attempt := 1; ; attempt++ {
		parent, err := u.agent.getEpoch(ctx)
		if err != nil {
			return err
		}
		err = u.attemptUpdate(ctx, parent, update)
		mayRepeat := parent.hasEnded() || errors.Is(err, statcache.ErrFailed) || errors.Is(err, errOtherShard)
		if err == nil || attempt == maxUpdateAttemptCount || !mayRepeat {
			return err
		}
	}
}

func (u *updater) acquireLock(ctx context.Context) (unlock func(), _ error) {
	select {
	case u.lock <- struct{}{}:
		return func() { <-u.lock }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// attemptUpdate calls update with the epoch of the collection's shard. If that has ended, so has parent afterwards.
func (u *updater) attemptUpdate(ctx context.Context, parent *epoch, update func(*epoch) error) error {
	if err := u.refreshCollection(ctx); err != nil {
		return err
	}
	current, err := u.agent.getCollectionEpoch(ctx, parent, u.agent.findCollection(u.name))
	if err == nil {
		err = update(current)
	}
	if current != nil && current.hasEnded() {
		<-cmp.Or(current.parent, current).ended
	}
	return err
}

// prepareJob reconciles the cache, within runExclusive, and returns the job for update. The caller
// calls release when the scan has ended.
func (u *updater) prepareJob(ctx context.Context, update indexUpdate) (job scan.Job, release func(), err error) {
	a, job, root := u.agent, update.job, string(update.collection.Root)
	// The core would refuse its batches, and so end the epoch of the other collections.
	if a.isTransferred(update.collection) {
		return job, nil, errcode.New(errcode.Denied, "collection %q: %w", u.name, errTransferred)
	}
	if !update.epoch.coversCollection(update.collection) {
		return job, nil, errOtherShard
	}
	if job.Mode != scan.ModeCount {
		if err := u.verifyNotSuspended(ctx, update.epoch, update.collection); err != nil {
			return job, nil, err
		}
	}
	if !job.IsBackground && job.Mode != scan.ModeCount {
		if err := u.checkRootAlias(root); err != nil {
			return job, nil, err
		}
	}
	// The batches of an interrupted update may still be on their way to the index and the cache.
	if _, err := update.epoch.session.Flush(ctx); err != nil {
		return job, nil, err
	}
	privatePaths, err := a.findPrivatePaths(root)
	if err == nil && job.Filter == nil {
		job.Filter, err = dataset.NewFilter(root, update.collection.Excludes, privatePaths)
	}
	if err != nil {
		return job, nil, err
	}
	database, err := a.cache.Acquire()
	if err != nil {
		return job, nil, err
	}
	job.IndexesParents = true
	job.Cache, job.WorkCount = database.GetCollection(update.collection.Id), &u.workCount
	if err = u.reconcileCache(ctx, update, job.Cache); err == nil {
		job.FileCalls = &u.fileCalls
		call := u.fileCalls.BeginCall(".")
		job.Root, err = dataset.OpenRoot(a.runtime.Config.PublishRoots, root)
		call.End()
		if err != nil {
			err = fmt.Errorf("open directory %q: %w", root, err)
		} else if err = scan.DistrustUnsyncedFiles(ctx, job); err != nil {
			job.Root.Close()
		}
	}
	if err != nil {
		database.Release()
		return job, nil, err
	}
	job.Tasks = &scan.Tasks{}
	return job, func() {
		database.StartFlush()
		job.Tasks.ReleaseAfterTasks(func() {
			job.Root.Close()
			database.Release()
		})
	}, nil
}

// updateIndex runs a scan within runExclusive, and returns once its changes are committed.
func (u *updater) updateIndex(ctx context.Context, update indexUpdate) (*pb.Position, error) {
	// The core would refuse its batches, and so end the epoch of the other collections.
	if update.collection.Unpublished {
		return nil, errcode.New(errcode.NotFound, "collection %q is unpublished", u.name)
	}
	job, release, err := u.prepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	scanPaths := func() error { return scan.ScanPaths(ctx, job, update.targets) }
	if job.Mode == scan.ModeCount {
		return nil, job.Tasks.RunTask(ctx, scanPaths)
	}
	session := update.epoch.session
	batches := &batcher{updater: u, epoch: update.epoch, collection: update.collection}
	job.Submit = func(ctx context.Context, changes []statcache.Change) error {
		if update.observeChanges != nil {
			update.observeChanges(changes)
		}
		return batches.submitChanges(ctx, changes)
	}
	if !job.IsBackground {
		job.Commit = func(ctx context.Context) error {
			if err := batches.sendPending(ctx); err != nil {
				return err
			}
			_, err := session.Flush(ctx)
			return err
		}
	}
	if update.confirmsEpoch {
		if err := batches.sendBatch(ctx); err != nil {
			return nil, err
		}
	}
	stopTimer := timing.RepeatInBackground(batchDelay, func() { _ = batches.sendPending(ctx) })
	scanErr := job.Tasks.RunTask(ctx, scanPaths)
	stopTimer()
	if err := batches.sendPending(ctx); err != nil {
		return nil, err
	}
	position, err := session.Flush(ctx)
	if err != nil {
		return nil, err
	}
	return position, scanErr
}

// findPrivatePaths returns the agent's state directories beneath root. They hold its keys and
// change during every scan, so they are never published.
func (a *agent) findPrivatePaths(root string) ([]string, error) {
	var paths []string
	for _, directory := range slices.Concat(a.runtime.Config.StateDirectories, a.runtime.Config.SpareDirectories) {
		if resolved, err := filepath.EvalSymlinks(directory); err == nil {
			directory = resolved
		}
		if _, isInside := dataset.GetRelativePath(directory, root); isInside {
			return nil, errcode.New(errcode.Denied, "directory %q is part of the agent's state directory %q", root, directory)
		}
		if path, isBeneath := dataset.GetRelativePath(root, directory); isBeneath {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// batcher packs the changes of concurrent scan workers into batches.
type batcher struct {
	updater    *updater
	epoch      *epoch
	collection *pb.Collection

	mutex   sync.Mutex
	builder publisher.Builder
	// changes is the content of builder, for the cache.
	changes []statcache.Change
	// err is the first error of Send, after which changes have been lost.
	err error
}

func (b *batcher) submitChanges(ctx context.Context, changes []statcache.Change) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, change := range changes {
		if change.Record == nil {
			b.builder.AddDeletion([]byte(change.Path))
		} else {
			file := change.Record.ToFileVersion(change.Path)
			b.builder.AddFile(file)
			b.builder.AddLinkTarget(b.updater.agent.getCachedLinkTarget(b.collection, file))
		}
		b.changes = append(b.changes, change)
		if b.builder.IsFull() && b.sendBatch(ctx) != nil {
			break
		}
	}
	return b.err
}

func (b *batcher) sendPending(ctx context.Context) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.changes) == 0 {
		return b.err
	}
	return b.sendBatch(ctx)
}

// sendBatch requires b.mutex, or that b is not yet shared.
func (b *batcher) sendBatch(ctx context.Context) error {
	batch, changes := b.builder.TakeBatch(b.collection.Id), b.changes
	batch.Incarnation, batch.MoveCount, b.changes = new(b.collection.Incarnation), b.collection.MoveCount, nil
	if b.err == nil {
		b.err = b.epoch.session.Send(ctx, batch, func() { b.storeBatch(batch, changes) })
	}
	return b.err
}

// storeBatch applies a committed batch to the cache. After an error the next database is empty and
// gets reconciled, so nothing else needs to be done.
func (b *batcher) storeBatch(batch *pb.ChangeBatch, changes []statcache.Change) {
	b.updater.workCount.Add(1)
	a := b.updater.agent
	a.metrics.committedChanges.Add(float64(len(changes)))
	if database, err := a.cache.Acquire(); err == nil {
		defer database.Release()
		checkpoint := a.newCheckpoint(b.epoch, batch.Epoch, batch.Sequence)
		_ = database.GetCollection(b.collection.Id).ApplyChanges(changes, &checkpoint)
	}
}
