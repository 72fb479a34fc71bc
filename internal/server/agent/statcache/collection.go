package statcache

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// A key starts with one of these bytes. All but the checkpoint continue with a collection ID.
const (
	keyMoveCount      = 'b'
	keyCtimeLimit     = 'B' // then the path
	keyCheckpoint     = 'c' // then the shard, unless it is the publisher's
	keyListing        = 'd' // then the path
	keyHash           = 'h' // then a prefix of the hash, and the path
	keyHashCheckpoint = 'H'
	keyInode          = 'i' // then the inode number and the device
	keyLinkText       = 'l' // then the hash
	keyMountPoint     = 'm' // then the path
	keyMount          = 'M' // then the path
	keyMountSession   = 'n' // then the path
	keyRecord         = 'r' // then the path
	keyRootRecord     = 'R'
	keyReconciled     = 's'
	keyPage           = 't' // then the path, a NUL byte, the tier and the page index
	keyDeferred       = 'v' // then the set and the path
	keyOrphan         = 'x' // then the time, the inode number and the path

	keyPrefixSize = 9
)

// Checkpoint identifies the last batch whose changes the records include.
type Checkpoint struct {
	// Publisher distinguishes agents and federations.
	Publisher       string
	Epoch, Sequence uint64
	// Shard is nil for the publisher's own. Each has its own checkpoint.
	Shard *uint32
}

func (c Checkpoint) getKey() []byte {
	if c.Shard == nil {
		return []byte{keyCheckpoint}
	}
	return binary.BigEndian.AppendUint32([]byte{keyCheckpoint}, *c.Shard)
}

func (c Checkpoint) encodeValue() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(c.Publisher), c.Epoch), c.Sequence)
}

// Change replaces or deletes the record at Path.
type Change struct {
	Path string
	// Record is nil for a deletion.
	Record *Record
	// Device tells apart the file systems of a collection. It is 0 for that of the root.
	Device uint64
	// Old is the previous record or nil. Its tree pages and its inode entry may become obsolete.
	Old *Record
}

// Resume begins an epoch in which the index is at checkpoint. If the records are at any other, no
// collection remains reconciled.
func (d *Database) Resume(checkpoint Checkpoint) error {
	stored, err := d.getValue(checkpoint.getKey())
	if err != nil || bytes.Equal(stored, checkpoint.encodeValue()) {
		return err
	}
	return d.commitBatch(func(batch *pebble.Batch) {
		_ = batch.DeleteRange([]byte{keyReconciled}, []byte{keyReconciled + 1}, nil)
		_ = batch.Set(checkpoint.getKey(), checkpoint.encodeValue(), nil)
	})
}

// Collection is the part of a Database that describes one collection.
type Collection struct {
	database *Database
	id       uint64
}

// GetCollection returns the part of d for collection id.
func (d *Database) GetCollection(id uint64) Collection { return Collection{d, id} }

// IsReconciled reports whether the records equal that incarnation of the index at the checkpoint.
func (c Collection) IsReconciled(incarnation uint64) (bool, error) {
	value, err := c.database.getValue(c.getKey(keyReconciled, ""))
	return bytes.Equal(value, binary.BigEndian.AppendUint64(nil, incarnation)), err
}

// MarkReconciled states that the records equal that incarnation of the index.
func (c Collection) MarkReconciled(incarnation uint64) error {
	return c.database.commitBatch(func(batch *pebble.Batch) {
		_ = batch.Set(c.getKey(keyReconciled, ""), binary.BigEndian.AppendUint64(nil, incarnation), nil)
	})
}

// GetRecord returns the record at path, or nil.
func (c Collection) GetRecord(path string) (*Record, error) { return c.readRecord(c.database.db, path) }

func (c Collection) readRecord(reader pebble.Reader, path string) (*Record, error) {
	value, err := c.database.readValue(reader, c.getKey(getRecordKind(path), path))
	if value == nil {
		return nil, err
	}
	record, err := decodeRecord(value)
	return &record, c.database.recordError(err)
}

// ApplyChanges stores changes and checkpoint atomically. checkpoint is nil for changes that leave
// the index as it is.
func (c Collection) ApplyChanges(changes []Change, checkpoint *Checkpoint) error {
	return c.database.commitBatch(func(batch *pebble.Batch) {
		key := c.getKey(keyRecord, "")
		for _, change := range changes {
			key = append(key[:keyPrefixSize], change.Path...)
			key[0] = getRecordKind(change.Path)
			if change.Record == nil {
				_ = batch.Delete(key, nil)
			} else {
				value := change.Record.encodeValue()
				_ = batch.Set(key, value[:], nil)
				c.setInode(batch, change)
			}
			if change.Old != nil {
				c.releaseRecord(batch, change)
			}
		}
		if checkpoint != nil {
			_ = batch.Set(checkpoint.getKey(), checkpoint.encodeValue(), nil)
		}
	})
}

