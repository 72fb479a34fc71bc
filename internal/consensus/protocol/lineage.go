package protocol

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A restore from a backup starts a new history. Its terms lie above those of every earlier one, and
// their upper bits name it. Replicas of different histories ignore each other, so that a restore at
// one site cannot overwrite what the others still hold.
const lineageShift = 32

const (
	// historyIndexCount exceeds the indexes, stripe IDs and key epochs that one history uses.
	historyIndexCount = 1 << 40
	// The first index of a history, without its lower bits, is the upper half of its terms.
	lineageIndexShift = 20
	// MaxKnownIndex leaves room for another history whose lineage has 32 bits. Each restore adds less than
	// 2^41, so it permits 2,000 of them, and every index stays exact in JSON.
	MaxKnownIndex = 1<<(32+lineageIndexShift) - 2*historyIndexCount
)

func toLineage(term uint64) uint64 { return 1 + term>>lineageShift }

// IsSameLineage reports whether no restore separates two terms.
func IsSameLineage(term, otherTerm uint64) bool { return toLineage(term) == toLineage(otherTerm) }

// IsSuperseded reports whether one of otherTerms, those of entries at other nodes, shows that a later leader has
// followed that of lastTerm. A log that ends in lastTerm may then have entries that never committed.
func IsSuperseded(lastTerm uint64, otherTerms []uint64) bool {
	return slices.ContainsFunc(otherTerms, func(term uint64) bool { return term > lastTerm && IsSameLineage(term, lastTerm) })
}

// getLineage returns the history that this replica belongs to, or 0 while it has no state.
func (r *Replica) getLineage() uint64 {
	for _, g := range r.groups {
		if g.log.lastIndex != 0 {
			return toLineage(g.log.getLastPosition().term)
		}
	}
	return 0
}

func (r *Replica) sharesLineage(p *peer, lineage uint64) bool {
	own := r.getLineage()
	isOther := own != 0 && lineage != 0 && own != lineage
	if isOther && !p.hasOtherLineage {
		r.options.Logger.Error("ignoring a core because only one of us follows the last `core restore`; the site with the older history must run `core reset`",
			"site_id", p.siteID, "is_own_history_older", own < lineage)
	}
	p.hasOtherLineage, p.hasLaterLineage = isOther, isOther && own < lineage
	return !isOther
}

// ChooseFirstIndex returns the first index of a history that follows the one with knownIndex, which is at
// most MaxKnownIndex. random separates two restores that know nothing of each other.
func ChooseFirstIndex(knownIndex, random uint64) uint64 {
	return knownIndex + historyIndexCount + random%historyIndexCount
}

// MakeRestoredState returns the first state of a new history that continues backup at firstIndex and
// time now, with raftID as the only voter.
func MakeRestoredState(backup *pb.RaftAppliedState, raftID, firstIndex uint64, now time.Time) *pb.RaftAppliedState {
	state := proto.CloneOf(backup)
	state.Index, state.Term = firstIndex, firstIndex>>lineageIndexShift<<lineageShift
	state.TimeNs, state.Sessions, state.TermStarts = max(backup.GetTimeNs(), now.UnixNano()), nil, nil
	state.Membership = &pb.RaftMembership{VoterSet: &pb.RaftVoterSet{Index: state.GetIndex(), Term: state.GetTerm(), Voters: []uint64{raftID}}}
	return state
}
