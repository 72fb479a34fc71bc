package contentstate

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// abortedStageSweepDelay lets one sweep serve many aborted stages.
const abortedStageSweepDelay = 10 * time.Minute

func (u *collectionUpdate) openStage(request *pb.OpenStageRequest) error {
	if size := len(request.RequestId); size == 0 || size > maxRequestIDSize {
		return errcode.New(errcode.Invalid, "request_id has %d bytes; expected 1 to %d", size, maxRequestIDSize)
	}
	if err := names.ValidatePrefix(request.Path); err != nil {
		return err
	}
	opened := &pb.OpenStageResponse{}
	u.Result.Snapshot.Opened = opened
	var err error
	if request.FirstStageId != 0 {
		if opened.ReleasedPaths, err = u.listReleasedPaths(request.FirstStageId); err != nil {
			return err
		}
	}
	if u.Entry.Version >= version.V4 {
		if opened.HasJobExclusions, err = jobstate.HasExclusions(u.Tx, u.collectionID); err != nil {
			return err
		}
	}
	if stage := u.state.OpenStage; bytes.Equal(stage.GetRequestId(), request.RequestId) {
		opened.StageId = stage.Id
		return nil
	}
	last, err := GetSnapshot(u.Tx, u.collectionID, u.state.LastSnapshotId)
	if err != nil {
		return err
	}
	if err := u.abortStage(); err != nil {
		return err
	}
	opened.StageId = u.Entry.Index
	u.state.OpenStage = &pb.SnapshotStage{
		Id: u.Entry.Index, RequestId: request.RequestId, Path: request.Path, RetainUntilNs: request.RetainUntilNs,
		Counts: cmp.Or(last.GetCounts(), &pb.TreeCounts{}), ClaimsOnlyEntries: u.Entry.Version >= version.V5,
	}
	if request.FirstStageId != 0 {
		return nil
	}
	return u.overtakeOverlappingReleases(request.Path)
}

// closeStage reports whether the open stage had entries.
func (u *collectionUpdate) closeStage() (hadEntries bool, err error) {
	dueNanos := u.state.OpenStage.GetSweepDueNs()
	u.state.OpenStage = nil
	if dueNanos == 0 {
		return false, nil
	}
	return true, u.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSweep, uint64(dueNanos), u.collectionID))
}

func (u *collectionUpdate) abortStage() error {
	stageID := u.state.OpenStage.GetId()
	hadRetention := u.state.OpenStage.GetRetainUntilNs() != 0 && u.Entry.Version >= version.V3
	if hadEntries, err := u.closeStage(); err != nil || !hadEntries && !hadRetention {
		return err
	}
	u.state.AbortedStageIds = append(u.state.AbortedStageIds, stageID)
	return u.scheduleSweep(u.collectionID, u.Entry.TimeNanos+int64(abortedStageSweepDelay))
}

// getOpenStage returns nil, and says so in the result, unless the stage with stageID is open.
func (u *collectionUpdate) getOpenStage(stageID uint64) *pb.SnapshotStage {
	if stage := u.state.OpenStage; stage != nil && stage.Id == stageID {
		return stage
	}
	u.Result.Snapshot.IsAborted = true
	return nil
}

// stageEntries is idempotent, and commands with different paths commute.
func (u *collectionUpdate) stageEntries(command *pb.StageEntriesCommand) error {
	if err := checkEntries(command.PackedEntries, u.Entry.Version); err != nil {
		return err
	}
	stage := u.getOpenStage(command.StageId)
	if stage == nil {
		return nil
	}
	stage.LastActivityNs = u.Entry.TimeNanos
	w, err := u.newCopyWriter(0, nil, u.collectionID)
	if err != nil {
		return err
	}
	defer w.Close()
	w.collectionUpdate = u
	if !command.SkipsLinks {
		if err := w.blobs.cursor.LoadBlobs(u.collectionID, listEntryHashes(command.PackedEntries)); err != nil {
			return err
		}
	}
	entryIndex := uint32(0)
	err = index.ScanChanges(command.PackedEntries, nil, func(path, value []byte) error {
		isPending, err := w.stageEntry(path, value, command)
		if isPending {
			u.Result.Snapshot.PendingIndexes = append(u.Result.Snapshot.PendingIndexes, entryIndex)
		}
		entryIndex++
		return err
	})
	if err != nil {
		return err
	}
	for _, path := range w.claimedPaths {
		if len(stage.FirstClaimedPath) == 0 || bytes.Compare(path, stage.FirstClaimedPath) < 0 {
			stage.FirstClaimedPath = path
		}
		if bytes.Compare(path, stage.LastClaimedPath) > 0 {
			stage.LastClaimedPath = path
		}
	}
	lastBatchIndex, err := w.overtakeEnclosingReleases()
	if err == nil && lastBatchIndex > stage.Id {
		// That batch may have released a copy after the comparison found that it needs no entry.
		err = u.abortStage()
	}
	return errors.Join(err, w.blobs.finishBlobs())
}

