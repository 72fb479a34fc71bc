package console

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const (
	sampleInterval = 2 * time.Second
	// historyDuration is the greatest width of the charts, and how long sampling outlasts the last viewer.
	historyDuration = 5 * time.Minute
	// A node has reportTimeout to answer, and the core, which may first wait for a majority, statusTimeout.
	reportTimeout = 1500 * time.Millisecond
	statusTimeout = 10 * time.Second
	// refreshTimeout bounds the wait of a page for a status that is newer than the last sample.
	refreshTimeout = 5 * time.Second
)

// sample is the state of the federation at one time.
type sample struct {
	time time.Time
	// status is nil if no core answered.
	status *pb.FederationStatus
	// storage is the last list that a core gave. Only the latest sample keeps it.
	storage []*pb.StorageSite
	// sites has the sites of which some node answered.
	sites map[string]siteSample
}

// refreshStatus replaces the status and storage of s, which may precede an outage, if a core answers within
// refreshTimeout. It returns the time of the status.
func (s *sample) refreshStatus(ctx context.Context, administrator *web.Client) time.Time {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	startTime := time.Now()
	status, err := administrator.Profile.Core.GetFederationStatus(ctx)
	if err != nil {
		return s.time
	}
	if s.status = status; status.Current {
		if storage, err := pb.NewStorageMaintenanceClient(administrator.Profile.Core).GetStorageSites(ctx, &pb.Empty{}); err == nil {
			s.storage = storage.Sites
		}
	}
	return startTime
}

type siteSample struct {
	// The rates, in bytes per second, are those of the site's core and stores.
	sentRate, receivedRate float64
	// staleness is valid if hasCore is set.
	staleness time.Duration
	hasCore   bool
}

// history samples the federation while an administrator is watching, and only then.
type history struct {
	clients  *web.Clients
	lifetime context.Context

	mutex    sync.Mutex
	samples  []sample
	viewTime time.Time
	// viewer is the latest one, as whom the sampler acts. An earlier one may have been revoked.
	viewer principal.Principal
	// started is nil while no sampler runs, and closed after its first sample.
	started chan struct{}
}

// getSamples returns the recent samples, oldest first, and keeps sampling as administrator.
func (h *history) getSamples(ctx context.Context, administrator principal.Principal) []sample {
	h.mutex.Lock()
	h.viewTime, h.viewer = time.Now(), administrator
	if h.started == nil {
		h.started = make(chan struct{})
		go h.runSampler(h.started)
	}
	started := h.started
	h.mutex.Unlock()
	select {
	case <-started:
	case <-ctx.Done():
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.samples)
}

func (h *history) runSampler(started chan struct{}) {
	markStarted := sync.OnceFunc(func() { close(started) })
	defer markStarted()
	current := sampler{clients: h.clients}
	for range timing.Repeat(h.lifetime, sampleInterval, timing.Immediately) {
		h.mutex.Lock()
		current.administrator = h.viewer
		h.mutex.Unlock()
		if !h.addSample(current.takeSample(h.lifetime)) {
			return
		}
		markStarted()
	}
}

// addSample reports whether sampling continues.
func (h *history) addSample(next sample) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.viewTime) > historyDuration || h.lifetime.Err() != nil {
		h.samples, h.started = nil, nil
		return false
	}
	if len(h.samples) > 0 {
		h.samples[len(h.samples)-1].storage = nil
	}
	h.samples = slices.DeleteFunc(append(h.samples, next), func(old sample) bool { return next.time.Sub(old.time) > historyDuration })
	return true
}

// sampler turns the counters of nodes into rates.
type sampler struct {
	clients       *web.Clients
	administrator principal.Principal
	// stores is the last list that a core gave.
	stores   []*pb.StorageSite
	previous map[transport.Target]timedReport
}

type timedReport struct {
	*pb.NodeReport
	time time.Time
}

func (s *sampler) takeSample(ctx context.Context) sample {
	next := sample{time: time.Now(), sites: map[string]siteSample{}}
	administrator, err := s.clients.Acquire(s.administrator)
	if err != nil {
		return next
	}
	defer administrator.Release()
	statusContext, cancelStatus := context.WithTimeout(ctx, statusTimeout)
	defer cancelStatus()
	next.status, _ = administrator.Profile.Core.GetFederationStatus(statusContext)
	if next.status.GetCurrent() {
		if storage, err := pb.NewStorageMaintenanceClient(administrator.Profile.Core).GetStorageSites(statusContext, &pb.Empty{}); err == nil {
			s.stores = storage.Sites
		}
	}
	reports := collectReports(ctx, administrator.Profile.Dialer, s.listTargets(administrator.Profile.Trust.GetRegistry()))
	for target, report := range reports {
		site := next.sites[target.Peer.Site]
		if target.Peer.Role == principal.RoleCore {
			site.staleness, site.hasCore = time.Duration(report.StalenessNs), true
		}
		// The counters of a node that has restarted are lower.
		if old, isKnown := s.previous[target]; isKnown && report.SentBytes >= old.SentBytes && report.ReceivedBytes >= old.ReceivedBytes {
			seconds := report.time.Sub(old.time).Seconds()
			site.sentRate += float64(report.SentBytes-old.SentBytes) / seconds
			site.receivedRate += float64(report.ReceivedBytes-old.ReceivedBytes) / seconds
		}
		next.sites[target.Peer.Site] = site
	}
	s.previous, next.storage = reports, s.stores
	return next
}

func (s *sampler) listTargets(registry *pb.SiteRegistry) []transport.Target {
	var targets []transport.Target
	for _, site := range registry.GetSites() {
		if site.State != pb.SiteState_SITE_STATE_LOST {
			targets = append(targets, transport.GetCoreTarget(site))
		}
	}
	for _, site := range s.stores {
		for _, store := range site.Stores {
			if !store.Down {
				targets = append(targets, transport.GetStoreTarget(&pb.Group{Site: site.Name, Store: store.Name, StoreAddress: store.Address}))
			}
		}
	}
	return targets
}

// collectReports omits the nodes that do not answer in time.
func collectReports(ctx context.Context, dialer *transport.Dialer, targets []transport.Target) map[transport.Target]timedReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := map[transport.Target]timedReport{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, target := range targets {
		calls.Go(func() {
			connection, err := dialer.GetConnection(target, "")
			if err != nil {
				return
			}
			if report, err := pb.NewNodeReporterClient(connection).GetNodeReport(ctx, &pb.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[target] = timedReport{report, time.Now()}
			}
		})
	}
	calls.Wait()
	return reports
}
