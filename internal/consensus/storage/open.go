package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// deferredScheduler starts no compaction until isEnabled is set.
type deferredScheduler struct {
	pebble.CompactionScheduler
	isEnabled atomic.Bool
}

func (s *deferredScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isEnabled.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

// openDatabase is pebble.Open without its wait for the compactions that it starts, which can
// rewrite gigabytes after a crash during a rescan.
func openDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	// The default scheduler differs only by a timer that wakes the process ten times a second per
	// database, to raise the concurrency before the running compaction ends.
	scheduler := &deferredScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	scheduler.isEnabled.Store(true)
	// Returning a grant starts the compaction that waits for one.
	if isGranted, grant := scheduler.TrySchedule(); isGranted {
		grant.Done()
	}
	return database, nil
}
