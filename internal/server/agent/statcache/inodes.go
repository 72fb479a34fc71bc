package statcache

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// The inode index holds the latest record of each regular file, and the path of its block tree. An entry
// says which hash the inode had at one ctime. That never becomes false, so an entry may outlive its path
// and may be written beside the writer of the records.

// FindInode returns the entry of the inode index, or nil. device is as in Change.
func (s *Snapshot) FindInode(device, inode uint64) (*PathRecord, error) {
	value, err := s.collection.database.readValue(s.snapshot, s.collection.getNumberKey(keyInode, inode, device))
	if value == nil {
		return nil, err
	}
	entry, err := decodeInodeEntry(value)
	return &entry, s.collection.database.recordError(err)
}

func decodeInodeEntry(value []byte) (PathRecord, error) {
	pathOffset := min(len(value), recordSize)
	record, err := decodeRecord(value[:pathOffset])
	return PathRecord{string(value[pathOffset:]), record}, err
}

// CopyTree stores the block tree that source had in the snapshot as that of path.
func (s *Snapshot) CopyTree(source *PathRecord, path string) error {
	c := s.collection
	for id := range content.ListPageIDs(source.Size) {
		page, err := c.database.readValue(s.snapshot, c.getPageKey(source.Path, id))
		if page != nil {
			err = c.StorePage(path, id, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StoreInodes adds changes to the inode index only. Their entries expire unless ApplyChanges follows.
func (c Collection) StoreInodes(changes []Change) error {
	return c.database.commitBatch(func(batch *pebble.Batch) {
		for _, change := range changes {
			if c.setInode(batch, change) {
				c.addOrphan(batch, change.Path, change.Record)
			}
		}
	})
}

func (r *Record) hasInodeEntry() bool {
	return r != nil && r.Type == pb.EntryType_ENTRY_TYPE_FILE && (r.IsInspected || r.IsPartlyInspected)
}

// setInode reports whether change has an entry.
func (c Collection) setInode(batch *pebble.Batch, change Change) bool {
	if !change.Record.hasInodeEntry() {
		return false
	}
	value := change.Record.encodeValue()
	_ = batch.Set(c.getNumberKey(keyInode, change.Record.Inode, change.Device), append(value[:], change.Path...), nil)
	return true
}

// addOrphan notes that the inode entry of record and the tree at path may have no user from now on.
func (c Collection) addOrphan(batch *pebble.Batch, path string, record *Record) {
	key := append(c.getNumberKey(keyOrphan, uint64(time.Now().UnixNano()), record.Inode), path...)
	_ = batch.Set(key, binary.BigEndian.AppendUint64(nil, record.Size), nil)
}

// DeleteOrphans deletes the unused inode entries and trees of the files that left their paths before
// deadline. A race with a scan can only delete something that is then recomputed.
func (c Collection) DeleteOrphans(ctx context.Context, deadline time.Time) error {
	const inodeOffset, pathOffset = keyPrefixSize + 8, keyPrefixSize + 16
	upperBound := c.getNumberKey(keyOrphan, uint64(deadline.UnixNano()))
	return c.scanRange(c.getKey(keyOrphan, ""), upperBound, func(key, value []byte) error {
		if len(key) < pathOffset || len(value) != 8 {
			return c.database.recordError(fmt.Errorf("orphan %x has %d bytes, expected 8", key, len(value)))
		}
		path := string(key[pathOffset:])
		current, err := c.GetRecord(path)
		if err == nil {
			err = c.deleteUnusedInode(binary.BigEndian.Uint64(key[inodeOffset:]))
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		return c.database.commitBatch(func(batch *pebble.Batch) {
			c.deleteSurplusPages(batch, path, binary.BigEndian.Uint64(value), current)
			_ = batch.Delete(key, nil)
		})
	})
}

// deleteUnusedInode covers every device, because a record has none.
func (c Collection) deleteUnusedInode(inode uint64) error {
	prefix := c.getNumberKey(keyInode, inode)
	return c.scanRange(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) error {
		entry, err := decodeInodeEntry(value)
		if err != nil {
			return c.database.recordError(err)
		}
		record, err := c.GetRecord(entry.Path)
		if err != nil || record.hasInodeEntry() && record.Inode == inode {
			return err
		}
		return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Delete(key, nil) })
	})
}

func (c Collection) getNumberKey(kind byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, keyPrefixSize+8*len(numbers)), kind)
	key = binary.BigEndian.AppendUint64(key, c.id)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// errStop ends scanRange without an error.
var errStop = errors.New("the scan of the range is complete")

// scanRange visits the keys from lowerBound to before upperBound. Its arguments are valid until visit returns.
func (c Collection) scanRange(lowerBound, upperBound []byte, visit func(key, value []byte) error) error {
	iterator, err := c.database.db.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		return c.database.recordError(err)
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	if errors.Is(err, errStop) {
		err = nil
	}
	return errors.Join(err, c.database.recordError(iterator.Close()))
}
