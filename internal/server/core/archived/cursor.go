// Package archived reads the current tree of a collection: its index, and each archived version that no other has
// replaced and with which no entry of the index conflicts.
// Listings, fetches, new snapshots and projects all use that tree.
package archived

import (
	"bytes"
	"cmp"
	"errors"
	"iter"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// Cursor has the methods of index.EntryCursor. Without archived versions, it only forwards them.
type Cursor struct {
	entries *index.EntryCursor
	// records and resolver are nil if no archived version can be shown.
	records      *contentstate.ArchiveCursor
	resolver     *resolver
	collectionID uint64
	// file is the entry that Seek found, or nil if that is the index's.
	file *pb.FileVersion
	// isInIndex is set if the index has an entry at that path, perhaps of another type.
	isInIndex bool
	// isReusable is set if Seek has found file only in the archive, until GetFile passes it to a caller that may change it.
	isReusable bool
	// The tree has no entry from hiddenStart up to hiddenEnd, so a later seek does not resolve those records again.
	hiddenStart, hiddenEnd []byte
	err                    error
}

// NewCursor returns an unpositioned cursor, which the caller must close. A nil durability leaves the archive out.
func NewCursor(shard, durability kv.Reader, collection *pb.Collection) (_ *Cursor, err error) {
	c := &Cursor{collectionID: collection.Id}
	if c.entries, err = index.NewEntryCursor(shard, collection.Id); err != nil {
		return nil, err
	}
	if durability == nil || collection.Unpublished {
		return c, nil
	}
	if c.records, err = contentstate.NewArchiveCursor(durability, collection.Id); err == nil {
		if _, hasRecord := c.records.Seek(nil); hasRecord {
			c.resolver, err = newResolver(shard, c.records, collection)
		} else {
			c.records, err = nil, c.records.Close()
		}
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// IncludeReplaced adds each archived version whose replacement has been deleted. It precedes the first seek, and is only for the
// readers of snapshots: the replacement may have been a redaction.
func (c *Cursor) IncludeReplaced() {
	if c.resolver != nil {
		c.resolver.includesReplaced = true
	}
}

// IsReplaced reports whether IncludeReplaced has added the entry that Seek found.
func (c *Cursor) IsReplaced() (bool, error) {
	if c.isInIndex || c.file == nil {
		return false, nil
	}
	return c.resolver.isReplaced(c.file)
}

// ScanReplaced visits the entries that IncludeReplaced adds within scope, from start up to end. A nil end is unbounded.
func (c *Cursor) ScanReplaced(scope, start, end []byte, visit func(*pb.FileVersion)) error {
	if c.records == nil {
		return nil
	}
	c.IncludeReplaced()
	// The index can hide a version only at a path with a last hash.
	for path := range names.WalkSubtree(c.resolver.lastHashes, scope, start) {
		if end != nil && bytes.Compare(path, end) >= 0 {
			break
		}
		file, err := c.resolver.findArchivedLeaf(bytes.Clone(path))
		isReplaced := false
		if file != nil && err == nil {
			isReplaced, err = c.resolver.isReplaced(file)
		}
		if isReplaced && err == nil {
			if file, err = c.resolver.findVisibleLeaf(file.Path); file != nil {
				visit(file)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close returns the error, if any, that ended the iteration.
func (c *Cursor) Close() error {
	err := errors.Join(c.err, c.entries.Close())
	if c.records != nil {
		err = errors.Join(err, c.records.Close())
	}
	if c.resolver != nil {
		err = errors.Join(err, c.resolver.Close())
	}
	return err
}

// isAtArchivedPath spares a join, which asks for each path twice, a second resolution. That would seek backwards.
func (c *Cursor) isAtArchivedPath(path []byte) bool {
	return c.isReusable && bytes.Equal(c.file.Path, path)
}

// Seek implements names.PathCursor.
func (c *Cursor) Seek(target []byte) ([]byte, bool) { return c.SeekBefore(target, nil) }

// seekEntry takes a nil end as unbounded.
func (c *Cursor) seekEntry(target, end []byte) ([]byte, bool) {
	if end == nil {
		return c.entries.Seek(target)
	}
	return c.entries.SeekBefore(target, end)
}

// SeekBefore is Seek, but may return false instead of a path that is not less than end, which may be nil. Unlike Seek, it
// does not read the deleted entries and hidden records beyond end.
func (c *Cursor) SeekBefore(target, end []byte) ([]byte, bool) {
	if c.isAtArchivedPath(target) {
		return c.file.Path, true
	}
	c.file, c.isInIndex, c.isReusable = nil, true, false
	if c.records == nil {
		return c.seekEntry(target, end)
	}
	start := target
	if bytes.Compare(c.hiddenStart, target) <= 0 && bytes.Compare(target, c.hiddenEnd) <= 0 {
		start, target = c.hiddenStart, c.hiddenEnd
	}
	for c.err == nil {
		// No visible record is at or beneath an indexed path that follows the last record.
		recorded, hasRecord := c.resolver.seekRecord(target)
		if !hasRecord {
			return c.seekEntry(target, end)
		}
		if end != nil && bytes.Compare(recorded, end) >= 0 {
			indexed, hasIndexed := c.entries.SeekBefore(target, end)
			if !hasIndexed || bytes.Compare(indexed, end) >= 0 {
				break
			}
		}
		limit := names.AppendSuccessor(nil, recorded)
		if indexed, hasIndexed := c.entries.SeekBefore(target, limit); hasIndexed && bytes.Compare(indexed, recorded) <= 0 {
			c.file, c.err = c.resolver.convertEmptyDirectory(indexed, c.entries.GetValue())
			return indexed, c.err == nil
		}
		path := limit[:len(recorded):len(recorded)]
		if c.file, c.err = c.resolver.resolvePath(path); c.file != nil && c.err == nil {
			c.isInIndex, c.isReusable = false, true
			return path, true
		}
		c.hiddenStart, c.hiddenEnd = append(c.hiddenStart[:0], start...), limit
		start, target = c.hiddenStart, limit
	}
	return nil, false
}

// IsIndexed reports whether the entry that Seek found is exactly that of the index.
func (c *Cursor) IsIndexed() bool { return c.file == nil }

// IsArchiveOnly reports whether the index has nothing at the path that Seek found.
func (c *Cursor) IsArchiveOnly() bool { return !c.isInIndex }

// GetFile returns the entry that Seek found.
func (c *Cursor) GetFile() (*pb.FileVersion, error) {
	if c.file == nil {
		return c.entries.GetFile()
	}
	c.isReusable = false
	return c.file, nil
}

// GetValue returns the packed version of the entry that Seek found. It is valid until the cursor moves.
func (c *Cursor) GetValue() []byte {
	if c.file == nil {
		return c.entries.GetValue()
	}
	return index.AppendVersion(nil, c.file)
}

// IsParent reports whether the entry that Seek found is of type PARENT_DIRECTORY.
func (c *Cursor) IsParent() bool {
	if c.file == nil {
		return c.entries.IsParent()
	}
	return c.file.Type == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
}

// FindHash returns the hash of path, or nil. It is valid until the cursor moves.
func (c *Cursor) FindHash(path []byte) ([]byte, error) {
	if c.isAtArchivedPath(path) {
		return c.file.Hash, nil
	}
	findHash := c.entries.FindHash
	if c.records != nil {
		findHash = c.entries.FindHashAmongDeleted
	}
	hash, err := findHash(path)
	c.file, c.isInIndex, c.isReusable = nil, hash != nil, false
	switch {
	case c.records == nil || err != nil:
	case hash != nil:
		c.file, err = c.resolver.convertEmptyDirectory(path, c.entries.GetValue())
	default:
		c.file, err = c.resolver.resolvePath(bytes.Clone(path))
		hash = c.file.GetHash()
	}
	return hash, err
}

// WalkRun yields the paths within run.
func (c *Cursor) WalkRun(run *pb.IndexRun) iter.Seq[[]byte] { return index.WalkRun(c, run) }

// WalkRecordedPaths positions the cursor at each entry within scope whose path has an archive record.
func (c *Cursor) WalkRecordedPaths(scope []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if c.records == nil {
			return
		}
		for path := range names.WalkSubtree(c.records, scope, nil) {
			path = bytes.Clone(path)
			hash, err := c.FindHash(path)
			if c.err = cmp.Or(c.err, err); c.err != nil || hash != nil && !yield(path) {
				return
			}
		}
	}
}

// IsArchived reports whether the tree has an entry at path that would stay without its original. Close reports a failed read.
func (c *Cursor) IsArchived(path []byte) bool {
	hash, err := c.FindHash(path)
	isArchived := hash != nil && c.IsArchiveOnly()
	if hash != nil && err == nil && !isArchived && c.records != nil {
		var record contentstate.ArchiveRecord
		if record, err = c.records.FindVersionRecord(path, hash); record == nil && err == nil && c.IsParent() {
			isArchived, err = c.records.HasLeafBeneath(path)
		}
		isArchived = isArchived || record != nil
	}
	c.err = cmp.Or(c.err, err)
	return isArchived
}

// HasLeafBeneath is that of contentstate.ArchiveCursor.
func (c *Cursor) HasLeafBeneath(directory []byte) (bool, error) {
	if c.records == nil {
		return false, nil
	}
	return c.records.HasLeafBeneath(directory)
}

// HasRecords reports whether the collection has an archive that the tree can show.
func (c *Cursor) HasRecords() bool { return c.records != nil }

// FindArchivedVersion returns the version of path with hash as it was archived, or nil.
func (c *Cursor) FindArchivedVersion(path, hash []byte) (*pb.FileVersion, error) {
	if c.records == nil {
		return nil, nil
	}
	record, err := c.records.FindVersionRecord(path, hash)
	if record == nil || err != nil {
		return nil, err
	}
	return c.resolver.decodeVersion(path, record.GetPackedVersion())
}

// FindArchivedDirectory returns the directory at path as it was last archived, or nil.
func (c *Cursor) FindArchivedDirectory(path []byte) (*pb.FileVersion, error) {
	record, parent, err := c.FindRecords(path)
	if record == nil || parent.GetSnapshotID() > record.GetSnapshotID() {
		record = parent
	}
	if record == nil || err != nil {
		return nil, err
	}
	file, err := c.resolver.decodeVersion(path, record.GetPackedVersion())
	if err != nil || !file.Type.IsDirectory() {
		return nil, err
	}
	return file, nil
}

// FindRecords is that of contentstate.ArchiveCursor.
func (c *Cursor) FindRecords(path []byte) (leaf, parent contentstate.ArchiveRecord, _ error) {
	if c.records == nil {
		return nil, nil, nil
	}
	return c.records.FindRecords(path)
}
