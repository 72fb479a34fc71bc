package index

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// keyCursor seeks among the keys that share a prefix. Ascending targets cost one step each when
// they are dense and one seek each when they are sparse, which makes it the input of a merge join.
type keyCursor struct {
	iterator kv.Iterator
	// target is the prefix followed by the last target. Once positioned, the iterator is at the
	// first key that is not less than target, or is exhausted if valid is false.
	target            []byte
	prefixSize        int
	positioned, valid bool
}

// newKeyCursor returns a cursor that ends after the subtree at scope.
func newKeyCursor(reader kv.Reader, keyPrefix, scope []byte) (keyCursor, error) {
	upper := kv.GetPrefixEnd(keyPrefix)
	if len(scope) > 0 {
		upper = names.AppendSubtreeEnd(bytes.Clone(keyPrefix), scope)
	}
	iterator, err := reader.NewIterator(bytes.Clone(keyPrefix), upper)
	return keyCursor{iterator: iterator, target: keyPrefix, prefixSize: len(keyPrefix)}, err
}

// seekKey returns the first key that is not less than target, without the prefix.
func (c *keyCursor) seekKey(target []byte) ([]byte, bool) {
	ascending := c.positioned && bytes.Compare(target, c.target[c.prefixSize:]) >= 0
	c.target, c.positioned = append(c.target[:c.prefixSize], target...), true
	if ascending && c.isBehind() {
		c.valid = c.iterator.Next()
	}
	if !ascending || c.isBehind() {
		c.valid = c.iterator.SeekGE(c.target)
	}
	if !c.valid {
		return nil, false
	}
	return c.iterator.Key()[c.prefixSize:], true
}

func (c *keyCursor) isBehind() bool { return c.valid && bytes.Compare(c.iterator.Key(), c.target) < 0 }

// Close returns the error, if any, that ended the iteration.
func (c *keyCursor) Close() error { return c.iterator.Close() }

// copyFile decodes a version into memory that the caller owns.
func copyFile(collectionID uint64, path, value []byte) (*pb.FileVersion, error) {
	file := &pb.FileVersion{CollectionId: collectionID, Path: path}
	if err := DecodeVersion(value, file); err != nil {
		return nil, err
	}
	buffer := append(append(make([]byte, 0, hashSize+len(path)), file.Hash...), path...)
	file.Hash, file.Path = buffer[:hashSize:hashSize], buffer[hashSize:]
	return file, nil
}

// EntryCursor reads the current entries of a collection in path order.
type EntryCursor struct {
	keyCursor
	collectionID uint64
	limitKey     []byte
}

// NewEntryCursor returns an unpositioned cursor, which the caller must close.
func NewEntryCursor(reader kv.Reader, collectionID uint64) (*EntryCursor, error) {
	keys, err := newKeyCursor(reader, makeKey(prefixEntry, collectionID), nil)
	if err != nil {
		return nil, err
	}
	return &EntryCursor{keyCursor: keys, collectionID: collectionID}, nil
}

// Seek implements names.PathCursor.
func (c *EntryCursor) Seek(target []byte) ([]byte, bool) { return c.seekKey(target) }

// SeekBefore is Seek, but may return false instead of a path that is not less than limit. Unlike Seek, it does not read
// the deleted entries beyond limit.
func (c *EntryCursor) SeekBefore(target, limit []byte) ([]byte, bool) {
	seeker, canLimit := c.iterator.(kv.LimitedSeeker)
	if !canLimit {
		return c.seekKey(target)
	}
	ascending := c.positioned && bytes.Compare(target, c.target[c.prefixSize:]) >= 0
	c.target = append(c.target[:c.prefixSize], target...)
	c.limitKey = append(append(c.limitKey[:0], c.target[:c.prefixSize]...), limit...)
	isAtLimit := false
	if ascending && c.isBehind() {
		c.valid, isAtLimit = seeker.NextWithLimit(c.limitKey)
	}
	if !ascending || c.isBehind() {
		c.valid, isAtLimit = seeker.SeekGEWithLimit(c.target, c.limitKey)
	}
	if c.positioned = !isAtLimit; !c.valid {
		return nil, false
	}
	return c.iterator.Key()[c.prefixSize:], true
}

// FindHashAmongDeleted is FindHash for a path that many deleted entries may follow.
func (c *EntryCursor) FindHashAmongDeleted(path []byte) ([]byte, error) {
	if actual, found := c.SeekBefore(path, names.AppendSuccessor(nil, path)); !found || !bytes.Equal(actual, path) {
		return nil, c.iterator.GetError()
	}
	return getHash(c.iterator.Value())
}

