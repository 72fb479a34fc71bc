package multipath

import (
	"slices"
	"time"
)

const (
	// burstDuration of unused rate, and that of the sender's stalls, may be sent at once.
	burstDuration = 2500 * time.Microsecond
	// restartDelay without a frame makes the measured rate obsolete.
	restartDelay = time.Second
	// Until the first acknowledgements, a session has its rate for initialFlightDuration in flight, but at most
	// maxInitialFlightSize bytes or deepTargetDelay of its share: the path may be far slower than the declared links.
	initialFlightDuration = 80 * time.Millisecond
	maxInitialFlightSize  = 2 << 20
	// The least window of a subflow lets TCP have one frame while the acknowledgement of another is on its way.
	minSubflowWindow, maxSubflowWindow = 4 * minFrameSize, 16 << 20
	// minLateDelay keeps the scheduling of a busy host from counting as a wait for TCP on a short path.
	minLateDelay = 30 * time.Millisecond
	// lossyFlightSize is what one TCP connection carries in a round trip at 1% loss, in bytes. No session grows beyond that need.
	lossyFlightSize = 12 << 10
	// congestedFlightSize is the same at 4% loss, which is rarely random.
	congestedFlightSize = lossyFlightSize / 2
	// flightDecayFactor, in each round trip, averages that size over about ten of them.
	flightDecayFactor = 0.9
	// congestedActivityTimeout keeps a session's share while congestion delays its reports. The others would otherwise speed up.
	congestedActivityTimeout = 4 * activityTimeout
	// probeDuration is how long probes continue after the last frame, while that is not acknowledged.
	probeDuration = 2 * time.Second
	// totalSubflowCount is what the active sessions of one link ask for together.
	totalSubflowCount = 256
	// growthRoundTripCount round trips let new subflows connect and open their congestion windows.
	growthRoundTripCount = 4
)

// sender is the part of a session that decides when and on which subflow each frame is sent. Its methods, which are
// those of session in this file, require the session's mutex unless they say otherwise.
type sender struct {
	controller rateController
	// peerShare is the peer's share of its downlink, or 0.
	peerShare float64
	// plannedSubflowCount includes the data subflows that are connecting or have been asked for.
	plannedSubflowCount int
	// readyStreams have frames, and take turns.
	readyStreams []*Stream
	// overdueFrames precede those.
	overdueFrames []frame
	// credit and floorCredit are the bytes that the two rates of the controller permit. A frame may overdraw them.
	credit, floorCredit                             float64
	creditTime, dispatchTime, probeTime, growthTime time.Time
	isTimerRunning                                  bool
	probeTimer                                      *time.Timer
	// unansweredTime is since when a report has been expected, or zero.
	unansweredTime time.Time
	// The next fields describe the current round trip. A late frame has waited for TCP.
	roundTime                  time.Time
	acknowledgedSize, lateSize int64
	hasLackedWindow            bool
	// isLimitedByTCP describes the previous one.
	isLimitedByTCP bool
	// recentSize bytes were acknowledged in recentFlightCount round trips of single subflows. Both sums decay.
	recentSize, recentFlightCount float64
	// heavyLossTime is when TCP last limited the subflows to less than congestedFlightSize.
	heavyLossTime time.Time
}

// getQueueLimit returns how many bytes a stream may hold for dispatch. They bridge the pauses of its writer.
func (s *session) getQueueLimit() int64 {
	return min(max(int64(min(s.controller.rate, 2*s.controller.deliveredRate)/20), chunkSize), 2<<20)
}

// claimUplink returns this session's share of the path, and how many sessions send.
func (s *session) claimUplink(duration time.Duration) (share float64, sessionCount int) {
	share, sessionCount = s.link.claimShare(s, sending, duration)
	return getLowerShare(share, s.peerShare), sessionCount
}

// prepareToSend precedes new frames.
func (s *session) prepareToSend() {
	if now := time.Now(); len(s.readyStreams) == 0 && now.Sub(s.dispatchTime) > restartDelay {
		share, _ := s.claimUplink(activityTimeout + 2*s.controller.roundTrip)
		s.controller.restartAfterIdle(now, share)
		s.dispatchTime, s.growthTime = now, now
	}
}

func (s *session) hasFrames() bool { return len(s.readyStreams)+len(s.overdueFrames) > 0 }

