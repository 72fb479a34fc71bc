// Package node holds what every kind of node needs: its identity, its connections and its state.
package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// Service runs a role's background work until ctx ends. An error before that stops the node.
type Service func(ctx context.Context) error

// Runtime is passed to a role's constructor, which registers its handlers on Server. By then the
// node's own site is in Trust.
type Runtime struct {
	Config      *config.Node
	Principal   principal.Principal
	Credentials *identity.Credentials
	Trust       *identity.Trust
	Dialer      *transport.Dialer
	Server      *transport.Server
	Core        *coreclient.Connection
	State       *statedir.Store
	Logger      *slog.Logger
	// Metrics is served at /metrics of the metrics address. See also AddCollector.
	Metrics *prometheus.Registry
	// GetMaintenanceTimes is set by the constructor of a store, for its reports.
	GetMaintenanceTimes func() *pb.MaintenanceTimes
	// LeaveHistory ends Serve with ErrHistoryAbandoned. Serve sets it before it constructs the role.
	LeaveHistory func()
	// ClaimRequests makes the node claim its epoch at once, after which its core detects a reversion to any earlier
	// time. ClaimGaps receives a value when a core could not have detected one. Both have capacity 1.
	ClaimRequests, ClaimGaps chan struct{}
	// IsDiskTrusted is set once `core recover` has ended a core's wait. It outlasts a restart within the process.
	IsDiskTrusted atomic.Bool

	// The role's constructor sets these three, and they are read only while isServing is set.
	collectors     []func(context.Context, Samples) error
	healthChecks   []func() error
	warningSources []func() []*pb.Warning
	isServing      bool
	// servingMutex guards isServing. A collector or health check holds it for reading, so that none
	// outlives the role.
	servingMutex sync.RWMutex
	// stateFailure is the error of the last repair of State.
	stateFailure atomic.Pointer[error]
	// commandIndexes has the last command of the access and the durability group that trackHighWaterMark has seen.
	commandIndexes [2]atomic.Uint64
	// commandEntries has the first entry that trackHighWaterMark has seen at or after each of commandIndexes.
	commandEntries [2]atomic.Pointer[pb.CommittedEntries_Entry]
	pauses         pauseCounter
	// watchedPauseCount is the number of pauses before the last request of trackHighWaterMark that the site's core has answered.
	watchedPauseCount atomic.Uint64
}

// Open loads the node's credentials and cached registry. It opens no connection.
func Open(configuration *config.Node, logger *slog.Logger) (*Runtime, error) {
	state := configuration.OpenState()
	credentials, err := identity.LoadCredentials(state)
	if errors.Is(err, fs.ErrNotExist) {
		hint := "check that the site's disks are mounted"
		if configuration.Role == principal.RoleAgent {
			hint = "run 'fedstore agent enroll' again with the same options"
		}
		return nil, fmt.Errorf("state_directories %q and spare_directories hold no credentials; %s", configuration.StateDirectories, hint)
	}
	if err != nil {
		return nil, err
	}
	if expected, actual := configuration.GetPrincipal(), credentials.GetPrincipal(); !actual.HasSameName(expected) {
		return nil, errcode.New(errcode.Invalid, "state_directories %q belong to %s, but the configuration is for %s", configuration.StateDirectories, actual, expected)
	}
	trust, err := identity.LoadTrust(state)
	if err != nil {
		return nil, err
	}
	runtime, err := NewRuntime(configuration, credentials, trust, logger)
	if err == nil {
		runtime.State = state // trust writes through it, and must not keep a sealing key that Seal has replaced.
	}
	return runtime, err
}

// NewRuntime assembles a Runtime from credentials and trust that are already loaded.
func NewRuntime(configuration *config.Node, credentials *identity.Credentials, trust *identity.Trust, logger *slog.Logger) (*Runtime, error) {
	proxy, err := transport.ParseProxy(configuration.Proxy, configuration.NoProxy)
	if err != nil {
		return nil, err
	}
	proxy.Host = configuration.Host
	dialer := transport.NewDialer(credentials, trust, proxy)
	if err := dialer.SetRedirects(os.Getenv(transport.RedirectVariable)); err != nil {
		return nil, err
	}
	return &Runtime{
		ClaimRequests: make(chan struct{}, 1), ClaimGaps: make(chan struct{}, 1),
		Config:      configuration,
		Principal:   credentials.GetPrincipal(),
		Credentials: credentials,
		Trust:       trust,
		Dialer:      dialer,
		Server:      transport.NewServer(credentials, trust, logger),
		Core:        coreclient.New(dialer, trust, configuration.Site),
		State:       configuration.OpenState(),
		Logger:      logger,
		Metrics:     prometheus.NewRegistry(),
	}, nil
}

// Close closes the outbound connections and the server.
func (r *Runtime) Close() error {
	r.Server.Close()
	return r.Dialer.Close()
}
