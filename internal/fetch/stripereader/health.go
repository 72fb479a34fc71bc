package stripereader

import (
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

func (r *Reader) hasPenalty(group *pb.Group) bool {
	return r.rankGroup(group).Severity != peerhealth.Healthy
}
