package raftstore

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// replayBatchBytes bounds the log entries that ReadAfterLog decodes at a time.
const replayBatchBytes = 16 << 20

// GetLogEnd returns only the term and index of the last entry of log, which may be nil.
func GetLogEnd(log *pb.RaftLogState) *pb.RaftAppliedState {
	end := &pb.RaftAppliedState{Index: log.GetLastIndex()}
	for _, start := range log.GetTermStarts() {
		end.Term = start.Term
	}
	return end
}

// ReadAfterLog calls visit with the state that group would have after its log entries up to lastIndex, and changes
// nothing. The group must apply no entry meanwhile, and visit must not close the view.
func (s *Store) ReadAfterLog(group uint32, machine kv.ApplyFunc, lastIndex uint64, visit func(*View) error) error {
	state, err := getMessage[pb.RaftAppliedState](s.getState(group), makePrefix(group, kindApplied))
	if err != nil {
		return err
	}
	batch := s.getState(group).NewIndexedBatch()
	defer batch.Close()
	spaces, closeIterators := newSpaces(batch, group)
	defer closeIterators()
	applier := protocol.NewApplier(machine, state)
	for state != nil && state.GetIndex() < lastIndex {
		entries, err := s.scanEntries(group, state.GetIndex()+1, lastIndex+1, replayBatchBytes)
		if err != nil {
			return err
		}
		if state, _, err = applier.Apply(spaces, entries); err != nil {
			return err
		}
	}
	return visit(&View{spaceReader: spaceReader{batch, makePrefix(group, kindMachine)}, State: state, group: group})
}
