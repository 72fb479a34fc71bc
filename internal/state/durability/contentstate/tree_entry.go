package contentstate

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

// A stored tree entry is empty for a deletion. Otherwise it is one of these bytes and a packed version
// of package index.
const (
	entryPresent = 0
	// entryMissing marks a path that the scan found and that could not be saved.
	entryMissing = 1
	// entryUnstable marks a file that kept changing and was read once, without a lease. Eight bytes follow it: the ID of the
	// last snapshot that had a stable version of the path, or 0.
	entryUnstable      = 2
	unstableHeaderSize = 9
)

// TreeEntry is what a stage records for one path. Its zero value is a deletion.
type TreeEntry []byte

// AppendTreeEntry appends the entry with packedVersion.
func AppendTreeEntry(destination TreeEntry, packedVersion []byte, isMissing bool) TreeEntry {
	if isMissing {
		return append(append(destination, entryMissing), packedVersion...)
	}
	return append(append(destination, entryPresent), packedVersion...)
}

// NewUnstableEntry returns the unstable entry with packedVersion. It needs version.V4.
func NewUnstableEntry(packedVersion []byte, stableSnapshotID uint64) TreeEntry {
	return append(keyspace.AppendNumbers([]byte{entryUnstable}, stableSnapshotID), packedVersion...)
}

// IsUnstable reports whether the entry's content may mix several versions of its file.
func (e TreeEntry) IsUnstable() bool { return len(e) >= unstableHeaderSize && e[0] == entryUnstable }

// getStableSnapshotID requires an unstable entry.
func (e TreeEntry) getStableSnapshotID() uint64 { return binary.BigEndian.Uint64(e[1:]) }

// IsDeletion reports whether the path is absent from the tree.
func (e TreeEntry) IsDeletion() bool { return len(e) == 0 }

// IsMissing reports whether the path could not be saved.
func (e TreeEntry) IsMissing() bool { return len(e) > 0 && e[0] == entryMissing }

// GetPackedVersion requires an entry that is no deletion.
func (e TreeEntry) GetPackedVersion() []byte {
	if e.IsUnstable() {
		return e[unstableHeaderSize:]
	}
	return e[1:]
}

// Decode sets the fields of file that the entry holds, and reports whether the tree needs a copy of
// that version. file.Hash aliases e.
func (e TreeEntry) Decode(file *pb.FileVersion) (needsCopy bool, err error) {
	if e.IsDeletion() {
		return false, nil
	}
	if e[0] > entryMissing && !e.IsUnstable() {
		return false, e.newStateError(file.Path)
	}
	err = index.DecodeVersion(e.GetPackedVersion(), file)
	return err == nil && !e.IsMissing() && file.Type != pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY, err
}

func (e TreeEntry) newStateError(path []byte) error {
	return fmt.Errorf("the tree entry of %q has the unknown state %d", path, e[0])
}

// addCounts adds sign times the entry, which Decode has turned into file, to counts.
func (e TreeEntry) addCounts(counts *pb.TreeCounts, file *pb.FileVersion, sign int64) {
	if e.IsUnstable() {
		if counts.UnstableCounts == nil {
			counts.UnstableCounts = map[uint64]int64{}
		}
		id := e.getStableSnapshotID()
		if counts.UnstableCounts[id] += sign; counts.UnstableCounts[id] == 0 {
			delete(counts.UnstableCounts, id)
		}
	}
	switch {
	case e.IsMissing():
		counts.MissingCount += sign
	case !e.IsDeletion() && (file.Type == pb.EntryType_ENTRY_TYPE_FILE || file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK):
		counts.FileCount += sign
		counts.TotalBytes += sign * int64(file.Size)
	}
}

// EntryBatch builds the entries of one pb.StageEntriesCommand. Its zero value is empty.
type EntryBatch struct {
	Packed   []byte
	Count    int
	lastPath []byte
}

// CanAdd reports whether the batch has room for path, which must follow the earlier paths.
func (b *EntryBatch) CanAdd(path []byte) bool {
	return b.Count == 0 ||
		b.Count < index.MaxBatchChangeCount && len(b.Packed) < index.MaxBatchPathBytes && bytes.Compare(path, b.lastPath) > 0
}

// AddEntry requires CanAdd.
func (b *EntryBatch) AddEntry(path []byte, entry TreeEntry) {
	b.Packed = index.AppendChange(b.Packed, b.lastPath, path, entry)
	b.lastPath = append(b.lastPath[:0], path...)
	b.Count++
}

// listEntryHashes returns the hashes of the entries that need a copy. packed must have passed checkEntries.
func listEntryHashes(packed []byte) (hashes []content.Hash) {
	file := &pb.FileVersion{}
	_ = index.ScanChanges(packed, nil, func(_, value []byte) error {
		if needsCopy, _ := TreeEntry(value).Decode(file); needsCopy && len(file.Hash) == keyspace.HashSize {
			hashes = append(hashes, content.Hash(file.Hash))
		}
		return nil
	})
	return hashes
}

// checkEntries rejects packed unless an EntryBatch of valid entries can have built it.
func checkEntries(packed []byte, activeVersion uint32) error {
	var batch EntryBatch
	return index.ScanChanges(packed, nil, func(path, value []byte) error {
		if entry := TreeEntry(value); entry.IsUnstable() && activeVersion < version.V4 {
			return errcode.New(errcode.Invalid, "%v", entry.newStateError(path))
		}
		if _, err := TreeEntry(value).Decode(&pb.FileVersion{Path: path}); err != nil {
			return errcode.New(errcode.Invalid, "%v", err)
		}
		if !batch.CanAdd(path) {
			return errcode.New(errcode.Invalid, "staged entry %d, %.200q, is out of order or exceeds a batch", batch.Count, path)
		}
		batch.lastPath = append(batch.lastPath[:0], path...)
		batch.Count++
		return names.ValidatePrefix(path)
	})
}

func encodeEntryKey(collectionID uint64, path []byte, stageID uint64) []byte {
	key := append(make([]byte, 0, 18+len(path)), keyspace.PrefixTreeEntry)
	return keyspace.AppendNumbers(append(append(keyspace.AppendNumbers(key, collectionID), path...), 0), stageID)
}
