package protect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxAttemptCount bounds the uploads of one group. With the delays below, a store that has no
	// substitute gets about 30 s to restart.
	maxAttemptCount = 10
)

// attemptBackoff delays the third and later uploads of one group.
var attemptBackoff = retry.Backoff{MinDelay: 500 * time.Millisecond, MaxDelay: 5 * time.Second}

// stripeUpload sends the groups of one reserved stripe, each from its own goroutine.
type stripeUpload struct {
	pipeline *jobPipeline
	stripeID uint64
	encoder  *stripeEncoder
	signals  *stripeSignals
	// markMostlyAcknowledged is called when more than half of the groups are acknowledged.
	markMostlyAcknowledged func()
	// releaseSlot may be called repeatedly.
	releaseSlot func()
	// sentBytes counts the fragments' bytes of all attempts.
	sentBytes atomic.Uint64

	// mutex guards the fields of attempts that say so, and the slice's elements. Only a group's own
	// goroutine changes its element.
	mutex    sync.Mutex
	attempts []*attempt // the latest of each group
}

// isPaced also means that other jobs keep the link busy.
func (u *stripeUpload) isPaced() bool { return u.encoder.schedule != nil }

// attempt is one upload of one group to one placement.
type attempt struct {
	groupIndex int
	// number counts the group's earlier attempts.
	number   int
	stripe   *pb.Stripe
	logIndex uint64
	stream   *groupStream
	start    time.Time
	// creditedBytes is what the attempt has added to the job's sent bytes.
	creditedBytes uint64
	hashes        []content.Hash

	// The remaining fields require stripeUpload.mutex.
	acknowledgement *pb.GroupAcknowledgement
	duration        time.Duration
	// lastContact is the last time at which the store took or sent bytes.
	lastContact time.Time
}

func (a *attempt) getGroup() *pb.Group { return a.stripe.GetGroups()[a.groupIndex] }

// commitFunc completes a request that has the stripe's ID, acknowledgements and hashes, and proposes it.
type commitFunc func(*pb.CommitStripeRequest) (*pb.CommitStripeResponse, error)

// sendStripe uploads payload to the stripe of reservation, and calls commit until no acknowledgement is
// stale. No fill runs during a call of commit, or after the return.
func (p *jobPipeline) sendStripe(
	ctx context.Context, reservation *pb.ReserveStripesResponse, payload rangeFiller, signals *stripeSignals,
	commit commitFunc,
) error {
	stripe := reservation.GetStripes()[0]
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil {
		return err
	}
	p.sendingStripeCount.Add(1)
	upload := &stripeUpload{
		pipeline: p, stripeID: stripe.GetId(), encoder: newStripeEncoder(payload, geometry, p.workers), signals: signals,
		attempts: make([]*attempt, geometry.GetGroupCount()),
	}
	upload.encoder.limiter = p.job.Limiter
	upload.releaseSlot = upload.waitForSlot(ctx)
	upload.markMostlyAcknowledged = sync.OnceFunc(func() {
		upload.releaseSlot()
		p.sendingStripeCount.Add(-1)
	})
	defer upload.markMostlyAcknowledged()
	if err := upload.sendAllGroups(ctx, stripe, reservation.GetLogIndex()); err != nil {
		return err
	}
	for {
		if err := upload.encoder.waitForChecks(); err != nil {
			return err
		}
		response, err := commit(upload.newCommitRequest())
		if err != nil {
			return fmt.Errorf("commit stripe %d: %w", stripe.GetId(), err)
		}
		if len(response.GetStaleGroupIndexes()) == 0 {
			storedBytes, err := placement.GetStoredBytes(stripe)
			p.progress.addStripe(storedBytes, response.GetLogIndex())
			return err
		}
		if err := upload.resendGroups(ctx, response.GetStaleGroupIndexes()); err != nil {
			return err
		}
	}
}

func (u *stripeUpload) newCommitRequest() *pb.CommitStripeRequest {
	request := &pb.CommitStripeRequest{StripeId: u.stripeID}
	for _, finished := range u.attempts {
		request.Acknowledgements = append(request.Acknowledgements, finished.acknowledgement)
		for _, hash := range finished.hashes {
			request.FragmentHashes = append(request.FragmentHashes, hash[:])
		}
	}
	return request
}

