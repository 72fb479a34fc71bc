package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// The replica times elections itself and ticks raft only on a leader. Raft's own timeouts are
// drawn from crypto/rand and reach twice the base; these are seeded, and staggered by rank so that
// the first candidate starts early and usually alone.
const (
	// leaderTimeoutTicks is the silence after which a voter accepts candidates: four heartbeats.
	leaderTimeoutTicks  = 4 * heartbeatTicks
	learnerTimeoutTicks = 5 * pingTicks
	// rankDelayTicks separates candidates by more than a one-way delay plus a tick.
	rankDelayTicks = 3
	// campaignRetryTicks covers a round trip of 150 ms and a slow fsync.
	campaignRetryTicks = 10
	maxCampaignBackoff = 4

	unscheduled = -1
)

type election struct {
	silentTicks int // since the last message of the leader
	// campaignDelay is the number of ticks until this replica campaigns, or unscheduled.
	campaignDelay int
	// failedCount is the number of terms in which it was a candidate since it last had a leader.
	failedCount int
	// hasPostponed states that a pre-vote has postponed its campaign since it last had a leader.
	hasPostponed bool
	lastLeaderID uint64
}

func (g *group) recordLeaderContact(term uint64) {
	if term >= g.log.term {
		g.election.silentTicks = 0
	}
}

func (g *group) tickElection() {
	e, isOwnVoter := &g.election, isVoter(g.getVoterSet(), g.replica.options.RaftID)
	if g.isLeader() {
		return
	}
	e.silentTicks++
	if g.leaderID != raft.None {
		if e.silentTicks >= learnerTimeoutTicks || isOwnVoter && e.silentTicks >= leaderTimeoutTicks {
			g.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
		}
		return
	}
	// Raft refuses to campaign before it has applied every committed membership change.
	if !isOwnVoter || g.recovery.isActive || g.snapshots.installingIndex != 0 || g.replica.isStalled() {
		return
	}
	if e.campaignDelay == unscheduled {
		e.campaignDelay = g.getRank() * rankDelayTicks
	}
	if e.campaignDelay > 0 {
		e.campaignDelay--
		return
	}
	e.campaignDelay = g.drawRetryDelay()
	if len(g.getVoterSet().GetVoters()) == 1 && g.role == raft.StateFollower {
		e.campaignDelay = 0
	}
	g.isDirty = true
	_ = g.raft.Campaign() // a refusal is retried after campaignDelay
}

func (g *group) drawRetryDelay() int {
	delay := campaignRetryTicks * min(max(g.election.failedCount, 1), maxCampaignBackoff)
	return delay + g.replica.options.Random.IntN(delay/2)
}

// getRank returns this replica's turn among the active voters. The order differs between groups,
// so that the groups of a failed leader go to different successors.
func (g *group) getRank() int {
	r := g.replica
	candidates := slices.DeleteFunc(slices.Clone(g.getVoterSet().GetVoters()), func(id uint64) bool {
		return id != r.options.RaftID && (id == g.election.lastLeaderID || !r.isMemberActive(id) || r.getMember(id).silentTicks > 3*heartbeatTicks)
	})
	index := slices.Index(candidates, r.options.RaftID)
	if index < 0 {
		return len(candidates) // an outgoing voter
	}
	return (index + int(g.id)) % len(candidates)
}

// scheduleCampaign updates the timers after a change of role, leader or term.
func (g *group) scheduleCampaign() {
	if g.leaderID != raft.None {
		g.election = election{campaignDelay: unscheduled, lastLeaderID: g.leaderID}
	} else if g.role == raft.StateCandidate {
		g.election.failedCount++
		g.election.campaignDelay = g.drawRetryDelay()
	} else if g.role == raft.StateFollower && g.log.vote != raft.None && g.log.term > g.log.getLastPosition().term {
		g.election.campaignDelay = max(g.election.campaignDelay, g.drawRetryDelay())
	}
}

// postponeCampaign gives a candidate that this replica supports the time to win. Pre-votes do so
// only once, so that a candidate that cannot win does not block the others.
func (g *group) postponeCampaign(response *raftpb.Message) {
	e := &g.election
	if response.GetReject() || g.leaderID != raft.None || response.GetType() == raftpb.MsgPreVoteResp && e.hasPostponed {
		return
	}
	e.hasPostponed = true
	e.campaignDelay = max(e.campaignDelay, g.drawRetryDelay())
}

// raiseTerm makes the replica a follower in term unless its term is at least that.
func (g *group) raiseTerm(term uint64) {
	if term > g.raft.BasicStatus().GetTerm() {
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	}
}

// commitVoterSet commits the log up to a voter set that a peer has applied, if this replica holds
// that entry and has no leader to tell it. New voters otherwise never learn that they must campaign.
func (g *group) commitVoterSet(set *pb.RaftVoterSet) {
	if set.GetIndex() <= g.log.commit || g.snapshots.installingIndex != 0 {
		return
	}
	status := g.raft.BasicStatus()
	if term, err := g.log.Term(set.GetIndex()); err != nil || term != set.GetTerm() || status.Lead != raft.None || status.RaftState != raft.StateFollower {
		return
	}
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.LocalAppendThread), Term: new(status.GetTerm()), Commit: new(set.GetIndex())})
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// restartTerm makes a leader or candidate forget all votes and acknowledgements, and campaign at
// once, without a pre-vote.
func (g *group) restartTerm(reason string) {
	g.logger.Info("starting a new term", "reason", reason)
	g.raiseTerm(g.raft.BasicStatus().GetTerm() + 1)
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
}
