// Package indexer keeps the index of each collection equal to its directory. It serializes the scans of commands and
// of the collection's monitor, and sends their differences in the current epoch.
package indexer

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
	"github.com/fedstore/fedstore/internal/server/node"
)

const (
	// maxUpdateAttemptCount bounds the repetitions of an update whose epoch or cache failed.
	maxUpdateAttemptCount = 3
	// batchDelay is the longest time that a change waits for its batch to fill.
	batchDelay = 50 * time.Millisecond
	// confirmationLifetime is the limit of pb.ChangeBatch.confirmed_access_index.
	confirmationLifetime = 2 * time.Second
)

// Service keeps the index of the agent's collections current.
type Service struct {
	Registry *collections.Registry
	runtime  *node.Runtime
	cache    *statcache.Cache
	// rescanLimiter paces scheduled scans in files, and hashLimiter background hashing in bytes.
	rescanLimiter, hashLimiter *rate.Limiter
	metrics                    metrics
	// BeginScanObserver may be replaced before the first scan.
	BeginScanObserver ScanObserver
	// ObserveDirectoryEvent may be replaced likewise. It receives, in order, the notifications that a directory has
	// appeared or vanished, and must not block.
	ObserveDirectoryEvent func(collectionName string, event dataset.Event)

	mutex sync.Mutex
	// updaters holds, by collection name, the state of its scans.
	updaters map[string]*Updater
}

// NewService returns an Service that monitors the published collections of registry.
func NewService(registry *collections.Registry) *Service {
	runtime := registry.Runtime
	x := &Service{
		Registry: registry, runtime: runtime, cache: registry.Cache, updaters: map[string]*Updater{},
		rescanLimiter: rate.NewLimiter(rate.Limit(runtime.Config.GetRescanFilesPerSecond()), rescanBurstFileCount),
		hashLimiter:   rate.NewLimiter(backgroundBytesPerSecond, backgroundBytesPerSecond/10),
		metrics:       newMetrics(runtime.Metrics),
	}
	registry.Observer, x.BeginScanObserver = x, ignoreScan
	x.ObserveDirectoryEvent = func(string, dataset.Event) {}
	return x
}

// Updater serializes the index updates of one collection.
type Updater struct {
	*collections.State
	registry *collections.Registry
	Indexer  *Service
	// lock holds a token during an update.
	lock chan struct{}
	// monitor is nil while the collection is not published. indexer.mutex guards it.
	monitor *monitor
	// completedScan identifies the index for which a batch has reported the end of a whole scan without skipped paths. lock guards it.
	completedScan indexIdentity
	// hasOpenDeletion is set from a batch with a deletion until one reports the end of a scan. lock guards it.
	hasOpenDeletion bool
	// hasOpenCommand is set if a command has left hasOpenDeletion set. The end of a round, which has other paths, then does not count.
	hasOpenCommand atomic.Bool
}

// Update describes a scan whose differences go to the index.
type Update struct {
	Epoch      *collections.Epoch
	Collection *pb.Collection
	// IsIndexEmpty saves the listing of a collection that has just been created.
	IsIndexEmpty bool
	// ConfirmsEpoch sends a batch even if nothing changed, to prove that no other process has written
	// the index.
	ConfirmsEpoch bool
	// ConfirmsEmptyRoot accepts an empty root after an unpublication.
	ConfirmsEmptyRoot bool
	// LargeFiles is nil, or comes from RunCommand.
	LargeFiles *LargeFiles
	// Confirmation, if set, saves the first batches a round trip.
	Confirmation Confirmation
	// ObserveChanges, if set, is called concurrently with what goes to the index.
	ObserveChanges func([]statcache.Change)
	// Job needs only its options, Counts and report functions.
	Job     scan.Job
	Targets map[string]scan.Scope
}

// Confirmation is a linearizable read of the access group that belongs to a command.
type Confirmation struct {
	accessIndex uint64
	expiry      time.Time
}

// NewConfirmation takes an index that a read has just returned, or 0.
func NewConfirmation(accessIndex uint64) Confirmation {
	return Confirmation{accessIndex, time.Now().Add(confirmationLifetime)}
}

func (c Confirmation) getAccessIndex() uint64 {
	if time.Now().After(c.expiry) {
		return 0
	}
	return c.accessIndex
}

// GetUpdater returns the updater of name, which need not be a collection yet.
func (x *Service) GetUpdater(name string) *Updater {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.getUpdaterLocked(name)
}