// sendAllGroups returns when every group is acknowledged, or one has failed for good.
func (u *stripeUpload) sendAllGroups(ctx context.Context, stripe *pb.Stripe, logIndex uint64) error {
	defer u.encoder.running.Wait()
	senders, ctx := errgroup.WithContext(ctx)
	u.checkNearlySent(0)
	shared := u.encoder.startPass(ctx, allGroups, 0, passEvents{nearEnd: u.signals.nearEnd.fire, ended: u.signals.markEncoded})
	for groupIndex := range u.attempts {
		now := time.Now()
		u.attempts[groupIndex] = &attempt{
			groupIndex: groupIndex, stripe: stripe, logIndex: logIndex,
			stream: u.encoder.openStream(ctx, groupIndex, shared), start: now, lastContact: now,
		}
	}
	for _, first := range slices.Clone(u.attempts) {
		senders.Go(func() error { return u.sendGroup(ctx, first) })
	}
	return senders.Wait()
}

// resendGroups reassigns and sends the groups whose acknowledgements the commit found stale.
func (u *stripeUpload) resendGroups(ctx context.Context, groupIndexes []uint32) error {
	defer u.encoder.running.Wait()
	senders, ctx := errgroup.WithContext(ctx)
	for groupIndex, stale := range slices.Clone(u.attempts) {
		if !slices.Contains(groupIndexes, uint32(groupIndex)) {
			continue
		}
		senders.Go(func() error {
			cause := errcode.New(errcode.Unavailable, "site %q or one of its disks went down after the upload", stale.getGroup().GetSite())
			next, err := u.replaceFailedAttempt(ctx, stale, cause)
			if err != nil {
				return err
			}
			return u.sendGroup(ctx, next)
		})
	}
	if slices.Max(groupIndexes) >= uint32(len(u.attempts)) {
		return errors.Join(fmt.Errorf("the core named stale groups %v in a stripe of %d", groupIndexes, len(u.attempts)), senders.Wait())
	}
	return senders.Wait()
}

