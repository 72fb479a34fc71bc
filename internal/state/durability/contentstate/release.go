package contentstate

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// MaxCopyBatchSize bounds the files of one pb.UpdateCopiesCommand. Its proposer also bounds their path bytes.
const MaxCopyBatchSize = 2048

func encodeReleaseKey(durableCopy *pb.DurableCopy) []byte {
	file := durableCopy.File
	return keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixRelease, uint64(durableCopy.DeleteAfterNs)), file.CollectionId, file.Path, file.Hash)
}

// ScanExpiredCopies calls visit with the collection, path and hash of each released copy whose
// deletion is due at nowNanos. visit may keep the file, and may return kv.ErrStopScan.
func ScanExpiredCopies(reader kv.Reader, nowNanos int64, visit func(*pb.FileVersion) error) error {
	return ScanReleasedCopies(reader, 0, nowNanos, visit)
}

// ScanReleasedCopies is ScanExpiredCopies for the deletion times in [startNanos, endNanos).
func ScanReleasedCopies(reader kv.Reader, startNanos, endNanos int64, visit func(*pb.FileVersion) error) error {
	lower, upper := keyspace.EncodeKey(keyspace.PrefixRelease, uint64(startNanos)), keyspace.EncodeKey(keyspace.PrefixRelease, uint64(endNanos))
	return kv.ScanRange(reader, lower, upper, func(key, _ []byte) error {
		file := &pb.FileVersion{CollectionId: keyspace.DecodeNumber(key, 1)}
		file.Path, file.Hash = splitCopyKey(bytes.Clone(key[8:]))
		return visit(file)
	})
}

// CancelRelease clears the deletion time of durableCopy, which the caller then saves or deletes.
func (t *Transaction) CancelRelease(durableCopy *pb.DurableCopy) error {
	if durableCopy.DeleteAfterNs == 0 {
		return nil
	}
	if len(durableCopy.ReleasedArchiveRecord) > 0 && durableCopy.SweepIndex == 0 {
		durableCopy.PinRestorableUntilNs = durableCopy.DeleteAfterNs // An undo can archive it again until then.
	}
	key := encodeReleaseKey(durableCopy)
	durableCopy.DeleteAfterNs, durableCopy.SweepIndex = 0, 0
	return t.DeleteKey(key)
}

