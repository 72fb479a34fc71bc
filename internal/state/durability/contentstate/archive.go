package contentstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

// An archived copy is pinned, so no sweep releases it, and only an unprotect with ends_archive does. It has an
// ArchiveRecord exactly while it is archived. The records of ancestors have parentHash in their keys, and stay until
// the last copy beneath them is deleted.

var parentHash = make([]byte, keyspace.HashSize)

// ArchiveRecord is a snapshot ID, and that snapshot's entry as a packed version of package index. It may be empty.
// The record of a version that is only held as the target of a link has the snapshot ID 0, and no cursor returns it.
type ArchiveRecord []byte

// GetSnapshotID returns 0 for an empty record.
func (r ArchiveRecord) GetSnapshotID() uint64 {
	if len(r) == 0 {
		return 0
	}
	return binary.BigEndian.Uint64(r)
}

// GetPackedVersion requires a record that is not empty.
func (r ArchiveRecord) GetPackedVersion() []byte { return r[8:] }

func encodeArchiveKey(collectionID uint64, path, hash []byte) []byte {
	return keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixArchive), collectionID, path, hash)
}

// ArchiveCursor reads the archive records of one collection by path, fastest in ascending order.
type ArchiveCursor struct{ records pathCursor }

// NewArchiveCursor returns a cursor that the caller must close.
func NewArchiveCursor(reader kv.Reader, collectionID uint64) (*ArchiveCursor, error) {
	records, err := newPathCursor(reader, keyspace.PrefixArchive, collectionID, keyspace.HashSize)
	if err != nil {
		return nil, err
	}
	return &ArchiveCursor{records}, nil
}

// Close returns the error, if any, that ended an iteration.
func (c *ArchiveCursor) Close() error { return c.records.iterator.Close() }

// Seek implements names.PathCursor.
func (c *ArchiveCursor) Seek(target []byte) ([]byte, bool) { return c.records.seekPath(target) }

// FindRecords returns copies of the last archived version of path, and of its record as an ancestor.
func (c *ArchiveCursor) FindRecords(path []byte) (leaf, parent ArchiveRecord, err error) {
	err = c.records.scanPath(path, func(key, value []byte) error {
		switch record := ArchiveRecord(value); {
		case len(value) < 8:
			return fmt.Errorf("the archive record of %q has %d bytes", path, len(value))
		case bytes.HasSuffix(key, parentHash):
			parent = bytes.Clone(value)
		case record.GetSnapshotID() > leaf.GetSnapshotID():
			leaf = bytes.Clone(value)
		}
		return nil
	})
	return leaf, parent, err
}

// FindVersionRecord returns a copy of the record of one version of path, or nil.
func (c *ArchiveCursor) FindVersionRecord(path, hash []byte) (record ArchiveRecord, err error) {
	err = c.records.scanPath(path, func(key, value []byte) error {
		if bytes.HasSuffix(key, hash) && ArchiveRecord(value).GetSnapshotID() != 0 {
			record = bytes.Clone(value)
		}
		return nil
	})
	return record, err
}

// HasLeafBeneath reports whether a version beneath directory is archived. The records of ancestors outlive those.
func (c *ArchiveCursor) HasLeafBeneath(directory []byte) (bool, error) {
	prefix := append(slices.Clip(directory), '/')
	for path, found := c.Seek(prefix); found && bytes.HasPrefix(path, prefix); {
		path = bytes.Clone(path)
		if leaf, _, err := c.FindRecords(path); leaf != nil || err != nil {
			return err == nil, err
		}
		path, found = c.Seek(names.AppendSuccessor(nil, path))
	}
	return false, nil
}

func validateArchiveCommand(command *pb.ArchiveVersionsCommand) error {
	if count := len(command.Files); count > MaxCopyBatchSize || command.SnapshotId == 0 {
		return errcode.New(errcode.Invalid, "a command archives %d entries of snapshot %d; expected at most %d, and a snapshot",
			count, command.SnapshotId, MaxCopyBatchSize)
	}
	for _, file := range command.Files {
		if err := index.ValidateFile(file, version.V4); err != nil {
			return err
		}
	}
	return nil
}

