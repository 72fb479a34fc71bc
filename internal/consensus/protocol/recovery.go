package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// defaultReconnectDelay covers the longest backoff of a peer's connection, and a handshake.
	defaultReconnectDelay = 2 * time.Second
	// maxAnswerDelay ends the wait for a site that is heard, but cannot hear this one or write to its disks.
	maxAnswerDelay = 10 * time.Second
)

// recovery implements the restart rule. A restarted replica cannot know that its disk is current,
// so it may have forgotten votes and acknowledgements. Each one that took effect was part of a
// majority, so answers that intersect every majority bound them:
//
//   - it acknowledges nothing before its term is at least termFloor;
//   - it votes only in terms above termFloor, for logs that end at or after logFloor;
//   - it neither campaigns nor answers reads before its own log ends at or after logFloor.
//
// Those that have not taken effect yet never will: the answerers attach the new boot to their own
// votes and acknowledgements, and discardPromises then drops them.
//
// Those bounds hold while the answerers' own disks are current, which is known only of those that have
// finished their own recovery. Before it counts the others, the replica waits for every site that it
// can reach, and both floors cover what any site has committed.
type recovery struct {
	isActive bool
	answers  quorumResponses
	// recoveredAnswers has only those that were sent after the answerer's own recovery.
	recoveredAnswers quorumResponses
	// hasFloors states that the answers have sufficed. The floors then rise only with committed.
	hasFloors bool
	termFloor uint64
	logFloor  position
	// committed is the last entry that any answerer has committed, or a witness has seen committed.
	committed position
	// isBehindWitness states that ReportCommitted has named an entry after the end of the log.
	isBehindWitness bool
	// sufficientAt is when the voters' answers first sufficed, or 0.
	sufficientAt time.Duration
	// hasWaited states that the wait for other sites has ended, so that every answer counts.
	hasWaited bool
}

func (r *recovery) canAcknowledge() bool { return !r.isActive || r.hasFloors }

func (r *recovery) canVote(term uint64, candidate position) bool {
	return r.canAcknowledge() && term > r.termFloor && (!r.isActive || comparePositions(candidate, r.logFloor) >= 0)
}

func (g *group) startRecovery() {
	g.recovery = recovery{
		isActive: true, answers: quorumResponses{}, recoveredAnswers: quorumResponses{},
		termFloor: math.MaxUint64, logFloor: maxPosition,
	}
	g.updateRecoveryFloors()
}

func (g *group) sendRecoveryQuery(p *peer) {
	if g.recovery.isActive {
		query := g.makeQuery(recoveryRound)
		query.VoterSetTerm = g.getVoterSet().GetTerm()
		g.sendQuery(p, query)
	}
}

// sendRecoveryQueries asks again, also those that have answered: an uncommitted entry that raised
// logFloor may have been replaced.
func (g *group) sendRecoveryQueries() {
	for _, p := range g.replica.peers {
		g.sendRecoveryQuery(p)
	}
}

func (g *group) receiveRecoveryAnswer(p *peer, answer *pb.RaftAnswer) {
	if !g.recovery.isActive {
		return
	}
	g.commitVoterSet(answer.GetAppliedVoterSet())
	committed := position{answer.GetCommitTerm(), answer.GetCommit()}
	if answer.GetCommit() == answer.GetLastIndex() {
		committed = getLastKey(answer) // for a core that omits the term
	}
	g.recovery.committed = slices.MaxFunc([]position{g.recovery.committed, committed}, comparePositions)
	g.recovery.answers.addRecoveryAnswer(p.boot.GetRaftId(), answer)
	if answer.GetHasRecovered() {
		g.recovery.recoveredAnswers.addRecoveryAnswer(p.boot.GetRaftId(), answer)
	}
	g.updateRecoveryFloors()
}

// addRecoveryAnswer keeps the lowest term and log position, since every answer since the start is a valid bound.
func (q quorumResponses) addRecoveryAnswer(raftID uint64, answer *pb.RaftAnswer) {
	answer = proto.CloneOf(answer)
	answer.PendingVoterSets = omitJointSets(answer.GetPendingVoterSets())
	if earlier := q[raftID]; earlier != nil {
		answer.Term = min(answer.GetTerm(), earlier.GetTerm())
		if comparePositions(getLastKey(earlier), getLastKey(answer)) < 0 {
			answer.LastTerm, answer.LastIndex = earlier.GetLastTerm(), earlier.GetLastIndex()
		}
	}
	q[raftID] = answer
}

// omitJointSets returns the pending sets that recovery must ask. Each decision of a joint set takes a
// majority of its outgoing voters, whose answers already bound it, unless they are only this replica. Its
// incoming voters may still be learners, with entries that no voter has.
func omitJointSets(pending []*pb.RaftVoterSet) []*pb.RaftVoterSet {
	return slices.DeleteFunc(slices.Clone(pending), func(set *pb.RaftVoterSet) bool { return len(set.GetOutgoingVoters()) > 1 })
}

// recoveryBounds is what a set of answers shows of the decisions that took effect.
type recoveryBounds struct {
	term        uint64
	log         position
	base        *pb.RaftVoterSet
	electorates [][]uint64
}

