// Package pebbledb opens Pebble databases.
package pebbledb

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// OpenDatabase is pebble.Open without its wait for the compactions that it starts, which can
// rewrite gigabytes after a crash during a rescan. After an error no compaction starts; with
// Pebble's default scheduler one would, on the closed database, and panic.
func OpenDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	scheduler := &compactionScheduler{}
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	scheduler.isEnabled.Store(true)
	scheduler.startWaitingCompactions()
	return database, nil
}

// compactionScheduler implements pebble.CompactionScheduler and pebble.CompactionGrantHandle. While
// isEnabled is set, it grants as many compactions as the database allows. Unlike Pebble's default
// it has no timer, which would wake the process ten times a second per database, so a higher limit
// takes effect when a running compaction ends.
type compactionScheduler struct {
	database     pebble.DBForCompaction
	isEnabled    atomic.Bool
	runningCount atomic.Int64
	// callMutex is held during the calls that lock the database, for which Unregister must wait.
	callMutex sync.Mutex
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	s.callMutex.Lock()
	defer s.callMutex.Unlock()
	s.isEnabled.Store(false)
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	for {
		count := s.runningCount.Load()
		if !s.isEnabled.Load() || count >= int64(s.database.GetAllowedWithoutPermission()) {
			return false, nil
		}
		if s.runningCount.CompareAndSwap(count, count+1) {
			return true, s
		}
	}
}

func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	s.startWaitingCompactions()
}

// startWaitingCompactions offers grants to the database, which does not ask again after a refusal.
func (s *compactionScheduler) startWaitingCompactions() {
	s.callMutex.Lock()
	defer s.callMutex.Unlock()
	for s.isEnabled.Load() {
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting {
			return
		}
		if isGranted, _ := s.TrySchedule(); !isGranted {
			return
		}
		if !s.database.Schedule(s) {
			s.runningCount.Add(-1)
		}
	}
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
