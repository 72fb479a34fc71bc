package protocol

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// readRetryTicks is the age of a round at which another is started, to all peers.
	readRetryTicks = 6
	// backgroundRetryTicks allows for answers that wait for a heartbeat.
	backgroundRetryTicks = pingTicks
	// readTimeoutTicks outlasts an election, which a read needs if the last entry is uncommitted.
	readTimeoutTicks = 100
	// isolationTicks is the silence of a majority after which reads fail without the full timeout.
	isolationTicks = activeTicks
	// maxConfirmationCount bounds the read indexes that wait for a lagging state to reach them.
	maxConfirmationCount = 256
)

// reads implements linearizable reads in one round trip from any replica. A round asks the voters
// for their positions, and either of two arguments gives an index that covers every entry
// committed before the round started:
//
//   - each such entry is in the log of one member of any majority, so the highest last index of a
//     majority covers it; that index is returned once it is known to be committed;
//   - if no member of a majority is past the term of an answering leader, no later leader had been
//     elected, so that leader's commit index covers it.
type reads struct {
	// lastAwaitedRound is the last round that StartRead returned.
	lastRound, lastAwaitedRound uint64
	rounds                      []*readRound // unfinished, ascending
	// confirmations are finished rounds whose index is not yet applied, ascending.
	confirmations []confirmation
	confirmedAt   time.Duration
	checkpoint    commitCheckpoint
}

type readRound struct {
	number    uint64
	startedAt time.Duration
	ageTicks  int
	answers   quorumResponses
}

type confirmation struct {
	index                 uint64
	startedAt, finishedAt time.Duration
}

// StartRead starts a read of group and returns its round. A ReadResult ends it.
func (r *Replica) StartRead(group uint32) uint64 {
	g := r.groups[group]
	g.reads.lastAwaitedRound = g.reads.lastRound + 1
	g.startReadRound(g.getVoterSet())
	return g.reads.lastRound
}

// isAwaited reports whether a caller waits for an unfinished round.
func (r *reads) isAwaited() bool {
	return len(r.rounds) > 0 && r.rounds[0].number <= r.lastAwaitedRound
}

// startReadRound queries the voters of set, or all peers if set is nil.
func (g *group) startReadRound(set *pb.RaftVoterSet) {
	r := g.replica
	g.reads.lastRound++
	round := &readRound{number: g.reads.lastRound, startedAt: r.now, answers: quorumResponses{}}
	g.reads.rounds, g.isDirty = append(g.reads.rounds, round), true
	query := g.makeQuery(round.number)
	query.IsBackground = !g.reads.isAwaited() && g.reads.confirmedAt != 0
	for _, p := range r.peers {
		id := p.boot.GetRaftId()
		if set == nil || isVoter(set, id) || slices.ContainsFunc(g.log.voterSets, func(later *pb.RaftVoterSet) bool {
			return later.GetIndex() > set.GetIndex() && isVoter(later, id)
		}) {
			g.sendQuery(p, query)
		}
	}
}

func (g *group) receiveReadAnswer(p *peer, answer *pb.RaftAnswer) {
	g.recordSourceAnswer(p, answer)
	g.checkLeaderAnswer(p, answer)
	g.commitVoterSet(answer.GetAppliedVoterSet())
	if len(g.reads.rounds) == 0 {
		return
	}
	if offset := answer.GetRound() - g.reads.rounds[0].number; offset < uint64(len(g.reads.rounds)) {
		g.reads.rounds[offset].answers[p.boot.GetRaftId()] = answer
		g.isDirty = true
	}
}

// evaluateReads finishes the newest round that can finish, and with it all earlier ones.
func (g *group) evaluateReads() {
	if g.conflict != (Conflict{}) {
		return // The voters' indexes are not those of this log.
	}
	ownID := g.replica.options.RaftID
	for i, round := range slices.Backward(g.reads.rounds) {
		if own := round.answers[ownID]; !g.recovery.isActive && (own == nil || g.isLeader() && !own.GetIsLeader()) {
			round.answers[ownID] = g.makeAnswer(round.number, g.getVoterSet().GetIndex())
		}
		if index, found := g.findReadIndex(round.answers); found {
			g.finishReads(i+1, ReadResult{Index: index})
			g.pulling.readIndex = index
			g.recordConfirmation(confirmation{index, round.startedAt, g.replica.now})
			return
		}
	}
}

