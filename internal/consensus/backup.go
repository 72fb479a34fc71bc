package consensus

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

// BackUp calls send with a snapshot of each group, in order. It opens them all first, in that order,
// so that the shards hold whatever the access group refers to and this node has applied.
func (n *Node) BackUp(send func(*pb.RaftSnapshotChunk) error) error {
	return n.backUpGroups(n.groups, send)
}

// BackUpGroup is BackUp for one group.
func (n *Node) BackUpGroup(id raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
	return n.backUpGroups(n.groups[id:id+1], send)
}

func (n *Node) backUpGroups(groups []*groupState, send func(*pb.RaftSnapshotChunk) error) error {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	var views []*raftstore.View
	for _, g := range groups {
		if n.isStopped() {
			return errStopped
		}
		view, err := n.store.OpenView(g.id)
		if err != nil {
			return err
		}
		defer view.Close()
		views = append(views, view)
		if view.State == nil {
			return errcode.New(errcode.Unavailable, "site %q has not received metadata group %d yet", n.config.Site, g.id)
		}
		// The secret would let a reader of the backup call ReportVoterSet. Restore draws a new one.
		view.State.HistorySecret = nil
	}
	for i, view := range views {
		if err := streamView(view, &pb.RaftSnapshotHeader{Group: groups[i].id}, send); err != nil {
			return err
		}
	}
	return nil
}

// ListAppliedStates returns what the headers of BackUp would have, and an empty state for each group that this node
// has not received.
func (n *Node) ListAppliedStates() (states []*pb.RaftAppliedState, _ error) {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	if n.isStopped() {
		return nil, errStopped
	}
	for _, g := range n.groups {
		stored, err := n.store.LoadGroup(g.id)
		if err != nil {
			return nil, err
		}
		state := cmp.Or(stored.Applied, &pb.RaftAppliedState{})
		state.HistorySecret = nil
		states = append(states, state)
	}
	return states, nil
}

// HashState returns the SHA-256 of the whole local state of group, and its index. Replicas at the
// same index must have the same digest.
func (n *Node) HashState(ctx context.Context, group raftgroup.ID) (digest []byte, index uint64, err error) {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	if n.isStopped() {
		return nil, 0, errStopped
	}
	view, err := n.store.OpenView(group)
	if err != nil {
		return nil, 0, err
	}
	defer view.Close()
	hash := sha256.New()
	err = view.ScanChunks(func(pairs []byte) error {
		hash.Write(pairs)
		return ctx.Err()
	})
	return hash.Sum(nil), view.State.GetIndex(), err
}