// sendGroup runs attempts, starting with current, until one is acknowledged.
func (u *stripeUpload) sendGroup(ctx context.Context, current *attempt) error {
	for {
		acknowledgement, reassignment, uploadError := u.transferGroup(ctx, current)
		var encoderError error
		current.hashes, encoderError = current.stream.closeStream()
		u.settleProgress(current)
		if uploadError == nil {
			uploadError = verifyAcknowledgement(current, acknowledgement)
		}
		var err error
		switch {
		case encoderError != nil:
			return encoderError
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case reassignment != nil:
			current, err = u.startAttempt(ctx, current, reassignment)
		case uploadError != nil:
			u.pipeline.session.avoidSite(current.getGroup().GetSite(), peerhealth.Failed)
			current, err = u.replaceFailedAttempt(ctx, current, uploadError)
		default:
			u.recordAcknowledgement(current, acknowledgement)
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// transferGroup uploads the attempt's stream while a monitor watches it. If the store is slow and the
// group has been moved, it returns the reassignment, which voids any acknowledgement.
func (u *stripeUpload) transferGroup(ctx context.Context, current *attempt) (*pb.GroupAcknowledgement, *pb.GetStripeResponse, error) {
	uploadContext, finish := context.WithCancel(ctx)
	var acknowledgement *pb.GroupAcknowledgement
	var uploadError error
	var uploading sync.WaitGroup
	if u.isPaced() && current.number == 0 {
		uploadContext = transport.WithSingleConnection(uploadContext)
	}
	uploading.Go(func() {
		defer finish()
		acknowledgement, uploadError = storeclient.PutGroup(uploadContext, u.pipeline.dialer, current.stripe, current.groupIndex, current.logIndex, current.stream)
	})
	reassignment, monitorError := newAttemptMonitor(u, current).watchAttempt(ctx, uploadContext)
	finish()
	current.stream.cancel(nil)
	uploading.Wait()
	if monitorError != nil {
		return nil, nil, monitorError
	}
	return acknowledgement, reassignment, uploadError
}

func verifyAcknowledgement(finished *attempt, acknowledgement *pb.GroupAcknowledgement) error {
	if !hasFragmentHashes(acknowledgement.GetFragments(), finished.hashes) {
		return errcode.New(errcode.Unavailable, "site %q acknowledged other fragment hashes than were sent", finished.getGroup().GetSite())
	}
	return nil
}

// replaceFailedAttempt has the group placed again, and starts the next attempt.
func (u *stripeUpload) replaceFailedAttempt(ctx context.Context, failed *attempt, cause error) (*attempt, error) {
	if failed.number+1 >= exclusionAttemptCount && u.pipeline.session.excludeFailedSites(u.stripeID) {
		u.pipeline.logger.Warn("replanning a stripe without failing sites", "stripe_id", u.stripeID, "error", cause)
		return nil, errStripeObsolete
	}
	if failed.number+1 >= maxAttemptCount {
		return nil, errcode.New(errcode.Unavailable, "group %d of stripe %d failed %d times: %w", failed.groupIndex, u.stripeID, failed.number+1, cause)
	}
	u.pipeline.logger.Warn("reassigning a failed group", "stripe_id", u.stripeID, "group_index", failed.groupIndex, "error", cause)
	slotTimer := time.AfterFunc(maxIdleSlotDuration, u.releaseSlot)
	reassignment, err := u.pipeline.session.reassignGroup(ctx, &pb.ReassignGroupsRequest{StripeId: u.stripeID, GroupIndexes: []uint32{uint32(failed.groupIndex)}})
	slotTimer.Stop()
	if err != nil {
		return nil, fmt.Errorf("reassign group %d of stripe %d: %w (its upload failed: %s)", failed.groupIndex, u.stripeID, err, cause.Error())
	}
	// A site that is tried again, for lack of another, needs time to recover.
	groups := reassignment.GetStripe().GetGroups()
	isSameSite := failed.groupIndex < len(groups) && groups[failed.groupIndex].GetSite() == failed.getGroup().GetSite()
	if failed.number >= 2 || failed.number == 1 && isSameSite {
		if err := attemptBackoff.WaitBeforeRetry(ctx, failed.number-1); err != nil {
			return nil, err
		}
	}
	return u.startAttempt(ctx, failed, reassignment)
}

func (u *stripeUpload) startAttempt(ctx context.Context, previous *attempt, reassignment *pb.GetStripeResponse) (*attempt, error) {
	if geometry, err := erasure.GetStripeGeometry(reassignment.GetStripe()); err != nil || geometry != u.encoder.geometry {
		return nil, errors.Join(fmt.Errorf("the core changed the geometry of stripe %d in a reassignment", u.stripeID), err)
	}
	now := time.Now()
	next := &attempt{
		groupIndex: previous.groupIndex, number: previous.number + 1, stripe: reassignment.GetStripe(), logIndex: reassignment.GetLogIndex(),
		stream: u.encoder.openStream(ctx, previous.groupIndex, nil), start: now, lastContact: now,
	}
	u.pipeline.progress.updateCounts(func(current *pb.ProtectProgress) { current.PlannedBytes += u.getPayloadShare(next) })
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.attempts[next.groupIndex] = next
	return next, nil
}

func (u *stripeUpload) recordAcknowledgement(finished *attempt, acknowledgement *pb.GroupAcknowledgement) {
	u.mutex.Lock()
	finished.acknowledgement, finished.duration = acknowledgement, time.Since(finished.start)
	u.mutex.Unlock()
	// A site among the faster half has recovered. A resend shares the uplink differently and proves nothing.
	if summary := u.getSummary(); summary.medianDuration == 0 && finished.number == 0 {
		u.pipeline.session.stopAvoidingSite(finished.getGroup().GetSite())
	}
}

// getPayloadShare returns the payload bytes that a group stands for in the job's progress.
func (u *stripeUpload) getPayloadShare(current *attempt) uint64 {
	size, groupCount := u.encoder.geometry.GetPayloadSize(), uint64(len(u.attempts))
	return size*uint64(current.groupIndex+1)/groupCount - size*uint64(current.groupIndex)/groupCount
}

// creditProgress adds the attempt's newly sent bytes to the job's progress.
func (u *stripeUpload) creditProgress(current *attempt) {
	credit := current.stream.sentBytes.Load() * u.getPayloadShare(current) / u.encoder.geometry.GetGroupSize()
	if increase := credit - current.creditedBytes; increase > 0 {
		current.creditedBytes = credit
		u.pipeline.progress.updateCounts(func(counts *pb.ProtectProgress) { counts.SentBytes += increase })
	}
}

// settleProgress removes what an ended attempt did not send from the job's planned bytes.
func (u *stripeUpload) settleProgress(ended *attempt) {
	u.creditProgress(ended)
	if unsent := u.getPayloadShare(ended) - ended.creditedBytes; unsent > 0 {
		u.pipeline.progress.updateCounts(func(counts *pb.ProtectProgress) { counts.PlannedBytes -= unsent })
	}
}
