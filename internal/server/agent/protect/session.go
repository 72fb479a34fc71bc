package protect

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

const (
	// renewalInterval is a sixth of the time after which the core expires a session.
	renewalInterval = 10 * time.Second
	// coreTimeout bounds one call with its retries. It is below a command's default timeout, so
	// that the user sees the core's reason.
	coreTimeout = 45 * time.Second
	// endTimeout bounds the wait for the end of a session, which expires anyway.
	endTimeout = 10 * time.Second
	// avoidanceDuration is how long a slow or failing site is avoided before it is tried again.
	avoidanceDuration = 5 * time.Minute
)

// session is a job's protect session at the core. It is safe for concurrent use.
type session struct {
	durability pb.DurabilityClient
	// template has the fields that all reservations share.
	template *pb.ReserveStripesRequest
	// sites has the sites to avoid. A slow one's severity is its time for a group divided by that of the
	// stripe's median site.
	sites      peerhealth.Table
	exclusions siteExclusions
	// mayBeOpen is set before the first request that opens the session.
	mayBeOpen atomic.Bool
	// reportActivity keeps the job's command from timing out.
	reportActivity func()
}

func newSession(durability pb.DurabilityClient, job Job) *session {
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	return &session{
		durability: durability, reportActivity: func() {},
		template: &pb.ReserveStripesRequest{
			SessionId:    binary.BigEndian.Uint64(random[:]) | 1,
			CollectionId: job.Collection.GetId(), Region: job.Region, RetainUntilNs: job.RetainUntilNanos,
			Purpose: job.Purpose,
		},
	}
}

// CallCore makes an idempotent call, which the connection repeats while it is Unavailable.
func CallCore[Request, Response any](ctx context.Context, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (Response, error) {
	return callWithTimeout(ctx, coreTimeout, call, request)
}

func callWithTimeout[Request, Response any](
	ctx context.Context, timeout time.Duration, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if observeAttempt, isSet := ctx.Value(attemptObserverKey{}).(func(error)); isSet {
		return call(ctx, request, grpc.OnFinish(observeAttempt))
	}
	return call(ctx, request)
}

type attemptObserverKey struct{}

// WithAttemptObserver makes CallCore pass the result of each attempt to observeAttempt, which must not block.
func WithAttemptObserver(ctx context.Context, observeAttempt func(error)) context.Context {
	return context.WithValue(ctx, attemptObserverKey{}, observeAttempt)
}

func (s *session) reserveStripe(ctx context.Context, plan *stripePlan, regionVersion uint64) (*pb.ReserveStripesResponse, error) {
	payloadSize, paths := plan.payloadSize+plan.keyTableSize, &pb.PathRange{}
	for _, run := range plan.runs {
		region.ExtendRange(paths, run.file.version.GetPath())
	}
	s.mayBeOpen.Store(true)
	excludedSites := s.exclusions.listSites()
	request := &pb.ReserveStripesRequest{
		SessionId: s.template.SessionId, RequestId: []byte(rand.Text()), CollectionId: s.template.CollectionId,
		Region: s.template.Region, RetainUntilNs: s.template.RetainUntilNs, Purpose: s.template.Purpose,
		RegionVersion: regionVersion, Paths: paths, FormatVersion: plan.formatVersion,
		PayloadSizes: []uint64{payloadSize}, AvoidSites: s.sites.ListPenalized(), ExcludeSites: excludedSites,
	}
	response, err := CallBehindBacklog(ctx, s.getBacklog(), s.durability.ReserveStripes, request)
	if len(excludedSites) > 0 && errcode.Get(err) == errcode.Placement {
		// A narrower layout needs more pledged bytes, so the write may fit only with the excluded sites.
		request.RequestId, request.ExcludeSites = []byte(rand.Text()), nil
		response, err = CallBehindBacklog(ctx, s.getBacklog(), s.durability.ReserveStripes, request)
	}
	if err == nil && (len(response.GetStripes()) != 1 || response.GetStripes()[0].GetPayloadSize() != payloadSize) {
		return nil, errcode.New(errcode.Other, "the core reserved %d stripes, expected one of %d bytes", len(response.GetStripes()), payloadSize)
	}
	if err == nil {
		s.exclusions.recordStripe(response.GetStripes()[0].GetId(), excludedSites)
	}
	return response, err
}

// excludeFailedSites keeps later stripes off the sites whose uploads fail. It reports whether a new reservation
// may serve better than that of stripeID.
func (s *session) excludeFailedSites(stripeID uint64) bool {
	return s.exclusions.addSites(stripeID, slices.DeleteFunc(s.sites.ListPenalized(), func(site string) bool {
		penalty := s.sites.GetPeer(site).GetPenalty()
		return penalty == nil || penalty.Severity < peerhealth.Failed
	}))
}

// reassignGroup returns the stripe with a new placement of one group. If the request is optional, it
// fails with Placement unless a site that is not avoided can take the group.
func (s *session) reassignGroup(ctx context.Context, request *pb.ReassignGroupsRequest) (*pb.GetStripeResponse, error) {
	request.SessionId, request.RequestId = s.template.SessionId, []byte(rand.Text())
	request.AvoidSites = s.sites.ListPenalized()
	return callDuringOutage(ctx, s.getBacklog(), s.durability.ReassignGroups, request)
}

func (s *session) commitStripe(ctx context.Context, request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
	request.SessionId, request.Purpose = s.template.SessionId, s.template.Purpose
	return callDuringOutage(ctx, s.getBacklog(), s.durability.CommitStripe, request)
}

func (s *session) abortStripe(ctx context.Context, stripeID uint64) error {
	_, err := CallBehindBacklog(ctx, s.getBacklog(), s.durability.AbortStripe, &pb.AbortStripeRequest{SessionId: s.template.SessionId, StripeId: stripeID})
	return err
}

// renewUntilDone keeps the session open until ctx ends. If it expires anyway, the next commit fails.
func (s *session) renewUntilDone(ctx context.Context) {
	ctx = WithAttemptObserver(ctx, func(error) {}) // A renewal must not clear the reason for which another call waits.
	for range timing.Repeat(ctx, renewalInterval, timing.FixedDelay) {
		callContext, cancel := context.WithTimeout(ctx, renewalInterval)
		_, _ = CallCore(callContext, s.durability.RenewSession, &pb.SessionRequest{SessionId: s.template.SessionId})
		cancel()
	}
}

// endSession aborts open reservations and releases the stripes that no saved file uses. It also runs after
// ctx has been cancelled.
func (s *session) endSession(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
	defer cancel()
	_, err := CallCore(ctx, s.durability.EndSession, &pb.SessionRequest{SessionId: s.template.SessionId})
	return err
}

// avoidSite makes later placements prefer other sites.
func (s *session) avoidSite(site string, severity peerhealth.Severity) {
	s.sites.GetPeer(site).SetPenalty(severity, avoidanceDuration, nil)
}

func (s *session) stopAvoidingSite(site string) { s.sites.GetPeer(site).ClearPenalty() }
