package durabilityservice

import (
	"context"
	"strconv"
	"time"

	"github.com/fedstore/fedstore/internal/server/node"
)

// collectMetrics exports the figures of `fedstore status`.
func (s *service) collectMetrics(ctx context.Context, samples node.Samples) error {
	status, err := s.getStatus(ctx, s.site)
	if err != nil {
		return err
	}
	samples.AddWarnings(status.Warnings)
	stripes, repair := status.GetStripes(), status.GetRepair()
	samples.AddGauge("stripes", "Saved stripes.", float64(stripes.GetTotal()))
	samples.AddGauge("stripes_reserved", "Stripes that are being written.", float64(stripes.GetReserved()))
	samples.AddGauge("stripes_degraded", "Readable stripes with an unavailable fragment.", float64(stripes.GetDegraded()))
	samples.AddGauge("stripes_unreadable", "Stripes that cannot be read now.", float64(stripes.GetUnreadable()))
	samples.AddFlag("stripes_estimated", "1 while the counts of stripes are upper bounds, until the first count after a failure.", stripes.GetIsEstimate())
	samples.AddGauge("stripes_count_age_seconds", "Age of the counts of stripes.", time.Duration(stripes.GetAgeNs()).Seconds())
	for margin, count := range stripes.GetByMargin() {
		samples.AddGauge("stripes_by_margin", "Readable stripes by the number of further site losses that they survive.", float64(count), "margin", strconv.Itoa(margin))
	}
	samples.AddGauge("repair_remaining_bytes", "Fragment bytes that repair must still write.", float64(repair.GetRemainingBytes()))
	samples.AddGauge("rebalancing_remaining_bytes", "Fragment bytes that rebalancing would move.", float64(repair.GetRebalancingBytes()))
	samples.AddCounter("repaired_bytes_total", "Fragment bytes that repair has written in the whole federation.", repair.GetRepairedBytes())
	samples.AddFlag("durable_writes_ready", "1 if a durable write in the site's default region would be accepted.", status.DurableWriteRefusal == "")
	samples.AddGauge("pending_deletions", "Released file versions that await deletion, up to 100,000.", float64(status.GetPendingDeletions().GetFileCount()))
	samples.AddGauge("compaction_overdue_stripes", "Stripes that have held expired data for more than 7 days.",
		float64(status.GetCompaction().GetOverdueStripeCount()))
	samples.AddGauge("voters", "Sites that vote in every group.", float64(len(status.Voters)))
	samples.AddGauge("key_epoch", "Highest current epoch of the federation keys.", float64(status.KeyEpoch))
	samples.AddGauge("key_threshold", "Number of shares that decrypt.", float64(status.KeyThreshold))
	samples.AddGauge("key_holders", "Sites that have proved their shares of every key.",
		float64(len(status.KeyHolders)))
	for _, site := range status.Sites {
		samples.AddGauge("site_pledged_bytes", "Capacity that a site has pledged.", float64(site.PledgedBytes), "peer", site.Name)
		samples.AddGauge("site_used_bytes", "Part of a site's pledge that is used or reserved.", float64(site.UsedBytes), "peer", site.Name)
		samples.AddGauge("site_disks", "Working fragment disks of a site.", float64(site.DiskCount), "peer", site.Name)
		samples.AddGauge("site_failed_disks", "Failed fragment disks of a site.", float64(site.FailedDiskCount), "peer", site.Name)
	}
	return nil
}
