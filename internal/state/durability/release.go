package durability

import (
	"bytes"
	"errors"
	"math"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// MaxCopyBatchSize bounds the files of one pb.UpdateCopiesCommand. Its proposer also bounds their path bytes.
const MaxCopyBatchSize = 2048

func encodeReleaseKey(durableCopy *pb.DurableCopy) []byte {
	file := durableCopy.File
	return appendVersion(encodeKey(prefixRelease, uint64(durableCopy.DeleteAfterNs)), file.CollectionId, file.Path, file.Hash)
}

// ScanExpiredCopies calls visit with the collection, path and hash of each released copy whose
// deletion is due at nowNanos. visit may keep the file, and may return kv.ErrStopScan.
func ScanExpiredCopies(reader kv.Reader, nowNanos int64, visit func(*pb.FileVersion) error) error {
	return ScanReleasedCopies(reader, 0, nowNanos, visit)
}

// ScanReleasedCopies is ScanExpiredCopies for the deletion times in [startNanos, endNanos).
func ScanReleasedCopies(reader kv.Reader, startNanos, endNanos int64, visit func(*pb.FileVersion) error) error {
	lower, upper := encodeKey(prefixRelease, uint64(startNanos)), encodeKey(prefixRelease, uint64(endNanos))
	return kv.ScanRange(reader, lower, upper, func(key, _ []byte) error {
		file := &pb.FileVersion{CollectionId: decodeNumber(key, 1)}
		file.Path, file.Hash = splitCopyKey(bytes.Clone(key[8:]))
		return visit(file)
	})
}

// cancelRelease clears the deletion time of durableCopy, which the caller then saves or deletes.
func (t *transaction) cancelRelease(durableCopy *pb.DurableCopy) error {
	if durableCopy.DeleteAfterNs == 0 {
		return nil
	}
	key := encodeReleaseKey(durableCopy)
	durableCopy.DeleteAfterNs, durableCopy.SweepIndex = 0, 0
	return t.deleteKey(key)
}

// updateCopies applies the action to each listed copy that exists and is in a state that permits it.
// A held copy is not released; one that was released before its hold is restored instead of deleted.
func (t *transaction) updateCopies(command *pb.UpdateCopiesCommand) error {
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
		if state, err = GetSnapshotState(t.tx, command.Files[0].CollectionId); err != nil {
			return err
		}
		if command.VerifiesCopies {
			return t.verifyCopies(state, command)
		}
	}
	t.result.RetainUntilNs = map[uint32]int64{}
	blobs := t.newBlobWriter()
	defer blobs.cursor.Close()
	for i, file := range command.Files {
		durableCopy, err := GetCopy(t.tx, file.CollectionId, file.Path, file.Hash)
		if err != nil {
			return err
		}
		if durableCopy == nil {
			if command.PinsCopies {
				t.result.AbsentIndexes = append(t.result.AbsentIndexes, uint32(i))
			}
			continue
		}
		isReleased := durableCopy.DeleteAfterNs != 0
		// The proposer may have begun to measure the retention period before a hold ended.
		hasElapsed := durableCopy.DeleteAfterNs == command.ElapsedDeleteAfterNs && durableCopy.KeepUntilNs <= t.entry.TimeNanos
		isDue := isReleased && (durableCopy.DeleteAfterNs <= t.entry.TimeNanos || hasElapsed)
		isHeld := false
		if action := command.Action; action == pb.CopyAction_COPY_ACTION_RELEASE || action == pb.CopyAction_COPY_ACTION_DELETE && isDue {
			if isHeld, err = t.reportHold(uint32(i), file); err != nil {
				return err
			}
		}
		switch action := command.Action; {
		case action == pb.CopyAction_COPY_ACTION_RELEASE && isHeld:
		case action == pb.CopyAction_COPY_ACTION_RELEASE && GetRetainUntil(state, durableCopy) > t.entry.TimeNanos:
			t.result.RetainUntilNs[uint32(i)] = GetRetainUntil(state, durableCopy)
		case action == pb.CopyAction_COPY_ACTION_RELEASE:
			err = t.unprotectCopy(durableCopy, command.RetentionPeriodNs)
		case action == pb.CopyAction_COPY_ACTION_RESTORE && (isReleased || durableCopy.PinRestorableUntilNs != 0),
			action == pb.CopyAction_COPY_ACTION_RETAIN, isHeld:
			err = t.keepCopy(state, durableCopy, file, command)
		case action == pb.CopyAction_COPY_ACTION_DELETE && isDue && !t.header.AreHoldsIncomplete &&
			durableCopy.SweepIndex <= command.FencedSweepIndex:
			t.result.AcceptedCount++
			if err = errors.Join(blobs.detachCopy(durableCopy), t.cancelRelease(durableCopy)); err == nil {
				err = t.deleteCopy(durableCopy)
			}
		}
		if err != nil {
			return err
		}
	}
	if command.Action == pb.CopyAction_COPY_ACTION_RELEASE && command.BegunRelease != nil && t.result.DeleteAfterNs != 0 {
		return t.beginRelease(command.Files[0].CollectionId, command.BegunRelease.Path)
	}
	return errors.Join(blobs.finishBlobs(), t.keepFormerlyPinnedCopies(state, command))
}

