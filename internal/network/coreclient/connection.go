// Package coreclient sends gRPC calls to whichever core can answer them.
//
// A call goes to the caller's own site first. If that core is unreachable, silent or answers
// errcode.Unavailable, the call is repeated at the others until its context ends. A request may
// therefore arrive late or more than once; package commandorder says what keeps each from doing harm.
package coreclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// roundBackoff is the delay after every core has failed.
var roundBackoff = retry.Backoff{MinDelay: 20 * time.Millisecond, MaxDelay: time.Second}

// Connection implements grpc.ClientConnInterface. It is safe for concurrent use.
type Connection struct {
	dialer *transport.Dialer
	trust  *identity.Trust
	site   string
	lane   string
	// waitForEpoch is nil unless RequireEpoch was called.
	waitForEpoch func(context.Context) (uint64, error)
	// getAcknowledgedIndex is nil unless DeclareWrites was called.
	getAcknowledgedIndex atomic.Pointer[func() uint64]

	routes     atomic.Pointer[routeTable]
	routeMutex sync.Mutex                     // serializes replacements of routes
	endpoints  map[transport.Target]*endpoint // guarded by routeMutex

	// failedEndpoints maps the method of a client stream to the []*endpoint that its next stream skips, because they have failed
	// before a reply. The caller repeats such a stream, and may do so only after their penalties have expired.
	failedEndpoints sync.Map
}

// routeTable is the cores of one registry in order of preference. It is immutable.
type routeTable struct {
	registry  *pb.SiteRegistry
	endpoints []*endpoint
}

// New returns a connection that prefers the core of site. It holds no resources of its own.
func New(dialer *transport.Dialer, trust *identity.Trust, site string) *Connection {
	return &Connection{dialer: dialer, trust: trust, site: site, endpoints: make(map[transport.Target]*endpoint)}
}

// WithLane returns a new Connection on separate TCP connections, so that large messages do not
// delay other calls.
func (c *Connection) WithLane(lane string) *Connection {
	connection := New(c.dialer, c.trust, c.site)
	connection.lane, connection.waitForEpoch = lane, c.waitForEpoch
	return connection
}

// WithSite returns a new Connection that prefers the core of site.
func (c *Connection) WithSite(site string) *Connection {
	connection := c.WithLane(c.lane)
	connection.site = site
	return connection
}

// RequireEpoch makes each call wait for the node's instance epoch, and declare it. It must precede all calls.
func (c *Connection) RequireEpoch(waitForEpoch func(context.Context) (uint64, error)) {
	c.waitForEpoch = waitForEpoch
}

// WaitForEpoch returns the instance epoch that each call declares, or 0 without RequireEpoch.
func (c *Connection) WaitForEpoch(ctx context.Context) (uint64, error) {
	if c.waitForEpoch == nil {
		return 0, nil
	}
	return c.waitForEpoch(ctx)
}

// DeclareWrites makes each call declare the index of the caller's last write in the access group.
func (c *Connection) DeclareWrites(getIndex func() uint64) { c.getAcknowledgedIndex.Store(&getIndex) }

// getEndpoints orders the cores: the own site, then the sites that are up, then the rest. Each
// site starts after its own position, which spreads the clients of failed sites.
func (c *Connection) getEndpoints() []*endpoint {
	registry := c.trust.GetRegistry()
	if routes := c.routes.Load(); routes != nil && routes.registry == registry {
		return routes.endpoints
	}
	sites := registry.GetSites()
	ownIndex := max(0, slices.IndexFunc(sites, func(site *pb.Site) bool { return site.GetName() == c.site }))
	var preferred, remaining []*endpoint
	c.routeMutex.Lock()
	defer c.routeMutex.Unlock()
	for _, site := range slices.Concat(sites[ownIndex:], sites[:ownIndex]) {
		if site.GetCoreAddress() == "" || site.GetState() == pb.SiteState_SITE_STATE_LOST {
			continue
		}
		target := transport.GetCoreTarget(site)
		if c.endpoints[target] == nil {
			c.endpoints[target] = &endpoint{dialer: c.dialer, target: target, lane: c.lane}
		}
		if site.GetState() == pb.SiteState_SITE_STATE_UP || site.GetState() == pb.SiteState_SITE_STATE_DRAINING {
			preferred = append(preferred, c.endpoints[target])
		} else {
			remaining = append(remaining, c.endpoints[target])
		}
	}
	routes := &routeTable{registry: registry, endpoints: append(preferred, remaining...)}
	c.routes.Store(routes)
	return routes.endpoints
}

