package health

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// probeCheckInterval separates the searches for stores whose probe is due.
	probeCheckInterval = time.Second
	// minProbeInterval separates one core's probes of one store.
	minProbeInterval = 10 * time.Second
	// probeSpacing is the least mean time between two probes on a site's link, in each direction. A
	// probe has about 10 kB, so probes use 25 kB/s at most.
	probeSpacing = 400 * time.Millisecond
	// probeRetryDivisor shortens the interval after a failure.
	probeRetryDivisor = 4
	// probeTimeout lets a store that delivers 140 bytes per second pass.
	probeTimeout = 30 * time.Second
	// minFailureDuration exceeds the time in which a stopped site or store is noticed without probes.
	minFailureDuration = 15 * time.Second
	// Early probes decide a suspicion when the interval is long. A burst has three for each of 42 stores, and their mean
	// rate is 5 kB/s at most.
	earlyProbeSpacing, maxEarlyProbeBurst = 2500 * time.Millisecond, 128
)

// probeKey identifies what a result is evidence for.
type probeKey struct {
	storeID uint32
	address string
}

func getProbeKey(store *pb.StorageStore) probeKey { return probeKey{store.Id, store.Address} }

// probeHistory is the state of this core's probes of one store.
type probeHistory struct {
	isRunning bool
	// lastStart is the start of the latest probe that has ended.
	lastStart time.Time
	// firstFailureStart is the start of the current run of failures; zero after a success.
	firstFailureStart time.Time
	isFailing         bool
	// isSuspectedByPeer is true from another core's failed probe until this core's next result.
	isSuspectedByPeer bool
}

// probeSchedule has the times at which one core probes one store.
type probeSchedule struct {
	interval time.Duration
	// phase is subtracted from the wall-clock time. Cores have different ones, so that some core probes the store soon.
	phase time.Duration
}

// getProbeSchedule returns the schedule of the core of ownSite for store, which belongs to site.
func getProbeSchedule(table *keyspace.SiteTable, ownSite string, site *pb.StorageSite, store *pb.StorageStore) probeSchedule {
	interval, proberIndex := getProbeInterval(len(table.Sites), len(site.Stores)), 0
	for _, other := range table.Sites {
		if other.Name < ownSite && other.Name != site.Name {
			proberIndex++
		}
	}
	slotDuration := interval / time.Duration(max(len(table.Sites)-1, 1))
	return probeSchedule{interval, slotDuration*time.Duration(proberIndex) + probeSpacing*time.Duration(store.Id)}
}

func (s probeSchedule) getCycleIndex(instant time.Time) int64 {
	return instant.Add(-s.phase).UnixNano() / int64(s.interval)
}

func (h *probeHistory) recordProbe(start, end time.Time, err error) {
	h.isRunning, h.lastStart, h.isSuspectedByPeer = false, start, false
	switch {
	case err == nil:
		h.firstFailureStart, h.isFailing = time.Time{}, false
	case h.firstFailureStart.IsZero():
		h.firstFailureStart = start
	default:
		h.isFailing = end.Sub(h.firstFailureStart) >= minFailureDuration
	}
}

func (h *probeHistory) isSuspected() bool { return !h.firstFailureStart.IsZero() && !h.isFailing }

func (h *probeHistory) isDue(schedule probeSchedule, now time.Time) bool {
	if !h.firstFailureStart.IsZero() {
		return now.Sub(h.lastStart) >= schedule.interval/probeRetryDivisor
	}
	return now.Sub(h.lastStart) >= schedule.interval ||
		schedule.interval > minProbeInterval && schedule.getCycleIndex(now) > schedule.getCycleIndex(h.lastStart)
}

// isEarlyProbeDue reports whether a probe at now would help to decide a suspicion.
func (h *probeHistory) isEarlyProbeDue(now time.Time) bool {
	if h.isSuspected() {
		return now.Sub(h.lastStart) >= minFailureDuration/2
	}
	return h.isSuspectedByPeer && !h.isFailing && now.Sub(h.lastStart) >= minProbeInterval
}

// prober reads sampled cells from the stores of all other sites, through their advertised addresses.
type prober struct {
	pb.UnimplementedStoreProbesServer
	mutex     sync.Mutex
	histories map[probeKey]*probeHistory
	warnings  []*pb.Warning
	// earlyProbes limits the probes that precede their schedule. It is nil before the first.
	earlyProbes *rate.Limiter
	// emptySince holds when this core first saw that a site, which is not up, holds no fragment.
	emptySince map[string]time.Time
	// heartbeats has the reports that this core has received.
	heartbeats heartbeatTable
}

func getProbeInterval(siteCount, siteStoreCount int) time.Duration {
	return max(minProbeInterval, probeSpacing*time.Duration(siteCount*siteStoreCount))
}

// isProbeTarget leaves out the stores that are down for another reason than their probes.
func isProbeTarget(site *pb.StorageSite, store *pb.StorageStore) bool {
	return !placement.IsStoreLost(store) &&
		(placement.IsStoreOnline(site, store) || placement.IsOnline(site.State) && store.Unreadable)
}

// GetStoreTarget returns the endpoint of a store at address.
func GetStoreTarget(site, store, address string) transport.Target {
	return transport.GetStoreTarget(&pb.Group{Site: site, Store: store, StoreAddress: address})
}

