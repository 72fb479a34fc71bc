package uploads

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/network/bandwidth"
)

// A multipath session needs several connections and a few round trips to find its rate, and most uploads of a busy site
// are shorter than that. The core therefore gives each a fixed rate, and its slot to the next when its last byte is due.

const (
	// payloadPercent of a link remains after headers, handshakes and the acknowledgements of what the site receives.
	payloadPercent = 92
	// One connection for each group is slow on a lossy path. So an upload above maxShortSize bytes is paced only if
	// backlogFactor times its size waits behind it, and fills the link meanwhile.
	maxShortSize  = 10 << 20
	backlogFactor = 3
	// consensusInterval is the least time over which the rate of the core's own traffic is measured.
	consensusInterval = time.Second
	// unlimitedRate, in bytes per second, delays nothing, so only the bound on the uploads' count applies.
	unlimitedRate = 30 * bandwidth.DefaultLinkBytesPerSecond
)

// pacingState has rates in bytes per second.
type pacingState struct {
	// uploadRate is the mean rate of the recent paced uploads, from admission to acknowledgement.
	uploadRate uint64
	// consensusRate was measured when the core had sent consensusSize bytes, at consensusTime.
	consensusRate, consensusSize uint64
	consensusTime                time.Time
	// isLinkUndeclared gives every paced upload unlimitedRate.
	isLinkUndeclared bool
}

func (p *pacingState) addUploadRate(bytesPerSecond uint64) {
	p.uploadRate = (3*p.uploadRate + bytesPerSecond) / 4
}

// observeLink takes the bytes that the site's core has sent to other cores since it started.
func (q *queue) observeLink(consensusSize uint64, isUndeclared bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	p := &q.pacing
	p.isLinkUndeclared = isUndeclared
	if elapsed := time.Since(p.consensusTime); elapsed >= consensusInterval && consensusSize >= p.consensusSize {
		p.consensusRate = uint64(float64(consensusSize-p.consensusSize) / elapsed.Seconds())
		p.consensusSize, p.consensusTime = consensusSize, time.Now()
	}
}

// scheduleUploads gives rates to those of the newly admitted uploads that should be paced. It requires q.mutex.
func (q *queue) scheduleUploads(admitted []*upload, linkBytesPerSecond uint64, now time.Time) {
	var senderCount, backlogSize, scheduledSize uint64
	for _, current := range q.uploads {
		if !current.isAdmitted {
			backlogSize += current.sendSize
		} else if current.hasSlot(now) && !current.isLimitedLocally {
			senderCount++
			scheduledSize += min(uint64(float64(current.pacedRate)*max(current.scheduleEnd.Sub(now), 0).Seconds()), current.sendSize)
		}
	}
	siteRate := linkBytesPerSecond / 100 * payloadPercent
	siteRate -= min(q.pacing.consensusRate, siteRate/2)
	isRateUnknown := q.pacing.isLinkUndeclared || q.probe.isLinkFaster(linkBytesPerSecond, now)
	for _, current := range admitted {
		isShort := current.hasWaited && current.sendSize <= maxShortSize
		if current.sendSize == 0 || current.isLarge || !q.hasOtherPublisher(current.publisherID) ||
			!isShort && backlogSize/backlogFactor < current.sendSize {
			continue
		}
		if !isRateUnknown && q.probe.isDue(now) && getSendDuration(backlogSize, siteRate) >= minProbeBacklog {
			q.probe.start, q.probe.end = now, now.Add(min(getSendDuration(scheduledSize, siteRate), probeDuration/2))
		}
		isProbe := !isRateUnknown && q.probe.isOpen(now)
		current.pacedRate = max(siteRate/senderCount, 1)
		if isProbe {
			current.probeEnd = now.Add(getSendDuration(current.sendSize, current.pacedRate))
			q.probe.end = q.probe.end.Add(getSendDuration(current.sendSize, siteRate))
		}
		if isProbe || isRateUnknown {
			current.pacedRate = unlimitedRate
		}
		q.setScheduleEnd(current, now.Add(getSendDuration(current.sendSize, current.pacedRate)), linkBytesPerSecond)
		if isProbe && !q.probe.isOpen(now) {
			q.drainProbe(linkBytesPerSecond)
		}
	}
}

func getSendDuration(size, bytesPerSecond uint64) time.Duration {
	return time.Duration(float64(size) / float64(max(bytesPerSecond, 1)) * float64(time.Second))
}

// setScheduleEnd passes the slot of current on at end. It requires q.mutex.
func (q *queue) setScheduleEnd(current *upload, end time.Time, linkBytesPerSecond uint64) {
	current.scheduleEnd = end
	time.AfterFunc(time.Until(end), func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.admitUploads(linkBytesPerSecond)
	})
}

// drainProbe keeps the slots of a probe's uploads until their bytes are due at the declared rate, so that they leave no
// standing queue on a link of that rate. It requires q.mutex.
func (q *queue) drainProbe(linkBytesPerSecond uint64) {
	for _, current := range q.uploads {
		if current.probeEnd.After(q.probe.start) {
			q.setScheduleEnd(current, slices.MaxFunc([]time.Time{current.probeEnd, q.probe.end}, time.Time.Compare), linkBytesPerSecond)
		}
	}
}

// measureUpload takes the mean rate of an upload that ended now. If the link is faster than declared, it ends all
// schedules. It requires q.mutex.
func (q *queue) measureUpload(ended *upload, bytesPerSecond, linkBytesPerSecond uint64, now time.Time) {
	q.probe.addDelivery(ended, bytesPerSecond, linkBytesPerSecond, now)
	maxRate := linkBytesPerSecond
	if q.probe.isLinkFaster(linkBytesPerSecond, now) {
		maxRate = max(maxRate, bandwidth.DefaultLinkBytesPerSecond)
		for _, current := range q.uploads {
			if current.pacedRate > 0 {
				current.pacedRate, current.scheduleEnd = unlimitedRate, now
			}
		}
	}
	if ended.pacedRate > 0 {
		q.pacing.addUploadRate(min(bytesPerSecond, maxRate))
	}
}

// getPacedRate returns 0 unless the upload is admitted and paced.
func (q *queue) getPacedRate(publisherID, stripeID uint64) uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if current := q.findUpload(publisherID, stripeID); current != nil {
		return current.pacedRate
	}
	return 0
}
