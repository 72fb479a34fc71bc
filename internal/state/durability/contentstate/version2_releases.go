package contentstate

import (
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// version.V2 left no record when it deleted a copy of the base, nor when a stage cleared the pin of a released copy.
// Only the paths of its unprotects remain, so whatever those may have damaged fails closed.

// findVersion2End returns a log index that follows every entry of version.V2, or 0 if that stored no stripe.
func findVersion2End(reader kv.Reader, header *pb.DurabilityHeader) (endIndex uint64, _ error) {
	if header.Version_2EndIndex != 0 || header.LastUncountedStripeId == 0 {
		return header.Version_2EndIndex, nil
	}
	// The activation of version.V3 recorded only the last stripe ID. A generation is the log index of a reservation.
	endIndex = math.MaxUint64
	lower := keyspace.EncodeKey(keyspace.PrefixStripe, header.LastUncountedStripeId+1)
	err := kv.ScanRange(reader, lower, keyspace.EncodeKey(keyspace.PrefixStripe+1), func(key, value []byte) error {
		stripe, err := stripestate.DecodeStripe(keyspace.DecodeNumber(key, 0), value)
		for _, group := range stripe.GetGroups() {
			endIndex = min(endIndex, group.Generation)
		}
		if err != nil {
			return err
		}
		return kv.ErrStopScan
	})
	return endIndex, err
}

// RecordVersion2End is part of an activation. The caller stores header.
func RecordVersion2End(reader kv.Reader, header *pb.DurabilityHeader, entry kv.LogEntry) error {
	if entry.Version < version.V4 || header.Version_2EndIndex != 0 {
		return nil
	}
	endIndex, err := findVersion2End(reader, header)
	if endIndex != 0 {
		header.Version_2EndIndex, header.Version_2EndNs = min(endIndex, entry.Index), entry.TimeNanos
	}
	return err
}

// pathRelease is an unprotect that began at logIndex.
type pathRelease struct {
	logIndex uint64
	path     []byte
}

// listVersion2Releases returns the unprotects that version.V2 may have applied. Those whose records have been dropped
// count as one of the whole collection.
func listVersion2Releases(
	reader kv.Reader, collectionID uint64, state *pb.SnapshotState,
) (releases []pathRelease, _ error) {
	if state.LastReleaseIndex == 0 {
		return nil, nil
	}
	header, err := keyspace.GetHeader(reader)
	if err != nil {
		return nil, err
	}
	endIndex, err := findVersion2End(reader, header)
	if err != nil || endIndex == 0 {
		return nil, err
	}
	if state.DroppedReleaseIndex != 0 {
		return []pathRelease{{}}, nil
	}
	lower, upper := keyspace.EncodeKey(keyspace.PrefixPathRelease, collectionID), keyspace.EncodeKey(keyspace.PrefixPathRelease, collectionID, endIndex)
	err = scanMessages(reader, lower, upper, func(key []byte, release *pb.PathRelease) error {
		releases = append(releases, pathRelease{keyspace.DecodeNumber(key, 1), release.Path})
		return nil
	})
	return releases, err
}

// IsUncertain reports whether file, which FindFile has returned for a snapshot, may stand in for a later copy that
// version.V2 has deleted: one of its path, or one that hid it from above or beneath.
func (r *BaseReader) IsUncertain(file *pb.FileVersion) (bool, error) {
	releases, err := r.listVersion2Releases()
	return slices.ContainsFunc(releases, func(release pathRelease) bool {
		return names.IsWithin(file.Path, release.path) || !file.Type.IsDirectory() && names.IsWithin(release.path, file.Path)
	}), err
}

// keepFormerlyPinnedCopies follows an undo within one retention period after version.V2. Each copy whose pin that
// version may have cleared stays until its owner releases it. It is not pinned, since it would then appear among the
// copies of projects' protects without having been one.
func (t *Transaction) keepFormerlyPinnedCopies(state *pb.SnapshotState, command *pb.UpdateCopiesCommand) error {
	if command.Action != pb.CopyAction_COPY_ACTION_RESTORE || len(command.Files) == 0 || t.Header.Version_2EndIndex == 0 ||
		t.Entry.TimeNanos-t.Header.Version_2EndNs >= command.RetentionPeriodNs {
		return nil
	}
	releases, err := listVersion2Releases(t.Tx, command.Files[0].CollectionId, state)
	if err != nil || len(releases) == 0 {
		return err
	}
	for _, file := range command.Files {
		durableCopy, err := GetCopy(t.Tx, file.CollectionId, file.Path, file.Hash)
		wasClaimedAfter := func(release pathRelease) bool {
			return release.logIndex < durableCopy.StageId && names.IsWithin(file.Path, release.path)
		}
		if durableCopy != nil && !IsOutsideSnapshots(durableCopy) && durableCopy.ProtectedNs <= t.Header.Version_2EndNs &&
			slices.ContainsFunc(releases, wasClaimedAfter) {
			durableCopy.KeepUntilNs = math.MaxInt64
			err = t.SaveCopy(durableCopy)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
