// Package compactiontime derives the periods of automatic compaction from a federation's retention period,
// so that a federation which deletes sooner also compacts sooner.
package compactiontime

import (
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func scaleRetention(registry *pb.SiteRegistry, divisor, limit time.Duration) time.Duration {
	return min(max(time.Duration(registry.GetRetentionPeriodNs())/divisor, time.Second), limit)
}

// GetGarbageDelay returns how long unreferenced bytes stay, so that one rewrite of their stripe removes those
// of several releases. It leaves more than half of the 7 days within which they must be deleted.
func GetGarbageDelay(registry *pb.SiteRegistry) time.Duration {
	return scaleRetention(registry, 1, 3*24*time.Hour)
}

// GetPollInterval returns the time between an agent's searches for work.
func GetPollInterval(registry *pb.SiteRegistry) time.Duration {
	return scaleRetention(registry, 4, 10*time.Minute)
}

// GetBackupDelay returns how long a replaced stripe waits before backups are requested for it, so that one
// round of backups covers many switches.
func GetBackupDelay(registry *pb.SiteRegistry) time.Duration {
	return scaleRetention(registry, 4, time.Hour)
}