// UpdateCopies applies the action to each listed copy that exists and is in a state that permits it.
// A held copy is not released; one that was released before its hold is restored instead of deleted.
func (t *Transaction) UpdateCopies(command *pb.UpdateCopiesCommand) error {
	if command.Range != nil {
		return t.updateCopyRange(command)
	}
	if len(command.Files) > MaxCopyBatchSize {
		return errcode.New(errcode.Invalid, "an update names %d copies; the maximum is %d", len(command.Files), MaxCopyBatchSize)
	}
	if command.Action == pb.CopyAction_COPY_ACTION_RELEASE && command.RetentionPeriodNs <= 0 {
		return errcode.New(errcode.Invalid, "retention_period_ns is %d; expected a positive value", command.RetentionPeriodNs)
	}
	if err := t.orderCopyUpdate(command); err != nil {
		return err
	}
	// Only a deletion has files of several collections, and it needs no state.
	var state *pb.SnapshotState
	if len(command.Files) > 0 {
		var err error
		if state, err = GetSnapshotState(t.Tx, command.Files[0].CollectionId); err != nil {
			return err
		}
		if command.VerifiesCopies {
			return t.verifyCopies(state, command)
		}
	}
	t.Result.RetainUntilNs = map[uint32]int64{}
	blobs := t.newBlobWriter()
	defer blobs.cursor.Close()
	if command.Action == pb.CopyAction_COPY_ACTION_DELETE {
		if err := blobs.loadDeletedFiles(command.Files); err != nil {
			return err
		}
	}
	getCopy, err := t.prepareCopyReads(command)
	if err != nil {
		return err
	}
	for i, file := range command.Files {
		durableCopy, err := getCopy(i)
		if err != nil {
			return err
		}
		if durableCopy == nil {
			if command.PinsCopies {
				t.Result.AbsentIndexes = append(t.Result.AbsentIndexes, uint32(i))
			}
			continue
		}
		isReleased := durableCopy.DeleteAfterNs != 0
		// The proposer may have begun to measure the retention period before a hold ended.
		hasElapsed := durableCopy.DeleteAfterNs == command.ElapsedDeleteAfterNs && durableCopy.KeepUntilNs <= t.Entry.TimeNanos
		isDue := isReleased && (durableCopy.DeleteAfterNs <= t.Entry.TimeNanos || hasElapsed)
		isHeld := false
		if action := command.Action; action == pb.CopyAction_COPY_ACTION_RELEASE || action == pb.CopyAction_COPY_ACTION_DELETE && isDue {
			if isHeld, err = t.reportHold(uint32(i), file); err != nil {
				return err
			}
		}
		switch action := command.Action; {
		case action == pb.CopyAction_COPY_ACTION_RELEASE && isHeld:
		case action == pb.CopyAction_COPY_ACTION_RELEASE && durableCopy.IsArchived && !command.EndsArchive:
			t.Result.ArchivedIndexes = append(t.Result.ArchivedIndexes, uint32(i))
		case action == pb.CopyAction_COPY_ACTION_RELEASE && GetRetainUntil(state, durableCopy) > t.Entry.TimeNanos:
			t.Result.RetainUntilNs[uint32(i)] = GetRetainUntil(state, durableCopy)
		case action == pb.CopyAction_COPY_ACTION_RELEASE:
			err = t.unprotectCopy(durableCopy, command.RetentionPeriodNs)
		case action == pb.CopyAction_COPY_ACTION_RESTORE && (isReleased || durableCopy.PinRestorableUntilNs != 0),
			action == pb.CopyAction_COPY_ACTION_RETAIN, isHeld:
			err = t.keepCopy(state, durableCopy, file, command)
		case action == pb.CopyAction_COPY_ACTION_DELETE && isDue && !t.Header.AreHoldsIncomplete &&
			durableCopy.SweepIndex <= command.FencedSweepIndex:
			t.Result.AcceptedCount++
			if err = errors.Join(blobs.detachCopy(durableCopy), t.CancelRelease(durableCopy)); err == nil {
				err = t.deleteCopy(durableCopy)
			}
		}
		if err != nil {
			return err
		}
	}
	if command.Action == pb.CopyAction_COPY_ACTION_RELEASE && command.BegunRelease != nil && t.Result.DeleteAfterNs != 0 {
		return t.beginRelease(command.Files[0].CollectionId, command.BegunRelease.Path)
	}
	return errors.Join(blobs.finishBlobs(), t.keepFormerlyPinnedCopies(state, command))
}

// prepareCopyReads returns a function that yields the copy of a file of command by its index, or nil. One scan reads those
// of a long release or deletion, in which no file changes the copy of another, several times as fast as point reads.
func (t *Transaction) prepareCopyReads(command *pb.UpdateCopiesCommand) (func(fileIndex int) (*pb.DurableCopy, error), error) {
	files := command.Files
	isScanned := len(files) >= minRangeCopyCount && !command.PinsCopies &&
		(command.Action == pb.CopyAction_COPY_ACTION_RELEASE || command.Action == pb.CopyAction_COPY_ACTION_DELETE)
	for i := 0; isScanned && i < len(files); i++ {
		isScanned = files[i].CollectionId == files[0].CollectionId && len(files[i].Hash) == keyspace.HashSize &&
			bytes.IndexByte(files[i].Path, 0) < 0 &&
			(i == 0 || cmp.Or(bytes.Compare(files[i-1].Path, files[i].Path), bytes.Compare(files[i-1].Hash, files[i].Hash)) < 0)
	}
	if !isScanned {
		return func(i int) (*pb.DurableCopy, error) {
			return GetCopy(t.Tx, files[i].CollectionId, files[i].Path, files[i].Hash)
		}, nil
	}
	getKey := func(file *pb.FileVersion) []byte {
		return keyspace.EncodeCopyKey(file.CollectionId, file.Path, file.Hash)
	}
	iterator, err := t.Tx.NewIterator(getKey(files[0]), kv.GetPrefixEnd(getKey(files[len(files)-1])))
	if err != nil {
		return nil, err
	}
	copies, isValid := make([]*pb.DurableCopy, len(files)), iterator.First()
	for i := 0; i < len(files) && isValid && err == nil; i++ {
		key := getKey(files[i])
		if bytes.Compare(iterator.Key(), key) < 0 {
			isValid = iterator.SeekGE(key)
		}
		if isValid && bytes.Equal(iterator.Key(), key) {
			copies[i], err = DecodeCopy(key, iterator.Value())
			isValid = iterator.Next()
		}
	}
	return func(i int) (*pb.DurableCopy, error) { return copies[i], nil }, errors.Join(err, iterator.Close())
}

