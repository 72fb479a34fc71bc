package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/agent/scan"
)

const (
	// maxRecheckPathCount bounds the queue of a collection. The next scan finds what does not fit.
	maxRecheckPathCount = 1 << 16
	// The delay before a recheck doubles while files keep changing.
	minRecheckDelay = 200 * time.Millisecond
	maxRecheckDelay = 30 * time.Second
)

// scheduleRecheck indexes path again in the background, whatever its metadata says.
func (u *updater) scheduleRecheck(path string) {
	u.agent.mutex.Lock()
	defer u.agent.mutex.Unlock()
	if u.recheckPaths == nil {
		if !u.agent.startBackground(u.runRechecks) {
			return
		}
		u.recheckPaths = map[string]struct{}{}
	}
	if len(u.recheckPaths) < maxRecheckPathCount {
		u.recheckPaths[path] = struct{}{}
	}
}

// runRechecks returns when the queue is empty.
func (u *updater) runRechecks(ctx context.Context) {
	for delay := minRecheckDelay; u.hasRechecks(); delay = min(2*delay, maxRecheckDelay) {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		u.agent.mutex.Lock()
		paths := slices.Sorted(maps.Keys(u.recheckPaths))
		clear(u.recheckPaths)
		u.agent.mutex.Unlock()
		if err := u.recheckFiles(ctx, paths); err != nil && ctx.Err() == nil {
			u.agent.runtime.Logger.Warn("cannot index changed files", "collection", u.name, "file_count", len(paths), "error", err)
		}
	}
}

// hasRechecks reports whether the queue has paths. If not, the caller must return.
func (u *updater) hasRechecks() bool {
	u.agent.mutex.Lock()
	defer u.agent.mutex.Unlock()
	if len(u.recheckPaths) == 0 {
		u.recheckPaths = nil
	}
	return u.recheckPaths != nil
}

func (u *updater) recheckFiles(ctx context.Context, paths []string) error {
	return u.runExclusive(ctx, func(current *epoch) error {
		collection := u.agent.findCollection(u.name)
		if collection == nil || collection.Unpublished {
			return nil
		}
		_, err := u.updateIndex(ctx, indexUpdate{
			epoch: current, collection: collection,
			scan: func(ctx context.Context, job scan.Job) error { return scan.RecheckPaths(ctx, job, paths) },
			job: scan.Job{Counts: &scan.Counts{}, ReportUnstable: u.scheduleRecheck, ReportFailure: func(path string, err error) {
				u.agent.runtime.Logger.Warn("cannot index a file", "collection", u.name, "path", path, "error", err)
			}},
		})
		return err
	})
}