func (u *collectionUpdate) archiveVersions(command *pb.ArchiveVersionsCommand) error {
	if err := validateArchiveCommand(command); err != nil {
		return err
	}
	isSuperseded, err := u.findSupersededFiles(command.Files)
	if err != nil {
		return err
	}
	var heldPaths [][]byte
	snapshotID := command.SnapshotId
	if command.IsUnlisted {
		snapshotID = 0
	}
	for i, file := range command.Files {
		file.CollectionId = u.collectionID
		hash := parentHash
		if file.Type != pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY {
			isHeld, err := u.holdArchivedCopy(file, isSuperseded[i])
			if err != nil {
				return err
			}
			if !isHeld {
				u.Result.AbsentIndexes = append(u.Result.AbsentIndexes, uint32(i))
				continue
			}
			hash, heldPaths = file.Hash, append(heldPaths, file.Path)
		}
		key := encodeArchiveKey(u.collectionID, file.Path, hash)
		previous, _, err := u.Tx.Get(key)
		if err == nil && (len(previous) == 0 || ArchiveRecord(previous).GetSnapshotID() < snapshotID) {
			err = u.SetValue(key, index.AppendVersion(keyspace.AppendNumbers(nil, snapshotID), file))
		}
		if err != nil {
			return err
		}
	}
	if u.HasWritten {
		u.state.LastArchiveIndex = u.Entry.Index // A repeated archive needs no new backup.
	}
	return u.overtakeReleases(func(released []byte) bool {
		return slices.ContainsFunc(heldPaths, func(path []byte) bool { return names.IsWithin(path, released) })
	})
}

// findSupersededFiles has true at the index of each of files whose path has a latest copy outside snapshots that differs
// from it, or none.
func (u *collectionUpdate) findSupersededFiles(files []*pb.FileVersion) (isSuperseded []bool, err error) {
	if isSuperseded = make([]bool, len(files)); u.Entry.Version < version.V5 {
		return isSuperseded, nil
	}
	tree, err := NewTreeReader(u.Tx, u.collectionID)
	if err != nil {
		return nil, err
	}
	// With a time, the reader includes the tombstones.
	base, err := NewBaseReader(u.Tx, tree, nil, math.MaxInt64-1)
	for i := 0; i < len(files) && err == nil; i++ {
		if file := files[i]; file.Type != pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY {
			var latest *pb.FileVersion
			latest, err = base.FindFile(file.Path, 0)
			isSuperseded[i] = latest == nil || !bytes.Equal(index.AppendVersion(nil, latest), index.AppendVersion(nil, file))
		}
	}
	return isSuperseded, errors.Join(err, base.Close(), tree.Close())
}

// holdArchivedCopy reports false unless file has a saved copy. It never cancels a release. A pin makes a superseded copy the
// latest again.
func (u *collectionUpdate) holdArchivedCopy(file *pb.FileVersion, isSuperseded bool) (bool, error) {
	durableCopy, err := GetCopy(u.Tx, u.collectionID, file.Path, file.Hash)
	if durableCopy == nil || !IsSaved(u.state, durableCopy) {
		return false, err
	}
	if durableCopy.IsArchived && !isSuperseded {
		return true, nil
	}
	if !durableCopy.IsPinned || isSuperseded {
		err = u.pinCopy(durableCopy, file, pb.PinKind_PIN_KIND_CURRENT)
	}
	durableCopy.IsArchived, durableCopy.ReleasedArchiveRecord = true, nil
	return true, errors.Join(err, u.SaveCopy(durableCopy))
}

