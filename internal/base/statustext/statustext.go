// Package statustext has the sentences that `fedstore status` and the console share.
package statustext

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// FormatStaleWarning is for a status that is not current.
func FormatStaleWarning(status *pb.FederationStatus) string {
	return fmt.Sprintf("The core of %s cannot reach a majority; this is the last state that it knows.",
		names.EscapeText(status.Site))
}

// ListWarnings returns one line for each warning, the critical ones first.
func ListWarnings(warnings []*pb.Warning) (lines []string) {
	for _, warning := range warnings {
		severity := "Warning"
		if warning.IsCritical {
			severity = "CRITICAL"
		}
		line := fmt.Sprintf("%s (%s): %s", severity, cmp.Or(warning.Node, "federation"), warning.Message)
		lines = append(lines, names.EscapeText(line))
	}
	slices.Sort(lines)
	return lines
}

// DescribeUnconfirmed explains pb.StripeCounts.Unconfirmed.
func DescribeUnconfirmed(stripeCount uint64) string {
	return fmt.Sprintf("%d have a group that counts as unreadable until its disk is reconciled; "+
		"see 'fedstore disk list'", stripeCount)
}

// The first groups of a repair may be tiny, and their rate then reflects only latency. So a rate of less than
// minRateWindow predicts at most maxExtrapolationFactor times its own period.
const (
	minRateWindow          = 20 * time.Second
	maxExtrapolationFactor = 60
)

// EstimateRepairEnd returns "" while nothing remains, nothing moves, or the rate is not yet reliable.
func EstimateRepairEnd(repair *pb.RepairStatus) string {
	if repair.GetRemainingBytes() == 0 || repair.GetBytesPerSecond() == 0 {
		return ""
	}
	remainingSeconds, window := int64(repair.RemainingBytes/repair.BytesPerSecond), time.Duration(repair.RateWindowNs)
	if window > 0 && window < minRateWindow && float64(remainingSeconds) > maxExtrapolationFactor*window.Seconds() {
		return ""
	}
	return time.Unix(time.Now().Unix()+remainingSeconds+1, 0).UTC().Format(time.RFC3339)
}

// DescribeRepair says what repair does or waits for. It returns "" only if no stripe needs it.
func DescribeRepair(status *pb.FederationStatus) string {
	repair, stripes := status.GetRepair(), status.GetStripes()
	remaining := humanize.IBytes(repair.GetRemainingBytes())
	switch end := EstimateRepairEnd(repair); {
	case end != "":
		return fmt.Sprintf("%s left at %s/s, until about %s", remaining, humanize.IBytes(repair.BytesPerSecond), end)
	case repair.GetPendingGroupCount() > 0:
		return fmt.Sprintf("%d groups in progress, %s left", repair.PendingGroupCount, remaining)
	case repair.GetRemainingBytes() > 0:
		return remaining + " left, none in progress; it needs a legal site or a spare disk with free space, " +
			"or the replacement of a failed disk"
	case stripes.GetUnreadable() > 0:
		return "none in progress; unreadable stripes wait for the return of their sites, stores or disks"
	case stripes.GetDegraded() > 0:
		return "none in progress; degraded stripes wait until their sites, stores or disks return, " +
			"or the grace period or maintenance window ends"
	default:
		return ""
	}
}
