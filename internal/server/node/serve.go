package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/relay"
)

const (
	// mirrorRepairInterval is how long a small file can stay on one disk after the other is replaced.
	mirrorRepairInterval = 5 * time.Second
	validityPollInterval = 100 * time.Millisecond
)

// ErrHistoryAbandoned ends Serve when the node has followed a restore that was undone.
var ErrHistoryAbandoned = errors.New("the node's log positions are of a restore that was undone")

// Constructor registers a role's handlers on the Runtime's server.
type Constructor func(*Runtime) (Service, error)

// Serve runs the node until ctx ends or a part of it fails. A node whose site is not yet admitted
// waits for that before it calls construct. After ErrFenced or ErrHistoryAbandoned the caller opens
// and serves the node again.
func (r *Runtime) Serve(ctx context.Context, construct Constructor) (result error) {
	// The port is bound first, which also keeps a second process out of the state directories.
	var listener net.Listener
	if r.Principal.Role != principal.RoleAgent {
		var err error
		if listener, err = r.Config.Host.Listen(r.Config.ListenAddress); err != nil {
			return fmt.Errorf("listen_address = %q: %w", r.Config.ListenAddress, err)
		}
		defer listener.Close()
	}
	if r.Config.MetricsAddress != "" {
		stopMetrics, err := r.startMetricsServer()
		if err != nil {
			return err
		}
		defer stopMetrics()
	}
	ctx, stop := context.WithCancelCause(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop(nil)
	defer func() {
		if errors.Is(context.Cause(ctx), ErrHistoryAbandoned) {
			result = ErrHistoryAbandoned
		}
	}()
	r.LeaveHistory = func() { stop(ErrHistoryAbandoned) }
	background.Go(func() { r.repairMirrors(ctx) })
	background.Go(func() { r.watchHistory(ctx, stop) })

	r.AddWarnings(r.listStateWarnings)
	r.AddWarnings(r.listClockWarnings)
	r.AddWarnings(r.Server.ListWarnings)
	firstClockQuery, finishClockQuery := context.WithCancel(ctx)
	background.Go(func() { r.keepCertificateCurrent(ctx, finishClockQuery) })
	if r.Principal.Role == principal.RoleGateway {
		<-firstClockQuery.Done() // It must not issue certificates by a wrong clock.
	}
	// Peers refuse a connection whose certificate is not valid for good, so the role must not start with one.
	for !r.isCertificateValid() && ctx.Err() == nil {
		_ = timing.Sleep(ctx, validityPollInterval)
	}

	// Once a core runs, its replica is the source of its registry.
	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	// This connection does not wait for an instance epoch.
	core := r.Core.WithLane("")
	background.Go(func() { core.WatchRegistry(watchContext) })
	if !r.waitForAdmission(ctx) {
		return nil
	}
	if r.Principal.Role == principal.RoleStore || r.Principal.Role == principal.RoleGateway {
		background.Go(func() { r.trackHighWaterMark(ctx, core.WithLane("")) })
	}
	if r.Principal.Role == principal.RoleCore {
		stopWatching()
	} else {
		claimant := r.newClaimant(core, stop)
		background.Go(func() { claimant.runClaims(ctx) })
		if !claimant.waitUntilRoleMayStart(ctx) {
			return nil
		}
	}

	service, err := construct(r)
	if err != nil {
		return err
	}
	if listener == nil {
		listener = relay.Listen(r.Dialer, r.Trust, r.Principal.Site, r.Logger)
		defer listener.Close()
	}
	r.Logger.Info("serving", "address", listener.Addr().String(), "version", version.GetBuild().Version)
	r.setServing(true)
	group, groupContext := errgroup.WithContext(ctx)
	// The role's state closes with its service, so that outlives the handlers and collectors.
	serviceContext, stopService := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer stopService()
		defer r.setServing(false)
		return r.Server.Serve(groupContext, listener)
	})
	group.Go(func() error { return service(serviceContext) })
	err = group.Wait()
	if errors.Is(context.Cause(ctx), ErrFenced) {
		return ErrFenced
	}
	if ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// watchHistory stops the node once it has gone back to an earlier history.
func (r *Runtime) watchHistory(ctx context.Context, stop context.CancelCauseFunc) {
	for ctx.Err() == nil {
		changed := r.Trust.GetChangeSignal()
		if r.Trust.HasAbandonedHistory() {
			r.Logger.Warn("the restore that this node has followed was undone; restarting")
			stop(ErrHistoryAbandoned)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// waitForAdmission reports whether the node's site is in the registry before ctx ends.
func (r *Runtime) waitForAdmission(ctx context.Context) bool {
	if r.Trust.GetSite(r.Principal.Site) == nil {
		r.Logger.Info("waiting for the site to be admitted")
	}
	for ctx.Err() == nil {
		if _, err := r.Trust.WaitForSite(ctx, r.Principal.Site); err == nil {
			return true
		}
	}
	return false
}

func (r *Runtime) listStateWarnings() []*pb.Warning {
	if failure := r.stateFailure.Load(); failure != nil && *failure != nil {
		message := "a state directory has failed: " + errcode.FormatLine(*failure)
		return []*pb.Warning{{Kind: "state_directory", Message: message}}
	}
	return nil
}

func (r *Runtime) repairMirrors(ctx context.Context) {
	metrics := promauto.With(r.Metrics)
	copies := metrics.NewGauge(prometheus.GaugeOpts{Name: "fedstore_key_copies", Help: "Number of disks that hold the node's keys."})
	failing := metrics.NewGauge(prometheus.GaugeOpts{Name: "fedstore_state_directory_failing", Help: "1 if a state directory cannot be written."})
	wasFailing := false
	for range timing.Repeat(ctx, mirrorRepairInterval, timing.Immediately, timing.FixedDelay) {
		// `disk add` and `disk remove` change spare_directories. An invalid file is reported at the next start.
		if current, err := config.LoadNode(r.Config.Path); err == nil && r.State.SelectSpares != nil {
			r.State.SetSpares(current.SpareDirectories)
		}
		copyCount, err := r.State.Repair()
		err = cmp.Or(err, r.Config.RecordSite(r.Trust.GetRegistry().GetFederationId()))
		// A gateway seals in a service of its own, which has its own warnings.
		if r.Principal.Role != principal.RoleGateway && r.Config.CanSealState(r.Trust.GetRegistry()) {
			_, sealingError := r.State.Seal(false)
			err = cmp.Or(err, sealingError)
		}
		copies.Set(float64(copyCount))
		if err != nil && !wasFailing {
			failing.Set(1)
			r.Logger.Error("a state directory has failed; replace its disk", "key_copy_count", copyCount, "error", err)
		} else if err == nil && wasFailing {
			failing.Set(0)
			r.Logger.Info("every state directory works again")
		}
		wasFailing = err != nil
		r.stateFailure.Store(&err)
	}
}
