package protocol

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// recoveryRound marks the queries of a restarted replica. Read rounds count from 1.
const recoveryRound = 0

// maxPosition follows every log position.
var maxPosition = position{term: math.MaxUint64}

// quorumResponses holds the answers to one query, by Raft ID. Reads and the restart rule both draw
// conclusions from enough answers to intersect every majority.
type quorumResponses map[uint64]*pb.RaftAnswer

func (g *group) getVoterSet() *pb.RaftVoterSet { return g.applied.GetMembership().GetVoterSet() }

func isVoter(set *pb.RaftVoterSet, raftID uint64) bool {
	return slices.Contains(set.GetVoters(), raftID) || slices.Contains(set.GetOutgoingVoters(), raftID)
}

func getMajority(voterCount int) int { return voterCount/2 + 1 }

func (g *group) sendQuery(p *peer, query *pb.RaftQuery) {
	envelope := g.replica.getOutbox(p, ControlLane, 0)
	envelope.Queries = append(envelope.Queries, query)
}

func (g *group) makeQuery(round uint64) *pb.RaftQuery {
	return &pb.RaftQuery{Group: g.id, Round: round, VoterSetIndex: g.getVoterSet().GetIndex()}
}

func (g *group) receiveQuery(p *peer, query *pb.RaftQuery) {
	r := g.replica
	if query.GetRound() == recoveryRound {
		// A recovering replica answers no reads, so its query may be the only evidence of a promotion.
		g.commitVoterSet(&pb.RaftVoterSet{Index: query.GetVoterSetIndex(), Term: query.GetVoterSetTerm()})
	} else if g.recovery.isActive {
		return
	}
	if query.GetRound() == recoveryRound && r.durableBootTable != r.bootTable {
		// The answer promises to report the asker's boot from now on, also after a crash.
		if !slices.ContainsFunc(p.deferredQueries, func(other *pb.RaftQuery) bool { return other.GetGroup() == g.id }) {
			p.deferredQueries = append(p.deferredQueries, query)
		}
		return
	}
	envelope := r.getDeferrableOutbox(p, ControlLane, 0)
	if !query.GetIsBackground() {
		// The reader will wait for what the index lane holds back.
		p.isControlDue, p.isIndexDue = true, p.isIndexDue || GetLane(g.id) == IndexLane
	} else if set := r.groups[0].getVoterSet(); !isVoter(set, p.boot.GetRaftId()) || !isVoter(set, r.options.RaftID) {
		p.isControlDue = true // no heartbeat will carry it
	}
	envelope.Answers = append(envelope.Answers, g.makeAnswer(query.GetRound(), query.GetVoterSetIndex()))
}

func (r *Replica) answerDeferredQueries() {
	for _, p := range r.peers {
		queries := p.deferredQueries
		p.deferredQueries = nil
		for _, query := range queries {
			r.groups[query.GetGroup()].receiveQuery(p, query)
		}
	}
}

// makeAnswer describes the state as of the last Ready, which covers everything that this replica
// has sent or applied.
func (g *group) makeAnswer(round, knownVoterSetIndex uint64) *pb.RaftAnswer {
	last := g.log.getLastPosition()
	commitTerm, _ := g.log.Term(g.log.commit)
	answer := &pb.RaftAnswer{
		Group: g.id, Round: round, Term: g.log.term, LastTerm: last.term, LastIndex: last.index, Commit: g.log.commit,
		IsLeader: g.role == raft.StateLeader && commitTerm == g.log.term, IsBacklogged: g.replica.tickCount < g.leadership.admission.backloggedUntilTick,
	}
	if round == recoveryRound {
		answer.CommitTerm, answer.HasRecovered = commitTerm, !g.recovery.isActive
	}
	applied := g.getVoterSet()
	if g.snapshots.installingIndex != 0 {
		applied = g.snapshots.installingVoterSet
	}
	if applied.GetIndex() > knownVoterSetIndex {
		answer.AppliedVoterSet = applied
	}
	for _, set := range g.log.voterSets {
		if set.GetIndex() > max(knownVoterSetIndex, applied.GetIndex()) {
			answer.PendingVoterSets = append(answer.PendingVoterSets, set)
		}
	}
	return answer
}

// getElectorates returns the newest voter set that is known to be committed, and every list of
// voters whose majority can have decided something since. A later voter set takes a majority of
// its predecessor to commit, so enough answers from each list reveal the next one. It takes
// pending sets from ownPending, and from the answers that isSource accepts.
func (q quorumResponses) getElectorates(own *pb.RaftVoterSet, ownPending []*pb.RaftVoterSet, isSource func(*pb.RaftAnswer) bool) (base *pb.RaftVoterSet, electorates [][]uint64) {
	base = own
	for _, answer := range q {
		if answer.GetAppliedVoterSet().GetIndex() > base.GetIndex() {
			base = answer.GetAppliedVoterSet()
		}
	}
	if base == nil {
		return nil, nil
	}
	addSet := func(set *pb.RaftVoterSet) {
		electorates = append(electorates, set.GetVoters())
		if len(set.GetOutgoingVoters()) > 0 {
			electorates = append(electorates, set.GetOutgoingVoters())
		}
	}
	addPending := func(sets []*pb.RaftVoterSet) {
		for _, set := range sets {
			if set.GetIndex() > base.GetIndex() {
				addSet(set)
			}
		}
	}
	addSet(base)
	addPending(ownPending)
	for _, answer := range q {
		if isSource(answer) {
			addPending(answer.GetPendingVoterSets())
		}
	}
	return base, electorates
}

// findBound returns the least position that is at least getKey of getCount(voters) answers in each
// electorate, and false if there are too few answers.
func (q quorumResponses) findBound(electorates [][]uint64, getCount func(voters []uint64) int, getKey func(*pb.RaftAnswer) position) (position, bool) {
	var bound position
	for _, voters := range electorates {
		keys := make([]position, 0, 8)
		for _, id := range voters {
			if answer := q[id]; answer != nil {
				keys = append(keys, getKey(answer))
			}
		}
		count := getCount(voters)
		if len(keys) < count {
			return position{}, false
		}
		slices.SortFunc(keys, comparePositions)
		if count > 0 && comparePositions(keys[count-1], bound) > 0 {
			bound = keys[count-1]
		}
	}
	return bound, len(electorates) > 0
}

func acceptAnswer(*pb.RaftAnswer) bool { return true }

func getTermKey(answer *pb.RaftAnswer) position  { return position{term: answer.GetTerm()} }
func getIndexKey(answer *pb.RaftAnswer) position { return position{index: answer.GetLastIndex()} }
func getLastKey(answer *pb.RaftAnswer) position {
	return position{answer.GetLastTerm(), answer.GetLastIndex()}
}
