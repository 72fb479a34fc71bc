package protect

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// These values affect only speed. A wrong decision costs encoding or sending one group again.
const (
	monitorInterval = 50 * time.Millisecond
	// nearlySentBatchCount batches last for one monitorInterval at 1 Gbit/s.
	nearlySentBatchCount = 2

	// A stream leaves the shared pass once it has blocked it for minDetachDelay, and for one part
	// in detachDelayDivisor of the stripe's time so far.
	minDetachDelay     = 150 * time.Millisecond
	detachDelayDivisor = 10

	// A store is probed after probeDelay without contact, or half of stallTimeout without progress. It has failed
	// after idleTimeout without contact, if most other stores are in contact, and in any case after stallTimeout.
	probeDelay   = time.Second
	idleTimeout  = 3 * time.Second
	stallTimeout = 40 * time.Second

	// Later stripes avoid a site that takes minSlowdown times as long as the median, plus
	// slowdownAllowance for its round trips.
	minSlowdown       = 1.5
	slowdownAllowance = 500 * time.Millisecond

	// On an idle uplink, a slow group's rate is measured for at least rateInterval. It is moved if it
	// would need reassignmentCost more than half of the median group's time, which is an estimate
	// for sending up to half of the groups again.
	rateInterval     = 300 * time.Millisecond
	reassignmentCost = time.Second
	// A group of up to maxSmallGroupSize is moved as soon as its store has not answered for that time.
	maxSmallGroupSize = 512 << 10
	// While other jobs fill the link, a probe's handshake and a second copy delay them all. So the store of a paced stripe
	// gets busyLinkDelay more before it is probed or moved, and twice that before it has failed.
	busyLinkDelay = 3 * time.Second
)

// uploadSummary compares the latest attempts of a stripe's groups.
type uploadSummary struct {
	// medianPosition is the number of batches that more than half of the streams have begun.
	medianPosition int
	// medianDuration is the time within which more than half were acknowledged, and 0 before that.
	medianDuration time.Duration
	// contactCount counts the stores that have acknowledged, or were in contact recently.
	contactCount int
}

// getSummary also advances the stripe's signals.
func (u *stripeUpload) getSummary() (summary uploadSummary) {
	var positions []int
	var durations []time.Duration
	sentCount := 0
	u.mutex.Lock()
	for _, current := range u.attempts {
		position, _ := current.stream.getPosition()
		positions = append(positions, position)
		if current.stream.isComplete() {
			sentCount++
		}
		if current.acknowledgement != nil {
			durations = append(durations, current.duration)
		}
		if current.acknowledgement != nil || time.Since(current.lastContact) < idleTimeout-probeDelay {
			summary.contactCount++
		}
	}
	u.mutex.Unlock()
	half := len(positions) / 2
	slices.Sort(positions)
	summary.medianPosition = positions[len(positions)-1-half]
	u.checkNearlySent(summary.medianPosition)
	if sentCount > half {
		u.signals.mostlySent.fire()
	}
	if len(durations) > half {
		slices.Sort(durations)
		summary.medianDuration = durations[half]
		u.markMostlyAcknowledged()
	}
	return summary
}

// checkNearlySent does not delay the successor of a stripe that takes only a few of the encoder's windows.
func (u *stripeUpload) checkNearlySent(medianPosition int) {
	if batchCount := u.encoder.getBatchCount(); batchCount <= 4*sharedWindowSize || medianPosition >= batchCount-nearlySentBatchCount {
		u.signals.nearlySent.fire()
	}
}

// attemptMonitor keeps one slow or silent store from setting the pace of a job.
type attemptMonitor struct {
	upload  *stripeUpload
	attempt *attempt

	sentBytes    uint64
	writtenBytes uint64 // as the store last reported
	lastProgress time.Time
	lastContact  time.Time
	lastProbe    time.Time
	// blockingTime is how long the stream has blocked the shared pass.
	blockingTime time.Duration
	// idleSince is the time of the first probe on an idle uplink, and idleWrittenBytes its result.
	idleSince        time.Time
	idleWrittenBytes uint64
	hasNoSubstitute  bool
}

