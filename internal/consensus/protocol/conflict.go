package protocol

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Conflict states that a site led a group without an entry that this replica has committed, which takes
// several voters on old disks. The replica then keeps its log: it takes no entries or snapshots until
// a leader has all its committed entries. The zero value means that there is no conflict.
type Conflict struct {
	SiteID uint32
	// Index is the replica's commit index.
	Index uint64
}

// contradictsCommitted reports whether a log with entry cannot contain this replica's committed entries.
func (l *raftLog) contradictsCommitted(entry position) bool {
	if entry.index > l.commit {
		commitTerm, _ := l.Term(l.commit)
		return entry.term < commitTerm
	}
	term, _ := l.Term(max(entry.index, l.compactedIndex))
	return entry.term > term || entry.term < term && entry.index >= l.compactedIndex
}

func (g *group) recordConflict(siteID uint32) {
	if g.conflict == (Conflict{}) {
		g.logger.Error("the leader lacks a committed entry; keeping the log",
			"site_id", siteID, "commit_index", g.log.commit)
		g.conflict, g.isDirty = Conflict{SiteID: siteID, Index: g.log.commit}, true
	}
}

// checkAppend updates the conflict from a leader's message, and reports whether raft may process it.
func (g *group) checkAppend(p *peer, message *raftpb.Message) bool {
	if message.GetTerm() < g.raft.BasicStatus().GetTerm() {
		return true // Raft answers with its term.
	}
	// A second leader of the same term has other entries at the same positions.
	if commitTerm, _ := g.log.Term(g.log.commit); g.conflict != (Conflict{}) && message.GetTerm() == commitTerm {
		return false
	}
	entries, last := message.GetEntries(), position{message.GetLogTerm(), message.GetIndex()}
	for ; !g.log.contradictsCommitted(last); entries = entries[1:] {
		if len(entries) == 0 || last.index >= g.log.commit {
			if last.index == g.log.commit && g.conflict != (Conflict{}) {
				g.conflict, g.isDirty = Conflict{}, true
			}
			return true
		}
		last = position{entries[0].GetTerm(), entries[0].GetIndex()}
	}
	g.recordConflict(p.siteID)
	return false
}

// maxTermStartCount bounds pb.RaftAppliedState.TermStarts, which each applied batch writes, to about 400 bytes.
const maxTermStartCount = 32

// recordTermStart adds entry, which follows state, to the term starts if it is the first of its term.
func recordTermStart(state *pb.RaftAppliedState, entry *raftpb.Entry) {
	if starts := state.TermStarts; entry.GetTerm() != state.Term {
		starts = slices.Clip(starts[max(0, len(starts)+1-maxTermStartCount):])
		state.TermStarts = append(starts, &pb.RaftTermStart{Index: entry.GetIndex(), Term: entry.GetTerm()})
	}
}

// contradictsState reports whether the log that has led to state cannot contain this replica's committed entries.
func (l *raftLog) contradictsState(state *pb.RaftAppliedState) bool {
	if l.contradictsCommitted(position{state.GetTerm(), state.GetIndex()}) {
		return true
	}
	commonIndex := min(l.commit, state.GetIndex())
	for _, start := range slices.Backward(state.GetTermStarts()) {
		if start.Index <= commonIndex {
			return l.contradictsCommitted(position{start.Term, commonIndex})
		}
	}
	return false
}

// checkSnapshot is checkAppend for a snapshot.
func (g *group) checkSnapshot(header *pb.RaftSnapshotHeader) bool {
	if g.log.contradictsState(header.GetState()) {
		g.recordConflict(GetSiteID(header.GetSender().GetRaftId()))
	}
	return g.conflict == Conflict{}
}

// commitCheckpoint is the replica's term and commit index before it started a read round.
type commitCheckpoint struct{ round, term, commitIndex uint64 }

// checkLeaderAnswer finds a leader that was elected in a term that an earlier leader already had, so
// that its entries have the same terms as those that it lacks.
func (g *group) checkLeaderAnswer(p *peer, answer *pb.RaftAnswer) {
	known := g.reads.checkpoint
	isLater := answer.GetRound() >= known.round && answer.GetTerm() >= known.term
	if answer.GetIsLeader() && isLater && answer.GetLastIndex() < known.commitIndex {
		g.recordConflict(p.siteID)
	}
}
