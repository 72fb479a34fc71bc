package contentstate

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// pathCursor visits keys that consist of a prefix, a path, a zero byte and a suffix of fixed size.
// Ascending targets cost one step each when they are dense, and one seek when they are sparse.
type pathCursor struct {
	iterator               kv.Iterator
	target                 []byte
	prefixSize, suffixSize int
	isPositioned, isValid  bool
	// readWork is the sum of GetKeyWork for the keys that scanPath has visited.
	readWork int
}

// keyOverheadBytes stands for the value of a key, and for the time to decode or write it.
const keyOverheadBytes = 512

// GetKeyWork returns the work of reading or changing one key with path, in bytes. Pages and batches are bounded by this
// work, because one path can have any number of versions.
func GetKeyWork(path []byte) int { return keyOverheadBytes + len(path) }

func newPathCursor(reader kv.Reader, prefix byte, collectionID uint64, suffixSize int) (pathCursor, error) {
	key := keyspace.EncodeKey(prefix, collectionID)
	iterator, err := reader.NewIterator(key, kv.GetPrefixEnd(key))
	return pathCursor{iterator: iterator, target: bytes.Clone(key), prefixSize: len(key), suffixSize: suffixSize}, err
}

func (c *pathCursor) isBehind() bool {
	return c.isValid && bytes.Compare(c.iterator.Key(), c.target) < 0
}

// seekPath returns the least path that is not less than target. It is valid until the cursor moves.
func (c *pathCursor) seekPath(target []byte) ([]byte, bool) {
	isAscending := c.isPositioned && bytes.Compare(target, c.target[c.prefixSize:]) >= 0
	c.target, c.isPositioned = append(c.target[:c.prefixSize], target...), true
	if isAscending && c.isBehind() {
		c.isValid = c.iterator.Next()
	}
	if !isAscending || c.isBehind() {
		c.isValid = c.iterator.SeekGE(c.target)
	}
	if !c.isValid {
		return nil, false
	}
	key := c.iterator.Key()
	return key[c.prefixSize : len(key)-c.suffixSize-1], true
}

// scanPath calls visit for each key of path. Its arguments are valid during the call.
func (c *pathCursor) scanPath(path []byte, visit func(key, value []byte) error) error {
	if actual, found := c.seekPath(path); found && bytes.Equal(actual, path) {
		for c.target = append(c.target, 1); c.isBehind(); c.isValid = c.iterator.Next() {
			c.readWork += GetKeyWork(path)
			if err := visit(c.iterator.Key(), c.iterator.Value()); err != nil {
				return err
			}
		}
	}
	if c.isValid {
		return nil
	}
	return c.iterator.GetError()
}

// maxStepCount keys of one path are read in sequence, which is cheaper than a seek.
const maxStepCount = 8

var errManyKeys = errors.New("the path has over maxStepCount keys")

// scanFewKeys is scanPath, but stops after maxStepCount keys. If the path has more, it reports hasMore and returns the prefix of
// its keys, and the caller may move the iterator.
func (c *pathCursor) scanFewKeys(path []byte, visit func(key, value []byte) error) (prefix []byte, hasMore bool, err error) {
	stepCount := 0
	err = c.scanPath(path, func(key, value []byte) error {
		if stepCount++; stepCount > maxStepCount {
			return errManyKeys
		}
		return visit(key, value)
	})
	if !errors.Is(err, errManyKeys) {
		return nil, false, err
	}
	c.isPositioned = false
	return append(append(c.target[:c.prefixSize], path...), 0), true, nil
}

// TreeReader reads the entries and the copies of one collection by path, fastest in ascending order.
// It does not observe later writes.
type TreeReader struct {
	collectionID    uint64
	entries, copies pathCursor
	// State is as it was before the reader was opened.
	State  *pb.SnapshotState
	entry  TreeEntry
	losses LossDetector
	// isLossImpossible is set if too few sites are impaired for any copy to be lost.
	isLossImpossible bool
}

// NewTreeReader returns a reader that the caller must close.
func NewTreeReader(reader kv.Reader, collectionID uint64) (r *TreeReader, err error) {
	r = &TreeReader{collectionID: collectionID, losses: LossDetector{Reader: reader}}
	if r.State, err = GetSnapshotState(reader, collectionID); err != nil {
		return nil, err
	}
	if r.entries, err = newPathCursor(reader, keyspace.PrefixTreeEntry, collectionID, 8); err != nil {
		return nil, err
	}
	if r.copies, err = newPathCursor(reader, keyspace.PrefixCopy, collectionID, keyspace.HashSize); err != nil {
		return nil, errors.Join(err, r.entries.iterator.Close())
	}
	return r, nil
}

