package health

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// probeSimulation runs the probers of 14 sites with 18 stores each, and the leader's tallies, in virtual time.
type probeSimulation struct {
	table             *keyspace.SiteTable
	probers           map[string]*prober
	tally             ProbeTally
	tickCount         int
	probeCountsBySite map[string]int
}

func newProbeSimulation() *probeSimulation {
	var sites []*pb.StorageSite
	for siteIndex := range uint32(14) {
		site := &pb.StorageSite{Name: fmt.Sprintf("site%02d", siteIndex+1), State: pb.SiteState_SITE_STATE_UP}
		for storeIndex := range uint32(18) {
			site.Stores = append(site.Stores, &pb.StorageStore{
				Id: 1 + 18*siteIndex + storeIndex, Name: fmt.Sprint(storeIndex), Disks: []*pb.StorageDisk{{Id: 1}},
			})
		}
		sites = append(sites, site)
	}
	s := &probeSimulation{table: placement.NewTable(sites), probers: map[string]*prober{}, probeCountsBySite: map[string]int{}}
	for _, site := range sites {
		s.probers[site.Name] = &prober{}
		s.probers[site.Name].recordTable(s.table, site.Name)
	}
	return s
}

// runTick advances by probeCheckInterval. A probe ends at once, with the result of probeStore.
func (s *probeSimulation) runTick(probeStore func(ownSite string, store *pb.StorageStore) error) {
	time.Sleep(probeCheckInterval)
	for ownSite, p := range s.probers {
		for _, site := range s.table.Sites {
			for _, store := range site.Stores {
				if history := p.getDueHistory(store, getProbeSchedule(s.table, ownSite, site, store)); history != nil {
					history.recordProbe(time.Now(), time.Now(), probeStore(ownSite, store))
					s.probeCountsBySite[ownSite]++
				}
			}
		}
	}
	if s.tickCount++; s.tickCount%int(minProbeInterval/talliesPerProbeInterval/probeCheckInterval) == 0 {
		suspectedStoreIDs := s.tally.listSuspectedStores()
		s.tally = ProbeTally{}
		for ownSite, p := range s.probers {
			s.tally[ownSite] = p.exchangeResults(suspectedStoreIDs)
		}
	}
}

// measureDetectionTime returns the time until every store of site01 counts as unreadable, after all sites but readerSites
// have lost their access to them.
func measureDetectionTime(t *testing.T, healthyTickCount int, readerSites []string) (detectionTime time.Duration) {
	synctest.Test(t, func(*testing.T) {
		s := newProbeSimulation()
		for range healthyTickCount {
			s.runTick(func(string, *pb.StorageStore) error { return nil })
		}
		failureTime, stores := time.Now(), s.table.GetSite("site01").Stores
		isReadable := func(store *pb.StorageStore) bool { return !s.tally.isUnreadable("site01", store) }
		for slices.ContainsFunc(stores, isReadable) && time.Since(failureTime) < 5*time.Minute {
			s.runTick(func(ownSite string, store *pb.StorageStore) error {
				if slices.Contains(stores, store) && !slices.Contains(readerSites, ownSite) {
					return errors.New("connection refused")
				}
				return nil
			})
		}
		detectionTime = time.Since(failureTime)
	})
	return detectionTime
}

// measureMaxDetectionTime varies the time of the failure over one interval.
func measureMaxDetectionTime(t *testing.T, readerSites ...string) (maxTime time.Duration) {
	for healthyTickCount := 1; healthyTickCount <= 101; healthyTickCount += 11 {
		maxTime = max(maxTime, measureDetectionTime(t, healthyTickCount, readerSites))
	}
	return maxTime
}

func TestUnreadableStoreAmongManyIsNoticedWithin35Seconds(t *testing.T) {
	detectionTime := measureMaxDetectionTime(t)
	t.Log(detectionTime)
	require.LessOrEqual(t, detectionTime, 35*time.Second)
}

// An expected failure: see journal/bugs/stores-and-repair/unreadable_store_among_many_keeps_margin.md.
func TestStoreThatSomeSitesStillReadIsNoticedWithin35Seconds(t *testing.T) {
	detectionTime := measureMaxDetectionTime(t, "site02", "site03", "site04", "site05", "site06", "site07")
	require.Greater(t, detectionTime, 35*time.Second, "the expected failure is absent; update docs/known-issues.md")
	t.Skipf("expected failure: the sites that can read probe first, and the detection takes %s", detectionTime)
}

func TestSporadicFailuresOfOneCoreAddBoundedProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 5 * time.Minute
		s, hasFailed := newProbeSimulation(), map[uint32]bool{}
		for range duration / probeCheckInterval {
			s.runTick(func(ownSite string, store *pb.StorageStore) error {
				if ownSite == "site01" {
					if hasFailed[store.Id] = !hasFailed[store.Id]; hasFailed[store.Id] {
						return errors.New("connection reset")
					}
				}
				return nil
			})
		}
		scheduledCount := 13 * 18 * int(2+duration/getProbeInterval(14, 18))
		require.LessOrEqual(t, s.probeCountsBySite["site02"], scheduledCount+maxEarlyProbeBurst+int(duration/earlyProbeSpacing))
	})
}
