package federation

import (
	"context"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// isSiteSilent asks the voters whether they reach site, which the registry does not show while it is away.
func (s *service) isSiteSilent(ctx context.Context, site *pb.Site) bool {
	ownSite, voters := s.runtime.Principal.Site, s.replica.GetStatus(raftgroup.Access).Voters
	ownReport := s.reach.getReport(ownSite)
	if !slices.Contains(ownReport.GetSilentSites(), site.Name) {
		return false
	}
	current := observation{reports: make([]*pb.ReachReport, len(voters))}
	var requests sync.WaitGroup
	for i, name := range voters {
		requests.Go(func() {
			if voter := s.runtime.Trust.GetSite(name); voter != nil && name != ownSite && name != site.Name {
				s.fetchReachReport(ctx, voter)
			}
			current.reports[i] = s.reach.getReport(name)
		})
	}
	requests.Wait()
	return current.isSilent(site)
}

// listUnrepairedSites returns the sites that still have groups in a store that is down, lost or damaged, or at a lost site.
// Only stripes with a group at bookingSite count, since its absence lowers the margin of no others.
func listUnrepairedSites(sites []*pb.StorageSite, bookingSite *pb.StorageSite) (names []string) {
	for _, site := range sites {
		if slices.ContainsFunc(site.Stores, func(store *pb.StorageStore) bool {
			isDown := store.Down && site.State != pb.SiteState_SITE_STATE_AWAY
			isLost := site.State == pb.SiteState_SITE_STATE_LOST || placement.IsStoreLost(store)
			return (isDown || isLost || stripestate.MayHaveDamagedGroups(store)) && slices.ContainsFunc(bookingSite.GetStores(), func(own *pb.StorageStore) bool {
				return stripestate.GetSharedStripeCount(store, own) > 0
			})
		}) {
			names = append(names, site.Name)
		}
	}
	return names
}