func newAttemptMonitor(upload *stripeUpload, current *attempt) *attemptMonitor {
	return &attemptMonitor{upload: upload, attempt: current, lastProgress: current.start, lastContact: current.start}
}

// watchAttempt returns when uploadContext ends, with an error if the store has failed, or with the group's new
// placement if it was too slow. A reassignment runs under ctx, because its outcome must be known.
func (m *attemptMonitor) watchAttempt(ctx, uploadContext context.Context) (*pb.GetStripeResponse, error) {
	lastCheck := time.Now()
	for range timing.Repeat(uploadContext, monitorInterval) {
		m.observeStream()
		summary := m.upload.getSummary()
		m.compareWithMedian(summary, time.Since(lastCheck))
		isSilent := m.isSmallAndSilent(uploadContext, summary)
		if !isSilent {
			if err := m.checkLiveness(uploadContext); err != nil {
				return nil, err
			}
		}
		if !isSilent && !m.isWorthMoving(uploadContext, summary) || uploadContext.Err() != nil {
			lastCheck = time.Now()
			continue
		}
		site := m.attempt.getGroup().GetSite()
		slowdown := max(minSlowdown, float64(time.Since(m.attempt.start))/float64(summary.medianDuration))
		m.upload.pipeline.session.avoidSite(site, peerhealth.Severity(slowdown))
		reassignment, err := m.upload.pipeline.session.reassignGroup(ctx, &pb.ReassignGroupsRequest{
			StripeId: m.upload.stripeID, GroupIndexes: []uint32{uint32(m.attempt.groupIndex)}, Optional: true,
		})
		if errcode.Get(err) != errcode.Placement {
			m.upload.pipeline.logger.Info("moving a slow group", "stripe_id", m.upload.stripeID, "site", site)
			return reassignment, err
		}
		m.hasNoSubstitute, lastCheck = true, time.Now()
	}
	return nil, nil
}

func (m *attemptMonitor) observeStream() {
	m.upload.creditProgress(m.attempt)
	stream := m.attempt.stream
	if sentBytes := stream.sentBytes.Load(); sentBytes > m.sentBytes || stream.isStarved.Load() {
		m.upload.sentBytes.Add(sentBytes - m.sentBytes)
		m.sentBytes, m.lastProgress = sentBytes, time.Now()
		m.recordContact(m.lastProgress)
	}
	// Behind a full queue, a row and a probe's new connection each take seconds, while the store's reports still arrive.
	if m.upload.encoder.geometry.GetGroupSize() > maxSmallGroupSize {
		m.recordContact(m.upload.pipeline.dialer.GetArrivals(transport.GetStoreTarget(m.attempt.getGroup()).Peer).ContactTime)
	}
}

func (m *attemptMonitor) recordContact(contactTime time.Time) {
	if !contactTime.After(m.lastContact) {
		return
	}
	m.lastContact = contactTime
	m.upload.mutex.Lock()
	defer m.upload.mutex.Unlock()
	m.attempt.lastContact = m.lastContact
}

// compareWithMedian detaches a stream that blocks the others, and has later stripes avoid a slow site.
func (m *attemptMonitor) compareWithMedian(summary uploadSummary, interval time.Duration) {
	if m.attempt.number > 0 {
		return // it started later than the others
	}
	elapsed := time.Since(m.attempt.start)
	position, isShared := m.attempt.stream.getPosition()
	isWindowBehind := summary.medianPosition-position >= sharedWindowSize-2
	if isShared && isWindowBehind && summary.medianPosition < m.upload.encoder.getBatchCount() {
		if m.blockingTime += interval; m.blockingTime > max(minDetachDelay, elapsed/detachDelayDivisor) {
			m.attempt.stream.detachFromPass()
		}
	}
	slowdown := 0.0
	if summary.medianDuration > 0 {
		slowdown = float64(elapsed-slowdownAllowance) / float64(summary.medianDuration)
	}
	if isWindowBehind && elapsed > slowdownAllowance {
		slowdown = max(slowdown, float64(summary.medianPosition)/float64(position+1))
	}
	if slowdown >= minSlowdown {
		m.upload.pipeline.session.avoidSite(m.attempt.getGroup().GetSite(), peerhealth.Severity(slowdown))
	}
}

