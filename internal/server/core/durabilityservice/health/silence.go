package health

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// The failure detector needs 10 s to mark a site down. These checks act on a suspicion sooner, where a wrong one costs only
// another placement.

const (
	// suspicionDelay exceeds the 2 s between the heartbeats of two learners.
	suspicionDelay = 2500 * time.Millisecond
	// holderTimeout is several of the longest round trips.
	holderTimeout = 2 * PingInterval
)

// ListSuspectedSites returns the sites that count as online although their cores have fallen silent. A core that has just
// started has heard none, and must not take that for a reason to use the owner's site.
func (m *Monitor) ListSuspectedSites() (names []string) {
	peers := m.replica.GetPeers()
	for _, site := range m.trust.GetRegistry().GetSites() {
		lastHeard := peers[site.Name].LastHeard
		if site.Name != m.site && placement.IsOnline(site.State) && !lastHeard.IsZero() && time.Since(lastHeard) > suspicionDelay {
			names = append(names, site.Name)
		}
	}
	return names
}

// ListSilentGroups returns the groups of stripe at whose sites neither the store nor the core is heard within a second.
func (m *Monitor) ListSilentGroups(ctx context.Context, table *keyspace.SiteTable, stripe *pb.Stripe) (groupIndexes []uint32) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, holderTimeout)
	defer cancel()
	hasAnswered := make([]bool, len(stripe.Groups))
	var checks sync.WaitGroup
	for index, group := range stripe.Groups {
		store := table.GetStore(group.Site, group.Store)
		if hasAnswered[index] = group.Site == m.site || store == nil; hasAnswered[index] {
			continue
		}
		checks.Go(func() {
			select {
			case <-startPings(ctx, func() error { return m.pingNode(ctx, GetStoreTarget(group.Site, store.Name, store.Address)) }):
				hasAnswered[index] = true
			case <-startPings(ctx, func() error { return m.pingCore(ctx, m.trust.GetSite(group.Site)) }):
				hasAnswered[index] = true
			case <-ctx.Done():
			}
		})
	}
	checks.Wait()
	peers := m.replica.GetPeers()
	for index, group := range stripe.Groups {
		if peer := peers[group.Site]; !hasAnswered[index] && peer.RelaySite == "" && !peer.LastHeard.After(startTime.Add(PingInterval)) {
			groupIndexes = append(groupIndexes, uint32(index))
		}
	}
	return groupIndexes
}
