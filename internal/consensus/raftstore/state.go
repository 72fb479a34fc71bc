package raftstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// GetReader returns a reader of the live key space of group's state machine.
func (s *Store) GetReader(group uint32) kv.Reader {
	return &spaceReader{s.getState(group), makePrefix(group, kindMachine)}
}

// UpdateState runs update in a transaction on group, and commits its writes with the state that it
// returns. They are durable only after FlushState.
func (s *Store) UpdateState(group uint32, update func(protocol.Spaces) (*pb.RaftAppliedState, error)) error {
	batch := s.getState(group).NewIndexedBatch()
	defer batch.Close()
	spaces, closeIterators := newSpaces(batch, group)
	state, err := update(spaces)
	closeIterators()
	if err == nil {
		err = s.RaiseFormatVersion(protocol.GetVersion(state))
	}
	if err == nil {
		err = setMessage(batch, makePrefix(group, kindApplied), state)
	}
	if err == nil {
		err = s.getReadCache(group).runWrite(batch, func() error { return batch.Commit(pebble.NoSync) })
	}
	if err != nil {
		return fmt.Errorf("update the state of group %d: %w", group, err)
	}
	return nil
}

// FlushState makes every finished UpdateState of group durable.
func (s *Store) FlushState(group uint32) error { return s.getState(group).Flush() }

// View is the state of one group at one log index. It implements kv.Reader for the state machine's
// key space.
type View struct {
	spaceReader
	// State is nil if the group has no state yet.
	State    *pb.RaftAppliedState
	group    uint32
	snapshot *pebble.Snapshot
}

// OpenView returns the current state of group. The caller must close it.
func (s *Store) OpenView(group uint32) (*View, error) {
	snapshot := s.getState(group).NewSnapshot()
	state, err := getMessage[pb.RaftAppliedState](snapshot, makePrefix(group, kindApplied))
	if err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return &View{spaceReader: spaceReader{snapshot, makePrefix(group, kindMachine)}, State: state, group: group, snapshot: snapshot}, nil
}

// Close releases the view.
func (v *View) Close() error { return v.snapshot.Close() }
