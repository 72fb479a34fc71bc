package fetch

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// defaultLinkRate stands for the link of a site that declares none, in bytes per second.
	defaultLinkRate = 125e6
	// An origin is slow below this share of the reader's link over maxSampleCount samples, or over minSampleCount.
	slowLinkShare, verySlowLinkShare = 0.8, 0.5
	// minSplitTime is the least time that an origin must still need for fragments to be worth their keys.
	minSplitTime = time.Second
	// minGain is the least time that moving work to the other source must be expected to save.
	minGain = 200 * time.Millisecond
	// minBacklogTime is how much work each source is given in advance while both are read. More would only add
	// incomplete blocks, which are lost when their source stops.
	minBacklogTime = time.Second
	// minCopyBacklog is two rows of the default layout, in bytes.
	minCopyBacklog = 8 << 20
	// maxCompressionRatio bounds the estimate, which holes inflate.
	maxCompressionRatio = 8
	// splitStreamCount requests share the backlog of the origin.
	splitStreamCount = 3
	// minSplitBatchSize is the least request to a slow origin, in bytes.
	minSplitBatchSize = 512 << 10
	// defaultLatency is the time to an origin's first byte until one has been measured.
	defaultLatency = 300 * time.Millisecond
	// The pause of fragment reads after a failed or slow one doubles from minCopyPause to maxCopyPause.
	minCopyPause, maxCopyPause = time.Second, time.Minute
	// measurementLifetime is the idle time after which a scheduler starts with the origin alone again.
	measurementLifetime = 5 * time.Second
)

// scheduler divides the blocks that an Engine needs from one agent between that origin and their durable copies, so
// that both finish together. It starts with the origin alone, which needs no key and compresses across files, and
// adds fragments while that is slower than the reader's link. See journal/decisions/all-sources.md.
type scheduler struct {
	engine *Engine
	agentID

	// mutex guards the fields below, and those of the queues with their requests and reads.
	mutex sync.Mutex
	// queues are in the order of their start.
	queues         []*runQueue
	origin, copies rateMeter
	// link counts the agent's bytes as they reach the sockets.
	link rateMeter
	// timer is nil while there is no queue.
	timer      *time.Timer
	sampleTime time.Time
	measurements
}

// measurements is what a scheduler forgets when it is idle.
type measurements struct {
	// latency is the least time to the origin's first byte, or 0.
	latency time.Duration
	// siteCount is the number of sites that shared the origin's link at its latest response, or 0.
	siteCount int
	// isSplit is set while both sources are read.
	isSplit bool
	// soloRate is the origin's rate before the split. It is 0 if unknown, or once the split has proved a gain.
	soloRate float64
	// saturatedRate, unless it is 0, is a rate of the origin to which fragments have added nothing.
	saturatedRate float64
	pause         time.Duration
	pauseEnd      time.Time
	linkEvidence
}

func (s *scheduler) addQueue(queue *runQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.timer == nil {
		if time.Since(s.sampleTime) > measurementLifetime {
			s.measurements, s.origin.totals, s.copies.totals, s.link.totals = measurements{}, nil, nil, nil
		}
		s.sampleTime, s.timer = time.Now(), time.AfterFunc(sampleInterval, s.runInterval)
	}
	s.queues = append(s.queues, queue)
	s.divideWork()
}

func (s *scheduler) runInterval() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queues) == 0 {
		s.timer = nil
		return
	}
	s.timer.Reset(sampleInterval)
	s.takeSamples()
	s.divideWork()
	for _, queue := range s.queues {
		if len(queue.pending) > 0 {
			queue.signalChange() // limitBatchSize depends on the rate.
		}
	}
}

func (s *scheduler) takeSamples() {
	elapsed := time.Since(s.sampleTime)
	s.sampleTime = time.Now()
	origin, isCopyActive := rateSample{activeTime: elapsed, linkSize: s.engine.sumOriginSizes()}, false
	for _, queue := range s.queues {
		for _, request := range queue.requests {
			if request.hasResponse {
				origin.responseCount++
				if !request.isReceiving.Load() {
					origin.localCount++
				}
			}
		}
		for _, read := range queue.reads {
			isCopyActive = isCopyActive || read.deliveredWeight.Load() > 0 ||
				time.Since(read.startTime) > max(time.Second, 2*s.getCopyLatency())
		}
	}
	s.sampleLink(elapsed)
	if origin.responseCount > 0 {
		s.origin.addSample(origin)
	}
	if isCopyActive {
		s.copies.addSample(rateSample{activeTime: elapsed})
	}
}