// stageEntry reports whether the content of entry has yet to be saved.
func (w *copyWriter) stageEntry(path []byte, entry TreeEntry, command *pb.StageEntriesCommand) (isPending bool, err error) {
	u, tree, stage := w.collectionUpdate, w.tree, w.state.OpenStage
	previous, previousStageID, err := tree.FindEntry(path, stage.Id)
	if err != nil {
		return false, err
	}
	isEqual := previousStageID != 0 && bytes.Equal(previous, entry)
	previousFile, file := &pb.FileVersion{Path: path}, &pb.FileVersion{CollectionId: u.collectionID, Path: path}
	wasPending := false
	if previousStageID == stage.Id {
		var pending TreeEntry
		pending, err = tree.FindPendingEntry(path, stage.Id)
		wasPending = pending != nil
	}
	neededCopy := false
	if err == nil {
		neededCopy, err = previous.Decode(previousFile)
	}
	if err != nil || isEqual && previousStageID == stage.Id {
		return wasPending, err
	}
	needsCopy, err := entry.Decode(file)
	var durableCopy *pb.DurableCopy
	hasCopy := false
	if needsCopy {
		durableCopy, hasCopy, err = w.findUsableCopy(file)
	}
	if err != nil {
		return false, err
	}
	// A released entry never equals a scanned one.
	isSaved := isEqual && (!needsCopy || durableCopy != nil && IsSaved(u.state, durableCopy))
	if isSaved && (durableCopy == nil || GetRetainUntil(u.state, durableCopy) >= stage.RetainUntilNs) {
		return false, nil
	}
	if needsCopy && w.Entry.Version >= version.V3 {
		w.claimedPaths = append(w.claimedPaths, bytes.Clone(path))
	}
	if isSaved {
		u.stageRetention(durableCopy)
		return false, u.SaveCopy(durableCopy)
	}
	if needsCopy && !hasCopy && !command.SkipsLinks {
		if durableCopy, err = w.linkEntry(file, command.CollectionRegion); err != nil {
			return false, err
		}
	}
	previous.addCounts(stage.Counts, previousFile, -1)
	entry.addCounts(stage.Counts, file, 1)
	if wasPending {
		stage.PendingCount--
	} else if previousStageID == stage.Id && neededCopy {
		stage.ClaimsOnlyEntries = false
	}
	if isPending = needsCopy && durableCopy == nil; isPending {
		stage.PendingCount++
	} else if needsCopy {
		if err := errors.Join(u.claimCopy(durableCopy, entry), u.SaveCopy(durableCopy)); err != nil {
			return false, err
		}
	}
	if stage.SweepDueNs == 0 {
		if err := u.scheduleStageExpiry(); err != nil {
			return false, err
		}
	}
	return isPending, u.SetValue(encodeEntryKey(u.collectionID, path, stage.Id), entry)
}

// findUsableCopy returns the copy of file, or nil if it has none or that is lost. A released copy
// outside the required region is saved again too, which moves it, and so is one that lacks redundancy.
func (w *copyWriter) findUsableCopy(file *pb.FileVersion) (_ *pb.DurableCopy, hasCopy bool, _ error) {
	durableCopy, err := w.tree.FindCopy(file)
	if durableCopy == nil {
		return nil, false, err
	}
	if durableCopy.DeleteAfterNs != 0 {
		copyRegion, err := GetCopyRegion(w.Tx, durableCopy)
		if err != nil {
			return nil, true, err
		}
		if isLegal, err := w.judge.isLegal(copyRegion, file.Path, file.Hash); !isLegal {
			return nil, true, err
		}
	}
	if w.judge.canHaveUnreadable {
		if isLost, err := w.judge.losses.IsCopyLost(durableCopy); err != nil || isLost {
			return nil, true, err
		}
	}
	if hasRedundancy, err := w.judge.HasRequiredRedundancy(w.state, durableCopy); !hasRedundancy {
		return nil, true, err
	}
	return durableCopy, true, nil
}

// linkEntry returns a new copy of file, which the caller saves, or nil if its hash has no usable blob.
func (w *copyWriter) linkEntry(file *pb.FileVersion, collectionRegion string) (*pb.DurableCopy, error) {
	blob, err := w.blobs.findUsableBlob(w.judge, file, collectionRegion)
	if blob == nil {
		return nil, err
	}
	durableCopy := &pb.DurableCopy{File: file, ProtectedNs: w.Entry.TimeNanos, IsAfterBase: true}
	w.blobs.attachCopy(durableCopy, blob)
	return durableCopy, nil
}

