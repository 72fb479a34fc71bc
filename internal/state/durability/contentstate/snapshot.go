package contentstate

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// A snapshot is the tree of a collection as of one stage: each path has its last entry up to that
// stage, aborted stages aside, or else its latest copy in the base. A collection has at most one open
// stage, so stages commit in the order of their IDs, and an older scan never supersedes a newer one.

// GetSnapshotState returns the state of a collection, also of one that has never had a stage.
func GetSnapshotState(reader kv.Reader, collectionID uint64) (*pb.SnapshotState, error) {
	state := &pb.SnapshotState{}
	found, err := kv.GetMessage(reader, keyspace.EncodeKey(keyspace.PrefixSnapshotState, collectionID), state)
	if err != nil || found {
		return state, err
	}
	// Whatever saves a copy outside the base stores the state too.
	return state, kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixCopy, collectionID), func(_, _ []byte) error {
		state.HasBase = true
		return kv.ErrStopScan
	})
}

func (t *Transaction) saveSnapshotState(collectionID uint64, state *pb.SnapshotState) error {
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixSnapshotState, collectionID), state)
}

func isStageCommitted(state *pb.SnapshotState, stageID uint64) bool {
	return stageID != 0 && stageID <= state.GetLastStageId() && !slices.Contains(state.AbortedStageIds, stageID)
}

// IsReferenced reports whether durableCopy is kept until its owner releases or prunes it. Any other
// copy only lets an interrupted protect resume. A nil state has no snapshot.
func IsReferenced(state *pb.SnapshotState, durableCopy *pb.DurableCopy) bool {
	return !durableCopy.IsAfterBase || durableCopy.IsPinned || durableCopy.WasInSnapshot ||
		isStageCommitted(state, durableCopy.StageId)
}

// IsKept reports whether durableCopy is referenced and not released. Otherwise a protect must claim it, even
// for an unchanged entry: an interrupted protect may have saved it again after its deletion.
func IsKept(state *pb.SnapshotState, durableCopy *pb.DurableCopy) bool {
	return durableCopy.DeleteAfterNs == 0 && IsReferenced(state, durableCopy)
}

// GetSnapshot returns nil if the collection has no snapshot with id, or no longer has it.
func GetSnapshot(reader kv.Reader, collectionID, id uint64) (*pb.Snapshot, error) {
	snapshot := &pb.Snapshot{}
	if found, err := kv.GetMessage(reader, keyspace.EncodeKey(keyspace.PrefixSnapshot, collectionID, id), snapshot); !found {
		return nil, err
	}
	return snapshot, nil
}

// ListSnapshots returns the snapshots of a collection by ascending ID, with the pruned ones that are
// still recoverable.
func ListSnapshots(reader kv.Reader, collectionID uint64) (snapshots []*pb.Snapshot, err error) {
	err = kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixSnapshot, collectionID), func(_, value []byte) error {
		snapshot := &pb.Snapshot{}
		snapshots = append(snapshots, snapshot)
		return proto.Unmarshal(value, snapshot)
	})
	return snapshots, err
}

// FindSnapshotAt returns the ID of the snapshot that was the last at atNanos, or 0 before the first. It fails
// with errcode.NotFound if that one has been deleted.
func FindSnapshotAt(reader kv.Reader, collectionID uint64, atNanos int64) (uint64, error) {
	snapshots, err := ListSnapshots(reader, collectionID)
	if err != nil {
		return 0, err
	}
	state, err := GetSnapshotState(reader, collectionID)
	if err != nil {
		return 0, err
	}
	selected := &pb.Snapshot{SupersededNs: state.FirstSnapshotNs}
	for _, snapshot := range snapshots {
		if snapshot.TimeNs <= atNanos {
			selected = snapshot
		}
	}
	if selected.SupersededNs != 0 && selected.SupersededNs <= atNanos {
		return 0, errcode.New(errcode.NotFound,
			"the last snapshot of that time has been pruned: choose one from snapshot list, and pass it to --snapshot")
	}
	return selected.Id, nil
}

func (t *Transaction) saveSnapshot(collectionID uint64, snapshot *pb.Snapshot) error {
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixSnapshot, collectionID, snapshot.Id), snapshot)
}

// collectionUpdate applies one command to the snapshots of a collection.
type collectionUpdate struct {
	*Transaction
	collectionID uint64
	state        *pb.SnapshotState
}

func (t *Transaction) beginCollectionUpdate(collectionID uint64) (*collectionUpdate, error) {
	state, err := GetSnapshotState(t.Tx, collectionID)
	return &collectionUpdate{Transaction: t, collectionID: collectionID, state: state}, err
}

func (u *collectionUpdate) saveState() error { return u.saveSnapshotState(u.collectionID, u.state) }

func (t *Transaction) ExecuteSnapshotCommand(command *pb.SnapshotCommand) error {
	u, err := t.beginCollectionUpdate(command.CollectionId)
	if err != nil {
		return err
	}
	t.Result.Snapshot = &pb.SnapshotResult{}
	switch variant := command.Command.(type) {
	case *pb.SnapshotCommand_OpenStage:
		err = u.openStage(variant.OpenStage)
	case *pb.SnapshotCommand_StageEntries:
		err = u.stageEntries(variant.StageEntries)
	case *pb.SnapshotCommand_CommitStage:
		err = u.commitStage(variant.CommitStage)
	case *pb.SnapshotCommand_PruneSnapshots:
		err = u.pruneSnapshots(variant.PruneSnapshots)
	case *pb.SnapshotCommand_BeginSweep:
		err = u.beginSweep()
	case *pb.SnapshotCommand_SweepPaths:
		err = u.sweepPaths(variant.SweepPaths)
	case *pb.SnapshotCommand_SweepBlobs:
		err = u.sweepBlobs(variant.SweepBlobs)
	case *pb.SnapshotCommand_MarkProjectItems:
		err = u.markProjectItems(variant.MarkProjectItems)
	case *pb.SnapshotCommand_ArchiveVersions:
		err = u.archiveVersions(variant.ArchiveVersions)
	case *pb.SnapshotCommand_UndoPrunes:
		err = u.undoPrunes()
	case *pb.SnapshotCommand_FinishSweep:
		err = u.finishSweep(variant.FinishSweep)
	default:
		err = errcode.New(errcode.Invalid, "snapshot command is empty")
	}
	if err != nil {
		return err
	}
	return u.saveState()
}

// RestoreSnapshots aborts the open stages of a backup, and cancels the deletion of its pruned snapshots.
func (t *Transaction) RestoreSnapshots() error {
	return kv.ScanPrefix(t.Tx, keyspace.EncodeKey(keyspace.PrefixSnapshotState), func(key, _ []byte) error {
		u, err := t.beginCollectionUpdate(keyspace.DecodeNumber(key, 0))
		if err != nil {
			return err
		}
		snapshots, err := ListSnapshots(t.Tx, u.collectionID)
		if err != nil {
			return err
		}
		for _, snapshot := range snapshots {
			snapshot.DeleteAfterNs = 0
			if err := u.saveSnapshot(u.collectionID, snapshot); err != nil {
				return err
			}
		}
		if err := u.abortStage(); err != nil {
			return err
		}
		return u.saveState()
	})
}
