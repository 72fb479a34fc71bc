package membership

import (
	"cmp"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// maxPause keeps a forgotten pause from costing redundancy for good.
	maxPause = 30 * 24 * time.Hour
	// minMaintenanceRate is in bytes per second. A new limit applies after the current group, which takes minutes at this rate.
	minMaintenanceRate = 1 << 20
)

// updateMaintenance applies update, which may be nil, to site. After an error, site must be discarded.
func updateMaintenance(site *pb.Site, update *pb.MaintenanceUpdate, nowNanos int64) (err error) {
	if update == nil {
		return nil
	}
	settings := cmp.Or(site.Maintenance, &pb.MaintenanceSettings{})
	setPause := func(endNanos, durationNanos *int64) {
		switch {
		case durationNanos == nil:
		case *durationNanos < 0 || *durationNanos > int64(maxPause):
			err = errcode.New(errcode.Invalid, "the pause is %v; expected 0 to 30 days", time.Duration(*durationNanos))
		case *durationNanos == 0:
			*endNanos = 0
		default:
			*endNanos = nowNanos + *durationNanos
		}
	}
	setRate := func(setting, bytesPerSecond *uint64) {
		switch {
		case bytesPerSecond == nil:
		case *bytesPerSecond > 0 && *bytesPerSecond < minMaintenanceRate:
			err = errcode.New(errcode.Invalid, "the rate is %d bytes per second; expected at least 1MiB, or 0 for the default", *bytesPerSecond)
		default:
			*setting = *bytesPerSecond
		}
	}
	setPause(&settings.RepairPauseEndNs, update.RepairPauseNs)
	setPause(&settings.RebalancingPauseEndNs, update.RebalancingPauseNs)
	setPause(&settings.ScrubPauseEndNs, update.ScrubPauseNs)
	setRate(&settings.LocalRepairBytesPerSecond, update.LocalRepairBytesPerSecond)
	setRate(&settings.RebalancingBytesPerSecond, update.RebalancingBytesPerSecond)
	setRate(&settings.ScrubBytesPerSecond, update.ScrubBytesPerSecond)
	site.Maintenance = settings
	return err
}
