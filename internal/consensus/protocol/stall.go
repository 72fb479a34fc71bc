package protocol

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A leader applies only what its own log holds, so with a hung disk it would keep its groups and run
// none of their controllers.

// stallTicks is how long a log write may be pending before the replica should not lead.
const stallTicks = 8 * heartbeatTicks

func (r *Replica) isStalled() bool { return r.pendingWriteTicks >= stallTicks }

// GetStallDuration returns for how long all disks of this replica have counted as hung.
func (r *Replica) GetStallDuration() time.Duration {
	return time.Duration(max(r.pendingWriteTicks-stallTicks, 0)) * TickInterval
}

// countWritableMirrors returns the number of disks that peers may count on. The mirror drops a hung disk only while another
// works, and a replica whose disks all hang can neither vote nor acknowledge an entry.
func (r *Replica) countWritableMirrors() uint32 {
	if r.isStalled() {
		return 0
	}
	return r.mirrorCount
}

// tickStall hands each group of a stalled replica to the voter that has synced most of what this
// replica has not. If all disks are slow, there is none, and no election adds to their work.
func (r *Replica) tickStall() {
	if len(r.writes) == 0 {
		return
	}
	r.pendingWriteTicks++
	if !r.isStalled() || r.tickCount%heartbeatTicks != 0 {
		return
	}
	for _, g := range r.groups {
		if !g.isLeader() || g.raft.BasicStatus().LeadTransferee != raft.None {
			continue
		}
		successorID, bestMatch := raft.None, g.getProgress(r.options.RaftID).Match
		for _, id := range g.getVoterSet().GetVoters() {
			match := g.getProgress(id).Match
			if match > bestMatch && g.isCaughtUp(id) && r.getMember(id).quorumRoundTrip != 0 {
				successorID, bestMatch = id, match
			}
		}
		if successorID != raft.None {
			g.transferLeadership(successorID)
		}
	}
}