// Close returns the error, if any, that ended an iteration.
func (r *TreeReader) Close() error {
	return errors.Join(r.entries.iterator.Close(), r.copies.iterator.Close())
}

// GetReadWork returns the sum of GetKeyWork for the entries and copies that r has read.
func (r *TreeReader) GetReadWork() int { return r.entries.readWork + r.copies.readWork }

// SeekPath returns the least path that is not less than target and has an entry of any stage or, if
// includesCopies is set, a copy. It is valid until the next call of a method.
func (r *TreeReader) SeekPath(target []byte, includesCopies bool) (path []byte, found bool) {
	if includesCopies {
		return seekLeastPath(target, &r.entries, &r.copies)
	}
	return r.entries.seekPath(target)
}

// seekLeastPath is seekPath for the union of cursors.
func seekLeastPath(target []byte, cursors ...*pathCursor) (least []byte, found bool) {
	for _, cursor := range cursors {
		if path, hasPath := cursor.seekPath(target); hasPath && (!found || bytes.Compare(path, least) < 0) {
			least, found = path, true
		}
	}
	return least, found
}

// FindEntry returns the entry of path as of lastStageID, and the stage that recorded it, which is 0 if
// none did. The entry is valid until the next call. path must not alias a result of SeekPath.
func (r *TreeReader) FindEntry(path []byte, lastStageID uint64) (_ TreeEntry, stageID uint64, err error) {
	r.entry = r.entry[:0]
	selectEntry := func(key, value []byte) bool {
		id := keyspace.DecodeFinalNumber(key)
		isVisible := id <= lastStageID && !slices.Contains(r.State.AbortedStageIds, id)
		if isVisible {
			r.entry, stageID = append(r.entry[:0], value...), id
		}
		return isVisible
	}
	prefix, hasMore, err := r.entries.scanFewKeys(path, func(key, value []byte) error {
		selectEntry(key, value)
		return nil
	})
	if hasMore {
		iterator, end := r.entries.iterator, append(keyspace.AppendNumbers(bytes.Clone(prefix), lastStageID), 0)
		for iterator.SeekLT(end) && bytes.HasPrefix(iterator.Key(), prefix) && !selectEntry(iterator.Key(), iterator.Value()) {
			end = append(end[:0], iterator.Key()...)
		}
		err = iterator.GetError()
	}
	return r.entry, stageID, err
}

// IsMissingFile reports whether the tree of lastStageID records path as a file or link that could not be saved.
func (r *TreeReader) IsMissingFile(path []byte, lastStageID uint64) (bool, error) {
	entry, _, err := r.FindEntry(path, lastStageID)
	if err != nil || !entry.IsMissing() {
		return false, err
	}
	file := &pb.FileVersion{Path: path}
	_, err = entry.Decode(file)
	return err == nil && !file.Type.IsDirectory(), err
}

// FindLastSnapshot returns the last of snapshots, which ascend by ID, that has an entry for path, or nil.
func (r *TreeReader) FindLastSnapshot(path []byte, snapshots []*pb.Snapshot) (*pb.Snapshot, error) {
	return r.findLastSnapshot(path, snapshots, func(entry TreeEntry) (bool, error) { return !entry.IsDeletion(), nil })
}

func (r *TreeReader) findLastSnapshot(
	path []byte, snapshots []*pb.Snapshot, isAccepted func(TreeEntry) (bool, error),
) (*pb.Snapshot, error) {
	for len(snapshots) > 0 {
		last := snapshots[len(snapshots)-1]
		entry, stageID, err := r.FindEntry(path, last.StageId)
		if err != nil || stageID == 0 {
			return nil, err
		}
		if accepted, err := isAccepted(entry); accepted || err != nil {
			return last, err
		}
		count, _ := slices.BinarySearchFunc(snapshots, stageID, func(snapshot *pb.Snapshot, id uint64) int { return cmp.Compare(snapshot.StageId, id) })
		snapshots = snapshots[:count]
	}
	return nil, nil
}

// FindPendingEntry returns the entry of path in an open stage if its content has yet to be saved, or nil.
func (r *TreeReader) FindPendingEntry(path []byte, stageID uint64) (TreeEntry, error) {
	entry, entryStageID, err := r.FindEntry(path, stageID)
	if err != nil || entryStageID != stageID {
		return nil, err
	}
	file := &pb.FileVersion{Path: path}
	if needsCopy, err := entry.Decode(file); !needsCopy {
		return nil, err
	}
	if durableCopy, err := r.FindCopy(file); err != nil || durableCopy.GetStageId() == stageID {
		return nil, err
	}
	return entry, nil
}

