package index

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// The last hash of a path is that of the last file or symbolic link that the index had there. A shard stores it from
// the first change of a path with an archived version on. It outlives the entry and the incarnation, so that the
// deletion of a replacement does not make the replaced version current again.

// storeLastHashes precedes the changes of a batch, which must be valid.
func storeLastHashes(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges) error {
	if entry.Version < version.V5 {
		return nil
	}
	prefix, hasLastHashes := makeKey(prefixLastHash, changes.CollectionId), false
	err := kv.ScanPrefix(tx, prefix, func(_, _ []byte) error {
		hasLastHashes = true
		return kv.ErrStopScan
	})
	if err != nil || !hasLastHashes && len(changes.ArchivedChangeIndexes) == 0 {
		return err
	}
	var changeIndex uint32
	return ScanChanges(changes.PackedChanges, prefix, func(key, value []byte) (err error) {
		_, isTracked := slices.BinarySearch(changes.ArchivedChangeIndexes, changeIndex)
		if changeIndex++; !isTracked && hasLastHashes {
			_, isTracked, err = tx.Get(key)
		}
		if !isTracked || err != nil {
			return err
		}
		if !hasContent(value) {
			value, _, err = tx.Get(append(makeKey(prefixEntry, changes.CollectionId), key[len(prefix):]...))
		}
		if !hasContent(value) || err != nil {
			return err
		}
		return tx.Set(key, bytes.Clone(value[hashOffset:mtimeOffset]))
	})
}

// storeCurrentHashes stores the last hashes of paths from their entries.
func storeCurrentHashes(tx kv.Writer, collectionID uint64, paths [][]byte) error {
	for _, path := range paths {
		value, _, err := tx.Get(append(makeKey(prefixEntry, collectionID), path...))
		if err == nil && hasContent(value) {
			err = tx.Set(append(makeKey(prefixLastHash, collectionID), path...), bytes.Clone(value[hashOffset:mtimeOffset]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func hasContent(value []byte) bool {
	return hasType(value, pb.EntryType_ENTRY_TYPE_FILE) || isLink(value)
}

// LastHashCursor reads the last hashes of one collection, fastest in ascending order.
type LastHashCursor struct{ keyCursor }

// NewLastHashCursor returns a cursor that the caller must close.
func NewLastHashCursor(reader kv.Reader, collectionID uint64) (*LastHashCursor, error) {
	keys, err := newKeyCursor(reader, makeKey(prefixLastHash, collectionID), nil)
	if err != nil {
		return nil, err
	}
	return &LastHashCursor{keys}, nil
}

// Seek implements names.PathCursor.
func (c *LastHashCursor) Seek(target []byte) ([]byte, bool) { return c.seekKey(target) }

// FindHash returns the last hash of path, or nil if the shard has stored none. It is valid until the cursor moves.
func (c *LastHashCursor) FindHash(path []byte) ([]byte, error) {
	if actual, found := c.seekKey(path); !found || !bytes.Equal(actual, path) {
		return nil, c.iterator.GetError()
	}
	return c.iterator.Value(), nil
}
