package contentstate

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// The copies of the base, and those that projects' protects have pinned, have no tree entries. Their tree is
// derived from their times: each path has the copy that was saved last. A tombstone takes the place of a deleted
// copy in that order, so that no earlier version appears instead.

func isInBase(durableCopy *pb.DurableCopy) bool { return !durableCopy.IsAfterBase }

// IsOutsideSnapshots reports whether the base or a project's protect refers to durableCopy.
func IsOutsideSnapshots(durableCopy *pb.DurableCopy) bool {
	return isInBase(durableCopy) || durableCopy.IsPinned
}

// hasMetadata is false for a file that only identifies a copy.
func hasMetadata(file *pb.FileVersion) bool { return file.Mode != 0 || file.MtimeNs != 0 }

// pinCopy makes a project's protect refer to durableCopy as the content of file. The caller then saves it.
func (t *Transaction) pinCopy(durableCopy *pb.DurableCopy, file *pb.FileVersion, kind pb.PinKind) error {
	durableCopy.IsPinned = true
	if t.Entry.Version < version.V3 {
		return nil
	}
	laterNanos, err := t.findLaterPin(file)
	if laterNanos != math.MaxInt64 {
		// The command is late, so the version that another protect has saved meanwhile stays the latest.
		durableCopy.ProtectedNs = min(durableCopy.ProtectedNs, laterNanos-1)
		if kind == pb.PinKind_PIN_KIND_CURRENT {
			kind = pb.PinKind_PIN_KIND_SUPERSEDED
		}
	}
	pin := &pb.CopyPin{TimeNs: t.Entry.TimeNanos, Kind: kind, LogIndex: t.Entry.Index}
	if t.ProposerIndex != 0 {
		pin.LogIndex = t.ProposerIndex + 1 // The index that the command would have had without any delay.
	}
	if hasMetadata(file) {
		pin.File = &pb.FileVersion{Type: file.Type, Mode: file.Mode, MtimeNs: file.MtimeNs}
	}
	durableCopy.Pins = append(durableCopy.Pins, pin)
	return err
}

// findLaterPin returns the first time at which another version of the path of file was pinned as current after the
// command was proposed, or math.MaxInt64.
func (t *Transaction) findLaterPin(file *pb.FileVersion) (timeNanos int64, _ error) {
	timeNanos = math.MaxInt64
	if t.ProposerIndex == 0 || t.ProposerIndex+1 == t.Entry.Index {
		return timeNanos, nil
	}
	err := kv.ScanPrefix(t.Tx, keyspace.EncodeCopyKey(file.CollectionId, file.Path, nil), func(key, value []byte) error {
		other := &pb.DurableCopy{}
		if err := proto.Unmarshal(value, other); err != nil || bytes.HasSuffix(key, file.Hash) {
			return err
		}
		for _, pin := range other.Pins {
			if pin.Kind == pb.PinKind_PIN_KIND_CURRENT && pin.LogIndex > t.ProposerIndex {
				timeNanos = min(timeNanos, pin.TimeNs)
			}
		}
		return nil
	})
	return timeNanos, err
}

// IsPinnedAs reports whether a project's protect last saved durableCopy, which may be nil, with the type, mode and
// mtime of file, and as degraded exactly if kind is.
func IsPinnedAs(durableCopy *pb.DurableCopy, file *pb.FileVersion, kind pb.PinKind) bool {
	if !durableCopy.GetIsPinned() || HasDegradedPin(durableCopy) != (kind == pb.PinKind_PIN_KIND_DEGRADED) {
		return false
	}
	pinned := currentOrder.getFile(durableCopy)
	return pinned.Type == file.Type && pinned.Mode == file.Mode && pinned.MtimeNs == file.MtimeNs
}

// HasDegradedPin reports whether the last pin of durableCopy, which may be nil, is of PIN_KIND_DEGRADED.
func HasDegradedPin(durableCopy *pb.DurableCopy) bool {
	return durableCopy.GetIsPinned() && currentOrder.findPin(durableCopy).GetKind() == pb.PinKind_PIN_KIND_DEGRADED
}

