package downloads

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// The admitted downloads share a window: the bytes that the link carries in windowDuration, which covers their
	// handshakes and authorizations. The measured rate sets it, and the declared one only up to maxDeclaredWindow.
	windowDuration    = 1600 * time.Millisecond
	maxDeclaredWindow = 40e6
	// A download takes its size of the window, but at most maxWeight bytes.
	maxWeight = 4e6
	// A download is also admitted while fewer than minSlotCount others have at most sizeClassFactor times its size, so
	// that it does not wait for much larger ones.
	minSlotCount, sizeClassFactor = 3, 4
	// After stallTimeout without progress a download takes no share, and without a report a waiting one is passed over.
	stallTimeout = 2 * time.Second
	// minProgressSize exceeds what idle connections receive between two reports, in bytes.
	minProgressSize = 2 << 10
	// A download below slowShare of the mean rate is limited by its source or its disk, and takes nothing of the window.
	slowShare = 0.25
	// While the declared link is idle, that is below maxIdleShare of its rate, the admitted downloads may all be that slow. Another
	// one is then admitted after probeDelay times the square of their number, since the link may instead be slower than declared,
	// and at least after minProbeDelay, in which the previous one reports its rate.
	maxIdleShare              = 2.0 / 3
	probeDelay, minProbeDelay = 10 * time.Millisecond, time.Second
	// On such a link, the downloads from one site may all be limited by that site. For a download from another site they
	// take at most maxSourceShare of the window, and the first one from a site needs no slot.
	maxSourceShare = 1.0 / 3
	// A site is dominant if it is the origin of minDominantCount active downloads, and of more than maxSourceShare of all. It is
	// then a likelier cause of an idle link than a wrong declaration.
	minDominantCount = 4
	// Each admitted download of the same owner, on the same machine, or from the same site, defers a waiting one by this
	// much in the order of arrival. A machine may have only a fraction of the site's link.
	ownerDelay, hostDelay, sourceDelay = time.Minute, time.Minute, 5 * time.Second
	// Once downloads have waited for measurementDuration, the admitted ones divide at most rateHeadroom times the measured
	// rate, but at least the declared one divided by maxRateReduction. A short one ends before its sessions have found the rate.
	measurementDuration            = 2 * time.Second
	rateHeadroom, maxRateReduction = 1.5, 20
	// linkProbeDuration is how long one download is the prober. It may have no durable copy to probe with.
	linkProbeDuration = 10 * time.Second
	// rateLifetime is the time constant of a rateMeter.
	rateLifetime = time.Second
	// reviewInterval bounds how often reports cause a search for a download to admit.
	reviewInterval = 100 * time.Millisecond
)

// rateMeter is an exponentially weighted rate. The zero value is ready.
type rateMeter struct {
	bytesPerSecond float64
	updateTime     time.Time
}

func (m *rateMeter) getRate(now time.Time) float64 {
	return m.bytesPerSecond * math.Exp(-now.Sub(m.updateTime).Seconds()/rateLifetime.Seconds())
}

func (m *rateMeter) addBytes(now time.Time, size float64) {
	m.bytesPerSecond, m.updateTime = m.getRate(now)+size/rateLifetime.Seconds(), now
}

type download struct {
	owner, host, sourceSite string
	size                    float64
	// changed receives when the client should get its status.
	changed chan struct{}
	// admissionTime is zero while it waits.
	arrivalTime, admissionTime, reportTime, progressTime time.Time
	received                                             rateMeter
	// linkProbeTime is when it last became the queue's prober, or zero.
	linkProbeTime time.Time
	advanceCount  uint32
}

func (d *download) isAdmitted() bool { return !d.admissionTime.IsZero() }

