package contentstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// A sweep deletes the entries that no snapshot shows, and releases the copies that nothing refers to,
// with no retention period. Its proposer finds the paths, and Apply decides about each of them again.

// ResumptionPeriod is how long the copies and the stage of an interrupted protect are kept.
const ResumptionPeriod = 7 * 24 * time.Hour

func (t *Transaction) scheduleSweep(collectionID uint64, dueNanos int64) error {
	return t.SetValue(keyspace.EncodeKey(keyspace.PrefixSweep, uint64(dueNanos), collectionID), keyspace.AppendNumbers(nil, t.Entry.Index))
}

// FindDueSweep returns a collection whose sweep is due at nowNanos, or 0. isSuspended may be nil.
func FindDueSweep(reader kv.Reader, nowNanos int64, isSuspended func(uint64) bool) (collectionID uint64, err error) {
	err = kv.ScanRange(reader, keyspace.EncodeKey(keyspace.PrefixSweep), keyspace.EncodeKey(keyspace.PrefixSweep, uint64(nowNanos)), func(key, _ []byte) error {
		if isSuspended != nil && isSuspended(keyspace.DecodeNumber(key, 1)) {
			return nil
		}
		collectionID = keyspace.DecodeNumber(key, 1)
		return kv.ErrStopScan
	})
	return collectionID, err
}

// IsSweepDue reports whether a sweep of the collection is due at nowNanos.
func IsSweepDue(reader kv.Reader, collectionID uint64, nowNanos int64) (isDue bool, err error) {
	upper := keyspace.EncodeKey(keyspace.PrefixSweep, uint64(nowNanos))
	err = kv.ScanRange(reader, keyspace.EncodeKey(keyspace.PrefixSweep), upper, func(key, _ []byte) error {
		isDue = isDue || keyspace.DecodeNumber(key, 1) == collectionID
		return nil
	})
	return isDue, err
}

func (u *collectionUpdate) beginSweep() error {
	u.Result.Snapshot.TimeNs = u.Entry.TimeNanos
	if u.Entry.Version >= version.V4 {
		u.state.LastSweepIndex = u.Entry.Index
	}
	snapshots, err := ListSnapshots(u.Tx, u.collectionID)
	if err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		if snapshot.DeleteAfterNs != 0 && snapshot.DeleteAfterNs <= u.Entry.TimeNanos {
			if err := u.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSnapshot, u.collectionID, snapshot.Id)); err != nil {
				return err
			}
		}
	}
	switch stage := u.state.OpenStage; {
	case stage.GetSweepDueNs() == 0 || stage.SweepDueNs > u.Entry.TimeNanos:
		return nil
	case stage.LastActivityNs+int64(ResumptionPeriod) > u.Entry.TimeNanos:
		return u.scheduleStageExpiry()
	default:
		return u.abortStage()
	}
}

func (u *collectionUpdate) finishSweep(command *pb.FinishSweepCommand) error {
	u.state.AbortedStageIds = slices.DeleteFunc(u.state.AbortedStageIds, func(id uint64) bool {
		return slices.Contains(command.AbortedStageIds, id)
	})
	end := keyspace.EncodeKey(keyspace.PrefixSweep, uint64(command.BeginTimeNs)+1)
	err := kv.ScanRange(u.Tx, keyspace.EncodeKey(keyspace.PrefixSweep), end, func(key, value []byte) error {
		if keyspace.DecodeNumber(key, 1) != u.collectionID || binary.BigEndian.Uint64(value) >= command.BeginIndex {
			return nil
		}
		return u.DeleteKey(key)
	})
	if err != nil || command.NextDueNs == 0 {
		return err
	}
	return u.scheduleSweep(u.collectionID, command.NextDueNs)
}

// Sweeper decides what a sweep does at each path of a collection.
type Sweeper struct {
	*TreeReader
	// NextDueNanos is the earliest time at which a copy that was kept can be released, or 0.
	NextDueNanos int64
	// PrunedFiles are the versions that a snapshot had, and that a sweep releases at the paths passed to NeedsSweep.
	PrunedFiles []*pb.FileVersion

	reader   kv.Reader
	holds    *HoldFinder
	nowNanos int64
	// stageIDs are those of the snapshots, in ascending order.
	stageIDs []uint64
}

