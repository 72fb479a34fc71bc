package agent

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/changequeue"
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
	*updater
	stop    context.CancelFunc
	queue   *changequeue.Queue
	watcher *dataset.Watcher
	// rescanRequests holds a token when changes have been missed.
	rescanRequests chan struct{}
	// verificationRequests holds a token when files have been deferred.
	verificationRequests chan struct{}
	cancelRound          atomic.Pointer[context.CancelFunc]
	logLimiter           *rate.Limiter
}

// setCollection records collection, and starts or stops its monitor. A new monitor makes its first
// scan after firstScanDelay.
func (a *agent) setCollection(collection *pb.Collection, firstScanDelay time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.setCollectionLocked(collection, firstScanDelay)
}

func (a *agent) setCollectionLocked(collection *pb.Collection, firstScanDelay time.Duration) {
	u, old := a.getUpdaterLocked(collection.Name), a.collections[collection.Id]
	// After a restore, a name may have another ID.
	maps.DeleteFunc(a.collections, func(_ uint64, other *pb.Collection) bool { return other.Name == collection.Name })
	a.collections[collection.Id] = collection
	if u.monitor != nil && (collection.Unpublished || collection.Incarnation != old.GetIncarnation() ||
		collection.MoveCount != old.GetMoveCount()) {
		u.monitor.stop()
		u.monitor = nil
	}
	if u.monitor != nil || collection.Unpublished || a.lifetime.Err() != nil {
		return
	}
	m := &monitor{
		updater: u, queue: changequeue.New(), logLimiter: rate.NewLimiter(rate.Every(logInterval), logBurstCount),
		rescanRequests: make(chan struct{}, 1), verificationRequests: make(chan struct{}, 1),
	}
	var err error
	if a.runtime.Config.Host.LacksNotifications {
		m.watcher = &dataset.Watcher{}
	} else if m.watcher, err = dataset.NewWatcher(m.handleEvent); err != nil {
		a.runtime.Logger.Warn("notifications are unavailable; only scheduled scans find changes", "collection", u.name, "error", err)
	}
	var ctx context.Context
	ctx, m.stop = context.WithCancel(a.lifetime)
	u.monitor = m
	a.background.Go(func() { m.runLoops(ctx, firstScanDelay) })
}

// getMonitor returns nil unless the collection is published.
func (a *agent) getMonitor(name string) *monitor {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.getUpdaterLocked(name).monitor
}

// queueChange has path indexed in the background.
func (a *agent) queueChange(collectionName, path string, scope scan.Scope) {
	if m := a.getMonitor(collectionName); m != nil {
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

// interruptRound makes way for a command. The round's paths return to the queue.
func (m *monitor) interruptRound() {
	if cancel := m.cancelRound.Load(); cancel != nil {
		(*cancel)()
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
		m.agent.runtime.Logger.Warn("only scheduled scans find changes in some directories", "collection", m.name, "limit", event.ReachedLimit)
		return
	}
	if event.IsRemoval || event.Path == "" && event.IsSubtree { // Lost events may have been removals.
		m.queue.NoteRemoval()
	}
	var scope scan.Scope
	if event.IsSubtree {
		scope = scan.ScopeSubtree
	}
	m.addChange(event.Path, scope)
}

// runRound indexes targets. After an error it queues them again.
func (m *monitor) runRound(ctx context.Context, targets map[string]scan.Scope) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.cancelRound.Store(&cancel)
	err := m.runExclusive(ctx, func(current *epoch) error {
		if err := ctx.Err(); err != nil { // The new epoch may have shown that the collection is unpublished.
			return err
		}
		update := m.newUpdate(current, targets)
		update.job.QuietPeriod, update.job.ByteLimiter = changequeue.QuietPeriod, m.agent.hashLimiter
		_, err := m.updateIndex(ctx, update)
		return err
	})
	switch {
	case err == nil:
		return
	case errors.Is(err, errTransferred), errors.Is(err, errSuspended):
		addToken(m.rescanRequests) // That scan is repeated until the collection is transferred back, or confirmed.
		return
	case ctx.Err() == nil:
		m.reportFailure("", err)
	}
	for path, scope := range targets {
		m.addChange(path, scope)
	}
}

func (m *monitor) runScheduledScans(ctx context.Context, delay time.Duration) {
	for {
		select {
		case <-time.After(delay):
		case <-m.rescanRequests:
		case <-ctx.Done():
			return
		}
		delay = m.agent.runtime.Config.GetRescanInterval()
		if err := m.detectChanges(ctx); err != nil && ctx.Err() == nil {
			m.reportFailure("", err)
			delay = min(delay, rescanRetryDelay)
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
	job.FileLimiter = m.agent.rescanLimiter
	if err := scan.ScanPaths(ctx, job, scan.WholeTree); err != nil {
		return err
	}
	return job.Cache.DeleteOrphans(ctx, time.Now().Add(-orphanLifetime))
}

// prepareUnlockedJob returns a job that runs beside the rounds, and queues the paths of its changes with scope.
func (m *monitor) prepareUnlockedJob(
	ctx context.Context, mode scan.Mode, scope scan.Scope,
) (job scan.Job, release func(), err error) {
	err = m.runExclusive(ctx, func(current *epoch) (err error) {
		job, release, err = m.prepareJob(ctx, m.newUpdate(current, scan.WholeTree))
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

func (m *monitor) newUpdate(current *epoch, targets map[string]scan.Scope) indexUpdate {
	return indexUpdate{epoch: current, collection: m.agent.findCollection(m.name), targets: targets, job: scan.Job{
		IsBackground: true, Watcher: m.watcher, Counts: &scan.Counts{}, ReportFailure: m.reportFailure,
		ReportUnstable: func(path string) { m.addChange(path, targets[path]&scan.ScopeContent) },
		ReportDeferral: func() { addToken(m.verificationRequests) },
	}}
}

// reportFailure takes the empty path for the whole collection.
func (m *monitor) reportFailure(path string, err error) {
	if errors.Is(err, errTransferred) || errors.Is(err, errSuspended) {
		return
	}
	m.agent.metrics.scanFailures.WithLabelValues(m.name).Inc()
	if m.logLimiter.Allow() {
		m.agent.runtime.Logger.Warn("cannot index changes", "collection", m.name, "path", path, "error", err)
	}
}
