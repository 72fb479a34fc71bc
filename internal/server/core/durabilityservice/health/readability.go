package health

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// tallyTimeout bounds the wait for another core's probe results.
	tallyTimeout = 2 * time.Second
	// talliesPerProbeInterval is how often the leader collects them.
	talliesPerProbeInterval = 5
)

// ProbeTally holds the probe results of the online sites, by site. A core that did not answer has nil,
// and one of federation version 1, which does not probe, has no entry.
type ProbeTally map[string]*pb.ProbeResults

// countSites returns the number of sites that probe store, which belongs to ownerSite, and the number
// whose result satisfies matches.
func (t ProbeTally) countSites(ownerSite string, store *pb.StorageStore, matches func(*pb.ProbeResult) bool,
) (matchCount, siteCount int) {
	for site, response := range t {
		if site == ownerSite {
			continue
		}
		siteCount++
		for _, result := range response.GetResults() {
			if result.StoreId == store.Id && result.Address == store.Address && matches(result) {
				matchCount++
			}
		}
	}
	return matchCount, siteCount
}

// isUnreadable reports whether most other sites cannot read from store.
func (t ProbeTally) isUnreadable(ownerSite string, store *pb.StorageStore) bool {
	failureCount, siteCount := t.countSites(ownerSite, store, (*pb.ProbeResult).GetIsFailing)
	return 2*failureCount > siteCount
}

// wasRead reports whether at least half of the other sites have read from store within maxAge.
func (t ProbeTally) wasRead(ownerSite string, store *pb.StorageStore, maxAge time.Duration) bool {
	successCount, siteCount := t.countSites(ownerSite, store, func(result *pb.ProbeResult) bool {
		return result.SuccessAgeNs != nil && time.Duration(result.GetSuccessAgeNs()) < maxAge
	})
	return 2*successCount >= siteCount
}

// listSuspectedStores returns the IDs of the stores whose probes have begun to fail at some core.
func (t ProbeTally) listSuspectedStores() (storeIDs []uint32) {
	for _, response := range t {
		for _, result := range response.GetResults() {
			if result.IsSuspected && !slices.Contains(storeIDs, result.StoreId) {
				storeIDs = append(storeIDs, result.StoreId)
			}
		}
	}
	return storeIDs
}

// collectProbeResults also has each core probe suspectedStoreIDs early.
func (m *Monitor) collectProbeResults(ctx context.Context, table *keyspace.SiteTable, suspectedStoreIDs ...uint32) ProbeTally {
	ctx, cancel := context.WithTimeout(ctx, tallyTimeout)
	defer cancel()
	tally := ProbeTally{m.site: m.prober.exchangeResults(suspectedStoreIDs)}
	request := &pb.ListProbeResultsRequest{SuspectedStoreIds: suspectedStoreIDs}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, site := range table.Sites {
		if site.Name == m.site || !placement.IsOnline(site.State) {
			continue
		}
		calls.Go(func() {
			var response *pb.ProbeResults
			connection, err := m.dialer.GetConnection(transport.GetCoreTarget(m.trust.GetSite(site.Name)), "")
			if err == nil {
				response, _ = pb.NewStoreProbesClient(connection).ListProbeResults(ctx, request) // nil is no answer.
			}
			mutex.Lock()
			defer mutex.Unlock()
			tally[site.Name] = response
		})
	}
	calls.Wait()
	return tally
}

// RunTallies records, on the group's leader, which stores most other sites cannot read from.
func (m *Monitor) RunTallies(ctx context.Context) {
	for timing.Sleep(ctx, getProbeInterval(len(m.trust.GetRegistry().GetSites()), 1)/talliesPerProbeInterval) == nil {
		if !m.replica.IsLeader(raftgroup.Durability) {
			m.drainTargets.clearTargets()
		} else if err := m.runTally(ctx); err != nil && ctx.Err() == nil {
			m.logger.Warn("the results of store probes were not recorded", "error", err)
		}
	}
}

func (m *Monitor) runTally(ctx context.Context) error {
	table, err := m.replica.LoadSiteTable()
	if err != nil {
		return err
	}
	start := time.Now()
	tally := m.collectProbeResults(ctx, table, m.suspectedStoreIDs...)
	m.suspectedStoreIDs = tally.listSuspectedStores()
	m.drainTargets.recordTally(table, tally, start)
	return m.ApplyTally(ctx, table, tally)
}

// ApplyTally changes a store's flag only on evidence, so cores that do not answer change nothing.
func (m *Monitor) ApplyTally(ctx context.Context, table *keyspace.SiteTable, tally ProbeTally) error {
	ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
	defer cancel()
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			isChanged := tally.isUnreadable(site.Name, store)
			if store.Unreadable {
				isChanged = tally.wasRead(site.Name, store, math.MaxInt64)
			}
			if !isChanged || !isProbeTarget(site, store) {
				continue
			}
			update := &pb.UpdateStoreCommand{
				Site: site.Name, Store: &pb.StorageStore{Name: store.Name, Address: store.Address},
				Unreadable: new(!store.Unreadable),
			}
			command := &pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateStore{UpdateStore: update}}
			if _, _, err := m.replica.ProposeCommand(ctx, command); err != nil {
				return err
			}
			m.logger.Info("store readability changed",
				"peer", site.Name, "store", store.Name, "is_readable", store.Unreadable)
		}
	}
	return nil
}

// checkStoresWereRead requires that every store with a group, which may be a moved one, is online and
// confirmed, and was read within maxAge. It skips exemptStores.
func checkStoresWereRead(
	table *keyspace.SiteTable, tally ProbeTally, maxAge time.Duration, exemptStores ...*pb.StorageStore,
) error {
	var unproven error
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			target := GetStoreTarget(site.Name, store.Name, store.Address)
			switch {
			case stripestate.GetSharedStripeCount(store, store) == 0, slices.Contains(exemptStores, store):
			case !placement.IsStoreOnline(site, store):
				return errcode.New(errcode.Unavailable, "%s may hold moved groups, and is down or unreadable", target)
			case stripestate.HasUnconfirmedDisk(store):
				return errcode.New(errcode.Unavailable, "%s may hold moved groups, and has an unconfirmed disk", target)
			case unproven == nil && !tally.wasRead(site.Name, store, maxAge):
				unproven = errcode.New(errcode.Unavailable,
					"%s may hold moved groups, and most sites have yet to read from it", target)
			}
		}
	}
	return unproven
}

// CheckMovedGroupsWereRead is checkStoresWereRead for the time since emptySite has held no fragment.
func (m *Monitor) CheckMovedGroupsWereRead(
	ctx context.Context, table *keyspace.SiteTable, emptySite string, exemptStores []*pb.StorageStore,
) error {
	emptyDuration := m.prober.getEmptyDuration(emptySite)
	return checkStoresWereRead(table, m.collectProbeResults(ctx, table), emptyDuration, exemptStores...)
}