// NewSweeper returns a sweeper that the caller must close. reader is a point-in-time view.
func NewSweeper(reader kv.Reader, collectionID uint64, nowNanos int64) (*Sweeper, error) {
	snapshots, err := ListSnapshots(reader, collectionID)
	if err != nil {
		return nil, err
	}
	s := &Sweeper{reader: reader, holds: NewHoldFinder(reader), nowNanos: nowNanos}
	for _, snapshot := range snapshots {
		s.stageIDs = append(s.stageIDs, snapshot.StageId)
	}
	s.TreeReader, err = NewTreeReader(reader, collectionID)
	return s, err
}

// GetReadWork is that of TreeReader, with the holds. Apply reads the same keys, and changes at most those.
func (s *Sweeper) GetReadWork() int { return s.TreeReader.GetReadWork() + s.holds.readWork }

// pathSweep is what a sweep changes at one path.
type pathSweep struct {
	deletedStageIDs []uint64
	// unclaimedCopies name an aborted stage.
	unclaimedCopies, releasedCopies []*pb.DurableCopy
}

func (s *pathSweep) countChanges() int {
	return len(s.deletedStageIDs) + len(s.unclaimedCopies) + len(s.releasedCopies)
}

// truncateChanges keeps the first maxCount changes. No snapshot changes meanwhile, because a deletion goes after the
// entries that it hides, and a copy after all entries.
func (s *pathSweep) truncateChanges(maxCount int) {
	s.deletedStageIDs = s.deletedStageIDs[:min(len(s.deletedStageIDs), maxCount)]
	maxCount -= len(s.deletedStageIDs)
	s.unclaimedCopies = s.unclaimedCopies[:min(len(s.unclaimedCopies), maxCount)]
	s.releasedCopies = s.releasedCopies[:min(len(s.releasedCopies), maxCount-len(s.unclaimedCopies))]
}

// NeedsSweep reports whether a sweep changes anything at path.
func (s *Sweeper) NeedsSweep(path []byte) (bool, error) {
	sweep, err := s.planSweep(path)
	for _, durableCopy := range sweep.releasedCopies {
		if IsReferenced(s.State, durableCopy) {
			s.PrunedFiles = append(s.PrunedFiles, durableCopy.File)
		}
	}
	return sweep.countChanges() > 0, err
}

func (s *Sweeper) planSweep(path []byte) (sweep pathSweep, err error) {
	copies, err := s.ListCopies(path, nil)
	if err != nil {
		return sweep, err
	}
	hasBase := slices.ContainsFunc(copies, isInBase)
	var hashes [][]byte
	sweep.deletedStageIDs, hashes, err = s.sweepEntries(path, hasBase)
	if err == nil && len(sweep.deletedStageIDs) > 0 && s.State.HasBase && !hasBase {
		// A deletion must also keep hiding a copy of the base that has been deleted.
		if hasBase, err = keyspace.HasKeyWithPrefix(s.reader, encodeTombstonePrefix(s.collectionID, path)); hasBase {
			sweep.deletedStageIDs, hashes, err = s.sweepEntries(path, true)
		}
	}
	if err != nil {
		return sweep, err
	}
	slices.SortFunc(hashes, bytes.Compare)
	for _, durableCopy := range copies {
		if aborted := s.State.AbortedStageIds; slices.Contains(aborted, durableCopy.StageId) ||
			slices.Contains(aborted, durableCopy.RetentionStageId) {
			sweep.unclaimedCopies = append(sweep.unclaimedCopies, durableCopy)
		}
		_, isShown := slices.BinarySearchFunc(hashes, durableCopy.File.Hash, bytes.Compare)
		if isShown || IsOutsideSnapshots(durableCopy) || durableCopy.HasProjectItem || durableCopy.DeleteAfterNs != 0 {
			continue
		}
		isKept, err := s.isKeptWithoutEntry(durableCopy)
		if err != nil {
			return sweep, err
		}
		if !isKept {
			sweep.releasedCopies = append(sweep.releasedCopies, durableCopy)
		}
	}
	return sweep, nil
}