func (m *Monitor) RunProbes(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for range timing.Repeat(ctx, probeCheckInterval) {
		if err := m.startDueProbes(ctx, &probes); err != nil && ctx.Err() == nil {
			m.logger.Warn("stores not probed", "error", err)
		}
	}
}

func (m *Monitor) startDueProbes(ctx context.Context, probes *sync.WaitGroup) error {
	state, err := m.replica.OpenSnapshot()
	if err != nil {
		return err
	}
	defer state.Close()
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return err
	}
	m.prober.recordTable(state.Table, m.site)
	for _, site := range state.Table.Sites {
		for _, store := range site.Stores {
			history := m.prober.getDueHistory(store, getProbeSchedule(state.Table, m.site, site, store))
			if history == nil {
				continue
			}
			stripeID, err := stripestate.SampleStripe(state, state.Table, store, rand.Uint64N(header.LastStripeId+1))
			if err != nil {
				return err
			}
			m.prober.mutex.Lock()
			history.isRunning = true
			m.prober.mutex.Unlock()
			target := GetStoreTarget(site.Name, store.Name, store.Address)
			probes.Go(func() { m.probeStore(ctx, target, stripeID, history) })
		}
	}
	return nil
}

func (m *Monitor) probeStore(ctx context.Context, target transport.Target, stripeID uint64, history *probeHistory) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	err := storeclient.ProbeStore(ctx, m.dialer, target, stripeID)
	m.prober.mutex.Lock()
	defer m.prober.mutex.Unlock()
	wasFailing := history.isFailing
	history.recordProbe(start, time.Now(), err)
	if history.isFailing && !wasFailing {
		m.logger.Warn("cannot read from a store", "store", target.String(), "error", err)
	}
}

// recordTable keeps a history for exactly the stores that the core of ownSite is to probe.
func (p *prober) recordTable(table *keyspace.SiteTable, ownSite string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	histories, emptySince := map[probeKey]*probeHistory{}, map[string]time.Time{}
	p.warnings = nil
	for _, site := range table.Sites {
		if site.State != pb.SiteState_SITE_STATE_UP && site.UsedBytes == 0 {
			emptySince[site.Name] = cmp.Or(p.emptySince[site.Name], time.Now())
		}
		for _, store := range site.Stores {
			if site.Name != ownSite && isProbeTarget(site, store) {
				histories[getProbeKey(store)] = cmp.Or(p.histories[getProbeKey(store)], &probeHistory{})
			} else if site.Name == ownSite && store.Unreadable && len(store.Disks) > 0 && !placement.IsStoreLost(store) {
				message := fmt.Sprintf("most other sites cannot read from %s, so it counts as down; check its firewall",
					GetStoreTarget(site.Name, store.Name, store.Address))
				p.warnings = append(p.warnings,
					&pb.Warning{Kind: "store_unreadable", Message: message, IsCritical: true})
			}
		}
	}
	p.histories, p.emptySince = histories, emptySince
}

// getDueHistory returns the history of store if a probe is due, and otherwise nil.
func (p *prober) getDueHistory(store *pb.StorageStore, schedule probeSchedule) *probeHistory {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	history, now := p.histories[getProbeKey(store)], time.Now()
	if history == nil || history.isRunning {
		return nil
	}
	if p.earlyProbes == nil {
		p.earlyProbes = rate.NewLimiter(rate.Every(earlyProbeSpacing), maxEarlyProbeBurst)
	}
	if history.isDue(schedule, now) || history.isEarlyProbeDue(now) && p.earlyProbes.Allow() {
		return history
	}
	return nil
}

// isFailing reports whether this core's probes of store have failed for minFailureDuration.
func (p *prober) isFailing(store *pb.StorageStore) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	history := p.histories[getProbeKey(store)]
	return history != nil && history.isFailing
}

func (p *prober) listWarnings() []*pb.Warning {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.warnings
}

// getEmptyDuration returns how long site is known to have held no fragment.
func (p *prober) getEmptyDuration(site string) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if since, found := p.emptySince[site]; found {
		return time.Since(since)
	}
	return 0
}

// ListProbeResults implements pb.StoreProbesServer.
func (p *prober) ListProbeResults(ctx context.Context, request *pb.ListProbeResultsRequest) (*pb.ProbeResults, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return p.exchangeResults(request.SuspectedStoreIds), nil
}

// exchangeResults records the suspicions of other cores, and returns the results of this one.
func (p *prober) exchangeResults(suspectedStoreIDs []uint32) *pb.ProbeResults {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response := &pb.ProbeResults{HeartbeatAgesNs: p.heartbeats.getAges()}
	for key, history := range p.histories {
		history.isSuspectedByPeer = history.isSuspectedByPeer || slices.Contains(suspectedStoreIDs, key.storeID)
		result := &pb.ProbeResult{
			StoreId: key.storeID, Address: key.address, IsFailing: history.isFailing, IsSuspected: history.isSuspected(),
		}
		if history.firstFailureStart.IsZero() && !history.lastStart.IsZero() {
			result.SuccessAgeNs = new(int64(time.Since(history.lastStart)))
		}
		response.Results = append(response.Results, result)
	}
	return response
}
