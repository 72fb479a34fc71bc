package protocol

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A replica whose disk shows it as the only voter has no other voters to ask, but the disk may
// predate their promotion. So it asks every site in its registry, and leaves the sites that its
// registry lacks the time to report a rollback.
const (
	// rollbackReportTicks covers the longest delays of a peer's reconnection and stream retry.
	rollbackReportTicks = 80
	// maxNewHistoryAge is the age up to which the first start on a new history skips that delay.
	maxNewHistoryAge = time.Minute
)

func (g *group) isSoleVoter(set *pb.RaftVoterSet) bool {
	return len(set.GetOutgoingVoters()) == 0 && slices.Equal(set.GetVoters(), []uint64{g.replica.options.RaftID})
}

// sendAppend sends entries while this replica syncs them, unless it is the sole voter. After a crash, a
// sole voter could neither catch up with its learners nor tell them that they have become voters.
func (g *group) sendAppend(message *raftpb.Message) {
	if g.isSoleVoter(g.getVoterSet()) {
		g.queueResponse(message)
	} else {
		g.sendMessage(message)
	}
}

// canResumeAsSoleVoter reports whether every check of a restarted sole voter's disk has passed.
func (g *group) canResumeAsSoleVoter(set *pb.RaftVoterSet) bool {
	r := g.replica
	isFirstBoot := findBoot(r.options.BootTable, r.siteID) == nil
	isNewHistory := isFirstBoot && time.Duration(r.options.UnixNanos-g.applied.GetTimeNs()).Abs() < maxNewHistoryAge
	if !r.hasDirectory || r.tickCount < rollbackReportTicks && !isNewHistory {
		return false
	}
	for raftID, answer := range g.recovery.answers {
		// Under the founder's set, every entry that was sent is committed. Later sets can follow other leaders.
		hasLaterEntry := comparePositions(getLastKey(answer), g.log.getLastPosition()) > 0
		if answer.GetCommit() > g.log.lastIndex || set.GetIndex() == initialIndex && hasLaterEntry {
			if r.tickCount%(60*pingTicks) == rollbackReportTicks {
				g.logger.Error("the only voter lacks committed entries; run `core backup --allow-stale` at the other site and restore that",
					"site_id", GetSiteID(raftID), "commit_index", answer.GetCommit(), "last_index", answer.GetLastIndex(), "own_last_index", g.log.lastIndex)
			}
			return false
		}
	}
	// The registry of a backup lists sites that may be gone, and none of them has the new history.
	if isFirstBoot && r.getLineage() != toLineage(0) {
		return true
	}
	return !slices.ContainsFunc(r.peers, g.isAnswerMissing)
}

// MustDiscardState reports whether set, which the core of siteID has applied in the access group of
// this history, proves that this replica is a sole voter on an old disk that may have forked.
func (r *Replica) MustDiscardState(siteID uint32, set *pb.RaftVoterSet) bool {
	g := r.groups[0]
	own := g.getVoterSet()
	isInLog := slices.ContainsFunc(g.log.voterSets, func(logged *pb.RaftVoterSet) bool { return logged.GetIndex() > own.GetIndex() })
	if !g.isSoleVoter(own) || isInLog || g.snapshots.installingIndex != 0 || set.GetIndex() <= own.GetIndex() {
		return false
	}
	// The restart rule suffices once it has, or must wait for, an answer with other voters.
	base, _ := g.recovery.answers.getElectorates(own, nil, acceptAnswer)
	return !g.recovery.isActive || r.getPeer(siteID) == nil && base == own
}