func (g *group) findReadIndex(answers quorumResponses) (uint64, bool) {
	getCount := func(voters []uint64) int { return getMajority(len(voters)) }
	base, electorates := answers.getElectorates(g.getVoterSet(), nil, acceptAnswer)
	indexBound, isSufficient := answers.findBound(electorates, getCount, getIndexKey)
	if !isSufficient {
		return 0, false
	}
	termBound, _ := answers.findBound(electorates, getCount, getTermKey)
	index, knownCommit := indexBound.index, g.log.commit
	for _, answer := range answers {
		knownCommit = max(knownCommit, answer.GetCommit())
		if answer.GetIsLeader() && answer.GetTerm() >= termBound.term {
			index = min(index, answer.GetCommit())
		}
	}
	// Entries that earlier voter sets committed precede base.
	return max(index, base.GetIndex()), index <= knownCommit
}

// finishReads ends the oldest count rounds with result.
func (g *group) finishReads(count int, result ReadResult) {
	result.Group, result.Round = g.id, g.reads.rounds[count-1].number
	g.replica.effects.Reads = append(g.replica.effects.Reads, result)
	g.reads.rounds = slices.Delete(g.reads.rounds, 0, count)
}

// tickReads retries and expires rounds. On a ping tick it starts one that measures staleness.
func (g *group) tickReads(isPingTick bool) {
	if isPingTick {
		g.reads.checkpoint = commitCheckpoint{g.reads.lastRound + 1, g.log.term, g.log.commit}
	}
	rounds, expiredCount := g.reads.rounds, 0
	for i, round := range rounds {
		round.ageTicks++
		if round.ageTicks >= readTimeoutTicks || round.ageTicks >= readRetryTicks && g.isIsolated() {
			expiredCount = i + 1
		}
	}
	if expiredCount > 0 {
		g.finishReads(expiredCount, ReadResult{Err: errcode.New(errcode.Unavailable, "no majority of the voters of metadata group %d answers", g.id)})
	}
	retryTicks, isUrgent := backgroundRetryTicks, g.reads.isAwaited() || g.reads.confirmedAt == 0
	if isUrgent {
		retryTicks = readRetryTicks
	}
	// The age of the oldest round counts, because a stream of new reads asks only the known voters.
	if rounds = g.reads.rounds; len(rounds) > 0 && rounds[0].ageTicks%retryTicks == 0 {
		g.startReadRound(nil)
	} else if len(rounds) == 0 && (isPingTick || isUrgent) {
		g.startReadRound(g.getVoterSet())
	}
}

// isIsolated reports whether most peers and most voters have been silent for isolationTicks.
func (g *group) isIsolated() bool {
	r, heardCount, heardVoterCount := g.replica, 1, 0
	if isVoter(g.getVoterSet(), r.options.RaftID) {
		heardVoterCount++
	}
	for _, p := range r.peers {
		if p.silentTicks < isolationTicks {
			heardCount++
			if isVoter(g.getVoterSet(), p.boot.GetRaftId()) {
				heardVoterCount++
			}
		}
	}
	return r.tickCount >= isolationTicks && heardCount < getMajority(len(r.peers)+1) && heardVoterCount < getMajority(len(g.getVoterSet().GetVoters()))
}

func (g *group) recordConfirmation(finished confirmation) {
	waiting := g.reads.confirmations
	// A later confirmation with no higher index supersedes; a full list gives up its newest.
	for len(waiting) == maxConfirmationCount || len(waiting) > 0 && waiting[len(waiting)-1].index >= finished.index {
		finished.finishedAt, waiting = waiting[len(waiting)-1].finishedAt, waiting[:len(waiting)-1]
	}
	g.reads.confirmations = append(waiting, finished)
	g.advanceConfirmation()
}

func (g *group) advanceConfirmation() {
	count := 0
	for ; count < len(g.reads.confirmations) && g.reads.confirmations[count].index <= g.applied.GetIndex(); count++ {
		g.reads.confirmedAt = g.reads.confirmations[count].startedAt
	}
	g.reads.confirmations = slices.Delete(g.reads.confirmations, 0, count)
}