// dispatchFrames hands frames to subflows for as long as the rates and the windows permit.
func (s *session) dispatchFrames() {
	if !s.hasFrames() || len(s.dataSubflows) == 0 || s.ctx.Err() != nil {
		return
	}
	now := time.Now()
	rate, floorRate := s.controller.getRates(now)
	elapsed := now.Sub(s.creditTime).Seconds()
	burst := (burstDuration + s.controller.stallDuration).Seconds()
	s.credit = min(s.credit+rate*elapsed, rate*burst)
	s.floorCredit = min(s.floorCredit+floorRate*elapsed, floorRate*burst)
	s.creditTime = now
	for s.hasFrames() {
		var selected *subflow
		switch first := s.dataSubflows[0]; {
		case s.credit >= 0:
			if selected = s.selectSubflow(); selected == nil {
				s.hasLackedWindow, s.controller.isBacklogged = true, true
				return
			}
		case s.floorCredit > 0 && s.hasWindow(first):
			selected = first
		default:
			s.controller.isRateLimited, s.controller.isBacklogged = !s.isLimitedByTCP, true
			delay := -s.credit / rate
			if s.floorCredit <= 0 && floorRate > rate {
				delay = min(delay, -s.floorCredit/floorRate)
			}
			s.scheduleDispatch(time.Duration(delay * float64(time.Second)))
			return
		}
		size := float64(s.dispatchFrame(selected, now))
		// A frame that one rate has permitted counts for the other too, but leaves no lasting debt.
		s.credit = max(s.credit-size, -size-rate*s.controller.roundTrip.Seconds())
		s.floorCredit = max(s.floorCredit-size, -size)
	}
}

func (s *session) scheduleDispatch(delay time.Duration) {
	if !s.isTimerRunning {
		s.isTimerRunning = true
		delay = min(max(delay, burstDuration/5), activityTimeout/4)
		dueTime := time.Now().Add(delay)
		time.AfterFunc(delay, func() {
			s.withLock(func() {
				s.controller.addStall(time.Since(dueTime) - burstDuration)
				s.isTimerRunning = false
				s.dispatchFrames()
			})
		})
	}
}

// raisePlannedCount takes the client's count, so that the first subflows do not get the initial windows of the others.
func (s *session) raisePlannedCount(count int64) {
	s.plannedSubflowCount = max(s.plannedSubflowCount, int(min(count, maxSubflowCount)))
}

func (s *session) getWindow(candidate *subflow) int64 {
	if candidate.windowSize > 0 {
		return candidate.windowSize
	}
	size := min(s.controller.rate*(initialFlightDuration+s.getProbeInterval()-s.getReportInterval()).Seconds(), max(maxInitialFlightSize, s.controller.share*deepTargetDelay.Seconds()))
	return max(int64(size)/int64(max(s.plannedSubflowCount, len(s.dataSubflows))), minSubflowWindow)
}

func (s *session) hasWindow(candidate *subflow) bool {
	return !candidate.isStalled && candidate.inFlightSize < s.getWindow(candidate)
}

// getNeededCount returns how many subflows the rate could need. A frame occupies its window until the next report.
func (s *session) getNeededCount() int {
	flightDuration := s.controller.roundTrip + s.getProbeInterval()
	return int(min(s.controller.rate*flightDuration.Seconds()/lossyFlightSize, maxSubflowCount)) + 1
}

// selectSubflow returns the least loaded subflow that has window, or nil. It prefers the needed ones, since a subflow with
// few packets recovers from a loss only by a timeout.
func (s *session) selectSubflow() (selected *subflow) {
	neededCount := s.getNeededCount()
	for index, candidate := range s.dataSubflows {
		if index >= neededCount && selected != nil {
			break
		}
		if (selected == nil || candidate.inFlightSize < selected.inFlightSize) && s.hasWindow(candidate) {
			selected = candidate
		}
	}
	return selected
}

// dispatchFrame moves the next frame to selected, and returns its size.
func (s *session) dispatchFrame(selected *subflow, now time.Time) int {
	next := s.takeFrame(selected)
	next.sendTime = s.getTimestamp()
	next.chunk.referenceCount++
	selected.unwritten, selected.unacknowledged = append(selected.unwritten, next), append(selected.unacknowledged, next)
	selected.inFlightSize += int64(len(next.payload))
	selected.framesAdded.Signal()
	if s.dispatchTime = now; s.unansweredTime.IsZero() {
		s.unansweredTime = now
	}
	s.sendProbe(now)
	return len(next.payload)
}

// sendProbe measures the delay on the control subflow, where no congestion window adds to it.
func (s *session) sendProbe(now time.Time) {
	if now.Sub(s.probeTime) >= s.getProbeInterval() {
		if s.probeTime, s.isProbeDue = now, true; s.probeTimer != nil {
			s.probeTimer.Stop()
		}
		s.controlChanged.Signal()
	}
}

