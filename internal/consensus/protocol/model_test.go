package protocol_test

import (
	"cmp"
	"flag"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// This file checks every interleaving of an abstract Raft group under the restart rule of
// recovery.go. There are two terms and one entry, which the leader of term 1 appends. Voter 0
// restarts once from any earlier state of its disk. A message, once sent, can be used at any later
// time or never. Two leaders in a term violate safety; so does a leader of term 2 that lacks a
// committed entry. Either takes two candidates, of which one may be voter 0, so three suffice.

var modelVoterCount = flag.Int("model-voter-count", 3, "largest group that the restart rule's model explores; 4 takes 20 s and 2 GB")

const (
	maxModelVoterCount = 5
	candidateCount     = 3
	lastTerm           = 2
	restarted          = 0 // the voter whose disk goes back
)

// restartRule selects the parts of the rule that are in force.
type restartRule struct {
	missingAnswerCount                                                                   int
	skipsTermRaise, skipsTermFloor, skipsLogFloor, keepsOldPromises, omitsBootInPromises bool
}

// promise is a set of the forms in which a vote or acknowledgement was sent.
type promise uint8

const (
	beforeRestart promise = 1 << iota // its sender did not know of the new boot
	afterRestart
)

type modelVoter struct {
	term, vote uint8 // vote is a candidate plus 1, or 0
	hasEntry   bool
	// isActive states that the voter is the candidate or leader of its term.
	isActive bool
	// hasAnswered states that it knows the new boot, and told it answerTerm and answerHasEntry.
	hasAnswered, answerHasEntry bool
	answerTerm                  uint8
	votes                       [lastTerm][candidateCount]promise
	acknowledgement             promise
}

type modelState struct {
	voters [maxModelVoterCount]modelVoter
	// requests has bit 0 for a vote request without the entry and bit 1 for one with it.
	requests                                  [lastTerm][candidateCount]uint8
	leaders                                   [lastTerm]uint8 // a candidate plus 1, or 0
	isCommitted, hasIncompleteLeader, isSplit bool
	hasRestarted, hasFloors, isEntryRequired  bool
	termFloor                                 uint8
}

type model struct {
	restartRule
	voterCount int
	visit      func(modelState)
}

func toBit(condition bool) uint8 {
	if condition {
		return 1
	}
	return 0
}

func (s *modelState) isRecovering(voter int) bool { return voter == restarted && s.hasRestarted }

func (m *model) makePromise(s *modelState, voter int) promise {
	if s.isRecovering(voter) || s.voters[voter].hasAnswered && !m.omitsBootInPromises {
		return afterRestart
	}
	return beforeRestart
}

// hasMajority reports whether counter can count a majority. It counts a promise of the old boot
// only together with promises that do not reveal the new one.
func (m *model) hasMajority(s *modelState, counter int, getPromise func(*modelVoter) promise) bool {
	anyCount, unawareCount := 1, 1
	for voter := range m.voterCount {
		if sent := getPromise(&s.voters[voter]); voter != counter {
			anyCount += int(toBit(sent&afterRestart != 0 || sent != 0 && (voter != restarted || m.keepsOldPromises)))
			unawareCount += int(toBit(sent&beforeRestart != 0))
		}
	}
	return anyCount > m.voterCount/2 || unawareCount > m.voterCount/2 && !s.voters[counter].hasAnswered
}

func (m *model) mayVote(s *modelState, voter int, term uint8, candidateHasEntry bool) bool {
	return !s.isRecovering(voter) || s.hasFloors && (term > s.termFloor || m.skipsTermFloor) && (candidateHasEntry || !s.isEntryRequired || m.skipsLogFloor)
}

func (m *model) visitElections(s modelState, candidate int, term uint8) {
	own := s.voters[candidate]
	if term > own.term && m.mayVote(&s, candidate, term, own.hasEntry) {
		next := s
		next.voters[candidate].term, next.voters[candidate].vote, next.voters[candidate].isActive = term, uint8(candidate+1), true
		next.requests[term-1][candidate] |= 1 << toBit(own.hasEntry)
		m.visit(next)
	}
	for voter := range m.voterCount {
		for _, hasEntry := range []bool{false, true} {
			v := s.voters[voter]
			isFree := term > v.term || term == v.term && (v.vote == 0 || v.vote == uint8(candidate+1))
			if voter != candidate && s.requests[term-1][candidate]>>toBit(hasEntry)&1 == 1 && isFree && (hasEntry || !v.hasEntry) && m.mayVote(&s, voter, term, hasEntry) {
				next := s
				next.voters[voter].term, next.voters[voter].vote, next.voters[voter].isActive = term, uint8(candidate+1), false
				next.voters[voter].votes[term-1][candidate] |= m.makePromise(&s, voter)
				m.visit(next)
			}
		}
	}
	isLeader := s.leaders[term-1] == uint8(candidate+1)
	if own.isActive && own.term == term && !isLeader && m.hasMajority(&s, candidate, func(v *modelVoter) promise { return v.votes[term-1][candidate] }) {
		next := s
		next.isSplit, next.leaders[term-1] = s.leaders[term-1] != 0, uint8(candidate+1)
		next.voters[candidate].hasEntry = own.hasEntry || term == 1
		next.hasIncompleteLeader = s.hasIncompleteLeader || !next.voters[candidate].hasEntry
		m.visit(next)
	}
}

func (m *model) visitReplication(s modelState) {
	leader := int(s.leaders[0]) - 1
	if leader < 0 {
		return
	}
	for voter := range m.voterCount {
		if voter != leader && s.voters[voter].term <= 1 && (!s.isRecovering(voter) || s.hasFloors) {
			next := s
			next.voters[voter].term, next.voters[voter].hasEntry, next.voters[voter].isActive = 1, true, false
			next.voters[voter].acknowledgement |= m.makePromise(&s, voter)
			m.visit(next)
		}
	}
	if leader < m.voterCount && s.voters[leader].isActive && s.voters[leader].term == 1 && m.hasMajority(&s, leader, func(v *modelVoter) promise { return v.acknowledgement }) {
		s.isCommitted = true
		m.visit(s)
	}
}

// visitRestarts loses any suffix of the restarted voter's history, and more.
func (m *model) visitRestarts(s modelState) {
	old := s.voters[restarted]
	s.hasRestarted, s.voters[restarted].isActive = true, false
	for term := range lastTerm {
		// The new boot ignores votes for the old one, also later ones, and counts as another leader.
		s.requests[term][restarted] = 0
		for voter := range m.voterCount {
			s.voters[voter].votes[term][restarted] = 0
		}
		if s.leaders[term] == restarted+1 {
			s.leaders[term] = maxModelVoterCount + 1
		}
	}
	for term := range old.term + 1 {
		for choice := range 4 {
			v := &s.voters[restarted]
			v.term, v.vote, v.hasEntry = term, old.vote*toBit(choice&1 == 1 && term == old.term), old.hasEntry && choice&2 == 2 && term > 0
			m.visit(s)
		}
	}
}

func (m *model) visitRecovery(s modelState) {
	answered := 0
	for voter := 1; voter < m.voterCount; voter++ {
		if v := s.voters[voter]; v.hasAnswered {
			answered |= 1 << voter
		} else {
			next := s
			next.voters[voter].hasAnswered, next.voters[voter].answerTerm, next.voters[voter].answerHasEntry = true, v.term, v.hasEntry
			m.visit(next)
		}
	}
	// The two floors may come from different sets of answers. Each is the least that some set gives.
	requiredCount := m.voterCount - m.voterCount/2 - m.missingAnswerCount
	if bits.OnesCount(uint(answered)) < requiredCount {
		return
	}
	countAnswers := func(condition func(modelVoter) bool) (count int) {
		for _, v := range s.voters {
			count += int(toBit(v.hasAnswered && condition(v)))
		}
		return count
	}
	s.hasFloors, s.termFloor = true, 0
	s.isEntryRequired = countAnswers(func(v modelVoter) bool { return !v.answerHasEntry }) < requiredCount
	for countAnswers(func(v modelVoter) bool { return v.answerTerm <= s.termFloor }) < requiredCount {
		s.termFloor++
	}
	if v := &s.voters[restarted]; v.term < s.termFloor && !m.skipsTermRaise {
		v.term, v.vote, v.isActive = s.termFloor, 0, false
	}
	m.visit(s)
}

// exploreModel returns the number of states visited, how many of them show the restarted voter
// helping to elect a leader after a commit, and the first unsafe one.
func exploreModel(voterCount int, rule restartRule) (stateCount, recoveredCount int, violation *modelState) {
	seen, stack := map[modelState]struct{}{{}: {}}, []modelState{{}}
	m := &model{restartRule: rule, voterCount: voterCount, visit: func(s modelState) {
		// Voters that never campaign are interchangeable, so they are kept in a fixed order.
		sortInterchangeable(s.voters[candidateCount:voterCount])
		if _, found := seen[s]; !found {
			seen[s], stack = struct{}{}, append(stack, s)
		}
	}}
	for len(stack) > 0 {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if s.isSplit || s.isCommitted && s.hasIncompleteLeader {
			return len(seen), recoveredCount, &s
		}
		if leader := s.leaders[1]; s.isCommitted && leader != 0 && leader <= candidateCount && s.voters[restarted].votes[1][leader-1]&afterRestart != 0 {
			recoveredCount++
		}
		for candidate := range candidateCount {
			for term := uint8(1); term <= lastTerm; term++ {
				m.visitElections(s, candidate, term)
			}
		}
		m.visitReplication(s)
		if s.hasRestarted {
			m.visitRecovery(s)
		} else {
			m.visitRestarts(s)
		}
	}
	return len(seen), recoveredCount, nil
}

func sortInterchangeable(voters []modelVoter) {
	encode := func(v modelVoter) uint64 {
		code := uint64(v.term)<<8 | uint64(v.vote)<<5 | uint64(toBit(v.hasEntry))<<4 | uint64(toBit(v.hasAnswered))<<3 | uint64(toBit(v.answerHasEntry))<<2 | uint64(v.answerTerm)
		for _, votes := range v.votes {
			for _, vote := range votes {
				code = code<<2 | uint64(vote)
			}
		}
		return code<<2 | uint64(v.acknowledgement)
	}
	slices.SortFunc(voters, func(a, b modelVoter) int { return cmp.Compare(encode(a), encode(b)) })
}

func TestRestartRuleIsSafeInEveryInterleaving(t *testing.T) {
	t.Parallel()
	for voterCount := candidateCount; voterCount <= *modelVoterCount; voterCount++ {
		stateCount, recoveredCount, violation := exploreModel(voterCount, restartRule{})
		require.Nil(t, violation)
		require.NotZero(t, recoveredCount)
		t.Logf("%d voters: %d states", voterCount, stateCount)
	}
}

func TestEveryPartOfTheRestartRuleIsNecessary(t *testing.T) {
	t.Parallel()
	rules := map[int][]restartRule{
		3: {{missingAnswerCount: 1}, {skipsTermRaise: true}, {skipsTermFloor: true}, {skipsLogFloor: true}},
		// With three voters, every other voter answers and so knows the new boot.
		4: {{keepsOldPromises: true}, {omitsBootInPromises: true}},
	}
	for voterCount := candidateCount; voterCount <= *modelVoterCount; voterCount++ {
		for _, rule := range rules[voterCount] {
			_, _, violation := exploreModel(voterCount, rule)
			require.NotNil(t, violation, "%+v", rule)
		}
	}
}
