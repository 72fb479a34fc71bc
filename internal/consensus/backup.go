package consensus

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

// Backup has a view of every group, at the positions of one backup.
type Backup struct {
	// Groups is indexed by raftgroup.ID.
	Groups []SourceGroup
	store  *raftstore.Store
	views  []*raftstore.View
}

// ReadBackup calls visit with a view of each group. It opens that of the access group first, and the others once
// awaitShards, which gets that view, has returned.
func (n *Node) ReadBackup(awaitShards func(access kv.Reader) error, visit func(*Backup) error) error {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	backup := &Backup{store: n.store}
	for _, g := range n.groups {
		view, err := n.openBackupView(g.id)
		if err != nil {
			return err
		}
		defer view.Close()
		backup.views, backup.Groups = append(backup.views, view), append(backup.Groups, SourceGroup{view, view.State})
		if g.id == raftgroup.Access {
			if err := awaitShards(view); err != nil {
				return err
			}
		}
	}
	return visit(backup)
}

// SendSnapshots calls send with a snapshot of each group, in order.
func (b *Backup) SendSnapshots(send func(*pb.RaftSnapshotChunk) error) error {
	for group, view := range b.views {
		if err := streamView(view, &pb.RaftSnapshotHeader{Group: raftgroup.ID(group)}, send); err != nil {
			return err
		}
	}
	return nil
}

// BackUp is Backup.SendSnapshots for the local state as it is, whose shards may lag behind the access group.
func (n *Node) BackUp(send func(*pb.RaftSnapshotChunk) error) error {
	return n.ReadBackup(func(kv.Reader) error { return nil }, func(backup *Backup) error { return backup.SendSnapshots(send) })
}

// openBackupView requires storeMutex.
func (n *Node) openBackupView(group raftgroup.ID) (*raftstore.View, error) {
	if n.isStopped() {
		return nil, errStopped
	}
	view, err := n.store.OpenView(group)
	if err != nil {
		return nil, err
	}
	if view.State == nil {
		return nil, errors.Join(errcode.New(errcode.Unavailable, "site %q has not received metadata group %d yet", n.config.Site, group), view.Close())
	}
	// The secret would let a reader of the backup call ReportVoterSet. Restore draws a new one.
	view.State.HistorySecret = nil
	return view, nil
}

// readGroupView calls visit with the applied state of group, or with that after its whole log. The group applies no
// entry during the latter, which is meant for a federation without a majority.
func (n *Node) readGroupView(group raftgroup.ID, includesLog bool, visit func(*raftstore.View) error) error {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	view, err := n.openBackupView(group)
	if err != nil {
		return err
	}
	defer view.Close()
	if !includesLog {
		return visit(view)
	}
	n.groups[group].applyMutex.Lock()
	defer n.groups[group].applyMutex.Unlock()
	stored, err := n.store.LoadGroup(group)
	if err != nil {
		return err
	}
	return n.store.ReadAfterLog(group, n.config.PlainMachines[group], stored.Log.GetLastIndex(), func(view *raftstore.View) error {
		view.State.HistorySecret = nil
		return visit(view)
	})
}

// BackUpGroup is BackUp for one group. With includesLog, it has the entries that are not known to be committed too.
func (n *Node) BackUpGroup(group raftgroup.ID, includesLog bool, send func(*pb.RaftSnapshotChunk) error) error {
	return n.readGroupView(group, includesLog, func(view *raftstore.View) error {
		return streamView(view, &pb.RaftSnapshotHeader{Group: group}, send)
	})
}

// ReadWholeLog calls visit with the state that BackUpGroup sends with includesLog.
func (n *Node) ReadWholeLog(group raftgroup.ID, visit func(kv.Reader, *pb.RaftAppliedState) error) error {
	return n.readGroupView(group, true, func(view *raftstore.View) error { return visit(view, view.State) })
}

// ListGroupPositions returns what the headers of BackUp would have, and the term and index at which each log ends.
// Both are empty for a group that this node has not received.
func (n *Node) ListGroupPositions() (states, logEnds []*pb.RaftAppliedState, _ error) {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	if n.isStopped() {
		return nil, nil, errStopped
	}
	for _, g := range n.groups {
		stored, err := n.store.LoadGroup(g.id)
		if err != nil {
			return nil, nil, err
		}
		state := cmp.Or(stored.Applied, &pb.RaftAppliedState{})
		state.HistorySecret = nil
		states, logEnds = append(states, state), append(logEnds, raftstore.GetLogEnd(stored.Log))
	}
	return states, logEnds, nil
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
