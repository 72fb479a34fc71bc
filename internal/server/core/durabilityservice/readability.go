package durabilityservice

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// tallyTimeout bounds the wait for another core's probe results.
	tallyTimeout = 2 * time.Second
	// talliesPerProbeInterval is how often the leader collects them.
	talliesPerProbeInterval = 5
)

// probeTally holds the probe results of the online sites, by site. A core that did not answer has nil,
// and one of federation version 1, which does not probe, has no entry.
type probeTally map[string]*pb.ProbeResults

// countSites returns the number of sites that probe store, which belongs to ownerSite, and the number
// whose result satisfies matches.
func (t probeTally) countSites(ownerSite string, store *pb.StorageStore, matches func(*pb.ProbeResult) bool,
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
func (t probeTally) isUnreadable(ownerSite string, store *pb.StorageStore) bool {
	failureCount, siteCount := t.countSites(ownerSite, store, (*pb.ProbeResult).GetIsFailing)
	return 2*failureCount > siteCount
}

// wasRead reports whether at least half of the other sites have read from store within maxAge.
func (t probeTally) wasRead(ownerSite string, store *pb.StorageStore, maxAge time.Duration) bool {
	successCount, siteCount := t.countSites(ownerSite, store, func(result *pb.ProbeResult) bool {
		return result.SuccessAgeNs != nil && time.Duration(result.GetSuccessAgeNs()) < maxAge
	})
	return 2*successCount >= siteCount
}

func (s *service) collectProbeResults(ctx context.Context, table *durability.SiteTable) probeTally {
	ctx, cancel := context.WithTimeout(ctx, tallyTimeout)
	defer cancel()
	tally := probeTally{s.site: s.prober.getResults()}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, site := range table.Sites {
		if site.Name == s.site || !placement.IsOnline(site.State) {
			continue
		}
		calls.Go(func() {
			var response *pb.ProbeResults
			connection, err := s.dialer.GetConnection(transport.GetCoreTarget(s.trust.GetSite(site.Name)), "")
			if err == nil {
				response, _ = pb.NewStoreProbesClient(connection).ListProbeResults(ctx, &pb.Empty{}) // nil is no answer.
			}
			mutex.Lock()
			defer mutex.Unlock()
			tally[site.Name] = response
		})
	}
	calls.Wait()
	return tally
}

// runTallies records, on the group's leader, which stores most other sites cannot read from.
func (s *service) runTallies(ctx context.Context) {
	for timing.Sleep(ctx, getProbeInterval(len(s.trust.GetDirectory().GetSites()), 1)/talliesPerProbeInterval) == nil {
		if !s.replica.IsLeader(raftgroup.Durability) {
			s.drainTargets.clearTargets()
		} else if err := s.runTally(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("the results of store probes were not recorded", "error", err)
		}
	}
}

func (s *service) runTally(ctx context.Context) error {
	table, err := s.loadSiteTable()
	if err != nil {
		return err
	}
	start := time.Now()
	tally := s.collectProbeResults(ctx, table)
	s.drainTargets.recordTally(table, tally, start)
	return s.applyTally(ctx, table, tally)
}

// applyTally changes a store's flag only on evidence, so cores that do not answer change nothing.
func (s *service) applyTally(ctx context.Context, table *durability.SiteTable, tally probeTally) error {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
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
			if _, _, err := s.proposeCommand(ctx, command); err != nil {
				return err
			}
			s.logger.Info("store readability changed",
				"peer", site.Name, "store", store.Name, "is_readable", store.Unreadable)
		}
	}
	return nil
}

// checkStoresWereRead requires that every store with a group, which may be a moved one, is online and
// confirmed, and was read within maxAge.
func checkStoresWereRead(table *durability.SiteTable, tally probeTally, maxAge time.Duration) error {
	var unproven error
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			target := getStoreTarget(site.Name, store.Name, store.Address)
			switch {
			case durability.GetSharedStripeCount(store, store) == 0:
			case !placement.IsStoreOnline(site, store):
				return errcode.New(errcode.Unavailable, "%s may hold moved groups, and is down or unreadable", target)
			case durability.HasUnconfirmedDisk(store):
				return errcode.New(errcode.Unavailable, "%s may hold moved groups, and has an unconfirmed disk", target)
			case unproven == nil && !tally.wasRead(site.Name, store, maxAge):
				unproven = errcode.New(errcode.Unavailable,
					"%s may hold moved groups, and most sites have yet to read from it", target)
			}
		}
	}
	return unproven
}
