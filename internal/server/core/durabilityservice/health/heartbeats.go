package health

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// StoreTimeout is five heartbeats.
const StoreTimeout = 10 * time.Second

// heartbeatTable records, by store ID, when a store is last known to have reported.
type heartbeatTable struct {
	mutex     sync.Mutex
	lastTimes map[uint32]time.Time
}

func (h *heartbeatTable) recordHeartbeat(storeID uint32, reportTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastTimes == nil {
		h.lastTimes = map[uint32]time.Time{}
	}
	if reportTime.After(h.lastTimes[storeID]) {
		h.lastTimes[storeID] = reportTime
	}
}

func (h *heartbeatTable) isRecent(storeID uint32, now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Sub(h.lastTimes[storeID]) < StoreTimeout
}

func (h *heartbeatTable) hasReportedSince(storeID uint32, startTime time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lastTimes[storeID].After(startTime)
}

// getAges returns pb.ProbeResults.HeartbeatAgesNs.
func (h *heartbeatTable) getAges() map[uint32]int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ages := map[uint32]int64{}
	for storeID, lastTime := range h.lastTimes {
		if age := time.Since(lastTime); age < StoreTimeout {
			ages[storeID] = int64(age)
		}
	}
	return ages
}

// recordTally takes the heartbeats of a tally whose collection began at start.
func (h *heartbeatTable) recordTally(tally ProbeTally, start time.Time) {
	for _, results := range tally {
		for storeID, age := range results.GetHeartbeatAgesNs() {
			h.recordHeartbeat(storeID, start.Add(-time.Duration(max(age, 0))))
		}
	}
}

// IsStoreReporting reports whether any core has had a heartbeat of store within StoreTimeout. A store reports to
// other sites while its own is away, or while it cannot reach its own core.
func (m *Monitor) IsStoreReporting(
	ctx context.Context, table *keyspace.SiteTable, store *pb.StorageStore, now time.Time,
) bool {
	if m.prober.heartbeats.isRecent(store.Id, now) || m.remoteHeartbeats.isRecent(store.Id, now) {
		return true
	}
	start := time.Now()
	m.remoteHeartbeats.recordTally(m.collectProbeResults(ctx, table), start)
	return m.remoteHeartbeats.isRecent(store.Id, now)
}

// RecordStoreReport records a heartbeat that this core has just received.
func (m *Monitor) RecordStoreReport(storeID uint32) {
	m.prober.heartbeats.recordHeartbeat(storeID, time.Now())
}

// RestartStoreTimeout makes IsStoreReporting true for the next StoreTimeout, on this core only.
func (m *Monitor) RestartStoreTimeout(storeID uint32) {
	m.remoteHeartbeats.recordHeartbeat(storeID, time.Now())
}
