package repair

import (
	"cmp"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// DefaultRebalancingBytesPerSecond fills a disk of 20 TB in under four days, with a third of its bandwidth.
	DefaultRebalancingBytesPerSecond = 64 << 20
	// rateBurst is how far a site may be ahead of its limit. It covers the interval between two passes.
	rateBurst = time.Second
)

type rateKey struct {
	siteID uint32
	level  priority
}

// rateCharge is the time that a site's limit needs for the bytes that were reserved up to atNanos.
type rateCharge struct {
	atNanos int64
	backlog time.Duration
}

func (p *pass) getSettings(site *pb.StorageSite) *pb.MaintenanceSettings {
	if p.input.GetSettings == nil {
		return nil
	}
	return p.input.GetSettings(site.Name)
}

func (p *pass) isPaused(pauseEndNanos int64) bool { return p.nowNanos < pauseEndNanos }

// isRepairPaused reports whether the stores of a site take no work for job. A stripe without margin cannot wait, and
// neither can the evictions that make room for it.
func (p *pass) isRepairPaused(job *job, siteName string) bool {
	return p.level != priorityNoMargin && job.unreadableCount < placement.ParityGroupCount &&
		p.isPaused(p.getSettings(p.table.GetSite(siteName)).GetRepairPauseEndNs())
}

// getRateLimit returns the bytes per second that the scan being advanced may write at site, or 0 for any.
func (p *pass) getRateLimit(site *pb.StorageSite) uint64 {
	switch settings := p.getSettings(site); p.level {
	case priorityLimitedLocal:
		return settings.GetLocalRepairBytesPerSecond()
	case priorityRebalancing:
		return cmp.Or(settings.GetRebalancingBytesPerSecond(), DefaultRebalancingBytesPerSecond)
	}
	return 0
}

func (p *pass) getRateBacklog(site *pb.StorageSite) time.Duration {
	charge := p.rateCharges[rateKey{site.Id, p.level}]
	return max(0, charge.backlog-time.Duration(max(0, p.nowNanos-charge.atNanos)))
}

func (p *pass) isRateExceeded(site *pb.StorageSite) bool { return p.getRateBacklog(site) > rateBurst }

func (p *pass) chargeRate(site *pb.StorageSite, byteCount uint64) {
	if limit := p.getRateLimit(site); limit > 0 {
		duration := time.Duration(float64(byteCount) / float64(limit) * float64(time.Second))
		p.rateCharges[rateKey{site.Id, p.level}] = rateCharge{p.nowNanos, p.getRateBacklog(site) + duration}
	}
}