// keepCopy cancels the release of durableCopy, and gives it the retention and the pin that command asks for.
func (t *Transaction) keepCopy(
	state *pb.SnapshotState, durableCopy *pb.DurableCopy, file *pb.FileVersion, command *pb.UpdateCopiesCommand,
) error {
	durableCopy.RetainUntilNs = max(durableCopy.RetainUntilNs, command.RetainUntilNs)
	if command.PinsCopies && !IsSaved(state, durableCopy) && t.Entry.Version >= version.V3 {
		durableCopy.UnverifiedIndex = t.Entry.Index
	}
	// A degraded pin only keeps the copy, so it does not replace the pin of a concurrent protect.
	// A current pin is renewed, so that it follows the reservation of another version's upload.
	replacesPin := hasMetadata(file) &&
		(command.PinKind == pb.PinKind_PIN_KIND_CURRENT || !IsPinnedAs(durableCopy, file, command.PinKind)) &&
		(command.PinKind != pb.PinKind_PIN_KIND_DEGRADED || durableCopy.DeleteAfterNs != 0)
	if command.PinsCopies && (!durableCopy.IsPinned || replacesPin) {
		if err := t.pinCopy(durableCopy, file, command.PinKind); err != nil {
			return err
		}
	}
	if command.Action == pb.CopyAction_COPY_ACTION_RESTORE && t.Entry.Version >= version.V3 {
		durableCopy.IsPinned = durableCopy.IsPinned || durableCopy.PinRestorableUntilNs > t.Entry.TimeNanos
		if err := t.RestoreArchive(durableCopy); err != nil {
			return err
		}
		durableCopy.PinRestorableUntilNs = 0
		// The sweep that followed the end of its last reference may have skipped it as released.
		if !IsOutsideSnapshots(durableCopy) {
			if err := t.scheduleSweep(durableCopy.File.CollectionId, t.Entry.TimeNanos); err != nil {
				return err
			}
		}
	}
	return errors.Join(t.CancelRelease(durableCopy), t.SaveCopy(durableCopy))
}

// deleteCopy requires that durableCopy has no content and no release.
func (t *Transaction) deleteCopy(durableCopy *pb.DurableCopy) error {
	file := durableCopy.File
	err := t.DeleteKey(keyspace.EncodeCopyKey(file.CollectionId, file.Path, file.Hash))
	if err == nil && durableCopy.HasProjectItem {
		err = t.DeleteKey(encodeProjectMarkKey(file.CollectionId, file))
	}
	if err != nil || t.Entry.Version < version.V3 {
		return err
	}
	return errors.Join(t.saveTombstone(durableCopy), t.deleteArchiveAncestors(durableCopy))
}

// unprotectCopy is releaseCopy for the owner, whose release no project's item cancels.
func (t *Transaction) unprotectCopy(durableCopy *pb.DurableCopy, retentionPeriodNanos int64) error {
	durableCopy.WasUnprotected = t.Entry.Version >= version.V4
	if err := t.endArchive(durableCopy); err != nil {
		return err
	}
	if durableCopy.SweepIndex != 0 {
		if err := t.CancelRelease(durableCopy); err != nil {
			return err
		}
	}
	return t.releaseCopy(durableCopy, retentionPeriodNanos)
}

// postponeRelease starts the retention period of a released copy again.
func (t *Transaction) postponeRelease(durableCopy *pb.DurableCopy, retentionPeriodNanos int64) error {
	sweepIndex := durableCopy.SweepIndex
	if err := t.CancelRelease(durableCopy); err != nil {
		return err
	}
	durableCopy.SweepIndex = sweepIndex
	return t.releaseCopy(durableCopy, retentionPeriodNanos)
}

// releaseCopy keeps the deletion time of a copy that is already released.
func (t *Transaction) releaseCopy(durableCopy *pb.DurableCopy, retentionPeriodNanos int64) error {
	if durableCopy.DeleteAfterNs == 0 {
		durableCopy.DeleteAfterNs = t.getDeletionTime(retentionPeriodNanos)
		if err := t.SetValue(encodeReleaseKey(durableCopy), nil); err != nil {
			return err
		}
		if err := t.SaveCopy(durableCopy); err != nil {
			return err
		}
	}
	t.Result.DeleteAfterNs = max(t.Result.DeleteAfterNs, durableCopy.DeleteAfterNs)
	return nil
}

func (t *Transaction) getDeletionTime(retentionPeriodNanos int64) int64 {
	return t.Entry.TimeNanos + min(retentionPeriodNanos, math.MaxInt64-t.Entry.TimeNanos)
}
