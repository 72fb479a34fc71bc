package recovery

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// The log of a deposed leader can end with entries that never committed. Their indexes then pass those of commands
// that a later leader has committed, and that this log lacks.

// getComparableIndex returns index, the last one of a log of group that ends with term, or the index before the first
// entry of a later term that a witness knows, if that is lower.
func getComparableIndex(witnesses []*witness, group raftgroup.ID, index, term uint64) uint64 {
	limitIndex := func(otherIndex, otherTerm uint64) {
		if term != 0 && otherTerm > term && otherIndex != 0 && raftgroup.IsSameHistory(index, otherIndex) {
			index = min(index, otherIndex-1)
		}
	}
	for _, w := range witnesses {
		limitIndex(w.committedIndexes[group], w.committedTerms[group])
		if w.replica != nil && w.replica.resetPath == "" {
			limitIndex(w.replica.extracts[group].Index, w.replica.extracts[group].Term)
		}
	}
	return index
}

// discountSupersededEntries gives the extracts of each reset replica their comparable indexes. Those of a running
// core have only committed entries.
func discountSupersededEntries(witnesses []*witness) {
	for _, w := range witnesses {
		if w.replica == nil || w.replica.resetPath == "" {
			continue
		}
		for group, extract := range w.replica.extracts {
			extract.Index = getComparableIndex(witnesses, raftgroup.ID(group), extract.Index, extract.Term)
		}
	}
}

func (r *restoration) setBackupIndex(group raftgroup.ID, state *pb.RaftAppliedState) {
	r.backupIndexes[group] = state.GetIndex()
	if r.isResetReplica {
		r.backupIndexes[group] = getComparableIndex(r.witnesses, group, state.GetIndex(), state.GetTerm())
	}
}
