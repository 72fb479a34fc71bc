package contentstate

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// PrunedCopy is a copy that only pruned snapshots have, and that neither the base nor a project's protect refers to.
type PrunedCopy struct {
	File *pb.FileVersion
	// SnapshotID is the last snapshot of the prune that has it, or 0 if only those of earlier prunes do.
	SnapshotID uint64
	// IsMarked is pb.DurableCopy.has_project_item.
	IsMarked bool
	// State applies while a project pins the copy.
	State copystate.State
}

// PruneForecast finds the copies that lose their last snapshot to one prune, before or after that has been applied.
type PruneForecast struct {
	*TreeReader
	references *ReferenceReader
	// Both ascend by stage.
	pruned, kept []*pb.Snapshot
}

// NewPruneForecast returns a forecast that the caller must close. reader is a point-in-time view.
func NewPruneForecast(reader kv.Reader, collectionID uint64, pruned []*pb.Snapshot) (*PruneForecast, error) {
	snapshots, err := ListSnapshots(reader, collectionID)
	if err != nil {
		return nil, err
	}
	kept := slices.DeleteFunc(snapshots, func(snapshot *pb.Snapshot) bool {
		return snapshot.DeleteAfterNs != 0 || findLastSnapshotID(pruned, stageRange{snapshot.StageId, snapshot.StageId + 1}) != 0
	})
	tree, err := NewTreeReader(reader, collectionID)
	return &PruneForecast{tree, NewReferenceReader(reader, collectionID), pruned, kept}, err
}

// Close returns the error, if any, that ended an iteration.
func (f *PruneForecast) Close() error { return errors.Join(f.references.Close(), f.TreeReader.Close()) }

// findLastSnapshotID returns the last of snapshots, which ascend, whose stage is in one of ranges, or 0.
func findLastSnapshotID(snapshots []*pb.Snapshot, ranges ...stageRange) (id uint64) {
	for _, stages := range ranges {
		end, _ := slices.BinarySearchFunc(snapshots, stages.end, func(snapshot *pb.Snapshot, stageID uint64) int {
			return cmp.Compare(snapshot.StageId, stageID)
		})
		if end > 0 && snapshots[end-1].StageId >= stages.start {
			id = max(id, snapshots[end-1].Id)
		}
	}
	return id
}

// ListPrunedCopies also returns the state of each copy of path that stays. It ignores directories and released copies.
func (f *PruneForecast) ListPrunedCopies(path []byte) (pruned []PrunedCopy, keptStates []copystate.State, _ error) {
	copies, err := f.ListCopies(path, nil)
	if err != nil {
		return nil, nil, err
	}
	for _, durableCopy := range copies {
		if !IsKept(f.State, durableCopy) || durableCopy.File.Type.IsDirectory() {
			continue
		}
		ranges, err := f.references.listRanges(durableCopy.File)
		if err != nil {
			return nil, nil, err
		}
		state, err := f.classifyCopy(durableCopy)
		if err != nil {
			return nil, nil, err
		}
		if IsOutsideSnapshots(durableCopy) || durableCopy.KeepUntilNs == math.MaxInt64 || findLastSnapshotID(f.kept, ranges...) != 0 {
			keptStates = append(keptStates, state)
		} else {
			pruned = append(pruned, PrunedCopy{durableCopy.File, findLastSnapshotID(f.pruned, ranges...), durableCopy.HasProjectItem, state})
		}
	}
	return pruned, keptStates, nil
}
