package consensus

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

// BackUp calls send with a snapshot of each group, in order. It opens them all first, in that order,
// so that the shards hold whatever the access group refers to and this node has applied.
func (n *Node) BackUp(send func(*pb.RaftSnapshotChunk) error) error {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	var views []*raftstore.View
	for _, g := range n.groups {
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
	for group, view := range views {
		if err := streamView(view, &pb.RaftSnapshotHeader{Group: raftgroup.ID(group)}, send); err != nil {
			return err
		}
	}
	return nil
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

// RestoreFunc adapts the state of group, backed up at backupIndex, to the history that starts with entry.
type RestoreFunc func(group raftgroup.ID, tx kv.Writer, entry kv.LogEntry, backupIndex uint64) error

// Restore fills empty directories from the chunks of BackUp, and starts a new history with this site
// as its only voter. Its indexes lie above those of the backup's history, and of the one that has
// knownIndex. Replicas of other histories ignore it until they are reset; empty ones join it. After an error,
// the directories are empty again.
func Restore(config Config, knownIndex uint64, receive func() (*pb.RaftSnapshotChunk, error), adapt RestoreFunc) error {
	now := time.Now()
	var firstIndex uint64
	var wereEmpty bool
	var restoredVersion uint32
	err := createStore(config, func(store *raftstore.Store, group raftgroup.ID, raftID uint64) error {
		wereEmpty = true
		first, err := receive()
		if err != nil {
			return err
		}
		header := first.GetHeader()
		if header.GetFormatVersion() > version.Supported || header.GetGroup() != group || header.GetState() == nil {
			return errcode.New(errcode.Invalid, "the backup has group %d in format %d, expected group %d in format %d at most",
				header.GetGroup(), header.GetFormatVersion(), group, version.Supported)
		}
		if firstIndex == 0 {
			if knownIndex = max(knownIndex, header.GetState().GetIndex()); knownIndex > protocol.MaxKnownIndex {
				return errcode.New(errcode.Invalid, "a history cannot follow log index %d; the maximum is %d",
					knownIndex, uint64(protocol.MaxKnownIndex))
			}
			firstIndex = protocol.ChooseFirstIndex(knownIndex, rand.Uint64())
		}
		state := protocol.MakeRestoredState(header.GetState(), raftID, firstIndex, now)
		if group == raftgroup.Access {
			state.HistorySecret = drawHistorySecret()
		}
		snapshot := store.BeginSnapshot(group, state)
		defer snapshot.Discard()
		if err := receiveState(snapshot, receive); err != nil {
			return fmt.Errorf("read group %d: %w", group, err)
		}
		if err := snapshot.Install(); err != nil {
			return err
		}
		return store.UpdateState(group, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
			// A remembered result could claim a change that adapt has undone.
			if err := spaces.Requests.DeleteRange(nil, nil); err != nil {
				return nil, err
			}
			activateVersion := func(state *pb.RaftAppliedState, command []byte) (*pb.RaftAppliedState, error) {
				if restoredVersion <= protocol.GetVersion(state) {
					return state, nil
				}
				return protocol.ActivateRestoredState(config.Machines[group], spaces.Machine, state, restoredVersion, command)
			}
			// The adapted access group sets restoredVersion. The other groups are adapted under its rules.
			state, err := activateVersion(snapshot.State, nil)
			if err != nil {
				return nil, err
			}
			entry := kv.LogEntry{Index: state.GetIndex(), TimeNanos: state.GetTimeNs(), Version: protocol.GetVersion(state)}
			err = adapt(group, spaces.Machine, entry, header.GetState().GetIndex())
			if err != nil || group != raftgroup.Access || config.PlanRestoredVersion == nil {
				return state, err
			}
			var command []byte
			if restoredVersion, command, err = config.PlanRestoredVersion(spaces.Machine); err != nil {
				return nil, err
			}
			return activateVersion(state, command)
		})
	})
	if err == nil || !wereEmpty {
		return err
	}
	incomplete, moveError := raftstore.MoveAside(config.getStoreOptions(), ".incomplete-"+now.UTC().Format(suffixLayout))
	for _, root := range incomplete {
		moveError = errors.Join(moveError, os.RemoveAll(root))
	}
	return errors.Join(err, moveError)
}

const (
	resetSuffixPrefix = ".reset-"
	suffixLayout      = "20060102T150405.000Z"
)

// Reset moves the replica in config's directories aside, and returns where its copies now are. The
// core must be stopped. It then starts empty.
func Reset(config Config) ([]string, error) {
	return raftstore.MoveAside(config.getStoreOptions(), resetSuffixPrefix+time.Now().UTC().Format(suffixLayout))
}

// ListResetReplicas returns the copies that Reset has left in config's directories.
func ListResetReplicas(config Config) []string {
	return raftstore.ListMovedCopies(config.getStoreOptions(), resetSuffixPrefix)
}

// ReadResetReplica calls visit with the state of group in the copy at root, after the last entry of its log.
func ReadResetReplica(config Config, root string, group raftgroup.ID, visit func(kv.Reader, uint64) error) error {
	return ReadResetState(config, root, group, func(reader kv.Reader, state *pb.RaftAppliedState) error {
		return visit(reader, state.GetIndex())
	})
}

// ReadResetState is ReadResetReplica, but also gives the term of the last entry.
func ReadResetState(
	config Config, root string, group raftgroup.ID, visit func(kv.Reader, *pb.RaftAppliedState) error,
) error {
	return raftstore.ReadMovedGroup(root, group, config.Machines[group], func(view *raftstore.View) error {
		return visit(view, view.State)
	})
}

// BackUpResetReplica is BackUp for the copy at root.
func BackUpResetReplica(config Config, root string, send func(*pb.RaftSnapshotChunk) error) error {
	for group := range raftgroup.ID(len(config.Machines)) {
		err := raftstore.ReadMovedGroup(root, group, config.Machines[group], func(view *raftstore.View) error {
			if view.State == nil {
				return errcode.New(errcode.Invalid, "the replica in %q lacks metadata group %d", root, group)
			}
			return streamView(view, &pb.RaftSnapshotHeader{Group: group}, send)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
