package consensus

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// incrementChunkBytes bounds the entries of one chunk, unless it has only one.
const incrementChunkBytes = 1 << 20

// SendIncrement is SendSnapshots with the log entries since an earlier backup of this node instead of the pairs. baseStates are
// those of that backup, by group. It fails if the log no longer has all those entries.
func (b *Backup) SendIncrement(baseStates []*pb.RaftAppliedState, send func(*pb.RaftSnapshotChunk) error) error {
	for group, view := range b.views {
		state := view.State
		header := &pb.RaftSnapshotHeader{
			Group: raftgroup.ID(group), FormatVersion: protocol.GetVersion(state), State: state, BaseState: baseStates[group],
		}
		if err := send(&pb.RaftSnapshotChunk{Header: header}); err != nil {
			return err
		}
		if err := b.sendEntries(header, send); err != nil {
			return fmt.Errorf("back up the log of group %d from index %d: %w", group, header.BaseState.Index+1, err)
		}
		if err := send(&pb.RaftSnapshotChunk{IsLast: true}); err != nil {
			return err
		}
	}
	return nil
}

// sendEntries sends those that lead from the base state of header to its state.
func (b *Backup) sendEntries(header *pb.RaftSnapshotHeader, send func(*pb.RaftSnapshotChunk) error) error {
	base, last := header.BaseState, header.State
	if last.Index < base.Index || !protocol.IsSameLineage(last.Term, base.Term) {
		return fmt.Errorf("the state at index %d and term %d does not continue it", last.Index, last.Term)
	}
	if last.Index == base.Index {
		return nil
	}
	// Beside a newly installed snapshot, the log may have entries that never committed. The term of the last one tells.
	if entries, err := b.store.ReadEntries(header.Group, last.Index, last.Index+1, 0); err != nil {
		return err
	} else if term := entries[0].GetTerm(); term != last.Term {
		return fmt.Errorf("entry %d has term %d, expected %d", last.Index, term, last.Term)
	}
	for index := base.Index + 1; index <= last.Index; {
		entries, err := b.store.ReadEntries(header.Group, index, last.Index+1, incrementChunkBytes)
		if err != nil {
			return err
		}
		chunk := &pb.RaftSnapshotChunk{}
		for _, entry := range entries {
			chunk.Entries = append(chunk.Entries, protocol.EncodeEntry(entry))
		}
		if err := send(chunk); err != nil {
			return err
		}
		index += uint64(len(entries))
	}
	return nil
}

// replayIncrement applies the entries of receive to the installed pairs of header, whose stored position stays restored.
func (r *restoration) replayIncrement(
	header *pb.RaftSnapshotHeader, restored *pb.RaftAppliedState, receive func() (*pb.RaftSnapshotChunk, error),
) error {
	state, expected := header.BaseState, header.State
	applier := protocol.NewApplier(r.machines[header.Group], state)
	for {
		chunk, err := receive()
		if errors.Is(err, io.EOF) {
			return errcode.New(errcode.Invalid, "the entries of group %d ended before their last chunk", header.Group)
		} else if err != nil {
			return err
		} else if chunk.IsLast {
			break
		}
		// One entry of a few bytes can change thousands of keys, so each has its own transaction.
		for _, encoded := range chunk.Entries {
			entries := []*raftpb.Entry{protocol.DecodeEntry(state.Index+1, encoded)}
			err := r.store.UpdateState(header.Group, func(spaces protocol.Spaces) (_ *pb.RaftAppliedState, err error) {
				state, _, err = applier.Apply(spaces, entries)
				return restored, err
			})
			if err != nil {
				return err
			}
		}
	}
	if state.Index != expected.Index || state.RunningHash != expected.RunningHash {
		return errcode.New(errcode.Corrupt, "the entries of group %d lead to index %d and running hash %x, expected %d and %x",
			header.Group, state.Index, state.RunningHash, expected.Index, expected.RunningHash)
	}
	return nil
}