// findRecoveryBounds returns nil if answers do not suffice.
func (g *group) findRecoveryBounds(answers quorumResponses) *recoveryBounds {
	// getCount is the number of other voters that meet every majority in a voter besides this one.
	getCount := func(voters []uint64) int {
		if len(voters) == 1 && slices.Contains(voters, g.replica.options.RaftID) {
			return 0
		}
		return len(voters) - getMajority(len(voters)) + 1
	}
	// A pending voter set decides nothing before its predecessors have committed it, and it is then in
	// every log that reaches their bound. So only a log that ends at the bound supplies pending sets.
	// Any other would let entries that reached only learners set a floor that no voter can meet.
	var base *pb.RaftVoterSet
	var electorates [][]uint64
	var logBound position
	for {
		var ownPending []*pb.RaftVoterSet
		if g.log.getLastPosition() == logBound {
			ownPending = omitJointSets(g.log.voterSets)
		}
		base, electorates = answers.getElectorates(g.getVoterSet(), ownPending, func(answer *pb.RaftAnswer) bool { return getLastKey(answer) == logBound })
		nextBound, isSufficient := answers.findBound(electorates, getCount, getLastKey)
		if !isSufficient {
			return nil
		}
		if slices.ContainsFunc(electorates, func(voters []uint64) bool { return getCount(voters) == 0 }) {
			// As the only voter, this replica may have committed its whole log.
			nextBound = slices.MaxFunc([]position{nextBound, g.log.getLastPosition()}, comparePositions)
		}
		isFinal := comparePositions(nextBound, logBound) <= 0
		logBound = nextBound
		if isFinal {
			break
		}
	}
	termBound, _ := answers.findBound(electorates, getCount, getTermKey)
	// Decisions of earlier voter sets precede base.
	logBound = slices.MaxFunc([]position{logBound, {base.GetTerm(), base.GetIndex()}}, comparePositions)
	return &recoveryBounds{term: max(termBound.term, base.GetTerm()), log: logBound, base: base, electorates: electorates}
}

func (g *group) updateRecoveryFloors() {
	state := &g.recovery
	if !state.isActive {
		return
	}
	g.isDirty = true
	bounds := g.findRecoveryBounds(state.answers)
	switch {
	case bounds == nil || g.isSoleVoter(bounds.base) && !g.canResumeAsSoleVoter(bounds.base):
		return
	case g.isSoleVoter(bounds.base) || !g.awaitsOtherSites(bounds.electorates):
		state.hasWaited = true
	default:
		if bounds = g.findRecoveryBounds(state.recoveredAnswers); bounds == nil || g.isSoleVoter(bounds.base) {
			return
		}
	}
	state.termFloor = min(state.termFloor, bounds.term)
	state.logFloor = slices.MinFunc([]position{state.logFloor, bounds.log}, comparePositions)
	state.termFloor = max(state.termFloor, state.committed.term)
	state.logFloor = slices.MaxFunc([]position{state.logFloor, state.committed}, comparePositions)
	state.hasFloors = true
	g.raiseTerm(state.termFloor)
}

// awaitsOtherSites reports whether this replica is in one of electorates, and a site that has not
// answered may still do so in time.
func (g *group) awaitsOtherSites(electorates [][]uint64) bool {
	r, state := g.replica, &g.recovery
	if state.hasWaited || !slices.Contains(slices.Concat(electorates...), r.options.RaftID) {
		return false
	}
	state.sufficientAt = cmp.Or(state.sufficientAt, r.now)
	elapsed, delay := r.now-state.sufficientAt, cmp.Or(r.options.ReconnectDelay, defaultReconnectDelay)
	return slices.ContainsFunc(r.peers, func(p *peer) bool {
		return g.isAnswerMissing(p) && (elapsed < delay || p.isActive() && elapsed < maxAnswerDelay)
	})
}

func (g *group) isAnswerMissing(p *peer) bool {
	return !p.hasOtherLineage && g.recovery.answers[p.boot.GetRaftId()] == nil
}

// describeRecovery returns what this replica waits for, or nil.
func (g *group) describeRecovery() *RecoveryStatus {
	if !g.recovery.isActive {
		return nil
	}
	status := &RecoveryStatus{IsBehindWitness: g.recovery.isBehindWitness}
	for _, p := range g.replica.peers {
		answer := g.recovery.answers[p.boot.GetRaftId()]
		if answer.GetCommit() > g.log.lastIndex {
			status.AheadSiteIDs = append(status.AheadSiteIDs, p.siteID)
		} else if !p.hasOtherLineage && (answer == nil || !p.isActive()) {
			status.SilentSiteIDs = append(status.SilentSiteIDs, p.siteID)
		}
	}
	return status
}

// finishRecovery ends the recovery once the log has caught up.
func (g *group) finishRecovery() {
	if state := &g.recovery; state.isActive && state.hasFloors && comparePositions(g.log.getLastPosition(), state.logFloor) >= 0 {
		*state = recovery{termFloor: state.termFloor}
	}
}

// TrustDisk ends the recovery of every group without the answers that it waits for. If the disk
// is in fact old, committed entries can be lost.
func (r *Replica) TrustDisk() (recoveredGroups []uint32) {
	for _, g := range r.groups {
		if g.recovery.isActive {
			g.recovery, g.isDirty = recovery{}, true
			recoveredGroups = append(recoveredGroups, g.id)
		}
	}
	return recoveredGroups
}
