package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// entryOverheadBytes approximates the memory of an entry beyond its data.
	entryOverheadBytes = 128
	// A leader caches applied entries for followers that lag by a window. So does a source of learners.
	leaderCacheBytes   = 2 * maxInflightBytes
	followerCacheBytes = 256 << 10
)

// position is the term and index of a log entry.
type position struct{ term, index uint64 }

func comparePositions(a, b position) int {
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.index, b.index))
}

func getEntrySize(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

// raftLog implements raft.Storage. It reflects every Ready at once, before the write is durable,
// which is safe because raft reads from it only the entries that it knows to be durable.
// Its fields are those of pb.RaftLogState; the slices are never modified in place.
type raftLog struct {
	group                                *group
	term, vote, commit                   uint64
	compactedIndex, lastIndex, sizeBytes uint64
	termStarts                           []*pb.RaftTermStart
	voterSets                            []*pb.RaftVoterSet

	cache      []*raftpb.Entry // a suffix of the log
	cacheBytes int
	// recentBytes have been appended since the last heartbeat tick.
	recentBytes int
}

// loadState adopts the stored log. The applied state is ahead of it after a crash between the two
// writes that install a snapshot.
func (l *raftLog) loadState(stored StoredGroup) error {
	state, applied := stored.Log, position{stored.Applied.GetTerm(), stored.Applied.GetIndex()}
	l.term, l.vote, l.commit = state.GetTerm(), state.GetVote(), max(state.GetCommit(), applied.index)
	l.compactedIndex, l.lastIndex, l.sizeBytes = state.GetCompactedIndex(), state.GetLastIndex(), state.GetSizeBytes()
	l.termStarts, l.voterSets = state.GetTermStarts(), state.GetVoterSets()
	if applied.index < l.compactedIndex {
		return fmt.Errorf("the state is at index %d but the log starts after index %d", applied.index, l.compactedIndex)
	}
	if term, err := l.Term(applied.index); err != nil || term != applied.term {
		l.resetToSnapshot(applied)
	}
	if l.term < applied.term {
		l.term, l.vote = applied.term, raft.None
	}
	return nil
}

func (l *raftLog) encodeState() *pb.RaftLogState {
	return &pb.RaftLogState{
		Term: l.term, Vote: l.vote, Commit: l.commit, CompactedIndex: l.compactedIndex, LastIndex: l.lastIndex,
		TermStarts: l.termStarts, VoterSets: l.voterSets, SizeBytes: l.sizeBytes,
	}
}

func (l *raftLog) getLastPosition() position {
	term, _ := l.Term(l.lastIndex)
	return position{term, l.lastIndex}
}

// resetToSnapshot empties the log, which then continues after snapshot.
func (l *raftLog) resetToSnapshot(snapshot position) {
	l.compactedIndex, l.lastIndex, l.commit, l.sizeBytes = snapshot.index, snapshot.index, snapshot.index, 0
	l.termStarts = []*pb.RaftTermStart{{Index: snapshot.index, Term: snapshot.term}}
	l.voterSets, l.cache, l.cacheBytes = nil, nil, 0
}

// appendEntries replaces the log from the index of the first of entries.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	if first := entries[0].GetIndex(); first <= l.lastIndex {
		l.termStarts = slices.DeleteFunc(slices.Clone(l.termStarts), func(start *pb.RaftTermStart) bool { return start.GetIndex() >= first })
		l.voterSets = slices.DeleteFunc(slices.Clone(l.voterSets), func(set *pb.RaftVoterSet) bool { return set.GetIndex() >= first })
		for len(l.cache) > 0 && l.cache[len(l.cache)-1].GetIndex() >= first {
			l.cacheBytes -= getEntrySize(l.cache[len(l.cache)-1])
			l.cache = l.cache[:len(l.cache)-1]
		}
	}
	for _, entry := range entries {
		if count := len(l.termStarts); count == 0 || l.termStarts[count-1].GetTerm() != entry.GetTerm() {
			l.termStarts = append(slices.Clip(l.termStarts), &pb.RaftTermStart{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			// An entry that does not decode stops the replica when it is applied.
			if _, membership, err := decodeMembershipChange(entry); err == nil && membership.GetVoterSet().GetIndex() == entry.GetIndex() {
				l.voterSets = append(slices.Clip(l.voterSets), membership.GetVoterSet())
			}
		}
		l.cache = append(l.cache, entry)
		l.cacheBytes += getEntrySize(entry)
		l.sizeBytes += uint64(getEntrySize(entry))
		l.recentBytes += getEntrySize(entry)
		l.lastIndex = entry.GetIndex()
	}
}

// getCachedEntries returns the cached entries after previousIndex.
func (l *raftLog) getCachedEntries(previousIndex uint64) []*raftpb.Entry {
	return l.cache[len(l.cache)-min(len(l.cache), int(l.lastIndex-previousIndex)):]
}

// getUncommittedBytes returns the size of the cached entries after the commit index.
func (l *raftLog) getUncommittedBytes() (sizeBytes int) {
	for _, entry := range l.getCachedEntries(l.commit) {
		sizeBytes += getEntrySize(entry)
	}
	return sizeBytes
}

// evictEntries bounds the cache. Entries that wait to be applied get the leader's bound. Evicting
// an entry that is not durable is safe, since raft keeps its own reference until it is.
func (l *raftLog) evictEntries() {
	for len(l.cache) > 0 {
		limit := leaderCacheBytes
		if !l.group.isLeader() && len(l.group.feeds) == 0 && l.cache[0].GetIndex() <= l.group.applied.GetIndex() {
			limit = followerCacheBytes
		}
		if l.cacheBytes <= min(limit, int(l.group.replica.options.RetainedLogBytes)) {
			return
		}
		l.cacheBytes -= getEntrySize(l.cache[0])
		l.cache[0] = nil
		l.cache = l.cache[1:]
	}
}

// compactEntries removes the entries up to index, which is in (compactedIndex, lastIndex].
func (l *raftLog) compactEntries(index uint64) {
	term, _ := l.Term(index)
	l.sizeBytes = l.sizeBytes / (l.lastIndex - l.compactedIndex) * (l.lastIndex - index)
	l.compactedIndex = index
	later := slices.DeleteFunc(slices.Clone(l.termStarts), func(start *pb.RaftTermStart) bool { return start.GetIndex() <= index })
	l.termStarts = slices.Insert(later, 0, &pb.RaftTermStart{Index: index, Term: term})
	l.voterSets = slices.DeleteFunc(slices.Clone(l.voterSets), func(set *pb.RaftVoterSet) bool { return set.GetIndex() <= index })
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, toConfState(l.group.applied.GetMembership()), nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.compactedIndex {
		return nil, raft.ErrCompacted
	}
	if high > l.lastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	firstCached := l.lastIndex + 1 - uint64(len(l.cache))
	if low < firstCached {
		return l.group.replica.options.Log.ReadEntries(l.group.id, low, min(high, firstCached), maxBytes)
	}
	entries, sizeBytes := l.cache[low-firstCached:high-firstCached], uint64(0)
	for i, entry := range entries {
		if sizeBytes += uint64(getEntrySize(entry)); i > 0 && sizeBytes > maxBytes {
			return slices.Clone(entries[:i]), nil
		}
	}
	return slices.Clone(entries), nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index < l.compactedIndex {
		return 0, raft.ErrCompacted
	}
	if index > l.lastIndex {
		return 0, raft.ErrUnavailable
	}
	for _, start := range slices.Backward(l.termStarts) {
		if start.GetIndex() <= index {
			return start.GetTerm(), nil
		}
	}
	return 0, nil
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.lastIndex, nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.compactedIndex + 1, nil }

// Snapshot implements raft.Storage. It returns only a position: the sender streams the state that
// it finds when it starts, which is at least as new.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) { return toSnapshot(l.group.applied), nil }

func toSnapshot(state *pb.RaftAppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(state.GetIndex()), Term: new(state.GetTerm()), ConfState: toConfState(state.GetMembership()),
	}}
}

func toConfState(membership *pb.RaftMembership) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: membership.GetVoterSet().GetVoters(), VotersOutgoing: membership.GetVoterSet().GetOutgoingVoters(),
		Learners: membership.GetLearners(), LearnersNext: membership.GetNextLearners(), AutoLeave: new(false),
	}
}
