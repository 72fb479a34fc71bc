package membership

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

const unknownEntriesPrefix = "mG" // + first index after a restore: index of its backup

// RecordUnknownEntries reports whether entries may have followed backupIndex for which no state of laterStates
// accounts: none is current, or one began without a current replica from an earlier backup. It records in tx what
// the next restore needs to decide the same.
func RecordUnknownEntries(
	tx kv.Writer, entry kv.LogEntry, backupIndex uint64, laterStates []kv.Reader, hasCurrentReplica bool,
) (isUnknown bool, _ error) {
	isUnknown = !hasCurrentReplica
	hasGap := isUnknown
	for _, later := range laterStates {
		err := kv.ScanPrefix(later, []byte(unknownEntriesPrefix), func(key, value []byte) error {
			if binary.BigEndian.Uint64(key[len(unknownEntriesPrefix):]) > backupIndex {
				hasGap, isUnknown = true, isUnknown || binary.BigEndian.Uint64(value) < backupIndex
			}
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	if !hasGap {
		return false, nil
	}
	key := binary.BigEndian.AppendUint64([]byte(unknownEntriesPrefix), entry.Index)
	return isUnknown, tx.Set(key, binary.BigEndian.AppendUint64(nil, backupIndex))
}

// RecordSkippedIndexes adds to the directory the indexes that the restore at entry skips after knownIndex, and those
// that newest has after backupIndex. It precedes PrepareRestore.
func RecordSkippedIndexes(tx kv.Writer, entry kv.LogEntry, backupIndex, knownIndex uint64, newest *pb.Directory) error {
	directory, err := GetDirectory(tx)
	if err != nil {
		return err
	}
	for _, skipped := range newest.GetSkippedIndexes() {
		if !raftgroup.IsLaterHistory(backupIndex, skipped.KnownIndex) {
			directory.SkippedIndexes = append(directory.SkippedIndexes, skipped)
		}
	}
	directory.SkippedIndexes = append(directory.SkippedIndexes,
		&pb.SkippedIndexes{KnownIndex: max(knownIndex, backupIndex), RestoreIndex: entry.Index})
	return kv.SetMessage(tx, []byte(directoryKey), directory)
}
