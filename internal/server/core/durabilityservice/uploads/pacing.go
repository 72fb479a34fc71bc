package uploads

import "time"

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
)

// pacingState has rates in bytes per second.
type pacingState struct {
	// uploadRate is the mean rate of the recent paced uploads, from admission to acknowledgement.
	uploadRate uint64
	// consensusRate was measured when the core had sent consensusSize bytes, at consensusTime.
	consensusRate, consensusSize uint64
	consensusTime                time.Time
	// isLinkUndeclared makes the rates too high to delay anything, so only the bound on the uploads' count applies.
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
	var senderCount, backlogSize uint64
	for _, current := range q.uploads {
		if !current.isAdmitted {
			backlogSize += current.sendSize
		} else if current.hasSlot(now) && !current.isLimitedLocally {
			senderCount++
		}
	}
	siteRate := linkBytesPerSecond / 100 * payloadPercent
	siteRate -= min(q.pacing.consensusRate, siteRate/2)
	if q.pacing.isLinkUndeclared {
		siteRate *= 100
	}
	for _, current := range admitted {
		isShort := current.hasWaited && current.sendSize <= maxShortSize
		if current.sendSize == 0 || current.isLarge || !q.hasOtherPublisher(current.publisherID) ||
			!isShort && backlogSize/backlogFactor < current.sendSize {
			continue
		}
		current.pacedRate = max(siteRate/senderCount, 1)
		duration := time.Duration(float64(current.sendSize) / float64(current.pacedRate) * float64(time.Second))
		current.scheduleEnd = now.Add(duration)
		time.AfterFunc(duration, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.admitUploads(linkBytesPerSecond)
		})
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
