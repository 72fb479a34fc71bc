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
	// reportInterval separates the reports of a log that keeps growing.
	reportInterval = 200 * time.Millisecond
	// An append waits for its own report unless one that began within reportLifetime has been acknowledged. So
	// another site knows that an image is outdated before a record that is this much later takes effect.
	reportLifetime = time.Second
	// After reportTimeout without an acknowledgement, appends do not wait for failurePause. A sole voter must serve
	// reads without any other site.
	reportTimeout = time.Second
	failurePause  = 5 * time.Second
	callTimeout   = 3 * time.Second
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

// Witnesses keeps the sizes of a Log at the federation's cores. The methods of a nil Witnesses, except Run, do nothing.
type Witnesses struct {
	runtime *node.Runtime
	log     Log
	// appended requests a report, and stopped is closed when Run returns.
	appended, stopped chan struct{}
	// queriedSites has the names of the sites whose sizes the log has received.
	queriedSites sync.Map
	// isLoaded is set after a query that another site, or every core, has answered.
	isLoaded atomic.Bool
	// isUnacknowledged makes the next query repeat the latest report.
	isUnacknowledged atomic.Bool
	latestReport     atomic.Pointer[pb.LogSizes]

	mutex sync.Mutex
	// nextReport is closed at the end of the first report that has not begun.
	nextReport   chan struct{}
	reportExpiry time.Time
}

// NewWitnesses returns witnesses whose Run the caller must start.
func NewWitnesses(runtime *node.Runtime, log Log) *Witnesses {
	return &Witnesses{
		runtime: runtime, log: log,
		appended: make(chan struct{}, 1), stopped: make(chan struct{}), nextReport: make(chan struct{}),
	}
}

// ReportAppend is called after a record is durable, and before it takes effect.
func (w *Witnesses) ReportAppend() {
	if w == nil {
		return
	}
	w.mutex.Lock()
	report, isExpired := w.nextReport, time.Now().After(w.reportExpiry)
	w.mutex.Unlock()
	select {
	case w.appended <- struct{}{}:
	default:
	}
	if isExpired {
		select {
		case <-report:
		case <-w.stopped:
		}
	}
}

// LoadSizes returns nil once the log has received the sizes that earlier processes reported.
func (w *Witnesses) LoadSizes() error {
	if w == nil || w.isLoaded.Load() {
		return nil
	}
	w.querySites(context.Background())
	if !w.isLoaded.Load() {
		return errcode.New(errcode.Unavailable, "no other site has told %s whether its disks are current",
			w.runtime.Principal)
	}
	return nil
}

// Run is a node.Service.
func (w *Witnesses) Run(ctx context.Context) error {
	var queries sync.WaitGroup
	defer queries.Wait()
	defer close(w.stopped)
	queries.Go(func() {
		for range timing.Repeat(ctx, queryInterval, timing.Immediately, timing.FixedDelay) {
			w.querySites(ctx)
		}
	})
	for {
		select {
		case <-w.appended:
		case <-ctx.Done():
			return nil
		}
		start := time.Now()
		w.reportSizes(ctx)
		_ = timing.Sleep(ctx, reportInterval-time.Since(start))
	}
}

func (w *Witnesses) reportSizes(ctx context.Context) {
	w.mutex.Lock()
	report, expiry := w.nextReport, time.Now().Add(reportLifetime)
	w.nextReport = make(chan struct{})
	w.mutex.Unlock()
	defer close(report)

	request := &pb.LogSizes{Sizes: w.log.TakeSizes()}
	w.latestReport.Store(request)
	ended := make(chan struct{})
	markEnded := sync.OnceFunc(func() { close(ended) })
	w.isUnacknowledged.Store(true)
	markAcknowledged := sync.OnceFunc(func() {
		w.isUnacknowledged.Store(false)
		markEnded()
	})
	go func() {
		defer markEnded()
		w.callCores(ctx, func(ctx context.Context, site string, core pb.LogSizeWitnessClient) {
			if _, err := core.RaiseLogSizes(ctx, request); err == nil && site != w.runtime.Principal.Site {
				markAcknowledged()
			}
		})
	}()
	select {
	case <-ended:
	case <-time.After(reportTimeout):
		expiry = time.Now().Add(failurePause)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reportExpiry = expiry
}

func (w *Witnesses) querySites(ctx context.Context) {
	var hasRemoteAnswer, hasFailure atomic.Bool
	w.callCores(ctx, func(ctx context.Context, site string, core pb.LogSizeWitnessClient) {
		if w.isUnacknowledged.Load() && site != w.runtime.Principal.Site {
			if _, err := core.RaiseLogSizes(ctx, w.latestReport.Load()); err == nil {
				w.isUnacknowledged.Store(false)
			}
		}
		if _, isQueried := w.queriedSites.Load(site); !isQueried {
			reply, err := core.GetLogSizes(ctx, &pb.Empty{})
			if err != nil && !errcode.IsUnimplemented(err) {
				hasFailure.Store(true)
				return
			}
			w.log.RequireSizes(reply.GetSizes())
			w.queriedSites.Store(site, true)
		}
		hasRemoteAnswer.CompareAndSwap(false, site != w.runtime.Principal.Site)
	})
	w.isLoaded.CompareAndSwap(false, hasRemoteAnswer.Load() || !hasFailure.Load())
}

// callCores runs call concurrently for every other core of a site that is not lost, and waits for all.
func (w *Witnesses) callCores(ctx context.Context, call func(context.Context, string, pb.LogSizeWitnessClient)) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	self := w.runtime.Principal
	for _, site := range w.runtime.Trust.GetDirectory().GetSites() {
		if site.State == pb.SiteState_SITE_STATE_LOST || site.Name == self.Site && self.Role == principal.RoleCore {
			continue
		}
		if connection, err := w.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), ""); err == nil {
			calls.Go(func() { call(ctx, site.Name, pb.NewLogSizeWitnessClient(connection)) })
		}
	}
	calls.Wait()
}
