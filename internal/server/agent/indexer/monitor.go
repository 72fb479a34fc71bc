package indexer

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/changequeue"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// backgroundBytesPerSecond bounds the hashing that no command waits for.
	backgroundBytesPerSecond = 400e6
	rescanBurstFileCount     = 1024
	// rescanRetryDelay is the longest pause after a scheduled scan that failed.
	rescanRetryDelay = time.Minute
	// orphanLifetime is how long the hash and the block tree of a file that has left its path wait for a
	// scan to find its new one.
	orphanLifetime = 24 * time.Hour
	// A collection logs logBurstCount failures at once, and then one per logInterval.
	logBurstCount = 20
	logInterval   = time.Minute
)

// monitor keeps the index of one collection current without commands. Notifications, scheduled
// scans and failed reads all only add paths to a queue, and short rounds index those paths. So a
// slow scan holds no lock, and delays neither notifications nor a publish command.
type monitor struct {
	*Updater
	stop    context.CancelFunc
	queue   *changequeue.Queue
	watcher *dataset.Watcher
	// rescanRequests holds a token when changes have been missed.
	rescanRequests chan struct{}
	// verificationRequests holds a token when files have been deferred.
	verificationRequests chan struct{}
	// cancelRound and cancelPendingScan end the updates that hold the lock.
	cancelRound, cancelPendingScan atomic.Pointer[context.CancelFunc]
	logLimiter                     *rate.Limiter
	// hasPartialDetection is set from the first change that a scheduled scan queues until such a scan has ended.
	hasPartialDetection atomic.Bool
	deferredRenames     deferredRenames
}

// UpdateMonitor implements Observer.
func (x *Service) UpdateMonitor(collection, old *pb.Collection, firstScanDelay time.Duration) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	u := x.getUpdaterLocked(collection.Name)
	if u.monitor != nil && (collection.Unpublished || collection.Incarnation != old.GetIncarnation() ||
		collection.MoveCount != old.GetMoveCount()) {
		u.monitor.stop()
		u.monitor = nil
	}
	if u.monitor != nil || collection.Unpublished || x.Registry.Lifetime.Err() != nil {
		return
	}
	m := &monitor{
		Updater: u, queue: changequeue.New(), logLimiter: rate.NewLimiter(rate.Every(logInterval), logBurstCount),
		rescanRequests: make(chan struct{}, 1), verificationRequests: make(chan struct{}, 1),
	}
	var err error
	if x.runtime.Config.Host.LacksNotifications {
		m.watcher = &dataset.Watcher{}
	} else if m.watcher, err = dataset.NewWatcher(m.handleEvent); err != nil {
		x.runtime.Logger.Warn("notifications are unavailable; only scheduled scans find changes", "collection", u.Name, "error", err)
	}
	var ctx context.Context
	ctx, m.stop = context.WithCancel(x.Registry.Lifetime)
	if x.Registry.StartBackground(func(context.Context) { m.runLoops(ctx, firstScanDelay) }) {
		u.monitor = m
	} else {
		m.watcher.Close()
	}
}

// RescanCollection implements Observer.
func (x *Service) RescanCollection(name string) { x.QueueChange(name, "", scan.ScopeSubtree) }

// GetWatcher returns the watcher to which a scan adds its directories, or nil if the collection is not published.
func (u *Updater) GetWatcher() *dataset.Watcher {
	if m := u.Indexer.getMonitor(u.Name); m != nil {
		return m.watcher
	}
	return nil
}

// getMonitor returns nil unless the collection is published.
func (x *Service) getMonitor(name string) *monitor {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.getUpdaterLocked(name).monitor
}

// QueueChange has path indexed in the background.
func (x *Service) QueueChange(collectionName, path string, scope scan.Scope) {
	if m := x.getMonitor(collectionName); m != nil {
		m.addChange(path, scope)
	}
}

