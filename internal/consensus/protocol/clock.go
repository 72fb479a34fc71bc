package protocol

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// TickInterval is the unit of all timeouts. They count ticks, and a process that was descheduled
// skips the ticks that it missed, so that the pause does not expire its peers' timeouts.
const TickInterval = 50 * time.Millisecond

// Each period is a multiple of the one before, so that an idle core does all its work in few wake-ups.
const (
	heartbeatTicks   = 5                  // between voters
	pingTicks        = 4 * heartbeatTicks // between a voter and a learner; also the period of maintenance
	learnerPingTicks = 2 * pingTicks      // between learners
)

// AdvanceTime sets the clocks and runs the ticks that are due. The caller invokes it before each
// batch of other calls, and at Effects.WakeAt. monotonic must be positive and never decrease.
func (r *Replica) AdvanceTime(monotonic time.Duration, unixNanos int64) {
	r.now, r.unixNanos = monotonic, unixNanos
	for ; r.nextTickAt <= min(r.now, r.wakeAt); r.nextTickAt += TickInterval {
		r.runTick()
	}
	if r.nextTickAt <= r.now {
		r.nextTickAt = r.now + TickInterval
	}
}

func (r *Replica) runTick() {
	r.tickCount++
	isHeartbeatTick, isPingTick := r.tickCount%heartbeatTicks == 0, r.tickCount%pingTicks == 0
	for _, p := range r.peers {
		r.tickPeer(p)
	}
	for _, g := range r.groups {
		g.tickElection()
		g.tickProposals()
		g.tickReads(isPingTick)
		if isHeartbeatTick {
			g.measureLagUnderLoad()
			g.tickLeader()
			g.sendRecoveryQueries()
			g.updateRecoveryFloors()
		}
		if isPingTick {
			g.maintainLog()
			g.maintainPulls()
		}
	}
	r.tickStall()
	if isHeartbeatTick {
		r.quorumRoundTrip = r.measureQuorumRoundTrip()
	}
	if r.tickCount%(2*heartbeatTicks) == 0 {
		r.balanceLeaders()
	}
}

// getIdleTickCount returns how many of the next ticks may run late, together with the one after them.
func (r *Replica) getIdleTickCount() uint64 {
	period, hasDeferredAppend := uint64(pingTicks), false
	for _, g := range r.groups {
		isOwnVoter := isVoter(g.getVoterSet(), r.options.RaftID)
		hasDeferredAppend = hasDeferredAppend || len(g.proposals.unappended) > 0
		if len(g.proposals.unappended) > 0 && !g.isAppendDeferred() || isOwnVoter && (g.leaderID == raft.None || g.election.silentTicks+heartbeatTicks >= leaderTimeoutTicks) {
			return 0
		}
		if isOwnVoter || g.recovery.isActive || len(g.proposals.pending) > 0 || g.reads.isAwaited() || g.reads.confirmedAt == 0 {
			period = heartbeatTicks
		}
	}
	idleCount := period - 1 - r.tickCount%period
	if hasDeferredAppend {
		idleCount = min(idleCount, smallAppendTicks-1-r.tickCount%smallAppendTicks)
	}
	if slices.ContainsFunc(r.peers, func(p *peer) bool { return p.outboxes[IndexLane].Envelope != nil }) {
		return min(idleCount, deferralTicks-1-r.tickCount%deferralTicks)
	}
	return idleCount
}