// ListClaimedCopies returns the copies of path that the open stage has claimed.
func (r *TreeReader) ListClaimedCopies(path []byte) ([]*pb.DurableCopy, error) {
	stage, file := r.State.OpenStage, &pb.FileVersion{Path: path}
	if stage.GetClaimsOnlyEntries() {
		entry, stageID, err := r.FindEntry(path, stage.Id)
		if err != nil || stageID != stage.Id {
			return nil, err
		}
		if needsCopy, err := entry.Decode(file); !needsCopy {
			return nil, err
		}
	}
	copies, err := r.ListCopies(path, file.Hash)
	return slices.DeleteFunc(copies, func(durableCopy *pb.DurableCopy) bool { return durableCopy.GetStageId() != stage.GetId() }), err
}

// ListCopies returns the copies of path that have hash, or all if hash is nil.
func (r *TreeReader) ListCopies(path, hash []byte) ([]*pb.DurableCopy, error) {
	return r.copies.listCopies(path, hash)
}

// listCopies requires keys whose suffix begins with a hash, and a nil hash unless it also ends with it.
func (c *pathCursor) listCopies(path, hash []byte) (copies []*pb.DurableCopy, err error) {
	appendCopy := func(key, value []byte) error {
		if hash != nil && !bytes.HasSuffix(key, hash) {
			return nil
		}
		durableCopy, err := DecodeCopy(bytes.Clone(key[:len(key)-c.suffixSize+keyspace.HashSize]), value)
		copies = append(copies, durableCopy)
		return err
	}
	if len(hash) != keyspace.HashSize {
		err = c.scanPath(path, appendCopy)
		return copies, err
	}
	prefix, hasMore, err := c.scanFewKeys(path, appendCopy)
	if !hasMore || len(copies) > 0 {
		return copies, err
	}
	if key := slices.Concat(prefix, hash); c.iterator.SeekGE(key) && bytes.Equal(c.iterator.Key(), key) {
		err = appendCopy(key, c.iterator.Value())
	}
	return copies, cmp.Or(err, c.iterator.GetError())
}

// FindCopy returns the copy of file, or nil.
func (r *TreeReader) FindCopy(file *pb.FileVersion) (*pb.DurableCopy, error) {
	copies, err := r.ListCopies(file.Path, file.Hash)
	if err != nil || len(copies) == 0 {
		return nil, err
	}
	return copies[0], nil
}

// HasBaseCopy reports whether path has a copy in the base.
func (r *TreeReader) HasBaseCopy(path []byte) (bool, error) {
	if !r.State.HasBase {
		return false, nil
	}
	copies, err := r.ListCopies(path, nil)
	return err == nil && slices.ContainsFunc(copies, isInBase), err
}

// GetProtectTime returns the last time up to atNanos at which durableCopy was saved, or math.MinInt64.
func GetProtectTime(durableCopy *pb.DurableCopy, atNanos int64) int64 {
	if durableCopy.GetProtectedNs() > atNanos {
		return math.MinInt64
	}
	latestNanos := durableCopy.GetProtectedNs()
	for _, nanos := range durableCopy.GetReprotectedNs() {
		if nanos <= atNanos {
			latestNanos = max(latestNanos, nanos)
		}
	}
	return latestNanos
}

// FindStableSnapshotID returns the ID of the last unpruned snapshot with a stable version of path, or 0. previous is the
// last entry of path. listSnapshots is only called if that does not tell.
func (r *TreeReader) FindStableSnapshotID(path []byte, previous TreeEntry, listSnapshots func() ([]*pb.Snapshot, error)) (uint64, error) {
	if previous.IsUnstable() {
		return previous.getStableSnapshotID(), nil
	}
	snapshots, err := listSnapshots()
	if err != nil {
		return 0, err
	}
	unpruned := slices.DeleteFunc(slices.Clone(snapshots), func(snapshot *pb.Snapshot) bool { return snapshot.DeleteAfterNs != 0 })
	stable, err := r.findLastSnapshot(path, unpruned, func(entry TreeEntry) (bool, error) {
		return !entry.IsDeletion() && !entry.IsMissing() && !entry.IsUnstable(), nil
	})
	return stable.GetId(), err
}
