package contentstate

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// CopyLifetime is what the references to a copy imply.
type CopyLifetime struct {
	// IsReferenced is the result of the function IsReferenced.
	IsReferenced bool
	// ProtectedNanos is the time of the oldest snapshot that has the copy, or else that of its first save.
	ProtectedNanos int64
	// DeleteAfterNanos is set if the copy is released, or if each of its references has an end.
	DeleteAfterNanos int64
	// UnmarkedEndNanos is set instead if, besides those references, only has_project_item keeps the copy.
	UnmarkedEndNanos int64
}

// stageRange holds the stages, from start up to but without end, whose trees have one entry.
type stageRange struct{ start, end uint64 }

// rangeSummary describes the snapshots of a stageRange. It is zero if there are none.
type rangeSummary struct {
	firstNanos int64
	// deleteAfterNanos is math.MaxInt64 unless all are pruned.
	deleteAfterNanos int64
}

// ReferenceReader finds the references to the copies of one collection, fastest in ascending order of path.
type ReferenceReader struct {
	reader       kv.Reader
	collectionID uint64
	// state is nil, and the other fields are unset, until the first copy that needs them.
	state     *pb.SnapshotState
	entries   pathCursor
	summaries map[stageRange]rangeSummary
	holds     *HoldFinder
	// ranges are those of all versions of rangePath, by hash and then by stage. They are valid if hasRanges is set.
	ranges    []versionRange
	rangePath []byte
	hasRanges bool
}

// versionRange is the range of an entry that needs the copy with hash.
type versionRange struct {
	hash   [keyspace.HashSize]byte
	stages stageRange
}

// NewReferenceReader reads nothing. The caller must close the result.
func NewReferenceReader(reader kv.Reader, collectionID uint64) *ReferenceReader {
	return &ReferenceReader{reader: reader, collectionID: collectionID, holds: NewHoldFinder(reader)}
}

// Close returns the error, if any, that ended an iteration.
func (r *ReferenceReader) Close() error {
	if r.state == nil {
		return nil
	}
	return r.entries.iterator.Close()
}

// GetLifetime agrees with what a Sweeper will do, unless another command intervenes.
func (r *ReferenceReader) GetLifetime(durableCopy *pb.DurableCopy) (CopyLifetime, error) {
	lifetime := CopyLifetime{
		IsReferenced: IsReferenced(nil, durableCopy), ProtectedNanos: durableCopy.ProtectedNs, DeleteAfterNanos: durableCopy.DeleteAfterNs,
	}
	if isInBase(durableCopy) || durableCopy.StageId == 0 && !durableCopy.WasInSnapshot {
		return lifetime, nil
	}
	file := durableCopy.File
	ranges, err := r.listRanges(file)
	if err != nil {
		return lifetime, err
	}
	lifetime.IsReferenced = IsReferenced(r.state, durableCopy)
	endNanos, hasSnapshotTime := max(durableCopy.RetainUntilNs, durableCopy.KeepUntilNs), false
	for _, stages := range ranges {
		summary, err := r.summarizeRange(stages)
		if err != nil {
			return lifetime, err
		}
		// An older snapshot had a copy of the same version that was deleted.
		if !hasSnapshotTime && summary.firstNanos >= durableCopy.ProtectedNs {
			lifetime.ProtectedNanos, hasSnapshotTime = summary.firstNanos, true
		}
		endNanos = max(endNanos, summary.deleteAfterNanos)
	}
	if !IsKept(r.state, durableCopy) || durableCopy.IsPinned || endNanos == math.MaxInt64 {
		return lifetime, nil
	}
	projectName, err := r.holds.FindHold(file)
	// endNanos is 0 if the copy's snapshots are deleted, and it awaits the sweep.
	switch endNanos = max(endNanos, durableCopy.ProtectedNs); {
	case projectName != "":
	case durableCopy.HasProjectItem:
		lifetime.UnmarkedEndNanos = endNanos
	default:
		lifetime.DeleteAfterNanos = endNanos
	}
	return lifetime, err
}

// HasEnd reports whether only a project's item can keep the copy from its deletion.
func (l CopyLifetime) HasEnd() bool { return l.DeleteAfterNanos != 0 || l.UnmarkedEndNanos != 0 }

// IsUnverified is the function IsUnverified with the collection's state.
func (r *ReferenceReader) IsUnverified(durableCopy *pb.DurableCopy) (_ bool, err error) {
	if durableCopy.UnverifiedIndex != 0 {
		err = r.loadState()
	}
	return IsUnverified(r.state, durableCopy), err
}

// GetPruneKey identifies the set of a collection's pruned and deleted snapshots. It is empty if there are none, and a
// copy then has an end only after an unprotect.
func GetPruneKey(reader kv.Reader, collectionID uint64) (string, error) {
	snapshots, err := ListSnapshots(reader, collectionID)
	var gaps []byte
	previousID := uint64(0)
	for _, snapshot := range snapshots {
		if snapshot.DeleteAfterNs != 0 {
			continue // The last snapshot is never pruned, so another ends the gap.
		}
		if snapshot.Id != previousID+1 {
			gaps = keyspace.AppendNumbers(gaps, previousID, snapshot.Id)
		}
		previousID = snapshot.Id
	}
	return string(gaps), err
}