// handleAcknowledgement keeps a subflow's window slightly above what TCP sends without delay. More would only hold back
// the frames that follow in their streams.
func (s *session) handleAcknowledgement(next message) error {
	if next.id == 0 || next.id > maxSubflowIndex || s.subflows[next.id] == nil || next.size > s.subflows[next.id].acknowledgeableSize {
		return next.newError("acknowledges bytes that were not sent")
	}
	current := s.subflows[next.id]
	if current.acknowledgeableSize -= next.size; current.isFailed {
		return nil
	}
	window := s.getWindow(current)
	excess := s.controller.getExcessDelay(time.Duration(next.time) * time.Microsecond)
	switch {
	case excess > max(s.controller.roundTrip*3/4, minLateDelay)+s.controller.stallDuration:
		window -= next.size / 2
		s.lateSize += next.size
	case window >= 3*current.inFlightSize:
	case excess < s.controller.getStepDuration():
		window += 2 * next.size
	default:
		window += next.size
	}
	current.windowSize = min(max(window, minSubflowWindow), maxSubflowWindow)
	current.inFlightSize -= next.size
	s.acknowledgedSize += next.size
	s.controller.deliveredSize += next.size
	s.controller.loss.addReport(lossReport(next.offset))
	count := 0
	for size := next.size; size > 0; count++ {
		delivered := current.unacknowledged[count]
		if size -= int64(len(delivered.payload)); size < 0 {
			current.unacknowledged = current.unacknowledged[count:]
			return next.newError("acknowledges a part of a frame")
		}
		s.releaseFrame(delivered)
		current.lastDeliveryTime = delivered.sendTime + excess.Microseconds()
	}
	current.unacknowledged = slices.Delete(current.unacknowledged, 0, count)
	current.isStalled = current.isStalled && current.inFlightSize > 0
	return nil
}

func (s *session) handleReport(next message) {
	now := time.Now()
	s.unansweredTime, s.peerShare = time.Time{}, float64(next.size)
	reportTime := time.Duration(next.time) * time.Microsecond
	// Without a probe, the report may cover only frames that TCP has held back.
	if next.id > 0 && s.controller.addReport(now, reportTime, time.Duration(next.offset)*time.Microsecond, now.Sub(s.startTime)-reportTime) {
		activeDuration := max(activityTimeout, 3*s.getProbeInterval()) - now.Sub(s.dispatchTime)
		if s.controller.queueDelay > 2*s.controller.getTargetDelay() && s.hasFrames() {
			activeDuration = congestedActivityTimeout
		}
		share, sessionCount := s.claimUplink(activeDuration)
		s.controller.setShare(share)
		s.considerGrowth(now, min(totalSubflowCount/sessionCount, maxSubflowCount))
	}
	if s.controller.hasDelay() {
		s.findOverdueFrames(s.controller.getExcessDelay(reportTime).Microseconds())
	}
	s.dispatchFrames()
	// Reports must continue while nothing is dispatched, so that overdue frames are found.
	if now.Sub(s.dispatchTime) < probeDuration && slices.ContainsFunc(s.dataSubflows, func(current *subflow) bool { return current.inFlightSize > 0 }) {
		s.scheduleProbe(now)
	}
}

func (s *session) scheduleProbe(now time.Time) {
	delay := 3*s.getProbeInterval()/2 - now.Sub(s.probeTime)
	if s.probeTimer == nil {
		s.probeTimer = time.AfterFunc(delay, func() { s.withLock(func() { s.sendProbe(time.Now()) }) })
	} else {
		s.probeTimer.Reset(delay)
	}
}

// isCongested reports whether further connections, or copies of frames, would only displace other traffic. A session that
// has started behind a full queue cannot see that queue, but its TCP windows show the losses.
func (s *session) isCongested(now time.Time) bool {
	return s.controller.loss.isCongested(now) || now.Sub(s.heavyLossTime) < congestionLifetime
}

// considerGrowth doubles the subflows, up to maxCount, if TCP has held back frames for two round trips although the path has no queue.
func (s *session) considerGrowth(now time.Time, maxCount int) {
	roundTrip := max(s.controller.roundTrip, 2*s.controller.getStepDuration())
	if now.Sub(s.roundTime) < roundTrip {
		return
	}
	wasLimitedByTCP := s.isLimitedByTCP
	s.isLimitedByTCP = s.lateSize > s.acknowledgedSize/3 || s.hasLackedWindow && s.lateSize > s.acknowledgedSize/8
	roundCount := min(now.Sub(s.roundTime).Seconds()/roundTrip.Seconds(), 2)
	s.recentFlightCount = flightDecayFactor*s.recentFlightCount + roundCount*float64(min(len(s.dataSubflows), s.getNeededCount()))
	s.recentSize = flightDecayFactor*s.recentSize + float64(s.acknowledgedSize)
	if wasLimitedByTCP && s.isLimitedByTCP && s.recentSize < s.recentFlightCount*congestedFlightSize {
		s.heavyLossTime = now
	}
	s.roundTime, s.acknowledgedSize, s.lateSize, s.hasLackedWindow = now, 0, 0, false
	count := min(2*len(s.dataSubflows), s.getNeededCount(), maxCount)
	if !s.isLimitedByTCP || !wasLimitedByTCP || len(s.readyStreams) == 0 || s.controller.queueDelay > s.controller.getTargetDelay() ||
		s.isCongested(now) || count <= len(s.dataSubflows) || now.Sub(s.growthTime) < growthRoundTripCount*roundTrip {
		return
	}
	s.growthTime = now
	if s.requestSubflows != nil {
		s.requestSubflows(count)
	} else if len(s.controlMessages) == 0 {
		s.plannedSubflowCount = count
		s.sendControl(message{kind: kindGrowth, size: int64(count)})
	}
}
