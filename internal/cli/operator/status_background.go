package operator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statustext"
)

// minShownRepairTime keeps the estimate of a site's repair out of the status of a small federation.
const minShownRepairTime = time.Minute

// backgroundJSON has a site's pauses and limits, and the least time that the repair of its loss would take.
type backgroundJSON struct {
	MaxRepairMbit             float64   `json:"max_repair_mbit"`
	LossRegenerationSeconds   float64   `json:"loss_regeneration_seconds"`
	LossDecodeSeconds         float64   `json:"loss_decode_seconds"`
	RepairPausedUntil         time.Time `json:"repair_paused_until,omitzero"`
	RebalancingPausedUntil    time.Time `json:"rebalancing_paused_until,omitzero"`
	ScrubPausedUntil          time.Time `json:"scrub_paused_until,omitzero"`
	LocalRepairBytesPerSecond uint64    `json:"local_repair_bytes_per_second,omitzero"`
	RebalancingBytesPerSecond uint64    `json:"rebalancing_bytes_per_second,omitzero"`
	ScrubBytesPerSecond       uint64    `json:"scrub_bytes_per_second,omitzero"`
}

type diskHealthJSON struct {
	ID         string  `json:"id"`
	LatencyMS  float64 `json:"latency_ms"`
	ErrorCount uint64  `json:"error_count"`
	// ScrubProgress is null between two scrubs.
	ScrubProgress *float64 `json:"scrub_progress"`
}

func toBackgroundJSON(site *pb.SiteStatus) backgroundJSON {
	getPauseEnd := func(unixNanos int64) time.Time {
		if end := time.Unix(0, unixNanos); end.After(time.Now()) {
			return end.UTC()
		}
		return time.Time{}
	}
	settings := site.MaintenanceSettings
	return backgroundJSON{
		float64(site.MaxRepairBytesPerSecond) * 8 / 1e6, site.RegenerationSeconds, site.DecodeSeconds,
		getPauseEnd(settings.GetRepairPauseEndNs()), getPauseEnd(settings.GetRebalancingPauseEndNs()), getPauseEnd(settings.GetScrubPauseEndNs()),
		settings.GetLocalRepairBytesPerSecond(), settings.GetRebalancingBytesPerSecond(), settings.GetScrubBytesPerSecond(),
	}
}

func toDiskHealthJSON(disks []*pb.DiskHealth) []diskHealthJSON {
	result := []diskHealthJSON{}
	for _, health := range disks {
		result = append(result, diskHealthJSON{fmt.Sprint(health.Id), float64(health.LatencyNs) / 1e6, health.ErrorCount, health.ScrubProgress})
	}
	return result
}

func formatBackground(status *pb.FederationStatus) string {
	var text strings.Builder
	var scrubProgresses []float64
	var slowest *pb.SiteStatus
	for _, site := range status.Sites {
		if settings := statustext.DescribeMaintenance(site.MaintenanceSettings, time.Now()); settings != "" {
			fmt.Fprintf(&text, "Background:     at %s, %s\n", names.EscapeText(site.Name), settings)
		}
		if site.State != pb.SiteState_SITE_STATE_LOST && site.DecodeSeconds > slowest.GetDecodeSeconds() {
			slowest = site
		}
		for _, store := range site.Maintenance {
			for _, health := range store.Disks {
				if health.ScrubProgress != nil {
					scrubProgresses = append(scrubProgresses, *health.ScrubProgress)
				}
				if health.ErrorCount > 0 {
					fmt.Fprintf(&text, "Disk errors:    %d on disk %d of %s, whose last probe took %s\n", health.ErrorCount, health.Id,
						names.EscapeText(store.Store+"@"+site.Name), time.Duration(health.LatencyNs).Round(time.Microsecond))
				}
			}
		}
	}
	if len(scrubProgresses) > 0 {
		fmt.Fprintf(&text, "Scrubbing:      %d disks, %.0f%% to %.0f%% done\n",
			len(scrubProgresses), 100*slices.Min(scrubProgresses), 100*slices.Max(scrubProgresses))
	}
	if size := status.GetRepair().GetRebalancingBytes(); size > 0 {
		fmt.Fprintf(&text, "Rebalancing:    up to %s to move\n", humanize.IBytes(size))
	}
	if slowest.GetDecodeSeconds() >= minShownRepairTime.Seconds() {
		fmt.Fprintf(&text, "Site repair:    the loss of %s would take at least %s with every original, and %s with none\n",
			names.EscapeText(slowest.Name), formatSeconds(slowest.RegenerationSeconds), formatSeconds(slowest.DecodeSeconds))
	}
	return text.String()
}

func formatSeconds(seconds float64) string {
	if days := seconds / (24 * time.Hour).Seconds(); days >= 2 {
		return fmt.Sprintf("%.1f days", days)
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}