func (x *Service) getUpdaterLocked(name string) *Updater {
	if x.updaters[name] == nil {
		x.updaters[name] = &Updater{State: x.Registry.GetState(name), registry: x.Registry, Indexer: x, lock: make(chan struct{}, 1)}
	}
	return x.updaters[name]
}

// RunExclusive calls update while no other runs for the collection, and again if it lost its epoch
// or its cache.
func (u *Updater) RunExclusive(ctx context.Context, update func(*collections.Epoch) error) error {
	unlock, err := u.AcquireLock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	for attempt := 1; ; attempt++ {
		parent, err := u.registry.GetEpoch(ctx)
		if err != nil {
			return err
		}
		err = u.attemptUpdate(ctx, parent, update)
		mayRepeat := parent.HasEnded() || errors.Is(err, statcache.ErrFailed) || errors.Is(err, collections.ErrOtherShard)
		if err == nil || attempt == maxUpdateAttemptCount || !mayRepeat {
			return err
		}
	}
}

func (u *Updater) AcquireLock(ctx context.Context) (unlock func(), _ error) {
	select {
	case u.lock <- struct{}{}:
		return func() { <-u.lock }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// attemptUpdate calls update with the epoch of the collection's shard. If that has ended, so has parent afterwards.
func (u *Updater) attemptUpdate(ctx context.Context, parent *collections.Epoch, update func(*collections.Epoch) error) error {
	if err := u.registry.RefreshCollection(ctx, u.State); err != nil {
		return err
	}
	current, err := u.registry.GetCollectionEpoch(ctx, parent, u.registry.FindCollection(u.Name))
	if err == nil {
		err = update(current)
	}
	if current != nil {
		current.WaitUntilParentEnded()
	}
	return err
}

// PrepareJob reconciles the cache, within RunExclusive, and returns the job for update. The caller
// calls release when the scan has ended.
func (u *Updater) PrepareJob(ctx context.Context, update Update) (job scan.Job, release func(), err error) {
	x, job, root := u.Indexer, update.Job, string(update.Collection.Root)
	// The core would refuse its batches, and so end the epoch of the other collections.
	if x.Registry.IsTransferred(update.Collection) {
		return job, nil, errcode.New(errcode.Denied, "collection %q: %w", u.Name, collections.ErrTransferred)
	}
	if !update.Epoch.CoversCollection(update.Collection) {
		return job, nil, collections.ErrOtherShard
	}
	if job.Mode != scan.ModeCount {
		if err := u.registry.VerifyNotSuspended(ctx, update.Epoch, update.Collection); err != nil {
			return job, nil, err
		}
	}
	if !job.IsBackground && job.Mode != scan.ModeCount {
		if err := u.registry.CheckRootAlias(u.Name, root); err != nil {
			return job, nil, err
		}
	}
	// The batches of an interrupted update may still be on their way to the index and the cache.
	if _, err := update.Epoch.Session.Flush(ctx); err != nil {
		return job, nil, err
	}
	privatePaths, err := x.FindPrivatePaths(root)
	if err == nil && job.Filter == nil {
		job.Filter, err = dataset.NewFilter(root, update.Collection.Excludes, privatePaths)
	}
	if err != nil {
		return job, nil, err
	}
	database, err := x.cache.Acquire()
	if err != nil {
		return job, nil, err
	}
	job.IndexesParents, job.IsArchived = true, u.NewArchiveCheck(ctx, update.Collection.Id)
	if update.Collection.Incarnation > 0 && !update.ConfirmsEmptyRoot {
		job.HasUnpublishedFiles = func() (bool, error) { return u.hasUnpublishedFiles(ctx) }
	}
	job.Cache, job.WorkCount = database.GetCollection(update.Collection.Id), &u.WorkCount
	if err = u.reconcileCache(ctx, update, job.Cache); err == nil {
		job.FileCalls = &u.FileCalls
		call := u.FileCalls.BeginCall(".")
		job.Root, err = dataset.OpenRoot(x.runtime.Config.PublishRoots, root)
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

// UpdateIndex runs a scan within RunExclusive, and returns once its changes are committed.
func (u *Updater) UpdateIndex(ctx context.Context, update Update) (*pb.Position, error) {
	// The core would refuse its batches, and so end the epoch of the other collections.
	if update.Collection.Unpublished {
		return nil, errcode.New(errcode.NotFound, "collection %q is unpublished", u.Name)
	}
	job, release, err := u.PrepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	scanPaths := func() error { return scan.ScanPaths(ctx, job, update.Targets) }
	if job.Mode == scan.ModeCount {
		return nil, job.Tasks.RunTask(ctx, scanPaths)
	}
	if update.LargeFiles != nil {
		job.PostponeFile = update.LargeFiles.addPath
	}
	session := update.Epoch.Session
	batches := &batcher{updater: u, epoch: update.Epoch, collection: update.Collection, confirmation: update.Confirmation}
	if batches.scanPhase = pb.ScanPhase_SCAN_PHASE_UPDATING; update.IsIndexEmpty {
		batches.scanPhase = pb.ScanPhase_SCAN_PHASE_FILLING
	}
	if coversCollection(update.Targets) {
		batches.skipped.observeJob(&job)
	}
	observeChanges, endScan := u.Indexer.BeginScanObserver(ctx, update.Collection)
	var completedTargets map[string]scan.Scope
	defer func() { endScan(completedTargets) }()
	job.Submit = func(ctx context.Context, changes []statcache.Change) error {
		observeChanges(changes)
		if update.ObserveChanges != nil {
			update.ObserveChanges(changes)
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
	if update.ConfirmsEpoch {
		if err := batches.sendBatch(ctx); err != nil {
			return nil, err
		}
	}
	stopTimer := timing.RepeatInBackground(batchDelay, func() { _ = batches.sendPending(ctx) })
	scanErr := job.Tasks.RunTask(ctx, scanPaths)
	stopTimer()
	if scanErr == nil && update.LargeFiles != nil && !update.LargeFiles.isEmpty() {
		scanErr = errLargeFiles
	}
	position, err := u.endUpdate(ctx, update, batches, scanErr)
	if err != nil {
		return nil, err
	}
	if scanErr == nil {
		completedTargets = update.Targets
	}
	return position, scanErr
}

// FindPrivatePaths returns the agent's state directories beneath root. They hold its keys and
// change during every scan, so they are never published.
func (x *Service) FindPrivatePaths(root string) ([]string, error) {
	var paths []string
	for _, directory := range slices.Concat(x.runtime.Config.StateDirectories, x.runtime.Config.SpareDirectories) {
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
	updater      *Updater
	epoch        *collections.Epoch
	collection   *pb.Collection
	confirmation Confirmation
	skipped      skippedPaths

	mutex   sync.Mutex
	builder publisher.Builder
	// changes is the content of builder, for the cache.
	changes []statcache.Change
	// scanPhase is that of the next batch.
	scanPhase   pb.ScanPhase
	hasDeletion bool
	// err is the first error of Send, after which changes have been lost.
	err error
}

func (b *batcher) submitChanges(ctx context.Context, changes []statcache.Change) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, change := range changes {
		if change.Record == nil {
			b.builder.AddDeletion([]byte(change.Path))
			b.hasDeletion = true
		} else {
			file := change.Record.ToFileVersion(change.Path)
			b.builder.AddFile(file)
			b.builder.AddLinkTarget(b.updater.Indexer.GetCachedLinkTarget(b.collection, file))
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
	batch.ConfirmedAccessIndex, batch.ScanPhase = b.confirmation.getAccessIndex(), new(b.scanPhase)
	if b.scanPhase == pb.ScanPhase_SCAN_PHASE_COMPLETE {
		batch.SkippedPaths = b.skipped.listPaths()
	}
	if b.err == nil {
		b.err = b.epoch.Session.Send(ctx, batch, func() { b.storeBatch(batch, changes) })
	}
	return b.err
}

// storeBatch applies a committed batch to the cache. After an error the next database is empty and
// gets reconciled, so nothing else needs to be done.
func (b *batcher) storeBatch(batch *pb.ChangeBatch, changes []statcache.Change) {
	b.updater.WorkCount.Add(1)
	x := b.updater.Indexer
	x.metrics.committedChanges.Add(float64(len(changes)))
	if database, err := x.cache.Acquire(); err == nil {
		defer database.Release()
		checkpoint := x.Registry.NewCheckpoint(b.epoch, batch.Epoch, batch.Sequence)
		_ = database.GetCollection(b.collection.Id).ApplyChanges(changes, &checkpoint)
	}
}

// SendEmptyBatch queues a batch that the core refuses after a restore, an unpublish or another process's epoch.
func (u *Updater) SendEmptyBatch(ctx context.Context, update Update) error {
	batches := &batcher{updater: u, epoch: update.Epoch, collection: update.Collection, confirmation: update.Confirmation}
	return batches.sendBatch(ctx)
}
