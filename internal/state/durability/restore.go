package durability

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// IsPreserved reports whether a store must keep an unreferenced fragment of generation, because a
// log entry that a restore lost may have referenced it, and that restore is not released. isQueued tells
// whether its disk and stripe are in the deletion queue, which speaks only for the generations that the backup knew.
func IsPreserved(restores []*pb.MetadataRestore, generation uint64, isQueued bool) bool {
	return slices.ContainsFunc(restores, func(restore *pb.MetadataRestore) bool {
		return !restore.IsReleased && generation < restore.LogIndex && (!isQueued || generation > restore.BackupLogIndex)
	})
}

// IsRecovered reports whether a restore knows all content of stripeID, so that the deletion queue speaks for it.
func IsRecovered(restores []*pb.MetadataRestore, stripeID uint64) bool {
	return slices.ContainsFunc(restores, func(restore *pb.MetadataRestore) bool {
		return slices.Contains(restore.RecoveredStripeIds, stripeID)
	})
}

// GetRestoreLogIndex returns the first log index after the last of restores, or 0.
func GetRestoreLogIndex(restores []*pb.MetadataRestore) uint64 {
	return GetLastRestore(restores).GetLogIndex()
}

// PrepareRestore adapts the state of a backup taken at backupIndex to a new history that starts at
// entry, whose index must exceed every log index and stripe ID of the lost one. It ends all sessions
// and repairs and drops the replaced stripes, without deleting their fragments. It cancels each release,
// as the lost entries may have, and makes every disk unconfirmed.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry, backupIndex uint64) error {
	t, err := beginTransaction(tx, entry)
	if err != nil {
		return err
	}
	if entry.Index <= max(backupIndex, t.header.LastStripeId) {
		return fmt.Errorf("the first log index after a restore is %d; it must exceed the backup's index %d and stripe ID %d", entry.Index, backupIndex, t.header.LastStripeId)
	}
	t.keepsFragments = true
	t.header.Restores = append(t.header.Restores, &pb.MetadataRestore{BackupLogIndex: backupIndex, LogIndex: entry.Index, BackupLastStripeId: t.header.LastStripeId})
	t.header.LastStripeId, t.header.FormatVersion = entry.Index, GetFormatVersion(entry.Version)
	t.header.AreHoldsIncomplete = entry.Version >= version.V2
	err = ScanSessions(tx, func(sessionID uint64, session *pb.ProtectSession) error {
		return t.endSession(sessionCaller{sessionID, session.PublisherId}, &pb.EndSessionCommand{})
	})
	if err != nil {
		return err
	}
	// The lost entries have probably deleted their fragments, and this backup does not need them.
	if err := t.deleteReplacedUpTo(math.MaxUint64, math.MaxUint32); err != nil {
		return err
	}
	err = kv.ScanPrefix(tx, encodeKey(prefixRepair), func(key, _ []byte) error {
		stripe, fragmentBytes, err := loadCommittedStripe(t.tx, decodeNumber(key, 2))
		if err != nil {
			return err
		}
		if err := t.abortRepairs(stripe, fragmentBytes); err != nil {
			return err
		}
		return t.saveStripe(stripe)
	})
	if err != nil {
		return err
	}
	err = ScanExpiredCopies(tx, math.MaxInt64, func(file *pb.FileVersion) error {
		durableCopy, err := GetCopy(tx, file.CollectionId, file.Path, file.Hash)
		if err != nil {
			return err
		}
		if err := t.cancelRelease(durableCopy); err != nil {
			return err
		}
		return t.saveCopy(durableCopy)
	})
	if err != nil {
		return err
	}
	// The lost entries may have deleted or moved any fragment.
	for _, site := range t.table.Sites {
		for _, store := range t.editSite(site.Name).Stores {
			for _, disk := range store.Disks {
				t.requireConfirmation(disk, t.header.LastStripeId)
			}
		}
	}
	if err := errors.Join(t.restoreSnapshots(), t.keepExpiringCopies(), t.flushTable()); err != nil {
		return err
	}
	return t.setMessage(encodeKey(prefixHeader), t.header)
}

// keepExpiringCopies keeps each saved copy that a sweep would release, until its owner releases it. The lost entries
// may have given it a snapshot, a hold or a longer retention.
func (t *transaction) keepExpiringCopies() error {
	isVisited := map[uint64]bool{}
	return kv.ScanPrefix(t.tx, encodeKey(prefixSweep), func(key, _ []byte) error {
		collectionID := decodeNumber(key, 1)
		if isVisited[collectionID] {
			return nil
		}
		isVisited[collectionID] = true
		sweeper, err := NewSweeper(t.tx, collectionID, math.MaxInt64-int64(ResumptionPeriod))
		if err != nil {
			return err
		}
		for path, found := sweeper.SeekPath(nil, true); found && err == nil; {
			path = slices.Clone(path)
			var sweep pathSweep
			sweep, err = sweeper.planSweep(path)
			for _, durableCopy := range sweep.releasedCopies {
				if err == nil && IsReferenced(sweeper.State, durableCopy) {
					durableCopy.KeepUntilNs = math.MaxInt64
					err = t.saveCopy(durableCopy)
				}
			}
			path, found = sweeper.SeekPath(names.AppendSuccessor(nil, path), true)
		}
		return errors.Join(err, sweeper.Close())
	})
}
