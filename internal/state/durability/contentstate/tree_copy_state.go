package contentstate

import (
	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// classifyCopy returns the state of durableCopy. It ignores prunes, whose effect its callers compute.
func (r *TreeReader) classifyCopy(durableCopy *pb.DurableCopy) (_ copystate.State, err error) {
	if r.losses.Table == nil {
		if r.losses.Table, err = keyspace.LoadSiteTable(r.losses.Reader); err != nil {
			return copystate.Absent, err
		}
		r.isLossImpossible = !CanHaveUnreadableCopies(r.losses.Table)
	}
	facts := copystate.Facts{
		IsReferenced: IsReferenced(r.State, durableCopy), IsUnverified: IsUnverified(r.State, durableCopy),
		IsUnstable: durableCopy.IsUnstable, DeleteAfterNanos: durableCopy.DeleteAfterNs,
	}
	if !r.isLossImpossible {
		facts.IsLost, err = r.losses.IsCopyLost(durableCopy)
	}
	return copystate.Classify(facts), err
}

// HasSavedCopy reports whether the path and hash of file have a copy that is copystate.Saved.
func (r *TreeReader) HasSavedCopy(file *pb.FileVersion) (bool, error) {
	durableCopy, err := r.FindCopy(file)
	if err != nil || durableCopy == nil {
		return false, err
	}
	state, err := r.classifyCopy(durableCopy)
	return err == nil && state == copystate.Saved, err
}

// FindRestorableSnapshot is FindLastSnapshot, but skips an entry that is missing or whose copy is deleted or lost.
func (r *TreeReader) FindRestorableSnapshot(path []byte, snapshots []*pb.Snapshot) (*pb.Snapshot, error) {
	return r.findSnapshotByState(path, snapshots, func(state copystate.State) bool {
		return state != copystate.Absent && state != copystate.Lost
	})
}

// FindSavedSnapshot is FindLastSnapshot, but skips an entry that is missing or whose copy is not copystate.Saved.
func (r *TreeReader) FindSavedSnapshot(path []byte, snapshots []*pb.Snapshot) (*pb.Snapshot, error) {
	return r.findSnapshotByState(path, snapshots, func(state copystate.State) bool { return state == copystate.Saved })
}

func (r *TreeReader) findSnapshotByState(path []byte, snapshots []*pb.Snapshot, isAccepted func(copystate.State) bool) (*pb.Snapshot, error) {
	return r.findLastSnapshot(path, snapshots, func(entry TreeEntry) (bool, error) {
		file := &pb.FileVersion{Path: path}
		if needsCopy, err := entry.Decode(file); !needsCopy {
			return !entry.IsDeletion() && !entry.IsMissing(), err
		}
		durableCopy, err := r.FindCopy(file)
		if err != nil || durableCopy == nil {
			return false, err
		}
		durableCopy.IsUnstable = durableCopy.IsUnstable || entry.IsUnstable()
		state, err := r.classifyCopy(durableCopy)
		return isAccepted(state), err
	})
}
