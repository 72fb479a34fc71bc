package protocol

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/fedstore/fedstore/internal/base/version"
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
	// A voter leads at most maxLedPercent of the groups, or minLedLimit, if there are enough voters.
	maxLedPercent, minLedLimit = 30, 3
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

// findMajorityRoundTrip returns the round trip within which this replica reaches a majority of the access group's
// voters, or 0 if it reaches none.
func (r *Replica) findMajorityRoundTrip(getRoundTrip func(*peer) time.Duration) time.Duration {
	voters := r.groups[0].getVoterSet().GetVoters()
	roundTrips := make([]time.Duration, 0, 8)
	for _, id := range voters {
		if p := r.getMember(id); id == r.options.RaftID {
			roundTrips = append(roundTrips, time.Microsecond)
		} else if p.isActive() && p.roundTrip > 0 {
			roundTrips = append(roundTrips, getRoundTrip(p))
		}
	}
	if len(roundTrips) < getMajority(len(voters)) {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[getMajority(len(voters))-1]
}

// measureQuorumRoundTrip returns the value by which leaders are placed, or 0 if this replica should not lead. It
// omits the time in queues, which moves between sites faster than leaders could follow.
func (r *Replica) measureQuorumRoundTrip() time.Duration {
	if !slices.Contains(r.targetVoters, r.siteID) || slices.ContainsFunc(r.groups, func(g *group) bool { return g.recovery.isActive }) {
		return 0
	}
	if r.isStalled() || r.lacksAccessLeader() {
		return 0
	}
	roundTrip := r.findMajorityRoundTrip(func(p *peer) time.Duration { return p.delay.getBase() })
	if roundTrip != 0 && (r.isUnfitToLead() || r.isCongested()) {
		return lowBandwidthPenalty + roundTrip
	}
	return roundTrip
}

func (r *Replica) isUnfitToLead() bool { return r.isLowBandwidth || r.isDiverged || r.isClockWrong() }

// getLedLimit returns the most groups that one of voterCount voters may lead after a handover by this replica.
// A release before version.V5 has no limit, and would return each group that it is given because of one.
func (r *Replica) getLedLimit(voterCount int) int {
	limit := max((len(r.groups)*maxLedPercent+99)/100, minLedLimit)
	if r.federationVersion < version.V5 || r.isUnfitToLead() || voterCount*limit < len(r.groups) {
		return len(r.groups)
	}
	return limit
}

// balanceLeaders hands at most one group to a well-connected voter: one that leads at least two
// groups fewer, or any if this replica is poorly connected. The gap between the two thresholds on
// the round trip keeps groups from moving back. No voter gets more than the limit, and a replica
// that exceeds the limit, or is congested, also considers poorly connected voters.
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
	isPoorlyConnected, limit := r.quorumRoundTrip > 2*best+2*roundTripMargin, r.getLedLimit(len(candidates)+1)
	// getExcessRoundTrip is 0 for a well-connected voter.
	getExcessRoundTrip := func(p *peer) time.Duration { return max(p.quorumRoundTrip-(best*3/2+roundTripMargin), 0) }
	getLedCount := func(p *peer) int { return ledCounts[p.boot.GetRaftId()] }
	candidates = slices.DeleteFunc(candidates, func(p *peer) bool {
		switch {
		case getLedCount(p) >= limit:
			return true
		case getExcessRoundTrip(p) > 0:
			return p.quorumRoundTrip >= lowBandwidthPenalty || ownCount <= limit && !r.isCongested()
		default:
			return !isPoorlyConnected && getLedCount(p)+2 > ownCount
		}
	})
	// Random ties keep leaders that decide at the same time from choosing the same voter.
	r.options.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(getExcessRoundTrip(a), getExcessRoundTrip(b)), getLedCount(a)-getLedCount(b))
	})
	// Every command waits for access and durability, so those go to, or stay at, the better-connected voter.
	groups := slices.Clone(r.groups)
	if !isPoorlyConnected || r.isCongested() {
		slices.Reverse(groups)
	}
	// A shard that is not ready for its handover soon will be, as while a federation forms.
	if !isPoorlyConnected && slices.ContainsFunc(groups, func(g *group) bool { return g.isLeader() && GetLane(g.id) == IndexLane }) {
		groups = slices.DeleteFunc(groups, func(g *group) bool { return GetLane(g.id) != IndexLane })
	}
	for _, p := range candidates {
		for _, g := range groups {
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
