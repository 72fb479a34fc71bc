// Package changequeue collects the paths that may have changed, and releases each once it has been
// quiet for a while. A file that is still being written therefore delays only itself.
package changequeue

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	// QuietPeriod is how long a path must go without a change.
	QuietPeriod = 2 * time.Second
	// MaxPathCount bounds the queue: about 10 MiB.
	MaxPathCount = 1 << 16
	// maxRemovalDelay bounds the wait for a series of removals to end. Waiting lets a scan see the
	// empty root that the removal of a whole dataset leaves, instead of a part of it.
	maxRemovalDelay = time.Minute
	pollInterval    = QuietPeriod / 4
	// renameEventDelay exceeds the time between the two notifications of a rename.
	renameEventDelay = 20 * time.Millisecond
)

// ScopeRenamed marks the new path of a renamed entry. A scan ignores this bit.
const ScopeRenamed scan.Scope = 1 << 7

// Queue is safe for concurrent use by any number of producers and one consumer.
type Queue struct {
	// added holds a token after an addition.
	added chan struct{}

	mutex sync.Mutex
	paths map[string]queuedPath
	// firstRemoval and lastRemoval bound the latest series of removals.
	firstRemoval, lastRemoval time.Time
}

type queuedPath struct {
	scope      scan.Scope
	changeTime time.Time
	// isTimeFixed is set if no further change postpones the path.
	isTimeFixed bool
}

// New returns an empty queue.
func New() *Queue { return &Queue{added: make(chan struct{}, 1), paths: map[string]queuedPath{}} }

// AddChange notes that path has just changed. It returns false if the queue is full.
func (q *Queue) AddChange(path string, scope scan.Scope) bool {
	return q.addPath(path, queuedPath{scope: scope, changeTime: time.Now()}, MaxPathCount)
}

// AddRenameTarget is AddChange for the new path of a rename. That is released no later than the old path, even if it is
// being written.
func (q *Queue) AddRenameTarget(path string, scope scan.Scope) bool {
	return q.addPath(path, queuedPath{scope | ScopeRenamed, time.Now().Add(-renameEventDelay), true}, MaxPathCount)
}

// HasOverduePaths reports whether the queue has a suspect, or the new path of a rename that a round could not index. The
// old path of either may have been released.
func (q *Queue) HasOverduePaths() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, queued := range q.paths {
		if queued.changeTime.IsZero() || queued.scope&ScopeRenamed != 0 && !queued.isTimeFixed {
			return true
		}
	}
	return false
}

// AddSuspect notes that path changed at some earlier time. It waits while the queue is half full, so
// that capacity remains for AddChange.
func (q *Queue) AddSuspect(ctx context.Context, path string, scope scan.Scope) error {
	for !q.addPath(path, queuedPath{scope: scope}, MaxPathCount/2) {
		if err := timing.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (q *Queue) addPath(path string, addition queuedPath, maxPathCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued, isQueued := q.paths[path]
	if !isQueued && len(q.paths) >= maxPathCount {
		return false
	}
	// Readers who keep failing on a file must not postpone it.
	if !isQueued || addition.changeTime.After(queued.changeTime) && addition.scope != scan.ScopeContent && !queued.isTimeFixed {
		queued.changeTime = addition.changeTime
	}
	queued.isTimeFixed = queued.isTimeFixed || addition.isTimeFixed
	queued.scope |= addition.scope
	q.paths[path] = queued
	select {
	case q.added <- struct{}{}:
	default:
	}
	return true
}

// NoteRemoval holds back all paths until removals stop.
func (q *Queue) NoteRemoval() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if now.Sub(q.lastRemoval) >= QuietPeriod {
		q.firstRemoval = now
	}
	q.lastRemoval = now
}

// TakeQuietPaths waits until some paths are quiet, and removes them. An empty queue sets no timer.
func (q *Queue) TakeQuietPaths(ctx context.Context) (map[string]scan.Scope, error) {
	for {
		targets, hasOthers := q.removeQuietPaths()
		if len(targets) > 0 {
			return targets, nil
		}
		if !hasOthers {
			select {
			case <-q.added:
			case <-ctx.Done():
			}
		}
		if err := timing.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

func (q *Queue) removeQuietPaths() (targets map[string]scan.Scope, hasOthers bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if now.Sub(q.lastRemoval) < QuietPeriod && now.Sub(q.firstRemoval) < maxRemovalDelay {
		return nil, true
	}
	targets = map[string]scan.Scope{}
	for path, queued := range q.paths {
		if now.Sub(queued.changeTime) >= QuietPeriod {
			targets[path] = queued.scope
			delete(q.paths, path)
		}
	}
	if len(q.paths) == 0 {
		q.paths = map[string]queuedPath{} // A map never shrinks.
	}
	return targets, len(q.paths) > 0
}
