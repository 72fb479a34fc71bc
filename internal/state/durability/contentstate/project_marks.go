package contentstate

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// A prune deletes no version that a project pins. Projects' items are in other Raft groups, so the proposer of a sweep
// marks the copies that they pin. The sweep's releases of the other copies are provisional: Apply deletes those only
// for a proposer that has fenced the additions in progress, and has then found no item. See pb.SweepFence.

func encodeProjectMarkKey(collectionID uint64, file *pb.FileVersion) []byte {
	return keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixProjectMark), collectionID, file.GetPath(), file.GetHash())
}

// ListMarkedCollections returns the collections that have a copy with has_project_item, in ascending order.
func ListMarkedCollections(reader kv.Reader) (collectionIDs []uint64, _ error) {
	iterator, err := reader.NewIterator(keyspace.EncodeKey(keyspace.PrefixProjectMark), keyspace.EncodeKey(keyspace.PrefixProjectMark+1))
	if err != nil {
		return nil, err
	}
	for id := uint64(0); iterator.SeekGE(keyspace.EncodeKey(keyspace.PrefixProjectMark, id)); id++ {
		id = keyspace.DecodeNumber(iterator.Key(), 0)
		collectionIDs = append(collectionIDs, id)
	}
	return collectionIDs, iterator.Close()
}

// ListScheduledSweeps returns, by collection, the last log index that has scheduled one of its pending sweeps.
func ListScheduledSweeps(reader kv.Reader) (map[uint64]uint64, error) {
	logIndexes := map[uint64]uint64{}
	return logIndexes, kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixSweep), func(key, value []byte) error {
		collectionID := keyspace.DecodeNumber(key, 1)
		logIndexes[collectionID] = max(logIndexes[collectionID], keyspace.DecodeFinalNumber(value))
		return nil
	})
}

// ScanMarkedCopies calls visit with the collection, path and hash of each copy with has_project_item that follows
// startAfter, which may be nil. visit may keep the file, and may return kv.ErrStopScan.
func ScanMarkedCopies(
	reader kv.Reader, collectionID uint64, startAfter *pb.FileVersion, visit func(*pb.FileVersion) error,
) error {
	start := append(encodeProjectMarkKey(collectionID, startAfter), 0)
	return kv.ScanRange(reader, start, keyspace.EncodeKey(keyspace.PrefixProjectMark, collectionID+1), func(key, _ []byte) error {
		file := &pb.FileVersion{CollectionId: collectionID}
		file.Path, file.Hash = splitCopyKey(bytes.Clone(key))
		return visit(file)
	})
}

// releaseSweptCopy releases a copy that nothing refers to, with no retention period.
func (u *collectionUpdate) releaseSweptCopy(durableCopy *pb.DurableCopy) error {
	if u.Entry.Version >= version.V4 && IsReferenced(u.state, durableCopy) {
		durableCopy.SweepIndex = cmp.Or(u.state.LastSweepIndex, u.Entry.Index)
	}
	return u.releaseCopy(durableCopy, 0)
}

// LoadSweptCheck returns a function that reports whether a sweep, and not an unprotect, has released a copy that a
// snapshot of the collection had. A sweep before version.V4 stored no sweep_index, so it is recognized only if no
// unprotect may have covered the path since a stage last claimed the copy. reader is a point-in-time view.
func LoadSweptCheck(reader kv.Reader, collectionID uint64) (isSwept func(*pb.DurableCopy) bool, _ error) {
	state, err := GetSnapshotState(reader, collectionID)
	if err != nil {
		return nil, err
	}
	releases := []pathRelease{{logIndex: state.DroppedReleaseIndex}}
	lower, upper := keyspace.EncodeKey(keyspace.PrefixPathRelease, collectionID), keyspace.EncodeKey(keyspace.PrefixPathRelease, collectionID+1)
	err = scanMessages(reader, lower, upper, func(key []byte, release *pb.PathRelease) error {
		releases = append(releases, pathRelease{keyspace.DecodeNumber(key, 1), release.Path})
		return nil
	})
	return func(durableCopy *pb.DurableCopy) bool {
		return durableCopy.GetSweepIndex() != 0 ||
			durableCopy.GetDeleteAfterNs() != 0 && !durableCopy.WasUnprotected &&
				!IsOutsideSnapshots(durableCopy) && IsReferenced(state, durableCopy) &&
				!slices.ContainsFunc(releases, func(release pathRelease) bool {
					return release.logIndex > durableCopy.StageId && names.IsWithin(durableCopy.File.Path, release.path)
				})
	}, err
}

func (u *collectionUpdate) markProjectItems(command *pb.MarkProjectItemsCommand) error {
	if len(command.Files) > MaxCopyBatchSize {
		return errcode.New(errcode.Invalid, "a command marks %d copies; the maximum is %d", len(command.Files), MaxCopyBatchSize)
	}
	isSwept, err := LoadSweptCheck(u.Tx, u.collectionID)
	if err != nil {
		return err
	}
	if command.KeepsMarkedCopies {
		u.state.KeptMarkIndex = u.Entry.Index
	}
	for _, file := range command.Files {
		durableCopy, err := GetCopy(u.Tx, u.collectionID, file.Path, file.Hash)
		switch {
		case durableCopy == nil || durableCopy.HasProjectItem == command.HasProjectItem:
		case command.HasProjectItem && durableCopy.DeleteAfterNs != 0 && !isSwept(durableCopy): // An unprotect stands.
		case command.HasProjectItem:
			err = u.setProjectMark(durableCopy)
		default:
			err = u.clearProjectMark(durableCopy, command.RetentionPeriodNs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *collectionUpdate) setProjectMark(durableCopy *pb.DurableCopy) error {
	durableCopy.HasProjectItem, durableCopy.HadProjectItem, u.state.LastProjectMarkIndex = true, true, u.Entry.Index
	key := encodeProjectMarkKey(u.collectionID, durableCopy.File)
	return errors.Join(u.SetValue(key, keyspace.AppendNumbers(nil, u.Entry.Index)), u.CancelRelease(durableCopy), u.SaveCopy(durableCopy))
}

// clearProjectMark leaves durableCopy to a sweep after the retention period. If the mark preceded a restore or an undoing, whose
// lost entries may have added other items, the copy stays until its owner releases it.
func (u *collectionUpdate) clearProjectMark(durableCopy *pb.DurableCopy, retentionPeriodNanos int64) error {
	key := encodeProjectMarkKey(u.collectionID, durableCopy.File)
	markIndex, found, err := u.Tx.Get(key)
	if err != nil {
		return err
	}
	keepUntilNanos := int64(math.MaxInt64)
	if found && keyspace.DecodeFinalNumber(markIndex) >= max(stripestate.GetRestoreLogIndex(u.Header.Restores), u.state.KeptMarkIndex) {
		keepUntilNanos = u.getDeletionTime(retentionPeriodNanos)
		err = u.scheduleSweep(u.collectionID, keepUntilNanos)
	}
	durableCopy.HasProjectItem, durableCopy.KeepUntilNs = false, max(durableCopy.KeepUntilNs, keepUntilNanos)
	return errors.Join(err, u.DeleteKey(key), u.SaveCopy(durableCopy))
}