// keepCopy cancels the release of durableCopy, and gives it the retention and the pin that command asks for.
func (t *transaction) keepCopy(
	state *pb.SnapshotState, durableCopy *pb.DurableCopy, file *pb.FileVersion, command *pb.UpdateCopiesCommand,
) error {
	durableCopy.RetainUntilNs = max(durableCopy.RetainUntilNs, command.RetainUntilNs)
	if command.PinsCopies && !IsSaved(state, durableCopy) && t.entry.Version >= version.V3 {
		durableCopy.UnverifiedIndex = t.entry.Index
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
	if command.Action == pb.CopyAction_COPY_ACTION_RESTORE && t.entry.Version >= version.V3 {
		durableCopy.IsPinned = durableCopy.IsPinned || durableCopy.PinRestorableUntilNs > t.entry.TimeNanos
		durableCopy.PinRestorableUntilNs = 0
		// The sweep that followed the end of its last reference may have skipped it as released.
		if !IsOutsideSnapshots(durableCopy) {
			if err := t.scheduleSweep(durableCopy.File.CollectionId, t.entry.TimeNanos); err != nil {
				return err
			}
		}
	}
	return errors.Join(t.cancelRelease(durableCopy), t.saveCopy(durableCopy))
}

// deleteCopy requires that durableCopy has no content and no release.
func (t *transaction) deleteCopy(durableCopy *pb.DurableCopy) error {
	file := durableCopy.File
	err := t.deleteKey(encodeCopyKey(file.CollectionId, file.Path, file.Hash))
	if err == nil && durableCopy.HasProjectItem {
		err = t.deleteKey(encodeProjectMarkKey(file.CollectionId, file))
	}
	if err != nil || t.entry.Version < version.V3 {
		return err
	}
	return t.saveTombstone(durableCopy)
}

// unprotectCopy is releaseCopy for the owner, whose release no project's item cancels.
func (t *transaction) unprotectCopy(durableCopy *pb.DurableCopy, retentionPeriodNanos int64) error {
	durableCopy.WasUnprotected = t.entry.Version >= version.V4
	if durableCopy.SweepIndex != 0 {
		if err := t.cancelRelease(durableCopy); err != nil {
			return err
		}
	}
	return t.releaseCopy(durableCopy, retentionPeriodNanos)
}

// postponeRelease starts the retention period of a released copy again.
func (t *transaction) postponeRelease(durableCopy *pb.DurableCopy, retentionPeriodNanos int64) error {
	sweepIndex := durableCopy.SweepIndex
	if err := t.cancelRelease(durableCopy); err != nil {
		return err
	}
	durableCopy.SweepIndex = sweepIndex
	return t.releaseCopy(durableCopy, retentionPeriodNanos)
}

// releaseCopy keeps the deletion time of a copy that is already released.
func (t *transaction) releaseCopy(durableCopy *pb.DurableCopy, retentionPeriodNanos int64) error {
	if durableCopy.DeleteAfterNs == 0 {
		durableCopy.DeleteAfterNs = t.getDeletionTime(retentionPeriodNanos)
		if err := t.setValue(encodeReleaseKey(durableCopy), nil); err != nil {
			return err
		}
		if err := t.saveCopy(durableCopy); err != nil {
			return err
		}
	}
	t.result.DeleteAfterNs = max(t.result.DeleteAfterNs, durableCopy.DeleteAfterNs)
	return nil
}

func (t *transaction) getDeletionTime(retentionPeriodNanos int64) int64 {
	return t.entry.TimeNanos + min(retentionPeriodNanos, math.MaxInt64-t.entry.TimeNanos)
}
