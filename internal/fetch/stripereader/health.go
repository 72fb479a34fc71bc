package stripereader

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

// penaltyDuration is how long a slow or failed store is avoided before it is tried again.
const penaltyDuration = 20 * time.Second

// getStore returns the record of a group's store. Its load is the size of its unfinished reads.
func (r *Reader) getStore(group *pb.Group) *peerhealth.Peer {
	return r.stores.GetPeer(group.GetStoreAddress())
}

// rankGroup puts healthy groups first, and all equal, so that they stay in index order: data before
// parity. Slow ones follow, the least busy first, and then failed ones.
func (r *Reader) rankGroup(group *pb.Group) peerhealth.Rank {
	if group.GetUnavailable() {
		return peerhealth.Rank{Severity: peerhealth.Failed}
	}
	if rank := r.getStore(group).GetRank(); rank.Severity != peerhealth.Healthy {
		return rank
	}
	return peerhealth.Rank{}
}

// sortGroups returns the indexes of groups in order of preference.
func (r *Reader) sortGroups(groups []*pb.Group) []int {
	return peerhealth.SortCandidates(groups, r.rankGroup)
}

// balanceChunks gives each chunk of whole rows an order with the least busy of the healthy stores first. A partial row
// can only be read from its data groups, so it counts first, and the whole rows make up for it with parity. Ties are
// broken at random, so that readers who start together choose differently.
func (s *stripeRead) balanceChunks(chunks []*chunk) {
	groups := s.Stripe.GetGroups()
	loads := make([]int64, len(groups))
	for groupIndex, group := range groups {
		loads[groupIndex] = s.reader.getStore(group).GetRank().Load
	}
	for _, next := range chunks {
		if !next.hasWholeRows() {
			for groupIndex, spans := range next.needed {
				loads[groupIndex] += int64(spans.getSize())
			}
		}
	}
	for _, next := range chunks {
		if !next.hasWholeRows() {
			continue
		}
		order := rand.Perm(len(groups))
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(loads[a], loads[b]) })
		next.order = s.reader.demotePenalized(groups, order)
		for _, groupIndex := range s.selectSources(next.order) {
			loads[groupIndex] += int64(next.weight / s.dataGroupCount)
		}
	}
}

// demotePenalized returns the healthy groups of order, and then the others as sortGroups does.
func (r *Reader) demotePenalized(groups []*pb.Group, order []int) []int {
	healthy := slices.DeleteFunc(slices.Clone(order), func(groupIndex int) bool { return r.hasPenalty(groups[groupIndex]) })
	others := slices.DeleteFunc(r.sortGroups(groups), func(groupIndex int) bool { return slices.Contains(healthy, groupIndex) })
	return append(healthy, others...)
}

func (r *Reader) hasPenalty(group *pb.Group) bool {
	return r.rankGroup(group).Severity != peerhealth.Healthy
}
