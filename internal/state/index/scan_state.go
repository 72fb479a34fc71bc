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

// GetDeletionIndex returns the log index of the last batch that deleted a path of collectionID, or 0.
func GetDeletionIndex(reader kv.Reader, collectionID uint64) (uint64, error) {
	return getVarint(reader, prefixDeletionIndex, collectionID)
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
func recordScanState(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges, hasDeletion bool) (err error) {
	id := changes.CollectionId
	if hasDeletion && entry.Version >= version.V5 {
		err = tx.Set(makeKey(prefixDeletionIndex, id), binary.AppendUvarint(nil, entry.Index))
	}
	switch changes.ScanPhase {
	case pb.ScanPhase_SCAN_PHASE_COMPLETE:
		return errors.Join(err, tx.Delete(makeKey(prefixPendingScan, id)))
	case pb.ScanPhase_SCAN_PHASE_FILLING:
		return errors.Join(err, requireScan(tx, entry, id, getFillingReason(changes.Incarnation)))
	default:
		return err
	}
}
