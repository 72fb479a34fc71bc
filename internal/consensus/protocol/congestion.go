package protocol

import "go.etcd.io/raft/v3"

// A site need not declare its link. A leader on a low-bandwidth one commits a rescan slowly, and every other
// command of the shard waits behind it. A follower on one falls behind, and so do the groups that it
// leads and the learners that pull from it. Both then act as if they had declared a low-bandwidth link.
const (
	// congestedHeartbeats is how long commits must lag appends by more than caughtUpHeartbeats.
	congestedHeartbeats = 2
	// A replica counts as low-bandwidth for these times after the last sign. A follower may only be catching up.
	leaderCongestionTicks   = 600 * pingTicks
	followerCongestionTicks = 60 * pingTicks
	// maxBacklogHeartbeats bounds the time in which a successor receives the backlog.
	maxBacklogHeartbeats = 40
	// minBulkBytes is the size of entries per heartbeat, 4 Mbit/s, from which a link may fall behind.
	minBulkBytes = 128 << 10
)

func (r *Replica) isCongested() bool { return r.tickCount < r.congestedUntilTick }

func (g *group) markCongested(durationTicks uint64) {
	r := g.replica
	if !r.isCongested() {
		g.logger.Info("index entries are more than 1 s late; leaving leadership and learners to other voters")
	}
	r.congestedUntilTick = max(r.congestedUntilTick, r.tickCount+durationTicks)
}

// detectCongestion runs at each heartbeat of a leader, before recentCommits is updated.
func (g *group) detectCongestion() {
	state := &g.leadership
	slot := state.heartbeatCount % caughtUpHeartbeats
	isLate := g.log.commit < state.recentLastIndexes[slot]
	state.recentLastIndexes[slot] = g.log.lastIndex
	// A leader without a majority commits nothing, and one with a slow disk has a small backlog.
	isCommitting := g.log.commit > state.recentCommits[slot]
	state.lateHeartbeats++
	if GetLane(g.id) != IndexLane || !isLate || !isCommitting || g.log.getUncommittedBytes() < 4*minBulkBytes {
		state.lateHeartbeats = 0
	}
	if state.lateHeartbeats >= congestedHeartbeats {
		g.markCongested(leaderCongestionTicks)
	}
}

// tickRaft ticks a leader, and aborts a transfer that has held commands back for too long. The time
// that a congested leader spends sending its backlog does not count.
func (g *group) tickRaft() {
	r, state, successorID := g.replica, &g.leadership, g.raft.BasicStatus().LeadTransferee
	g.raft.Tick()
	switch {
	case successorID == raft.None || g.raft.BasicStatus().RaftState != raft.StateLeader:
		state.backlogHeartbeats = 0
	case r.isCongested() && r.isMemberActive(successorID) && g.getProgress(successorID).Match < g.log.lastIndex && state.backlogHeartbeats < maxBacklogHeartbeats:
		state.backlogHeartbeats++
		g.raft.TransferLeader(successorID) // raft aborts it after quorumCheckHeartbeats
	case state.stableHeartbeats >= transferTimeoutHeartbeats+state.backlogHeartbeats:
		g.raft.TransferLeader(r.options.RaftID) // aborts the transfer
		state.stableHeartbeats = 0
	}
}

// measureLagUnderLoad starts a read at each heartbeat while a rescan arrives, so that a replica that
// falls behind forwards its lookups without waiting for the read of the next ping tick.
func (g *group) measureLagUnderLoad() {
	isBulk := g.log.recentBytes >= minBulkBytes && GetLane(g.id) == IndexLane && !g.isLeader()
	g.averageAppendedBytes += (g.log.recentBytes - g.averageAppendedBytes) / caughtUpHeartbeats
	g.log.recentBytes = 0
	if !isBulk {
		return
	}
	if !g.reads.isAwaited() {
		g.replica.StartRead(g.id)
	}
	if g.pulling.laggingPings > 0 && g.averageAppendedBytes >= minBulkBytes && isVoter(g.getVoterSet(), g.replica.options.RaftID) {
		g.markCongested(followerCongestionTicks)
	}
}