func (d *download) signalChange() {
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// queue has the downloads of one site, in order of arrival. It is safe for concurrent use.
type queue struct {
	// getLinkRate returns the declared bytes per second.
	getLinkRate func() float64

	mutex                     sync.Mutex
	downloads                 []*download
	received                  rateMeter
	admissionTime, reviewTime time.Time
	// activeCount and sourceCounts, its parts by source site, are those of the last review.
	activeCount  int
	sourceCounts map[string]uint32
	// waitingTime is since when each review has left a download waiting, or zero.
	waitingTime time.Time
	// prober is the active download that has DownloadStatus.ProbesLink whatever its source site, or nil.
	prober *download
}

// addDownload returns a download of which the caller must call removeDownload.
func (q *queue) addDownload(owner, host string, report *pb.DownloadReport) *download {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added := &download{owner: owner, host: host, sourceSite: report.SourceSite, changed: make(chan struct{}, 1), arrivalTime: time.Now()}
	q.downloads = append(q.downloads, added)
	q.applyReport(added, report)
	q.reviewDownloads()
	added.signalChange()
	return added
}

func (q *queue) removeDownload(ended *download) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.downloads = slices.DeleteFunc(q.downloads, func(other *download) bool { return other == ended })
	q.reviewDownloads()
}

func (q *queue) recordReport(current *download, report *pb.DownloadReport) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.applyReport(current, report)
	if time.Since(q.reviewTime) >= reviewInterval {
		q.reviewDownloads()
	}
	current.signalChange()
}

func (q *queue) getStatus(current *download) *pb.DownloadStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	rate, divisor := q.received.getRate(time.Now()), float64(q.activeCount)
	hasWaiting := !q.waitingTime.IsZero()
	var dominantCount float64
	for site, count := range q.sourceCounts {
		if q.isDominant(site) {
			dominantCount += float64(count)
		}
	}
	if dominantCount > 0 && !q.isDominant(current.sourceSite) && rate < maxIdleShare*q.getLinkRate() {
		divisor = max(divisor-dominantCount, 1)
	} else if hasWaiting && time.Since(q.waitingTime) >= measurementDuration {
		divisor *= min(max(q.getLinkRate()/(rateHeadroom*rate), 1), maxRateReduction)
	}
	return &pb.DownloadStatus{
		IsAdmitted: current.isAdmitted(), DownloadCount: uint32(q.activeCount), BytesPerSecond: uint64(rate),
		HasWaitingDownloads: hasWaiting, RateDivisor: uint32(divisor), AdvanceCount: current.advanceCount,
		ProbesLink: current == q.prober || q.isDominant(current.sourceSite), SourceDownloadCount: q.sourceCounts[current.sourceSite],
	}
}

// isDominant requires q.mutex, as do the methods below.
func (q *queue) isDominant(site string) bool {
	count := float64(q.sourceCounts[site])
	return site != "" && count >= minDominantCount && count > maxSourceShare*float64(q.activeCount)
}

func (q *queue) applyReport(current *download, report *pb.DownloadReport) {
	now := time.Now()
	current.size, current.reportTime = float64(report.Size), now
	current.received.addBytes(now, float64(report.ReceivedSize))
	q.received.addBytes(now, float64(report.ReceivedSize))
	if report.ReceivedSize >= minProgressSize {
		current.progressTime = now
	}
	if report.IsRunning && !current.isAdmitted() {
		current.admissionTime, current.progressTime = now, now
	}
}