// getCopyLatency allows for the round trips of pages, which an origin does not need.
func (s *scheduler) getCopyLatency() time.Duration { return cmp.Or(s.latency, defaultLatency) * 3 / 2 }

func (s *scheduler) getBacklogSeconds() float64 {
	return max(minBacklogTime, 3*s.getCopyLatency()).Seconds()
}

// sourceLoad is the work that a source has been given, in bytes of content, and its rate.
type sourceLoad struct{ weight, rate float64 }

func (l sourceLoad) getSeconds() float64 { return l.weight / l.rate }

// getLinkRates returns the reader's expected share of its link, and the origin's of its own.
func (s *scheduler) getLinkRates() (reader, origin float64) {
	readerRate, originRate := s.engine.federation.GetLinkRates(s.site)
	reader = cmp.Or(float64(readerRate), defaultLinkRate)
	load := sourceLoad{weight: float64(s.sumOriginWeights())}
	if s.origin.hasSamples(minSampleCount) {
		load.rate = s.origin.getRate(maxSampleCount)
	}
	reader, origin = s.engine.divideLinkRates(reader, cmp.Or(float64(originRate), reader), load)
	// One other site may well be a slow reader.
	if s.siteCount > 2 {
		origin /= float64(s.siteCount)
	}
	return reader, origin
}

func (s *scheduler) reportSiteCount(siteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.siteCount != siteCount {
		s.siteCount = siteCount
		s.divideWork()
	}
}

// getCompressionRatio is that of the oldest queue, of which there must be one.
func (s *scheduler) getCompressionRatio() float64 { return s.queues[0].compressionRatio }

// getContentRate returns the bytes of content per second that the reader's link carries as fragments.
func (s *scheduler) getContentRate() float64 {
	linkRate, _ := s.getLinkRates()
	return linkRate * s.getCompressionRatio()
}

func (s *scheduler) getOriginRate() float64 {
	if s.origin.hasSamples(minSampleCount) {
		return s.origin.getRate(minSampleCount)
	}
	_, declaredRate := s.getLinkRates()
	return declaredRate
}

func (s *scheduler) sumOriginWeights() (weight int64) {
	for _, queue := range s.queues {
		weight += queue.pendingWeight + queue.sumRequestWeights()
	}
	return weight
}

func (s *scheduler) getLoads() (origin, copies sourceLoad) {
	origin.weight = float64(s.sumOriginWeights())
	for _, queue := range s.queues {
		for _, read := range queue.reads {
			copies.weight += read.getRemainingWeight()
		}
	}
	origin.rate = s.getOriginRate()
	if s.copies.hasSamples(minSampleCount) {
		copies.rate = s.copies.getRate(2 * minSampleCount)
	} else {
		linkRate := s.getContentRate()
		copies.rate = max(linkRate-origin.rate, linkRate/4)
	}
	return origin, copies
}

// isOriginSlow reports whether the origin, and not the reader's link or disk, limits the transfer.
func (s *scheduler) isOriginSlow() bool {
	linkRate, declaredRate := s.getLinkRates()
	if !s.origin.hasSamples(minSampleCount) {
		return s.saturatedRate == 0 && declaredRate < slowLinkShare*linkRate
	}
	recent, rate := s.origin.sumSamples(minSampleCount), s.origin.getRate(minSampleCount)
	switch {
	case recent.isReaderBound() || s.saturatedRate > 0 && rate > s.saturatedRate/2:
		return false
	case s.origin.hasSamples(maxSampleCount) && s.origin.sumSamples(maxSampleCount).getLinkRate() < slowLinkShare*linkRate:
		return recent.getLinkRate() < slowLinkShare*linkRate
	case s.engine.getLinkStatus() != nil:
		return false // Losses on a busy link stall a response for longer than minSampleCount.
	}
	isInSlowStart := !s.origin.hasSamples(2*minSampleCount) && s.origin.getRate(minSampleCount/2) > 1.2*rate
	return recent.getLinkRate() < verySlowLinkShare*linkRate && !isInSlowStart
}

// divideWork moves runs to the source that would otherwise finish first.
func (s *scheduler) divideWork() {
	if !slices.ContainsFunc(s.queues, func(queue *runQueue) bool { return queue.hasCopies }) {
		return
	}
	origin, copies := s.getLoads()
	s.cancelSlowRead(origin, copies)
	switch {
	case s.isSplit:
		s.checkGain()
	case copies.weight > 0:
		s.origin.totals = nil // The origin does not have the link to itself yet.
	case origin.getSeconds() > (minSplitTime+s.getCopyLatency()).Seconds() && s.isOriginSlow():
		if !s.isLinkTrusted() {
			s.startProbe()
			return
		}
		s.isSplit, s.soloRate, s.copies.totals = true, 0, nil
		if s.origin.hasSamples(minSampleCount) {
			s.soloRate = origin.rate
		}
		origin, copies = s.getLoads()
	}
	if s.isSplit && !time.Now().Before(s.pauseEnd) && !s.isReaderBound() {
		s.startReads(origin, copies)
	}
}

