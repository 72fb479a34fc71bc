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

// sortGroupsByLoad is sortGroups with the least busy of the healthy stores first. Ties are broken at random, so that
// readers who start together choose differently.
func (r *Reader) sortGroupsByLoad(groups []*pb.Group) []int {
	order, loads := rand.Perm(len(groups)), make([]int64, len(groups))
	for groupIndex, group := range groups {
		loads[groupIndex] = r.getStore(group).GetRank().Load
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(loads[a], loads[b]) })
	return r.demotePenalized(groups, order)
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
