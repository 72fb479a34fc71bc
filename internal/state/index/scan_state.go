package index

import (
	"encoding/binary"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// From version.V5 on, a shard records what a listing must know to conclude that a file is absent: whether a scan has
// yet to fill the collection's index, and when that last lost an entry.

func getVarint(reader kv.Reader, prefix byte, collectionID uint64) (uint64, error) {
	value, _, err := reader.Get(makeKey(prefix, collectionID))
	number, _ := binary.Uvarint(value)
	return number, err
}

// FindPendingScan returns the reason why the index of collection may lack files.
func FindPendingScan(reader kv.Reader, collection *pb.Collection) (pb.PendingScan, error) {
	if incarnation, err := GetIncarnation(reader, collection); err != nil || incarnation < collection.Incarnation {
		return pb.PendingScan_PENDING_SCAN_EMPTIED, err
	}
	// The entries are read first, since the first batch of a scan stores them together with the reason.
	cursor, err := NewEntryCursor(reader, collection.Id)
	if err != nil {
		return 0, err
	}
	_, hasEntries := cursor.Seek(nil) // Each scan indexes at least the root.
	recorded, err := getVarint(reader, prefixPendingScan, collection.Id)
	pending := pb.PendingScan(recorded)
	if !hasEntries {
		pending = max(pending, getFillingReason(collection.Incarnation))
	}
	return pending, errors.Join(err, cursor.Close())
}

// getFillingReason returns the reason why an index of incarnation is empty.
func getFillingReason(incarnation uint64) pb.PendingScan {
	if incarnation == 0 {
		return pb.PendingScan_PENDING_SCAN_CREATED
	}
	return pb.PendingScan_PENDING_SCAN_EMPTIED
}

// Deletion describes the last batch that deleted a path of a collection. It is stored as twice LogIndex, plus 1 for IsOpen.
type Deletion struct {
	// LogIndex is 0 if there was none.
	LogIndex uint64
	// IsOpen is set until the scan of that batch has ended. A scan deletes the old paths of renamed files before it adds the new ones.
	IsOpen bool
}

// GetDeletion returns the last deletion in collectionID.
func GetDeletion(reader kv.Reader, collectionID uint64) (Deletion, error) {
	number, err := getVarint(reader, prefixDeletionIndex, collectionID)
	return Deletion{LogIndex: number >> 1, IsOpen: number&1 != 0}, err
}

func recordDeletion(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges, hasDeletion bool) error {
	phase := changes.ScanPhase
	endsScan := phase == pb.ScanPhase_SCAN_PHASE_UPDATED || phase == pb.ScanPhase_SCAN_PHASE_COMPLETE
	if entry.Version < version.V5 || !hasDeletion && !endsScan {
		return nil
	}
	last, err := GetDeletion(tx, changes.CollectionId)
	if err != nil || !hasDeletion && !last.IsOpen {
		return err
	}
	number := last.LogIndex << 1
	if hasDeletion {
		number = entry.Index << 1
	}
	if phase == pb.ScanPhase_SCAN_PHASE_UPDATING {
		number, err = number|1, storeOpenDeletions(tx, entry, changes)
	} else if last.IsOpen {
		err = clearOpenDeletions(tx, changes.CollectionId)
	}
	return errors.Join(err, tx.Set(makeKey(prefixDeletionIndex, changes.CollectionId), binary.AppendUvarint(nil, number)))
}

// requireScan records reason unless a higher one is pending.
func requireScan(tx kv.Writer, entry kv.LogEntry, collectionID uint64, reason pb.PendingScan) error {
	if entry.Version < version.V5 {
		return nil
	}
	if pending, err := getVarint(tx, prefixPendingScan, collectionID); err != nil || pending >= uint64(reason) {
		return err
	}
	return tx.Set(makeKey(prefixPendingScan, collectionID), binary.AppendUvarint(nil, uint64(reason)))
}

// recordScanState follows the application of changes.
func recordScanState(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges, hasDeletion bool) error {
	id, err := changes.CollectionId, errors.Join(recordDeletion(tx, entry, changes, hasDeletion), updateSkippedPaths(tx, entry, changes))
	switch changes.ScanPhase {
	case pb.ScanPhase_SCAN_PHASE_COMPLETE:
		return errors.Join(err, tx.Delete(makeKey(prefixPendingScan, id)))
	case pb.ScanPhase_SCAN_PHASE_FILLING:
		return errors.Join(err, requireScan(tx, entry, id, getFillingReason(changes.Incarnation)))
	default:
		return err
	}
}