// releaseRecord keeps the tree of a file that has left its path, since a later scan may find it at another.
func (c Collection) releaseRecord(batch *pebble.Batch, change Change) {
	if change.Old.hasInodeEntry() && (!change.Record.hasInodeEntry() || change.Record.Inode != change.Old.Inode) {
		c.addOrphan(batch, change.Path, change.Old)
	} else {
		c.deleteSurplusPages(batch, change.Path, change.Old.Size, change.Record)
	}
}

// DeleteTrees deletes the block trees of the file of size bytes at path.
func (c Collection) DeleteTrees(path string, size uint64) error {
	return c.database.commitBatch(func(batch *pebble.Batch) { c.deleteSurplusPages(batch, path, size, nil) })
}

// deleteSurplusPages deletes the pages at path that a file of oldSize bytes has and current, which may be nil, lacks.
func (c Collection) deleteSurplusPages(batch *pebble.Batch, path string, oldSize uint64, current *Record) {
	for id := range content.ListPageIDs(oldSize) {
		if current == nil || !content.HasPage(current.Size, id) {
			_ = batch.Delete(c.getPageKey(path, id), nil)
			_ = batch.Delete(c.getPageKey(GetRebuiltTreePath(path), id), nil)
		}
	}
}

// GetRebuiltTreePath returns the path under which readers keep a second tree of the file at path, so that
// a scan of a later version does not replace the one that they use. No file has that path.
func GetRebuiltTreePath(path string) string { return path + "/" }

// StorePage stores a page of the block tree of the file at path.
func (c Collection) StorePage(path string, id content.PageID, page []byte) error {
	return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Set(c.getPageKey(path, id), page, nil) })
}

// LoadPage returns a stored page, or nil. It may belong to any version of the file.
func (c Collection) LoadPage(path string, id content.PageID) ([]byte, error) {
	return c.database.getValue(c.getPageKey(path, id))
}

// AddMountPoint remembers that a file system is mounted at path.
func (c Collection) AddMountPoint(path string) error {
	return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Set(c.getKey(keyMountPoint, path), nil, nil) })
}

// RemoveMountPoint reverses AddMountPoint.
func (c Collection) RemoveMountPoint(path string) error {
	return c.database.commitBatch(func(batch *pebble.Batch) {
		_ = batch.Delete(c.getKey(keyMountPoint, path), nil)
		_ = batch.Delete(c.getKey(keyMount, path), nil)
	})
}

// SetMount remembers the mount that holds the records at path, which is the root or a mount point.
func (c Collection) SetMount(path string, mount dataset.Mount) error {
	value := append(binary.AppendUvarint(nil, mount.Depth), mount.Identity...)
	return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Set(c.getKey(keyMount, path), value, nil) })
}

// GetMount returns the argument of the last SetMount for path, or the zero value.
func (c Collection) GetMount(path string) (dataset.Mount, error) {
	value, err := c.database.getValue(c.getKey(keyMount, path))
	depth, size := binary.Uvarint(value)
	return dataset.Mount{Depth: depth, Identity: string(value[max(size, 0):])}, err
}

// ListMountPoints returns the remembered mount points in byte order.
func (c Collection) ListMountPoints() ([]string, error) {
	iterator, err := c.newIterator(c.database.db, keyMountPoint, "")
	if err != nil {
		return nil, err
	}
	var paths []string
	for valid := iterator.First(); valid; valid = iterator.Next() {
		paths = append(paths, string(iterator.Key()[keyPrefixSize:]))
	}
	return paths, c.database.recordError(iterator.Close())
}

func (c Collection) getKey(kind byte, path string) []byte {
	key := append(make([]byte, 0, keyPrefixSize+len(path)+10), kind)
	return append(binary.BigEndian.AppendUint64(key, c.id), path...)
}

// deleteKeys deletes the collection's keys of each of kinds.
func (c Collection) deleteKeys(batch *pebble.Batch, kinds ...byte) {
	for _, kind := range kinds {
		prefix := c.getKey(kind, "")
		_ = batch.DeleteRange(prefix, kv.GetPrefixEnd(prefix), nil)
	}
}

func (c Collection) getPageKey(path string, id content.PageID) []byte {
	return binary.BigEndian.AppendUint64(append(c.getKey(keyPage, path), 0, id.Tier), id.Index)
}

func (c Collection) newIterator(reader pebble.Reader, kind byte, pathPrefix string) (*pebble.Iterator, error) {
	prefix := c.getKey(kind, pathPrefix)
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: kv.GetPrefixEnd(prefix)})
	return iterator, c.database.recordError(err)
}

// getValue returns nil if key is absent.
func (d *Database) getValue(key []byte) ([]byte, error) { return d.readValue(d.db, key) }

func (d *Database) readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, d.recordError(err)
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// commitBatch applies the operations that fill adds. Adding to an unindexed batch cannot fail.
// A failed database takes no writes, because they would block on a flush that never succeeds.
func (d *Database) commitBatch(fill func(*pebble.Batch)) error {
	if err := d.GetFailure(); err != nil {
		return err
	}
	batch := d.db.NewBatch()
	defer batch.Close()
	fill(batch)
	return d.recordError(batch.Commit(pebble.NoSync))
}