func (m *monitor) addChange(path string, scope scan.Scope) {
	if path == "" && scope != 0 || len(path) > names.MaxPathSize || !m.queue.AddChange(path, scope) {
		addToken(m.rescanRequests)
	}
}

func addToken(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// InterruptMonitor makes way for a command. The paths of the monitor's round return to its queue.
func (u *Updater) InterruptMonitor() {
	if m := u.Indexer.getMonitor(u.Name); m != nil {
		for _, cancel := range []*context.CancelFunc{m.cancelRound.Load(), m.cancelPendingScan.Load()} {
			if cancel != nil {
				(*cancel)()
			}
		}
	}
}

func (m *monitor) runLoops(ctx context.Context, firstScanDelay time.Duration) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer m.watcher.Close()
	goroutines.Go(func() { m.runScheduledScans(ctx, firstScanDelay) })
	goroutines.Go(func() { m.runVerifications(ctx) })
	for {
		targets, err := m.queue.TakeQuietPaths(ctx)
		if err != nil {
			return
		}
		m.runRound(ctx, targets)
	}
}

func (m *monitor) handleEvent(event dataset.Event) {
	if event.ReachedLimit != "" {
		m.Indexer.runtime.Logger.Warn("only scheduled scans find changes in some directories", "collection", m.Name, "limit", event.ReachedLimit)
		return
	}
	if event.IsRemoval || event.Path == "" && event.IsSubtree { // Lost events may have been removals.
		m.queue.NoteRemoval()
	}
	var scope scan.Scope
	if event.IsSubtree {
		scope = scan.ScopeSubtree
	}
	if event.IsSubtree && event.Path != "" {
		observed := event
		observed.Path = cmp.Or(event.RenamedPath, event.Path)
		m.Indexer.ObserveDirectoryEvent(m.Name, observed)
	}
	if !event.IsRenameTarget || len(event.Path) > names.MaxPathSize || !m.queue.AddRenameTarget(event.Path, scope) {
		m.addChange(event.Path, scope)
	}
}

// runRound indexes targets. After an error it queues them again.
func (m *monitor) runRound(ctx context.Context, targets map[string]scan.Scope) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.cancelRound.Store(&cancel)
	err := m.RunExclusive(ctx, func(current *collections.Epoch) error { return m.indexTargets(ctx, current, targets) })
	switch {
	case err == nil:
		return
	case errors.Is(err, collections.ErrTransferred), errors.Is(err, collections.ErrSuspended):
		addToken(m.rescanRequests) // That scan is repeated until the collection is transferred back, or confirmed.
		return
	case ctx.Err() == nil:
		m.reportFailure("", err)
	}
	for path, scope := range targets {
		m.addChange(path, scope)
	}
}

// indexTargets runs within RunExclusive.
func (m *monitor) indexTargets(ctx context.Context, current *collections.Epoch, targets map[string]scan.Scope) error {
	if err := ctx.Err(); err != nil { // The new epoch may have shown that the collection is unpublished.
		return err
	}
	update := m.newUpdate(current, targets)
	update.Job.QuietPeriod, update.Job.ByteLimiter = changequeue.QuietPeriod, m.Indexer.hashLimiter
	if coversCollection(targets) {
		update.Job.ReportDeferral = nil // The index counts as complete after this update.
	}
	_, err := m.UpdateIndex(ctx, update)
	return err
}

func (m *monitor) runScheduledScans(ctx context.Context, delay time.Duration) {
	for {
		select {
		case <-time.After(delay):
		case <-m.rescanRequests:
		case <-ctx.Done():
			return
		}
		delay = m.Indexer.runtime.Config.GetRescanInterval()
		pendingScanErr := make(chan error, 1)
		go func() { pendingScanErr <- m.runPendingScan(ctx) }()
		for _, err := range []error{m.detectChanges(ctx), <-pendingScanErr} {
			if errors.Is(err, collections.ErrSuspended) || errors.Is(err, context.Canceled) {
				delay = min(delay, pendingScanRetryDelay)
			} else if err != nil && ctx.Err() == nil {
				m.reportFailure("", err)
				delay = min(delay, rescanRetryDelay)
			}
		}
	}
}

