package coreclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// A call may take as long as it needs while its core is alive. After each probeInterval the
	// core gets a health check, and the call fails over if that takes longer than probeTimeout.
	probeInterval = time.Second
	probeTimeout  = 2 * time.Second
	// avoidanceDuration is how long other cores are preferred to one that answered Unavailable.
	avoidanceDuration = time.Second
)

var (
	errSilent = errors.New("no answer to a health check within " + probeTimeout.String())
	// processStart is the origin of monotonic times that are stored atomically.
	processStart = time.Now()
)

// endpoint is one core, and what recent calls have learned about it.
type endpoint struct {
	dialer *transport.Dialer
	target transport.Target
	lane   string

	health        peerhealth.Peer
	isUnreachable atomic.Bool  // cleared by a successful probe
	probeTime     atomic.Int64 // when the last probe ended, as a time.Duration since processStart
	isRecovering  atomic.Bool  // a background probe is running
	probes        singleflight.Group
}

func (e *endpoint) isReachable() bool { return !e.isUnreachable.Load() }

// getSeverity also probes an unreachable core in the background, so that calls return to it.
func (e *endpoint) getSeverity() peerhealth.Severity {
	if e.isUnreachable.Load() {
		if !e.isProbeRecent() && e.isRecovering.CompareAndSwap(false, true) {
			go func() {
				defer e.isRecovering.Store(false)
				e.checkAlive()
			}()
		}
		return peerhealth.Unreachable
	}
	return e.health.GetSeverity()
}

func (e *endpoint) recordFailure() {
	connection, err := e.dialer.GetConnection(e.target, e.lane)
	e.isUnreachable.Store(err != nil || connection.GetState() != connectivity.Ready)
	e.health.SetPenalty(peerhealth.Failed, avoidanceDuration, nil)
}

func (e *endpoint) isProbeRecent() bool {
	probeTime := e.probeTime.Load()
	return probeTime != 0 && time.Since(processStart)-time.Duration(probeTime) < probeInterval/2
}

// checkAlive reports whether the core answers a health check. Concurrent calls share one.
func (e *endpoint) checkAlive() bool {
	if !e.isProbeRecent() || !e.isReachable() {
		_, _, _ = e.probes.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
			defer cancel()
			connection, err := e.dialer.GetConnection(e.target, e.lane)
			if err == nil {
				_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
			}
			e.isUnreachable.Store(err != nil)
			e.probeTime.Store(int64(time.Since(processStart)))
			return nil, nil
		})
	}
	return e.isReachable()
}

type longPollOption struct{ grpc.EmptyCallOption }

// LongPoll marks a call that is expected to be idle for a long time. It causes no health checks,
// so it notices a silent core only through the connection's keepalive, after about 20 s.
var LongPoll grpc.CallOption = longPollOption{}

// attempt is one call at one core. Its context ends with errSilent if the core stops answering.
type attempt struct {
	endpoint   *endpoint
	connection *grpc.ClientConn
	ctx        context.Context
	cancel     context.CancelCauseFunc
	timer      *time.Timer // nil for a long poll
}

func (f *failover) beginAttempt(ctx context.Context, options []grpc.CallOption) (*attempt, error) {
	epoch, err := f.connection.WaitForEpoch(ctx)
	if err != nil {
		return nil, err
	}
	ctx = transport.WithInstanceEpoch(ctx, epoch)
	if getIndex := f.connection.getAcknowledgedIndex.Load(); getIndex != nil {
		ctx = transport.WithAcknowledgedIndex(ctx, (*getIndex)())
	}
	selected, err := f.selectEndpoint(ctx)
	if err != nil {
		return nil, err
	}
	a := &attempt{endpoint: selected}
	if a.connection, err = selected.dialer.GetConnection(selected.target, selected.lane); err != nil {
		return nil, err
	}
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	if !slices.ContainsFunc(options, func(option grpc.CallOption) bool { _, found := option.(longPollOption); return found }) {
		a.timer = time.AfterFunc(probeInterval, a.watchSilence)
	}
	return a, nil
}

func (a *attempt) watchSilence() {
	for range timing.Repeat(a.ctx, probeInterval, timing.Immediately, timing.FixedDelay) {
		if !a.endpoint.checkAlive() {
			a.cancel(errSilent)
		}
	}
}

func (a *attempt) endCall() {
	if a.timer != nil {
		a.timer.Stop()
	}
	a.cancel(nil)
}