// sweepEntries returns the stages whose entries at path are not needed, and the hashes that the others need.
func (s *Sweeper) sweepEntries(path []byte, hasBase bool) (deletedStageIDs []uint64, hashes [][]byte, err error) {
	var stageIDs []uint64
	var entries []TreeEntry
	err = s.entries.scanPath(path, func(key, value []byte) error {
		if id := keyspace.DecodeFinalNumber(key); slices.Contains(s.State.AbortedStageIds, id) {
			deletedStageIDs = append(deletedStageIDs, id)
		} else {
			stageIDs, entries = append(stageIDs, id), append(entries, bytes.Clone(value))
		}
		return nil
	})
	// A deletion is needed only while it hides something.
	hasEarlierContent := hasBase
	for i := 0; i < len(entries) && err == nil; i++ {
		// The entry is shown by the snapshots from its own stage up to that of the next entry.
		first, _ := slices.BinarySearch(s.stageIDs, stageIDs[i])
		isShown := first < len(s.stageIDs) && (i == len(entries)-1 || s.stageIDs[first] < stageIDs[i+1])
		if stageIDs[i] != s.State.OpenStage.GetId() && (!isShown || entries[i].IsDeletion() && !hasEarlierContent) {
			deletedStageIDs = append(deletedStageIDs, stageIDs[i])
			continue
		}
		hasEarlierContent = !entries[i].IsDeletion()
		file := &pb.FileVersion{Path: path}
		var needsCopy bool
		if needsCopy, err = entries[i].Decode(file); needsCopy {
			hashes = append(hashes, file.Hash)
		}
	}
	return deletedStageIDs, hashes, err
}

// isKeptWithoutEntry reports whether a hold, a retention or a session refers to durableCopy.
func (s *Sweeper) isKeptWithoutEntry(durableCopy *pb.DurableCopy) (bool, error) {
	keepUntilNanos := max(durableCopy.RetainUntilNs, durableCopy.KeepUntilNs)
	if !IsReferenced(s.State, durableCopy) {
		endNanos, err := getSessionEnd(s.reader, durableCopy.SessionId)
		if err != nil {
			return false, err
		}
		if durableCopy.SessionId == 0 { // a stage has linked it
			endNanos = durableCopy.ProtectedNs
		}
		keepUntilNanos = max(keepUntilNanos, cmp.Or(endNanos, s.nowNanos)+int64(ResumptionPeriod))
	}
	if s.isKeptUntil(keepUntilNanos) {
		return true, nil
	}
	projectName, err := s.holds.FindHold(durableCopy.File)
	return projectName != "", err
}

// isKeptUntil reports whether timeNanos is still to come, and if so makes a sweep due by then.
func (s *Sweeper) isKeptUntil(timeNanos int64) bool {
	if timeNanos > s.nowNanos {
		s.NextDueNanos = min(cmp.Or(s.NextDueNanos, timeNanos), timeNanos)
	}
	return timeNanos > s.nowNanos
}

func (u *collectionUpdate) sweepPaths(command *pb.SweepPathsCommand) (err error) {
	paths := command.Paths
	if len(paths) > MaxCopyBatchSize {
		return errcode.New(errcode.Invalid, "a sweep names %d paths; the maximum is %d", len(paths), MaxCopyBatchSize)
	}
	for i, path := range paths {
		if names.ValidatePrefix(path) != nil || i > 0 && bytes.Compare(paths[i-1], path) >= 0 {
			return errcode.New(errcode.Invalid, "path %d of a sweep, %.200q, is invalid or out of order", i, path)
		}
	}
	sweeper, err := NewSweeper(u.Tx, u.collectionID, u.Entry.TimeNanos)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sweeper.Close()) }()
	remainingWork := int(command.MaxWorkBytes)
	for _, path := range paths {
		sweep, err := sweeper.planSweep(path)
		if command.MaxWorkBytes != 0 {
			maxCount := (max(remainingWork, 0) + GetKeyWork(path) - 1) / GetKeyWork(path)
			u.Result.Snapshot.IsSweepIncomplete = sweep.countChanges() > maxCount
			sweep.truncateChanges(maxCount)
			remainingWork -= sweep.countChanges() * GetKeyWork(path)
		}
		for _, stageID := range sweep.deletedStageIDs {
			err = cmp.Or(err, u.DeleteKey(encodeEntryKey(u.collectionID, path, stageID)))
		}
		for _, durableCopy := range sweep.unclaimedCopies {
			if slices.Contains(sweeper.State.AbortedStageIds, durableCopy.StageId) {
				durableCopy.StageId = 0
			}
			if slices.Contains(sweeper.State.AbortedStageIds, durableCopy.RetentionStageId) {
				durableCopy.StagedRetainUntilNs, durableCopy.RetentionStageId = 0, 0
			}
			err = cmp.Or(err, u.SaveCopy(durableCopy))
		}
		for _, durableCopy := range sweep.releasedCopies {
			err = cmp.Or(err, u.releaseSweptCopy(durableCopy))
		}
		if err != nil || u.Result.Snapshot.IsSweepIncomplete {
			return err
		}
	}
	return nil
}