func (s *scheduler) isReaderBound() bool {
	return s.origin.hasSamples(1) && s.origin.sumSamples(minSampleCount).isReaderBound()
}

// checkGain ends the split if fragments only displace the origin, as they do behind a link that is slower than declared.
func (s *scheduler) checkGain() {
	if s.soloRate == 0 || !s.copies.hasSamples(maxSampleCount) {
		return
	}
	originRate := s.origin.getRate(maxSampleCount)
	if originRate < 0.8*s.soloRate && originRate+s.copies.getRate(maxSampleCount) < 1.1*s.soloRate {
		s.isSplit, s.saturatedRate = false, s.soloRate
	}
	s.soloRate = 0
}

// startReads gives the fragments what the origin would deliver after they have finished.
func (s *scheduler) startReads(origin, copies sourceLoad) {
	excess := (origin.getSeconds() - copies.getSeconds() - s.getCopyLatency().Seconds()) / (1/origin.rate + 1/copies.rate)
	// One slow store holds back a whole read, so the backlog may exceed what the measured rate needs.
	capacity := min(max(s.getContentRate()-origin.rate, copies.rate), 2*copies.rate) * s.getBacklogSeconds()
	capacity = max(capacity, minCopyBacklog*s.getCompressionRatio())
	readWeight := min(excess, capacity/2)
	// A read is large, because only its whole rows can use parity. Small corrections wait until they are a good part of what the origin has left.
	if excess/origin.rate < minGain.Seconds() || copies.weight > capacity*2/3 || readWeight < min(capacity, origin.weight)/3 {
		return
	}
	weight := int64(readWeight) + 1
	// Bytes out of order prevent the timeout, so such an origin must keep no block.
	isSilent := s.origin.hasSamples(minSampleCount) && s.link.sumSamples(minSampleCount).receivedSize == 0
	// The faster source gets the blocks that an ordered read needs first.
	queues := slices.All(s.queues)
	if copies.rate < origin.rate {
		queues = slices.Backward(s.queues)
	}
	for _, queue := range queues {
		if weight -= queue.startRead(weight, isSilent); weight <= 0 {
			return
		}
	}
}

// cancelSlowRead returns the latest read from fragments to the origin, if that would deliver it in half the time.
func (s *scheduler) cancelSlowRead(origin, copies sourceLoad) {
	if !s.copies.hasSamples(minSampleCount) || s.isReaderBound() {
		return
	}
	for _, queue := range slices.Backward(s.queues) {
		if len(queue.reads) == 0 || queue.originCtx.Err() != nil {
			continue
		}
		read := queue.reads[len(queue.reads)-1]
		origin.weight += read.getRemainingWeight()
		if read.ctx.Err() == nil && copies.getSeconds() > 2*(origin.getSeconds()+s.getCopyLatency().Seconds()+minGain.Seconds()) {
			read.cancel()
			s.pauseReads()
		}
		return
	}
}

// pauseReads backs off, so that two slow sources do not keep taking the same blocks from each other.
func (s *scheduler) pauseReads() {
	if !time.Now().Before(s.pauseEnd) {
		s.pause = min(max(2*s.pause, minCopyPause), maxCopyPause)
		s.pauseEnd = time.Now().Add(s.pause)
	}
}

// limitBatchSize returns how much the origin may be asked for now, which is 0 if it has enough work. While both
// sources are read, requests are small, because one that loses its end to the fragments is aborted.
func (s *scheduler) limitBatchSize(batchSize int64) int64 {
	if !s.isSplit {
		return batchSize
	}
	var requestedWeight int64
	for _, queue := range s.queues {
		requestedWeight += queue.sumRequestWeights()
	}
	capacity := int64(s.getOriginRate() * s.getBacklogSeconds())
	if requestedWeight > capacity {
		return 0
	}
	return min(max(capacity/splitStreamCount, minSplitBatchSize), batchSize)
}

// sumOriginSizes returns the bytes that have arrived from all agents.
func (e *Engine) sumOriginSizes() (size int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, agent := range e.agents {
		size += agent.scheduler.origin.receivedSize.Load()
	}
	return size
}