func (u *collectionUpdate) scheduleStageExpiry() error {
	stage := u.state.OpenStage
	stage.SweepDueNs = stage.LastActivityNs + int64(ResumptionPeriod)
	return u.scheduleSweep(u.collectionID, stage.SweepDueNs)
}

// claimCopy makes entry, of the open stage, refer to durableCopy, which the caller then saves.
func (u *collectionUpdate) claimCopy(durableCopy *pb.DurableCopy, entry TreeEntry) error {
	stage := u.state.OpenStage
	durableCopy.IsUnstable = entry.IsUnstable() && (durableCopy.IsUnstable || !IsReferenced(u.state, durableCopy))
	// A copy without a reference is not kept before the commit anyway.
	isUnverified := IsReferenced(u.state, durableCopy) && !IsSaved(u.state, durableCopy)
	durableCopy.UnverifiedIndex = 0
	if isUnverified && u.Entry.Version >= version.V3 {
		durableCopy.UnverifiedIndex = stage.Id
	}
	durableCopy.WasInSnapshot = durableCopy.WasInSnapshot || isStageCommitted(u.state, durableCopy.StageId)
	durableCopy.StageId = stage.Id
	u.stageRetention(durableCopy)
	if durableCopy.DeleteAfterNs != 0 && u.Entry.Version >= version.V3 {
		// The release can be undone until then, also if this stage never commits.
		durableCopy.KeepUntilNs = max(durableCopy.KeepUntilNs, durableCopy.DeleteAfterNs)
		if durableCopy.IsPinned {
			durableCopy.PinRestorableUntilNs = durableCopy.DeleteAfterNs
		}
	}
	// An unprotect has ended the reference of every project's protect.
	durableCopy.IsPinned = durableCopy.IsPinned && durableCopy.DeleteAfterNs == 0
	return u.CancelRelease(durableCopy)
}

// claimIfPending calls claimCopy if the open stage has an entry that waits for durableCopy.
func (u *collectionUpdate) claimIfPending(tree *TreeReader, durableCopy *pb.DurableCopy) error {
	stage := u.state.OpenStage
	if stage.GetPendingCount() == 0 || durableCopy.StageId == stage.Id {
		return nil
	}
	entry, stageID, err := tree.FindEntry(durableCopy.File.Path, stage.Id)
	if err != nil || stageID != stage.Id {
		return err
	}
	file := &pb.FileVersion{}
	if needsCopy, err := entry.Decode(file); !needsCopy || !bytes.Equal(file.Hash, durableCopy.File.Hash) {
		return err
	}
	stage.PendingCount--
	return u.claimCopy(durableCopy, entry)
}

// commitStage publishes the stage unless it has pending entries. A stage without entries extends the
// retention of the last snapshot instead.
func (u *collectionUpdate) commitStage(stageID uint64) error {
	snapshot, err := GetSnapshot(u.Tx, u.collectionID, u.state.LastSnapshotId)
	if err != nil {
		return err
	}
	if stageID != u.state.LastCommittedStageId || snapshot == nil {
		stage := u.getOpenStage(stageID)
		if stage == nil || stage.PendingCount > 0 {
			return nil
		}
		hadEntries, err := u.closeStage()
		if err != nil {
			return err
		}
		if hadEntries || snapshot == nil {
			timeNanos := max(u.Entry.TimeNanos, snapshot.GetTimeNs())
			if u.state.LastSnapshotId == 0 {
				u.state.FirstSnapshotNs = timeNanos
			}
			if snapshot != nil {
				snapshot.SupersededNs = timeNanos
				if err := u.saveSnapshot(u.collectionID, snapshot); err != nil {
					return err
				}
			}
			snapshot = &pb.Snapshot{
				Id: u.getNextSnapshotID(), StageId: stage.Id, Path: stage.Path, Counts: stage.Counts, TimeNs: timeNanos,
			}
		}
		snapshot.RetainUntilNs = max(snapshot.RetainUntilNs, stage.RetainUntilNs)
		u.state.LastSnapshotId, u.state.LastStageId, u.state.LastCommittedStageId = snapshot.Id, snapshot.StageId, stageID
		if err := u.saveSnapshot(u.collectionID, snapshot); err != nil {
			return err
		}
	}
	u.Result.Snapshot.Snapshots = []*pb.Snapshot{snapshot}
	return nil
}

// getNextSnapshotID skips the IDs that the entries which a restore has lost may have given out.
func (u *collectionUpdate) getNextSnapshotID() uint64 {
	if u.Entry.Version < version.V3 {
		return u.state.LastSnapshotId + 1
	}
	return max(u.state.LastSnapshotId, stripestate.GetRestoreLogIndex(u.Header.Restores)) + 1
}
