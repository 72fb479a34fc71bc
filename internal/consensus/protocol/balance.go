package protocol

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// minActiveTicks is how long a voter must have been active before it is given a group.
	minActiveTicks = 40
	// minStableHeartbeats is how long a group's leader and membership must have been unchanged.
	minStableHeartbeats = 4
	// roundTripMargin keeps scheduling noise on short links from moving leaders.
	roundTripMargin = 15 * time.Millisecond
	// lowBandwidthPenalty makes a voter with a low-bandwidth link count as poorly connected.
	lowBandwidthPenalty = time.Second
	// maxLeaderlessTicks exceeds the time of an election.
	maxLeaderlessTicks = 10 * pingTicks
)

// lacksAccessLeader reports whether this replica has long been without the access group, which the controllers of
// the other groups read.
func (r *Replica) lacksAccessLeader() bool {
	return r.groups[0].leaderID == raft.None && r.groups[0].election.silentTicks >= maxLeaderlessTicks
}

// transferAllGroups hands each group that this replica leads to the best-connected voter that can lead it, if any.
func (r *Replica) transferAllGroups() {
	for _, g := range r.groups {
		if !g.isLeader() || g.leadership.stableHeartbeats < minStableHeartbeats {
			continue
		}
		candidateIDs := slices.DeleteFunc(slices.Clone(g.getVoterSet().GetVoters()), func(id uint64) bool {
			return r.getMember(id) == nil || r.getMember(id).quorumRoundTrip == 0 || !g.isCaughtUp(id)
		})
		if len(candidateIDs) > 0 {
			g.transferLeadership(slices.MinFunc(candidateIDs, func(a, b uint64) int {
				return cmp.Compare(r.getMember(a).quorumRoundTrip, r.getMember(b).quorumRoundTrip)
			}))
		}
	}
}

// measureQuorumRoundTrip returns the round trip within which this replica reaches a majority of
// the access group's voters, or 0 if it should not lead.
func (r *Replica) measureQuorumRoundTrip() time.Duration {
	if !slices.Contains(r.targetVoters, r.siteID) || slices.ContainsFunc(r.groups, func(g *group) bool { return g.recovery.isActive }) {
		return 0
	}
	if r.isStalled() || r.lacksAccessLeader() {
		return 0
	}
	voters := r.groups[0].getVoterSet().GetVoters()
	var roundTrips []time.Duration
	for _, id := range voters {
		if p := r.getMember(id); id == r.options.RaftID {
			roundTrips = append(roundTrips, time.Microsecond)
		} else if p.isActive() && p.roundTrip > 0 {
			roundTrips = append(roundTrips, p.roundTrip)
		}
	}
	if len(roundTrips) < getMajority(len(voters)) {
		return 0
	}
	slices.Sort(roundTrips)
	if r.isLowBandwidth || r.isCongested() || r.isDiverged || r.isClockWrong() {
		return lowBandwidthPenalty + roundTrips[getMajority(len(voters))-1]
	}
	return roundTrips[getMajority(len(voters))-1]
}

// balanceLeaders hands at most one group to a well-connected voter: one that leads at least two
// groups fewer, or any if this replica is poorly connected. The gap between the two thresholds on
// the round trip keeps groups from moving back.
func (r *Replica) balanceLeaders() {
	if r.lacksAccessLeader() {
		r.transferAllGroups()
		return
	}
	ledCounts, best := map[uint64]int{}, r.quorumRoundTrip
	for _, g := range r.groups {
		if g.leaderID == raft.None || g.raft.BasicStatus().LeadTransferee != raft.None {
			return
		}
		ledCounts[g.leaderID]++
	}
	ownCount := ledCounts[r.options.RaftID]
	if ownCount == 0 || best == 0 {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return p.activeTickCount < minActiveTicks || p.quorumRoundTrip == 0 })
	for _, p := range candidates {
		best = min(best, p.quorumRoundTrip)
	}
	isPoorlyConnected := r.quorumRoundTrip > 2*best+2*roundTripMargin
	candidates = slices.DeleteFunc(candidates, func(p *peer) bool {
		return p.quorumRoundTrip > best*3/2+roundTripMargin || !isPoorlyConnected && ledCounts[p.boot.GetRaftId()]+2 > ownCount
	})
	// Random ties keep leaders that decide at the same time from choosing the same voter.
	r.options.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b *peer) int { return ledCounts[a.boot.GetRaftId()] - ledCounts[b.boot.GetRaftId()] })
	for _, p := range candidates {
		for _, g := range slices.Backward(r.groups) {
			id := p.boot.GetRaftId()
			if g.isLeader() && g.leadership.stableHeartbeats >= minStableHeartbeats && slices.Contains(g.getVoterSet().GetVoters(), id) && g.isCaughtUp(id) {
				g.transferLeadership(id)
				return
			}
		}
	}
}

func (g *group) transferLeadership(raftID uint64) {
	g.logger.Info("transferring leadership", "site_id", GetSiteID(raftID))
	g.raft.TransferLeader(raftID)
	g.leadership.stableHeartbeats, g.isDirty = 0, true
}