// reviewDownloads admits those that have a slot, and tells the active ones when their number has changed.
func (q *queue) reviewDownloads() {
	now := time.Now()
	var active, waiting []*download
	for _, current := range q.downloads {
		if current.isAdmitted() && now.Sub(current.progressTime) < stallTimeout {
			active = append(active, current)
		} else if !current.isAdmitted() && now.Sub(current.reportTime) < stallTimeout {
			waiting = append(waiting, current)
		}
	}
	for index := q.selectDownload(now, active, waiting); index >= 0; index = q.selectDownload(now, active, waiting) {
		selected := waiting[index]
		selected.admissionTime, selected.progressTime, q.admissionTime = now, now, now
		selected.signalChange()
		active, waiting = append(active, selected), slices.Delete(waiting, index, index+1)
		for otherIndex, other := range waiting {
			if otherIndex >= index || other.size <= sizeClassFactor*selected.size {
				other.advanceCount++
			}
		}
	}
	q.selectProber(now, active)
	if len(active) != q.activeCount {
		for _, current := range active {
			current.signalChange()
		}
	}
	q.activeCount, q.sourceCounts, q.reviewTime = len(active), map[string]uint32{}, now
	for _, current := range active {
		q.sourceCounts[current.sourceSite]++
	}
	if len(waiting) == 0 {
		q.waitingTime = time.Time{}
	} else if q.waitingTime.IsZero() {
		q.waitingTime = now
	}
}

// selectProber rotates among the reads of origins, and takes the latest of those that have not probed yet.
func (q *queue) selectProber(now time.Time, active []*download) {
	if slices.Contains(active, q.prober) && now.Sub(q.prober.linkProbeTime) < linkProbeDuration {
		return
	}
	q.prober = nil
	for _, current := range active {
		if current.sourceSite != "" && (q.prober == nil || !current.linkProbeTime.After(q.prober.linkProbeTime)) {
			q.prober = current
		}
	}
	if q.prober != nil {
		q.prober.linkProbeTime = now
	}
}

// selectDownload returns the index in waiting of the first download that has a slot, or -1.
func (q *queue) selectDownload(now time.Time, active, waiting []*download) int {
	rate, linkRate := q.received.getRate(now), q.getLinkRate()
	var weight float64
	var sizes []float64
	sourceWeights, isRateMeasured := map[string]float64{}, false
	ownerCounts, hostCounts, sourceCounts := map[string]time.Duration{}, map[string]time.Duration{}, map[string]time.Duration{}
	for _, current := range active {
		ownerCounts[current.owner]++
		hostCounts[current.host]++
		sourceCounts[current.sourceSite]++
		isRateMeasured = isRateMeasured || now.Sub(current.admissionTime) >= measurementDuration
		if now.Sub(current.admissionTime) < stallTimeout || current.received.getRate(now) >= slowShare*rate/float64(len(active)) {
			weight, sizes = weight+min(current.size, maxWeight), append(sizes, current.size)
			sourceWeights[current.sourceSite] += min(current.size, maxWeight)
		}
	}
	slices.Sort(sizes)
	window := max(min(linkRate*windowDuration.Seconds(), maxDeclaredWindow), rate*windowDuration.Seconds())
	isLinkIdle := rate < maxIdleShare*linkRate
	isProbeDue := isLinkIdle && now.Sub(q.admissionTime) >= max(probeDelay*time.Duration(len(active)*len(active)), minProbeDelay)
	hasFreeSlot := weight < window || len(sizes) < minSlotCount || isProbeDue
	maxSourceWeight, cappedWeight := maxSourceShare*window, 0.0
	for _, sourceWeight := range sourceWeights {
		cappedWeight += min(sourceWeight, maxSourceWeight)
	}
	hasSourceSlot := func(site string) bool {
		return isLinkIdle && isRateMeasured && (sourceCounts[site] == 0 || cappedWeight+max(sourceWeights[site]-maxSourceWeight, 0) < window)
	}

	selectedIndex, selectedTime := -1, time.Time{}
	for index, current := range waiting {
		delay := ownerCounts[current.owner]*ownerDelay + hostCounts[current.host]*hostDelay + sourceCounts[current.sourceSite]*sourceDelay
		dueTime := current.arrivalTime.Add(delay)
		hasSlot := hasFreeSlot || sizes[minSlotCount-1] > sizeClassFactor*current.size || hasSourceSlot(current.sourceSite)
		if hasSlot && (selectedIndex < 0 || dueTime.Before(selectedTime)) {
			selectedIndex, selectedTime = index, dueTime
		}
	}
	return selectedIndex
}
