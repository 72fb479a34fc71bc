// Package downtime accounts for the unannounced outages of a site or store. Repair waits until the
// downtime in the last two grace periods reaches one, so a brief return does not restart the wait.
package downtime

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// DetectionDelay is the silence that precedes the log's record of an outage.
	DetectionDelay = 10 * time.Second
	// MaxUrgentDelay is the longest that a stripe with no margin waits for a site or store.
	MaxUrgentDelay = 15 * time.Minute
	// resolution is the number of outages per grace period above which adjacent ones are merged.
	resolution = 16
)

// RecordOutage returns outages, which are in order, with one that was noticed at noticedNanos and
// ended at endNanos. It drops those that can no longer matter, which leaves at most 4*resolution+2.
func RecordOutage(outages []*pb.Outage, noticedNanos, endNanos int64, gracePeriod time.Duration) []*pb.Outage {
	outage := &pb.Outage{StartNs: noticedNanos - int64(DetectionDelay), EndNs: endNanos}
	if len(outages) > 0 {
		last := outages[len(outages)-1]
		outage.StartNs = max(outage.StartNs, last.EndNs)
		if outage.EndNs > outage.StartNs && time.Duration(endNanos-last.StartNs) < gracePeriod/resolution {
			// The total stays exact. The later part moves back in time, so it expires slightly early.
			outage = &pb.Outage{StartNs: last.StartNs, EndNs: last.EndNs + outage.EndNs - outage.StartNs}
			outages = outages[:len(outages)-1]
		}
	}
	if outage.EndNs > outage.StartNs {
		outages = append(slices.Clone(outages), outage)
	}
	firstIndex, _ := sumRecentOutages(outages, endNanos, gracePeriod)
	return outages[firstIndex:]
}

// GetRemainingGrace returns how long an outage that was noticed at noticedNanos, after outages, may last.
func GetRemainingGrace(outages []*pb.Outage, noticedNanos int64, gracePeriod time.Duration) time.Duration {
	_, total := sumRecentOutages(outages, noticedNanos, gracePeriod)
	return max(0, gracePeriod-total)
}

// sumRecentOutages adds up outages, from the latest back to firstIndex, until they total gracePeriod or
// more than gracePeriod of uptime separates them from nowNanos. Those fit in one window of two grace periods.
func sumRecentOutages(outages []*pb.Outage, nowNanos int64, gracePeriod time.Duration,
) (firstIndex int, total time.Duration) {
	for firstIndex = len(outages); firstIndex > 0 && total < gracePeriod; firstIndex-- {
		outage := outages[firstIndex-1]
		if uptime := time.Duration(nowNanos-outage.EndNs) - total; uptime > gracePeriod {
			break
		}
		total += time.Duration(outage.EndNs - outage.StartNs)
	}
	return firstIndex, total
}