// probeStore asks the store how much it has written, which socket buffers hide from the sender.
func (m *attemptMonitor) probeStore(ctx context.Context) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout-probeDelay)
	defer cancel()
	status, err := storeclient.GetUploadStatus(ctx, m.upload.pipeline.dialer, m.attempt.getGroup(), m.upload.stripeID)
	m.lastProbe = time.Now()
	if err != nil && errcode.Get(err) != errcode.NotFound {
		return false
	}
	m.recordContact(m.lastProbe)
	if status.GetGeneration() == m.attempt.getGroup().GetGeneration() && status.GetWrittenBytes() > m.writtenBytes {
		m.writtenBytes, m.lastProgress = status.GetWrittenBytes(), m.lastProbe
	}
	return true
}

func (u *stripeUpload) getGracePeriod() time.Duration {
	if u.isPaced() {
		return busyLinkDelay
	}
	return 0
}

func (m *attemptMonitor) checkLiveness(ctx context.Context) error {
	gracePeriod := m.upload.getGracePeriod()
	if time.Since(m.lastContact) < probeDelay+gracePeriod && time.Since(m.lastProgress) < stallTimeout/2 || time.Since(m.lastProbe) < rateInterval {
		return nil
	}
	m.probeStore(ctx)
	m.observeStream()
	if ctx.Err() != nil {
		return nil //nolint:nilerr // the upload has ended and has its own result
	}
	site := m.attempt.getGroup().GetSite()
	if silence := time.Since(m.lastContact); silence >= idleTimeout+2*gracePeriod && m.upload.getSummary().contactCount >= len(m.upload.attempts)/2 {
		return errcode.New(errcode.Unavailable, "the store of site %q has not responded for %v", site, silence.Round(time.Millisecond))
	}
	if time.Since(m.lastProgress) > stallTimeout {
		return errcode.New(errcode.Unavailable, "the upload to site %q has made no progress for %v", site, stallTimeout)
	}
	return nil
}

// isSmallAndSilent reports whether the store of a small group, unlike most others, has neither acknowledged it nor answered
// a probe within reassignmentCost.
func (m *attemptMonitor) isSmallAndSilent(ctx context.Context, summary uploadSummary) bool {
	if m.attempt.number > 0 || m.upload.isPaced() || m.upload.encoder.geometry.GetGroupSize() > maxSmallGroupSize || !m.mayMove(summary) ||
		time.Since(m.attempt.start) < rateInterval || !m.lastProbe.IsZero() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reassignmentCost)
	defer cancel()
	return !m.probeStore(ctx)
}

func (m *attemptMonitor) mayMove(summary uploadSummary) bool {
	return summary.medianDuration != 0 && m.upload.pipeline.sendingStripeCount.Load() == 0 && !m.hasNoSubstitute &&
		m.attempt.number+2 < maxAttemptCount && (!m.upload.isPaced() || time.Since(m.attempt.start) > summary.medianDuration+busyLinkDelay)
}

// isWorthMoving reports whether another site would finish the group sooner. While other stripes are
// sending, a slow group costs nothing and is left alone.
func (m *attemptMonitor) isWorthMoving(ctx context.Context, summary uploadSummary) bool {
	if !m.mayMove(summary) {
		m.idleSince = time.Time{}
		return false
	}
	if time.Since(m.attempt.start) < rateInterval || time.Since(m.lastProbe) < rateInterval || !m.probeStore(ctx) {
		return false
	}
	if m.idleSince.IsZero() || m.attempt.stream.isStarved.Load() {
		m.idleSince, m.idleWrittenBytes = m.lastProbe, m.writtenBytes
		return false
	}
	interval, resendTime := m.lastProbe.Sub(m.idleSince), summary.medianDuration/2+reassignmentCost
	increase, remainingBytes := m.writtenBytes-m.idleWrittenBytes, m.upload.encoder.geometry.GetGroupSize()-m.writtenBytes
	if increase == 0 || remainingBytes == 0 {
		// There is no rate to extrapolate: the store is syncing, or waiting for a disk or its core.
		return time.Since(m.lastProgress) > resendTime+idleTimeout
	}
	return peerhealth.EstimateRemainingTime(interval, float64(increase), float64(remainingBytes)) > resendTime
}