// GetRetainUntil is the function GetRetainUntil with the collection's state.
func (r *ReferenceReader) GetRetainUntil(durableCopy *pb.DurableCopy) (timeNanos int64, err error) {
	if durableCopy.RetentionStageId != 0 {
		err = r.loadState()
	}
	return GetRetainUntil(r.state, durableCopy), err
}

func (r *ReferenceReader) loadState() error {
	if r.state != nil {
		return nil
	}
	state, err := GetSnapshotState(r.reader, r.collectionID)
	if err == nil {
		r.entries, err = newPathCursor(r.reader, keyspace.PrefixTreeEntry, r.collectionID, 8)
	}
	if err == nil {
		r.state, r.summaries = state, map[stageRange]rangeSummary{}
	}
	return err
}

// listRanges returns, in ascending order, the ranges of the committed entries that need a copy of file.
func (r *ReferenceReader) listRanges(file *pb.FileVersion) (ranges []stageRange, _ error) {
	if err := r.loadRanges(file.Path); err != nil {
		return nil, err
	}
	i, _ := slices.BinarySearchFunc(r.ranges, file.Hash, func(entry versionRange, hash []byte) int { return bytes.Compare(entry.hash[:], hash) })
	for ; i < len(r.ranges) && bytes.Equal(r.ranges[i].hash[:], file.Hash); i++ {
		ranges = append(ranges, r.ranges[i].stages)
	}
	return ranges, nil
}

// loadRanges reads the entries of path once for all its copies.
func (r *ReferenceReader) loadRanges(path []byte) error {
	if err := r.loadState(); err != nil || r.hasRanges && bytes.Equal(r.rangePath, path) {
		return err
	}
	r.ranges, r.rangePath = r.ranges[:0], append(r.rangePath[:0], path...)
	err := r.entries.scanPath(path, func(key, value []byte) error {
		stageID := keyspace.DecodeFinalNumber(key)
		if !isStageCommitted(r.state, stageID) {
			return nil
		}
		if last := len(r.ranges) - 1; last >= 0 {
			r.ranges[last].stages.end = min(r.ranges[last].stages.end, stageID)
		}
		recorded := &pb.FileVersion{Path: path}
		needsCopy, err := TreeEntry(value).Decode(recorded)
		if needsCopy && err == nil {
			r.ranges = append(r.ranges, versionRange{[keyspace.HashSize]byte(recorded.Hash), stageRange{stageID, math.MaxUint64}})
		}
		return err
	})
	slices.SortFunc(r.ranges, func(a, b versionRange) int {
		return cmp.Or(bytes.Compare(a.hash[:], b.hash[:]), cmp.Compare(a.stages.start, b.stages.start))
	})
	r.hasRanges = err == nil
	return err
}

func (r *ReferenceReader) summarizeRange(stages stageRange) (rangeSummary, error) {
	summary, isKnown := r.summaries[stages]
	if isKnown {
		return summary, nil
	}
	firstID, err := r.findFirstSnapshotID(stages.start)
	if err != nil {
		return summary, err
	}
	err = r.scanSnapshots(firstID, func(snapshot *pb.Snapshot) error {
		if snapshot.StageId >= stages.end {
			return kv.ErrStopScan
		}
		if summary.firstNanos == 0 {
			summary.firstNanos = snapshot.TimeNs
		}
		// The last snapshot is never pruned.
		if snapshot.DeleteAfterNs == 0 || stages.end == math.MaxUint64 {
			summary.deleteAfterNanos = math.MaxInt64
			return kv.ErrStopScan
		}
		summary.deleteAfterNanos = max(summary.deleteAfterNanos, snapshot.DeleteAfterNs)
		return nil
	})
	r.summaries[stages] = summary
	return summary, err
}

// findFirstSnapshotID returns the least ID from which on no snapshot precedes stageID. Stages ascend with the
// IDs of their snapshots, some of which have been deleted.
func (r *ReferenceReader) findFirstSnapshotID(stageID uint64) (uint64, error) {
	low, high := uint64(1), r.state.LastSnapshotId
	for low < high {
		middle := low + (high-low)/2
		var next *pb.Snapshot
		err := r.scanSnapshots(middle, func(snapshot *pb.Snapshot) error {
			next = snapshot
			return kv.ErrStopScan
		})
		switch {
		case err != nil:
			return 0, err
		case next != nil && next.StageId < stageID:
			low = next.Id + 1
		default:
			high = middle
		}
	}
	return low, nil
}

func (r *ReferenceReader) scanSnapshots(firstID uint64, visit func(*pb.Snapshot) error) error {
	start, end := keyspace.EncodeKey(keyspace.PrefixSnapshot, r.collectionID, firstID), keyspace.EncodeKey(keyspace.PrefixSnapshot, r.collectionID+1)
	return kv.ScanRange(r.reader, start, end, func(_, value []byte) error {
		snapshot := &pb.Snapshot{}
		if err := proto.Unmarshal(value, snapshot); err != nil {
			return err
		}
		return visit(snapshot)
	})
}
