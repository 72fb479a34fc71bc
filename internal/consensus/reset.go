package consensus

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

const (
	resetSuffixPrefix = ".reset-"
	suffixLayout      = "20060102T150405.000Z"
)

// Reset moves the replica in config's directories aside, and returns where its copies now are. The
// core must be stopped. It then starts empty.
func Reset(config Config) ([]string, error) {
	return raftstore.MoveAside(config.getStoreOptions(), resetSuffixPrefix+time.Now().UTC().Format(suffixLayout))
}

// HasHistory reports whether the stopped replica in config's directories is of the history that has logIndex.
func HasHistory(config Config, logIndex uint64) bool {
	return slices.ContainsFunc(raftstore.ListStoredIndexes(config.getStoreOptions(), raftgroup.Access), func(index uint64) bool {
		return index != 0 && raftgroup.IsSameHistory(index, logIndex)
	})
}

// ListResetReplicas returns the copies that Reset has left in config's directories.
func ListResetReplicas(config Config) []string {
	return raftstore.ListMovedCopies(config.getStoreOptions(), resetSuffixPrefix)
}

// ResetReplica reads a copy that Reset has left, and does not change it.
type ResetReplica struct {
	Root string
	// Machines is Config.Machines.
	Machines []kv.ApplyFunc
	// CommittedTerms has the terms of entries that other nodes have, or know to be committed. A log that ends in an earlier
	// term is applied only up to its commit index, and any other in full.
	CommittedTerms map[raftgroup.ID][]uint64
}

func (r *ResetReplica) readView(group raftgroup.ID, visit func(*raftstore.View) error) error {
	return raftstore.ReadMovedGroup(r.Root, group, r.Machines[group], r.CommittedTerms[group], func(view *raftstore.View) error {
		if view.State == nil {
			return errcode.New(errcode.Invalid, "the replica in %q lacks metadata group %d", r.Root, group)
		}
		return visit(view)
	})
}

// ReadGroup calls visit with the state of group.
func (r *ResetReplica) ReadGroup(group raftgroup.ID, visit func(kv.Reader, *pb.RaftAppliedState) error) error {
	return r.readView(group, func(view *raftstore.View) error { return visit(view, view.State) })
}

// BackUpGroup is Node.BackUpGroup for the copy.
func (r *ResetReplica) BackUpGroup(group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
	return r.readView(group, func(view *raftstore.View) error {
		return streamView(view, &pb.RaftSnapshotHeader{Group: group}, send)
	})
}

// HasMismatch reports whether the replica had found that another one differs from it.
func (r *ResetReplica) HasMismatch() (bool, error) { return raftstore.HasMovedMismatch(r.Root) }