// detectChanges queues every path whose metadata differs from the cache, and watches every directory.
func (m *monitor) detectChanges(ctx context.Context) error {
	job, release, err := m.prepareUnlockedJob(ctx, scan.ModeDetect, 0)
	if err != nil {
		return err
	}
	defer release()
	job.FileLimiter = m.Indexer.rescanLimiter
	beginObserver, collection := m.Indexer.BeginScanObserver, m.registry.FindCollection(m.Name)
	if collection == nil {
		beginObserver = ignoreScan
	}
	observeChanges, endScan := beginObserver(ctx, collection)
	queueChanges := job.Submit
	job.Submit = func(ctx context.Context, changes []statcache.Change) error {
		if observeChanges(changes); len(changes) > 0 {
			m.hasPartialDetection.Store(true)
		}
		return queueChanges(ctx, changes)
	}
	if err := scan.ScanPaths(ctx, job, scan.WholeTree); err != nil {
		endScan(nil)
		return err
	}
	endScan(scan.WholeTree)
	if m.hasPartialDetection.Swap(false) {
		// A round of the root alone confirms the deletions of the earlier ones.
		if err := m.queue.AddSuspect(ctx, "", 0); err != nil {
			return err
		}
	}
	return job.Cache.DeleteOrphans(ctx, time.Now().Add(-orphanLifetime))
}

// prepareUnlockedJob returns a job that runs beside the rounds, and queues the paths of its changes with scope.
func (m *monitor) prepareUnlockedJob(
	ctx context.Context, mode scan.Mode, scope scan.Scope,
) (job scan.Job, release func(), err error) {
	err = m.RunExclusive(ctx, func(current *collections.Epoch) (err error) {
		job, release, err = m.PrepareJob(ctx, m.newUpdate(current, scan.WholeTree))
		return err
	})
	job.Mode, job.WorkCount = mode, &atomic.Uint64{}
	job.Submit = func(ctx context.Context, changes []statcache.Change) error {
		for _, change := range changes {
			if err := m.queue.AddSuspect(ctx, change.Path, scope); err != nil {
				return err
			}
		}
		return nil
	}
	return job, release, err
}

func (m *monitor) newUpdate(current *collections.Epoch, targets map[string]scan.Scope) Update {
	return Update{Epoch: current, Collection: m.registry.FindCollection(m.Name), Targets: targets, Job: scan.Job{
		IsBackground: true, Watcher: m.watcher, Counts: &scan.Counts{}, ReportFailure: m.reportFailure,
		ReportUnstable: func(path string) { m.addChange(path, targets[path]&scan.ScopeContent|getRenameScope(targets, path)) },
		ReportDeferral: func() { addToken(m.verificationRequests) }, ReportDeferredRenames: m.deferredRenames.addPaths,
	}}
}

// getRenameScope returns changequeue.ScopeRenamed if path or one of its ancestors has that in targets.
func getRenameScope(targets map[string]scan.Scope, path string) (scope scan.Scope) {
	for ancestor := range names.WalkAncestors([]byte(path)) {
		scope |= targets[string(ancestor)] & changequeue.ScopeRenamed
	}
	return scope
}

// reportFailure takes the empty path for the whole collection.
func (m *monitor) reportFailure(path string, err error) {
	if errors.Is(err, collections.ErrTransferred) || errors.Is(err, collections.ErrSuspended) {
		return
	}
	m.Indexer.metrics.scanFailures.WithLabelValues(m.Name).Inc()
	if m.logLimiter.Allow() {
		m.Indexer.runtime.Logger.Warn("cannot index changes", "collection", m.Name, "path", path, "error", err)
	}
}