// ListVersionsByType returns the version of durableCopy, and one for each other type with which it was pinned.
func ListVersionsByType(durableCopy *pb.DurableCopy) []*pb.FileVersion {
	files := []*pb.FileVersion{durableCopy.File}
	for _, pin := range slices.Backward(durableCopy.Pins) {
		hasType := func(file *pb.FileVersion) bool { return file.Type == pin.File.Type }
		if durableCopy.IsPinned && pin.File != nil && !slices.ContainsFunc(files, hasType) {
			files = append(files, getPinnedFile(durableCopy, pin))
		}
	}
	return files
}

func encodeTombstonePrefix(collectionID uint64, path []byte) []byte {
	return keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixTombstone), collectionID, path, nil)
}

// mayHaveTombstones spares the deletion of each copy of a snapshot two lookups.
func (t *Transaction) mayHaveTombstones(collectionID uint64) (bool, error) {
	if t.collectionWithoutTombstones == collectionID {
		return false, nil
	}
	hasTombstones, err := keyspace.HasKeyWithPrefix(t.Tx, keyspace.EncodeKey(keyspace.PrefixTombstone, collectionID))
	if !hasTombstones {
		t.collectionWithoutTombstones = collectionID
	}
	return hasTombstones, err
}

// saveTombstone follows the deletion of a copy. The stage_id of a tombstone is that of the last snapshot that can
// have the copy from the base. If there is none, the tombstone stays only while its path has another copy.
func (t *Transaction) saveTombstone(deleted *pb.DurableCopy) error {
	file := deleted.File
	if IsOutsideSnapshots(deleted) {
		t.collectionWithoutTombstones = 0
	} else if hasTombstones, err := t.mayHaveTombstones(file.CollectionId); !hasTombstones {
		return err
	}
	hasOtherCopy, err := keyspace.HasKeyWithPrefix(t.Tx, keyspace.EncodeCopyKey(file.CollectionId, file.Path, nil))
	prefix := encodeTombstonePrefix(file.CollectionId, file.Path)
	if err == nil && !hasOtherCopy {
		err = kv.ScanPrefix(t.Tx, prefix, func(key, value []byte) error {
			tombstone := &pb.DurableCopy{}
			if err := proto.Unmarshal(value, tombstone); err != nil || tombstone.StageId != 0 {
				return err
			}
			return t.DeleteKey(key)
		})
	}
	var state *pb.SnapshotState
	if err == nil && isInBase(deleted) {
		state = &pb.SnapshotState{}
		_, err = kv.GetMessage(t.Tx, keyspace.EncodeKey(keyspace.PrefixSnapshotState, file.CollectionId), state)
	}
	if err != nil || !IsOutsideSnapshots(deleted) || !hasOtherCopy && state.GetLastStageId() == 0 {
		return err
	}
	tombstone := proto.CloneOf(deleted)
	tombstone.StageId, tombstone.File.Path, tombstone.File.Hash = state.GetLastStageId(), nil, nil
	return t.SetMessage(keyspace.AppendNumbers(append(prefix, file.Hash...), t.Entry.Index), tombstone)
}

// baseOrder selects the latest copy of a path.
type baseOrder struct {
	atNanos        int64
	includesPinned bool
	// includesOutliving admits the copies that outlive their snapshots.
	includesOutliving bool
}

var currentOrder = baseOrder{atNanos: math.MaxInt64, includesPinned: true, includesOutliving: true}

// findPin returns the last pin of durableCopy that the order includes, or nil.
func (o baseOrder) findPin(durableCopy *pb.DurableCopy) *pb.CopyPin {
	for _, pin := range slices.Backward(durableCopy.Pins) {
		if o.includesPinned && pin.TimeNs <= o.atNanos {
			return pin
		}
	}
	return nil
}

// getFile returns the version of durableCopy with the metadata of its last save.
func (o baseOrder) getFile(durableCopy *pb.DurableCopy) *pb.FileVersion {
	pin := o.findPin(durableCopy)
	if pin.GetFile() == nil || pin.TimeNs < GetProtectTime(durableCopy, o.atNanos) {
		return durableCopy.File
	}
	return getPinnedFile(durableCopy, pin)
}