// failover is the state of one call's attempts.
type failover struct {
	connection *Connection
	tried      []*endpoint // in this round
	roundIndex int
	// ignoresPenalties is for lookups, which a core answers from its replica while its other calls fail.
	ignoresPenalties bool
	// cause is the first error of a core that answered, or else the first error.
	cause           error
	isCauseAnswered bool
}

// selectEndpoint returns the best core that has not failed in this round. When all have, it waits
// and begins another round.
func (f *failover) selectEndpoint(ctx context.Context) (*endpoint, error) {
	for ctx.Err() == nil {
		var best *endpoint
		var bestSeverity peerhealth.Severity
		for _, candidate := range f.connection.getEndpoints() {
			if slices.Contains(f.tried, candidate) {
				continue
			}
			severity := candidate.getSeverity()
			if f.ignoresPenalties && severity != peerhealth.Unreachable {
				severity = peerhealth.Healthy
			}
			if best == nil || severity < bestSeverity {
				best, bestSeverity = candidate, severity
			}
			if bestSeverity == peerhealth.Healthy {
				return best, nil
			}
		}
		// A core that is known to be unreachable is worth its timeout only if no other answers.
		isReachable := bestSeverity != peerhealth.Unreachable
		if best != nil && (isReachable || !slices.ContainsFunc(f.tried, (*endpoint).isReachable)) {
			return best, nil
		}
		f.tried = f.tried[:0]
		_ = roundBackoff.WaitBeforeRetry(ctx, f.roundIndex)
		f.roundIndex++
	}
	return nil, f.getFinalError(ctx)
}

func (f *failover) getFinalError(ctx context.Context) error {
	if f.cause == nil {
		return errcode.New(errcode.Unavailable, "no core answered: %w", ctx.Err())
	}
	message := f.cause.Error()
	if !f.isCauseAnswered {
		message += "; if the cores have moved, set " + transport.RedirectVariable + "=SITE=HOST:PORT"
	}
	return errcode.New(errcode.Unavailable, "no core could serve the request (%w): %s", ctx.Err(), message)
}

// recordFailure converts the error of an attempt, and reports whether to try another core.
func (f *failover) recordFailure(ctx context.Context, attempt *attempt, err error) (shouldRetry bool, _ error) {
	code := status.Code(err)
	isInterrupted := code == codes.Canceled || code == codes.DeadlineExceeded
	if isInterrupted && ctx.Err() != nil {
		return false, f.getFinalError(ctx)
	}
	if command := commandorder.GetCommand(ctx); command != nil && commandorder.IsStale(err) {
		return !command.IsReceived, errcode.FromRPC(err)
	}
	if !isInterrupted && code != codes.Unavailable {
		return false, errcode.FromRPC(err)
	}
	if cause := context.Cause(attempt.ctx); errors.Is(cause, errSilent) {
		err = errcode.New(errcode.Unavailable, "%s: %w", attempt.endpoint.target, cause)
	} else {
		err = errcode.New(errcode.Unavailable, "%s", transport.GetRPCMessage(err))
		attempt.endpoint.recordFailure()
	}
	// Every core refuses such a node, except for the registry, whose watch asks again by itself.
	if err := f.connection.dialer.VerifyNotLost(); err != nil {
		return false, err
	}
	f.tried = append(f.tried, attempt.endpoint)
	if isAnswered := attempt.endpoint.isReachable(); f.cause == nil || isAnswered && !f.isCauseAnswered {
		f.cause, f.isCauseAnswered = err, isAnswered
	}
	return true, err
}

// Invoke implements grpc.ClientConnInterface. Its errors have passed through errcode.FromRPC.
func (c *Connection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	ctx, err := c.prepareCommand(ctx, method)
	if err != nil {
		return err
	}
	state := failover{connection: c}
	for {
		attempt, err := state.beginAttempt(ctx, options)
		if err != nil {
			return err
		}
		err = attempt.connection.Invoke(attempt.ctx, method, request, reply, options...)
		attempt.endCall()
		if err == nil {
			return nil
		}
		if shouldRetry, err := state.recordFailure(ctx, attempt, err); !shouldRetry {
			return err
		}
	}
}

// DialLookups opens a lookup connection to the first reachable core. It is closed when that core stops
// answering health checks, or when ctx ends, which it must.
func (c *Connection) DialLookups(ctx context.Context) (*transport.LookupConnection, error) {
	attempt, err := (&failover{connection: c, ignoresPenalties: true}).beginAttempt(ctx, nil)
	if err != nil {
		return nil, err
	}
	return c.dialer.DialLookups(attempt.ctx, attempt.endpoint.target)
}
