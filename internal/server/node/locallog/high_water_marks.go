// Package locallog guards a log that only one node stores: a core's audit log, or a gateway's version log. It
// detects that the node's disks have returned to an old image, and warns before the log fills them.
package locallog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

const (
	callTimeout = 3 * time.Second
	// queryInterval separates the queries of a core that has not answered since this process started.
	queryInterval = 5 * time.Second
)

// Log has append-only files whose names sort by time. Its methods must be safe for concurrent use.
type Log interface {
	// TakeSizes returns durable sizes of files, which no image from before the latest append has.
	TakeSizes() map[string]uint64
	// RequireSizes receives sizes that TakeSizes has returned, possibly in an earlier process.
	RequireSizes(sizes map[string]uint64)
}

// HighWaterMarks keeps the sizes of a Log at the federation's cores. The methods of a nil HighWaterMarks, except Run, do nothing.
type HighWaterMarks struct {
	runtime *node.Runtime
	log     Log
	// appended requests a report, and stopped is closed when Run returns.
	appended, stopped chan struct{}
	// queriedSites has the names of the sites whose sizes the log has received.
	queriedSites sync.Map
	// isComplete is set after a query that every core has answered, and isLoaded also once another site has sent sizes.
	isLoaded, isComplete atomic.Bool

	mutex sync.Mutex
	// A report covers the first appendCount appends, as counted before it takes the sizes.
	appendCount, acknowledgedCount uint64
	// acknowledged is closed and replaced when acknowledgedCount rises.
	acknowledged chan struct{}
	// nearestSite was the first to acknowledge the latest acknowledged report.
	nearestSite string
	// pauseEnd is the time until which appends do not wait for an optional acknowledgement.
	pauseEnd time.Time
}

// NewHighWaterMarks returns high-water marks whose Run the caller must start.
func NewHighWaterMarks(runtime *node.Runtime, log Log) *HighWaterMarks {
	return &HighWaterMarks{
		runtime: runtime, log: log,
		appended: make(chan struct{}, 1), stopped: make(chan struct{}), acknowledged: make(chan struct{}),
	}
}

// LoadSizes returns nil once the log has received the sizes that earlier processes reported to the reachable sites, of
// which there must be one.
func (m *HighWaterMarks) LoadSizes() error {
	if m == nil || m.isLoaded.Load() {
		return nil
	}
	if err := m.querySites(context.Background()); !m.isLoaded.Load() {
		return err
	}
	return nil
}

// LoadAllSizes is LoadSizes for every site that is not lost. Any one can be the only site with the last report.
func (m *HighWaterMarks) LoadAllSizes() error {
	if m == nil || m.isComplete.Load() {
		return nil
	}
	return m.querySites(context.Background())
}

// Run is a node.Service.
func (m *HighWaterMarks) Run(ctx context.Context) error {
	var queries sync.WaitGroup
	defer queries.Wait()
	defer close(m.stopped)
	queries.Go(func() {
		for range timing.Repeat(ctx, queryInterval, timing.Immediately, timing.FixedDelay) {
			_ = m.querySites(ctx) // LoadSizes reports it.
		}
	})
	m.runReports(ctx)
	return nil
}

// querySites returns an error if a site has not answered.
func (m *HighWaterMarks) querySites(ctx context.Context) error {
	var hasRemoteSizes atomic.Bool
	var silentSite atomic.Pointer[string]
	m.callCores(ctx, func(ctx context.Context, site string, core pb.LogSizeWitnessClient) {
		if _, isQueried := m.queriedSites.Load(site); !isQueried {
			reply, err := core.GetLogSizes(ctx, &pb.Empty{})
			if err != nil {
				silentSite.Store(&site)
				return
			}
			m.log.RequireSizes(reply.GetSizes())
			m.queriedSites.Store(site, true)
		}
		hasRemoteSizes.CompareAndSwap(false, site != m.runtime.Principal.Site)
	})
	site := silentSite.Load()
	m.isComplete.CompareAndSwap(false, site == nil)
	m.isLoaded.CompareAndSwap(false, site == nil || hasRemoteSizes.Load())
	if site != nil {
		return errcode.New(errcode.Unavailable, "site %s has not told %s whether its disks are current",
			*site, m.runtime.Principal)
	}
	return nil
}

// callCores runs call concurrently for every other core of a site that is not lost, and waits for all.
func (m *HighWaterMarks) callCores(ctx context.Context, call func(context.Context, string, pb.LogSizeWitnessClient)) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	self := m.runtime.Principal
	for _, site := range m.runtime.Trust.GetRegistry().GetSites() {
		if site.State == pb.SiteState_SITE_STATE_LOST || site.Name == self.Site && self.Role == principal.RoleCore {
			continue
		}
		if connection, err := m.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), ""); err == nil {
			calls.Go(func() { call(ctx, site.Name, pb.NewLogSizeWitnessClient(connection)) })
		}
	}
	calls.Wait()
}
