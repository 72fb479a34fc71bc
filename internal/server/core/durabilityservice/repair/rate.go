package repair

import (
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/repair"
)

// GetRepairStatus returns the remaining work and the recent rate of repair.
func (s *Service) GetRepairStatus(state local.Snapshot) (*pb.RepairStatus, error) {
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return nil, err
	}
	status := &pb.RepairStatus{
		RemainingBytes:     repair.CountRemainingBytes(state.Table, header, s.replica.GetUnixNanos()),
		RepairedGroupCount: header.RepairedGroupCount, RepairedBytes: header.RepairedBytes, BytesPerSecond: s.repairRate.getBytesPerSecond(),
		RateWindowNs: int64(s.repairRate.getWindow()),
	}
	if state.Table.HasV4Rules {
		status.RebalancingBytes = state.Table.CountUnbalancedBytes()
	}
	for _, site := range state.Table.Sites {
		for _, store := range site.Stores {
			status.PendingGroupCount += stripestate.CountRepairs(store)
		}
	}
	return status, nil
}

// rateMeter measures the recent rate of repair.
type rateMeter struct {
	mutex   sync.Mutex
	samples []rateSample
}

type rateSample struct {
	time          time.Time
	repairedBytes uint64
}

func (m *rateMeter) addSample(state local.Snapshot, now time.Time) error {
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples, rateSample{now, header.RepairedBytes})
	// The idle time before a repair does not count.
	for len(m.samples) > 1 && (now.Sub(m.samples[0].time) > rateWindow || m.samples[0].repairedBytes == m.samples[1].repairedBytes) {
		m.samples = m.samples[1:]
	}
	return nil
}

func (m *rateMeter) getBytesPerSecond() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) < 2 {
		return 0
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	lastProgress, longestPause := first, time.Duration(0)
	for _, sample := range m.samples {
		if sample.repairedBytes != lastProgress.repairedBytes {
			lastProgress, longestPause = sample, max(longestPause, sample.time.Sub(lastProgress.time))
		}
	}
	if last.time.Sub(lastProgress.time) > minStallDuration+2*longestPause {
		return 0
	}
	return uint64(float64(last.repairedBytes-first.repairedBytes) / max(last.time.Sub(first.time), minRateWindow).Seconds())
}

// getWindow returns the period that getBytesPerSecond covers.
func (m *rateMeter) getWindow() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 {
		return minRateWindow
	}
	return max(m.samples[len(m.samples)-1].time.Sub(m.samples[0].time), minRateWindow)
}

const (
	rateWindow = time.Minute
	// A repair has stalled if it finishes no group for minStallDuration plus twice its longest recent pause.
	minStallDuration = 5 * time.Second
	// minRateWindow is the interval between two samples.
	minRateWindow = time.Second
)
