package recovery

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// The log of a deposed leader can end with entries that never committed. Their indexes then pass those of commands
// that a later leader has committed, and that this log lacks.

// maxUncommittedEntryCount exceeds the length of any such suffix, and is far below the gap between two histories.
const maxUncommittedEntryCount = 1 << 30

// getComparableIndex returns index, the last one of a log of group that ends with term, or the index before the first
// entry of a later term that a witness knows, if that is lower.
func getComparableIndex(witnesses []*witness, group raftgroup.ID, index, term uint64) uint64 {
	for _, w := range witnesses {
		if otherIndex, otherTerm := w.getCommittedEntry(group); isLaterTerm(otherIndex, otherTerm, index, term) {
			index = min(index, otherIndex-1)
		}
	}
	return index
}

// isLaterTerm reports whether two known entries are of one history, and the first has the later term.
func isLaterTerm(index, term, earlierIndex, earlierTerm uint64) bool {
	return earlierTerm != 0 && term > earlierTerm && index != 0 && raftgroup.IsSameHistory(index, earlierIndex)
}

// getCommittedEntry returns the last entry of group that w knows to be committed, or zeros.
func (w *witness) getCommittedEntry(group raftgroup.ID) (index, term uint64) {
	if w.replica != nil && w.replica.resetPath == "" {
		return w.replica.extracts[group].Index, w.replica.extracts[group].Term
	}
	return w.committedIndexes[group], w.committedTerms[group]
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
		if group == raftgroup.Access {
			r.resetAccessTerm = state.GetTerm()
		}
	}
}

// getSharedIndex returns an index up to which the source's access log equals the one that has otherIndex in otherTerm.
// No witness knows where a later term began, so the result then precedes the source's whole history.
func (r *restoration) getSharedIndex(otherIndex, otherTerm uint64) uint64 {
	index := r.backupIndexes[raftgroup.Access]
	if isLaterTerm(otherIndex, otherTerm, index, r.resetAccessTerm) {
		return index - min(index, maxUncommittedEntryCount)
	}
	return index
}

// getLowestSharedIndex returns the minimum of getSharedIndex over all witnesses.
func (r *restoration) getLowestSharedIndex() uint64 {
	index := r.backupIndexes[raftgroup.Access]
	for _, w := range r.witnesses {
		index = min(index, r.getSharedIndex(w.getCommittedEntry(raftgroup.Access)))
	}
	return index
}

// isSuperseded reports whether a running core has every committed access entry of source, which may be nil. The
// other entries of source may have the project versions of committed ones.
func (r *restoration) isSuperseded(source *replica) bool {
	return source != nil && source.resetPath != "" && slices.ContainsFunc(r.witnesses, func(w *witness) bool {
		index, term := w.getCommittedEntry(raftgroup.Access)
		extract := source.extracts[raftgroup.Access]
		return w.replica != nil && isLaterTerm(index, term, extract.Index, extract.Term)
	})
}

// checkUncommittedChanges reports whether a running core shows that source, the unadapted access state, has changes
// that can hide committed ones. It refuses those without --allow-unknown-restrictions.
func (r *restoration) checkUncommittedChanges(source kv.Reader) (hasChange bool, err error) {
	for _, w := range r.witnesses {
		index, term := w.getCommittedEntry(raftgroup.Access)
		if w.replica == nil || !isLaterTerm(index, term, r.backupIndexes[raftgroup.Access], r.resetAccessTerm) {
			continue
		}
		hasChange, err = sharing.HasUncommittedChange(source, w.replica.extracts[raftgroup.Access])
		if err == nil && hasChange && !r.options.allowsUnknownRestrictions {
			err = errcode.New(errcode.Conflict, "the replica was not restored: it has changes that never committed, which "+
				"can hide later removals and transfers; restore the running core of %s instead ('fedstore core backup "+
				"--allow-stale' copies it), or pass --allow-data-loss --allow-unknown-restrictions", w.site)
		}
		break
	}
	return hasChange, err
}
