package contentstate

import (
	"errors"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// CancelReleaseForRestore keeps a released copy, as the lost entries may have. The caller then saves it. One that was
// archived stays withheld from the collection's readers, and an undo archives it again at any later time.
func (t *Transaction) CancelReleaseForRestore(durableCopy *pb.DurableCopy) error {
	if t.Entry.Version < version.V5 {
		return errors.Join(t.RestoreArchive(durableCopy), t.CancelRelease(durableCopy))
	}
	wasArchived := len(durableCopy.ReleasedArchiveRecord) > 0 && durableCopy.SweepIndex == 0
	err := t.CancelRelease(durableCopy)
	if wasArchived {
		durableCopy.IsPinned, durableCopy.PinRestorableUntilNs = true, math.MaxInt64
	}
	return err
}

// KeepExpiringCopies keeps each saved copy that a sweep would release, until its owner releases it. The lost entries
// may have given it a snapshot, a hold or a longer retention.
func (t *Transaction) KeepExpiringCopies() error {
	isVisited := map[uint64]bool{}
	return kv.ScanPrefix(t.Tx, keyspace.EncodeKey(keyspace.PrefixSweep), func(key, _ []byte) error {
		collectionID := keyspace.DecodeNumber(key, 1)
		if isVisited[collectionID] {
			return nil
		}
		isVisited[collectionID] = true
		sweeper, err := NewSweeper(t.Tx, collectionID, math.MaxInt64-int64(ResumptionPeriod))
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
					err = t.SaveCopy(durableCopy)
				}
			}
			path, found = sweeper.SeekPath(names.AppendSuccessor(nil, path), true)
		}
		return errors.Join(err, sweeper.Close())
	})
}
