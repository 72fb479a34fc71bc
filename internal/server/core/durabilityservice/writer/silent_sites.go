package writer

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxResentPayloadSize bounds a stripe that sends a group again much sooner than a failed site is marked down.
const maxResentPayloadSize = 4 << 20

// addSuspectedSites returns avoidedSites, which begin with the worst, after the sites that have fallen silent.
func (s *Service) addSuspectedSites(avoidedSites []string) []string {
	suspected := slices.DeleteFunc(s.health.ListSuspectedSites(), func(site string) bool { return slices.Contains(avoidedSites, site) })
	return append(suspected, avoidedSites...)
}

// startHolderCheck begins to find the groups of a small stripe whose sites have fallen silent since its upload. If it were
// committed with them, its protect would wait for the failure detector, and then upload all of it again. A stripe that has
// had a reassignment is not checked, so a wrong suspicion costs only one.
func (s *Service) startHolderCheck(ctx context.Context, stripe *pb.Stripe) (listSilentGroups func() []uint32) {
	listSilentGroups = once.NewValue(func() []uint32 {
		if stripe.State != pb.StripeState_STRIPE_STATE_RESERVED || stripe.PayloadSize > maxResentPayloadSize || len(stripe.RetiredGroups) > 0 {
			return nil
		}
		table, err := s.replica.GetSharedSiteTable()
		if err != nil {
			return nil // The commit reports it.
		}
		onlineCount := 0
		for _, site := range table.Sites {
			if placement.IsOnline(site.State) {
				onlineCount++
			}
		}
		if onlineCount <= len(stripe.Groups) {
			return nil // No other site could take a group.
		}
		return s.health.ListSilentGroups(ctx, table, stripe)
	})
	go listSilentGroups()
	return listSilentGroups
}