func getPinnedFile(durableCopy *pb.DurableCopy, pin *pb.CopyPin) *pb.FileVersion {
	file := proto.CloneOf(durableCopy.File)
	file.Type, file.Mode, file.MtimeNs = pin.File.Type, pin.File.Mode, pin.File.MtimeNs
	return file
}

// selectCopies removes those of the copies of path that r.order does not include. A copy that a project's item, a hold or
// a release has kept beyond its last snapshot is in no other tree.
func (r *BaseReader) selectCopies(path []byte, copies []*pb.DurableCopy) (_ []*pb.DurableCopy, err error) {
	var recordedHashes map[string]bool
	copies = slices.DeleteFunc(copies, func(durableCopy *pb.DurableCopy) bool {
		switch o := r.order; {
		case isInBase(durableCopy), o.includesPinned && durableCopy.IsPinned, o.includesOutliving && durableCopy.HadProjectItem:
			return false
		case !o.includesOutliving || durableCopy.SweepIndex != 0 || !IsReferenced(r.tree.State, durableCopy):
			return true
		case recordedHashes == nil:
			recordedHashes, err = r.tree.listRecordedHashes(path)
		}
		return recordedHashes[string(durableCopy.File.Hash)]
	})
	return copies, err
}

// listRecordedHashes returns the versions that the committed entries of path need.
func (r *TreeReader) listRecordedHashes(path []byte) (map[string]bool, error) {
	hashes := map[string]bool{}
	return hashes, r.entries.scanPath(path, func(key, value []byte) error {
		recorded := &pb.FileVersion{Path: path}
		needsCopy, err := TreeEntry(value).Decode(recorded)
		if needsCopy && isStageCommitted(r.State, keyspace.DecodeFinalNumber(key)) {
			hashes[string(recorded.Hash)] = true
		}
		return err
	})
}

// selectLatest returns the copy that was saved last by atNanos, and that time, or nil and math.MinInt64.
func (o baseOrder) selectLatest(copies []*pb.DurableCopy) (latest *pb.DurableCopy, latestNanos int64) {
	latestNanos = math.MinInt64
	for _, durableCopy := range copies {
		savedNanos := GetProtectTime(durableCopy, o.atNanos)
		for _, pin := range durableCopy.Pins {
			if o.includesPinned && pin.TimeNs <= o.atNanos && pin.Kind == pb.PinKind_PIN_KIND_CURRENT {
				savedNanos = max(savedNanos, pin.TimeNs)
			}
		}
		if savedNanos > latestNanos {
			latest, latestNanos = durableCopy, savedNanos
		}
	}
	return latest, latestNanos
}

// baseVersion is the latest copy or tombstone of a path.
type baseVersion struct {
	// record and file are nil if the path has none.
	file        *pb.FileVersion
	record      *pb.DurableCopy
	savedNanos  int64
	isTombstone bool
}

func (v baseVersion) isFile() bool { return v.file != nil && !v.file.Type.IsDirectory() }

// BaseReader reads the tree of the copies outside snapshots, fastest in ascending order.
type BaseReader struct {
	tree               *TreeReader
	order              baseOrder
	copies, tombstones pathCursor
	ancestorsByPath    map[string]baseVersion
	// listVersion2Releases reads them at its first call.
	listVersion2Releases func() ([]pathRelease, error)
}

// NewBaseReader returns a reader that the caller must close before tree. With any snapshot it reads the base.
// Without one, it reads the base and the pinned copies as of atNanos.
func NewBaseReader(
	reader kv.Reader, tree *TreeReader, snapshot *pb.Snapshot, atNanos int64,
) (r *BaseReader, err error) {
	r = &BaseReader{tree: tree, order: baseOrder{atNanos: math.MaxInt64}, ancestorsByPath: map[string]baseVersion{}}
	r.listVersion2Releases = sync.OnceValues(func() ([]pathRelease, error) {
		return listVersion2Releases(reader, tree.collectionID, tree.State)
	})
	if snapshot == nil {
		r.order = baseOrder{atNanos: atNanos, includesPinned: true, includesOutliving: atNanos == math.MaxInt64}
	}
	// In this order, a copy that is deleted meanwhile is in at least one of the cursors.
	if r.copies, err = newPathCursor(reader, keyspace.PrefixCopy, tree.collectionID, keyspace.HashSize); err != nil {
		return nil, err
	}
	if r.tombstones, err = newPathCursor(reader, keyspace.PrefixTombstone, tree.collectionID, keyspace.HashSize+8); err != nil {
		return nil, errors.Join(err, r.copies.iterator.Close())
	}
	return r, nil
}