// GetFile returns the entry that Seek found.
func (c *EntryCursor) GetFile() (*pb.FileVersion, error) {
	return copyFile(c.collectionID, c.iterator.Key()[c.prefixSize:], c.iterator.Value())
}

// GetValue returns the packed version of the entry that Seek found. It is valid until the cursor moves.
func (c *EntryCursor) GetValue() []byte { return c.iterator.Value() }

// IsParent reports whether the entry that Seek found is of type PARENT_DIRECTORY.
func (c *EntryCursor) IsParent() bool { return isParent(c.iterator.Value()) }

func isParent(value []byte) bool { return hasType(value, pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY) }

// hasType is false for a malformed value, so that its reader reports it.
func hasType(value []byte, entryType pb.EntryType) bool {
	return len(value) > sizeOffset && getType(value) == entryType
}

// FindHash returns the current hash of path, or nil. It is valid until the cursor moves.
func (c *EntryCursor) FindHash(path []byte) ([]byte, error) {
	if actual, found := c.seekKey(path); !found || !bytes.Equal(actual, path) {
		return nil, c.iterator.GetError()
	}
	return getHash(c.iterator.Value())
}

func getHash(value []byte) ([]byte, error) {
	if err := checkVersion(value); err != nil {
		return nil, err
	}
	return value[hashOffset:mtimeOffset], nil
}

// Visibility decides which staged items belong to one version of a project.
type Visibility interface {
	// GetItemVersion returns the project version that published the item, or 0 if its stage is
	// unpublished or a later removal covers it.
	GetItemVersion(stageID, collectionID uint64, path []byte) uint64
}

// ItemCursor reads the visible items that a project has from one collection, in path order. Of
// the items with one path, the latest published one is visible, unless it is a tombstone.
type ItemCursor struct {
	keyCursor
	collectionID uint64
	visibility   Visibility
	// path, value and version are those of the item that was last found.
	path, value []byte
	version     uint64
}

// NewItemCursor returns an unpositioned cursor, which the caller must close. It ends after the
// subtree at scope, so that a seek never scans removed items beyond it.
func NewItemCursor(reader kv.Reader, projectID, collectionID uint64, scope []byte, visibility Visibility) (*ItemCursor, error) {
	keys, err := newKeyCursor(reader, makeKey(prefixItem, projectID, collectionID), scope)
	if err != nil {
		return nil, err
	}
	return &ItemCursor{keyCursor: keys, collectionID: collectionID, visibility: visibility}, nil
}

// Seek implements names.PathCursor.
func (c *ItemCursor) Seek(target []byte) ([]byte, bool) {
	for c.seekKey(target); c.valid; {
		if c.readStages() {
			return c.path, true
		}
	}
	return nil, false
}

// GetFile returns the item that Seek found.
func (c *ItemCursor) GetFile() (*pb.FileVersion, error) {
	return copyFile(c.collectionID, c.path, c.value)
}

// IsParent reports whether the item that Seek found is of type PARENT_DIRECTORY.
func (c *ItemCursor) IsParent() bool { return isParent(c.value) }

// IsRegularFile reports whether the item that Seek found is of type FILE.
func (c *ItemCursor) IsRegularFile() bool { return hasType(c.value, pb.EntryType_ENTRY_TYPE_FILE) }

// GetVersion returns the project version that published the item that Seek found.
func (c *ItemCursor) GetVersion() uint64 { return c.version }

// FindHash returns the pinned hash of path, or nil. It is valid until the cursor moves.
func (c *ItemCursor) FindHash(path []byte) ([]byte, error) {
	if key, found := c.seekKey(path); !found || !bytes.Equal(key[:len(key)-itemSuffixSize], path) || !c.readStages() {
		return nil, c.iterator.GetError()
	}
	return getHash(c.value)
}

// readStages consumes the items with the current path and reports whether one is visible.
func (c *ItemCursor) readStages() bool {
	path, _ := splitItemKey(c.iterator.Key()[c.prefixSize:])
	c.path = append(c.path[:0], path...)
	c.target = names.AppendSuccessor(c.target[:c.prefixSize], c.path)
	c.version = 0
	for ; c.isBehind(); c.valid = c.iterator.Next() {
		_, stageID := splitItemKey(c.iterator.Key())
		if version := c.visibility.GetItemVersion(stageID, c.collectionID, c.path); version > c.version {
			c.version, c.value = version, append(c.value[:0], c.iterator.Value()...)
		}
	}
	c.target = names.AppendSuccessor(c.target[:c.prefixSize], c.path)
	// An unread stage may be the latest.
	return c.version != 0 && len(c.value) > 0 && (c.valid || c.iterator.GetError() == nil)
}