// endArchive precedes the release of durableCopy by its owner. The caller then saves it.
func (t *Transaction) endArchive(durableCopy *pb.DurableCopy) (err error) {
	if !durableCopy.IsArchived {
		if durableCopy.DeleteAfterNs == 0 {
			durableCopy.ReleasedArchiveRecord = nil // A protect has cancelled that release.
		}
		return nil
	}
	file := durableCopy.File
	key := encodeArchiveKey(file.CollectionId, file.Path, file.Hash)
	durableCopy.IsArchived = false
	if durableCopy.ReleasedArchiveRecord, _, err = t.Tx.Get(key); err != nil {
		return err
	}
	return t.DeleteKey(key)
}

// RestoreArchive precedes the undoing of the release of durableCopy, and archives it again if that release ended its
// hold, even if a protect has cancelled the release since. The caller then saves it.
func (t *Transaction) RestoreArchive(durableCopy *pb.DurableCopy) error {
	record, file := durableCopy.ReleasedArchiveRecord, durableCopy.File
	isUndoable := durableCopy.DeleteAfterNs != 0 || durableCopy.PinRestorableUntilNs > t.Entry.TimeNanos
	if len(record) == 0 || !isUndoable || durableCopy.SweepIndex != 0 {
		return nil
	}
	durableCopy.IsArchived, durableCopy.IsPinned, durableCopy.ReleasedArchiveRecord = true, true, nil
	u, err := t.beginCollectionUpdate(file.CollectionId)
	if err == nil && u.state.LastArchiveIndex != t.Entry.Index {
		u.state.LastArchiveIndex = t.Entry.Index // An earlier backup may have the release.
		err = u.saveState()
	}
	return errors.Join(err, t.SetValue(encodeArchiveKey(file.CollectionId, file.Path, file.Hash), record))
}

// deleteArchiveAncestors follows the deletion of a copy. It deletes the records of the ancestors that have no other
// copy beneath them, since an undo may archive a released one again.
func (t *Transaction) deleteArchiveAncestors(deleted *pb.DurableCopy) error {
	file := deleted.File
	if len(deleted.ReleasedArchiveRecord) == 0 {
		if mayHaveRecords, err := t.mayHaveArchiveRecords(file.CollectionId); !mayHaveRecords {
			return err
		}
	}
	for ancestor := range names.WalkAncestors(file.Path) {
		if len(ancestor) == 0 {
			break // The root's record has no name.
		}
		key := encodeArchiveKey(file.CollectionId, ancestor, parentHash)
		if _, found, err := t.Tx.Get(key); err != nil {
			return err
		} else if !found {
			continue
		}
		if hasCopy, err := t.hasCopyBeneath(ancestor, file); hasCopy || err != nil {
			return err
		}
		if err := t.DeleteKey(key); err != nil {
			return err
		}
	}
	return nil
}

// mayHaveArchiveRecords spares the deletion of each copy of a collection without an archive its lookups.
func (t *Transaction) mayHaveArchiveRecords(collectionID uint64) (bool, error) {
	if t.collectionWithoutArchive == collectionID {
		return false, nil
	}
	hasRecords, err := keyspace.HasKeyWithPrefix(t.Tx, keyspace.EncodeKey(keyspace.PrefixArchive, collectionID))
	if !hasRecords {
		t.collectionWithoutArchive = collectionID
	}
	return hasRecords, err
}

// hasCopyBeneath first looks after the deleted file within directory, because the keys before it are mostly tombstones.
func (t *Transaction) hasCopyBeneath(directory []byte, deleted *pb.FileVersion) (hasCopy bool, _ error) {
	encodePath := func(path []byte) []byte {
		return append(keyspace.EncodeKey(keyspace.PrefixCopy, deleted.CollectionId), path...)
	}
	prefix := append(encodePath(directory), '/')
	if len(deleted.Path) > len(directory) {
		end := encodePath(names.AppendSubtreeEnd(nil, directory))
		err := kv.ScanRange(t.Tx, encodePath(deleted.Path), end, func(_, _ []byte) error {
			hasCopy = true
			return kv.ErrStopScan
		})
		if hasCopy || err != nil {
			return hasCopy, err
		}
	}
	return keyspace.HasKeyWithPrefix(t.Tx, prefix)
}