// IncludeOutlivingCopies admits the copies that outlive their snapshots also as of a time. They are parts of pruned
// snapshots, so the result is no tree that the collection had then. It requires a reader without a snapshot.
func (r *BaseReader) IncludeOutlivingCopies() { r.order.includesOutliving = true }

// Close returns the error, if any, that ended an iteration. r may be nil.
func (r *BaseReader) Close() error {
	if r == nil {
		return nil
	}
	return errors.Join(r.copies.iterator.Close(), r.tombstones.iterator.Close())
}

// SeekPath is TreeReader.SeekPath for the paths with an entry, a copy or a tombstone.
func (r *BaseReader) SeekPath(target []byte) (path []byte, found bool) {
	return seekLeastPath(target, &r.tree.entries, &r.copies, &r.tombstones)
}

// FindFile returns the version of path, or nil. stageID is that of the snapshot, or 0. A snapshot keeps a version
// whose copy has been deleted since. path must not alias a result of SeekPath.
func (r *BaseReader) FindFile(path []byte, stageID uint64) (*pb.FileVersion, error) {
	latest, err := r.findVersion(path)
	if err != nil || !latest.isShownBy(stageID) {
		return nil, err
	}
	return latest.file, nil
}

func (v baseVersion) isShownBy(stageID uint64) bool {
	return v.record != nil && (!v.isTombstone || stageID != 0 && stageID <= v.record.StageId)
}

// findVersion is findUnreplaced, but the result is a tree: a file hides the copies beneath its path.
func (r *BaseReader) findVersion(path []byte) (baseVersion, error) {
	latest, err := r.findUnreplaced(path)
	if err != nil || latest.record == nil {
		return baseVersion{}, err
	}
	for ancestorPath := range names.WalkAncestors(path) {
		if len(ancestorPath) == len(path) {
			continue
		}
		ancestor, isKnown := r.ancestorsByPath[string(ancestorPath)]
		if !isKnown {
			ancestor, err = r.findUnreplaced(ancestorPath)
			r.ancestorsByPath[string(ancestorPath)] = ancestor
		}
		if err != nil || ancestor.isFile() {
			return baseVersion{}, err
		}
	}
	return latest, nil
}

// findUnreplaced is findLatest, but omits a file unless it is later than every copy beneath its path.
func (r *BaseReader) findUnreplaced(path []byte) (baseVersion, error) {
	latest, err := r.findLatest(path)
	if err != nil {
		return baseVersion{}, err
	}
	for target := append(slices.Clip(path), '/'); latest.isFile(); {
		descendantPath, found := seekLeastPath(target, &r.copies, &r.tombstones)
		if !found || !names.IsWithin(descendantPath, path) {
			break
		}
		descendantPath = bytes.Clone(descendantPath)
		if descendant, err := r.findLatest(descendantPath); err != nil || descendant.savedNanos >= latest.savedNanos {
			return baseVersion{}, err
		}
		target = names.AppendSuccessor(nil, descendantPath)
	}
	return latest, nil
}

func (r *BaseReader) findLatest(path []byte) (latest baseVersion, _ error) {
	copies, err := r.copies.listCopies(path, nil)
	if err != nil {
		return latest, err
	}
	var tombstones []*pb.DurableCopy
	// Without a snapshot or a time, the caller asks for the latest copy that exists.
	if !r.order.includesPinned || r.order.atNanos != math.MaxInt64 {
		if tombstones, err = r.tombstones.listCopies(path, nil); err != nil {
			return latest, err
		}
	}
	if copies, err = r.selectCopies(path, append(copies, tombstones...)); err != nil {
		return latest, err
	}
	latest.record, latest.savedNanos = r.order.selectLatest(copies)
	if latest.record != nil {
		latest.file, latest.isTombstone = r.order.getFile(latest.record), slices.Contains(tombstones, latest.record)
	}
	return latest, nil
}
