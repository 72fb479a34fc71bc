package statustext

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// DescribeMaintenance lists the pauses that last beyond now, and the limits. It returns "" if there is none.
func DescribeMaintenance(settings *pb.MaintenanceSettings, now time.Time) string {
	var parts []string
	for _, work := range []struct {
		pausedName, limitedName string
		pauseEndNanos           int64
		bytesPerSecond          uint64
	}{
		{"repair", "local repair", settings.GetRepairPauseEndNs(), settings.GetLocalRepairBytesPerSecond()},
		{"rebalancing", "rebalancing", settings.GetRebalancingPauseEndNs(), settings.GetRebalancingBytesPerSecond()},
		{"scrub", "scrub", settings.GetScrubPauseEndNs(), settings.GetScrubBytesPerSecond()},
	} {
		if end := time.Unix(0, work.pauseEndNanos); end.After(now) {
			parts = append(parts, fmt.Sprintf("%s is paused until %s", work.pausedName, end.UTC().Format(time.RFC3339)))
		}
		if work.bytesPerSecond > 0 {
			parts = append(parts, fmt.Sprintf("%s is limited to %s/s", work.limitedName, humanize.IBytes(work.bytesPerSecond)))
		}
	}
	return strings.Join(parts, ", ")
}

// DescribeCountAge qualifies the counts of stripes. It returns "" if they are exact and current.
func DescribeCountAge(counts *pb.StripeCounts) string {
	switch {
	case counts.GetIsEstimate():
		return " (at worst; the stripes are being counted)"
	case counts.GetAgeNs() >= int64(time.Second):
		return fmt.Sprintf(" (%s ago)", time.Duration(counts.GetAgeNs()).Truncate(time.Second))
	}
	return ""
}
