package uploads

import (
	"slices"
	"time"
)

// A paced upload cannot show that the link is faster than declared. So a long backlog sometimes sends the next seconds of its
// schedule without delay. If acknowledged bytes then exceed the declared rate, the link counts as undeclared.

const (
	// A probe starts if the backlog needs minProbeBacklog at the declared rate, and has the bytes of probeDuration.
	minProbeBacklog = 5 * time.Second
	probeDuration   = 3 * time.Second
	// Probes take one part in probePeriodFactor of a backlog's time.
	probePeriodFactor = 12
	// The declared rate is too low for deliveryExpiry after the last maxDeliveryCount uploads have reached excessPercent of it.
	excessPercent    = 110
	deliveryExpiry   = time.Minute
	maxDeliveryCount = 256
)

// delivery is an upload that has ended.
type delivery struct {
	admissionTime time.Time
	size          float64
}

type probeState struct {
	// deliveries is sorted by admissionTime.
	deliveries []delivery
	// excessRate, in bytes per second, was measured at excessTime and exceeded the declared rate.
	excessRate float64
	excessTime time.Time
	// The bytes of the latest probe are due from start to end at the declared rate.
	start, end time.Time
}

// addDelivery records an upload that ended now, and measures each interval from an admission until now. It counts only the
// uploads that lie within the interval, so the result is a lower bound of the link's rate.
func (p *probeState) addDelivery(ended *upload, bytesPerSecond, linkBytesPerSecond uint64, now time.Time) {
	size := min(float64(ended.sendSize), float64(bytesPerSecond)*now.Sub(ended.admissionTime).Seconds())
	if size == 0 {
		return
	}
	p.deliveries = append(p.deliveries, delivery{ended.admissionTime, size})
	slices.SortFunc(p.deliveries, func(a, b delivery) int { return a.admissionTime.Compare(b.admissionTime) })
	p.deliveries = p.deliveries[max(len(p.deliveries)-maxDeliveryCount, 0):]
	var totalSize, maxRate float64
	for _, current := range slices.Backward(p.deliveries) {
		totalSize += current.size
		maxRate = max(maxRate, totalSize/now.Sub(current.admissionTime).Seconds())
	}
	if exceedsLink(maxRate, linkBytesPerSecond) {
		p.excessRate, p.excessTime = maxRate, now
	}
}

func exceedsLink(bytesPerSecond float64, linkBytesPerSecond uint64) bool {
	return bytesPerSecond > float64(linkBytesPerSecond)*excessPercent/100
}

func (p *probeState) isLinkFaster(linkBytesPerSecond uint64, now time.Time) bool {
	return now.Sub(p.excessTime) < deliveryExpiry && exceedsLink(p.excessRate, linkBytesPerSecond)
}

func (p *probeState) isDue(now time.Time) bool {
	return now.Sub(p.start)/probePeriodFactor >= max(p.end.Sub(p.start), probeDuration)
}

// isOpen reports whether the latest probe takes another upload.
func (p *probeState) isOpen(now time.Time) bool {
	return max(p.end.Sub(p.start), now.Sub(p.start)) < probeDuration
}
