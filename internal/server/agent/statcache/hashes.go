package statcache

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// hashPrefixSize suffices, since the user of a path verifies the content.
	hashPrefixSize = 8
	hashBatchBytes = 4 << 20
)

// IndexHashes brings the index of FindPathByHash up to date. It writes a key for each file. Scans do not
// maintain the index, since only repair uses it, and only after a file has changed.
func (c Collection) IndexHashes(ctx context.Context) error {
	checkpoint, err := c.database.getValue([]byte{keyCheckpoint})
	if err != nil {
		return err
	}
	indexed, err := c.database.getValue(c.getKey(keyHashCheckpoint, ""))
	if err != nil || indexed != nil && bytes.Equal(indexed, checkpoint) {
		return err
	}
	snapshot := c.OpenSnapshot()
	defer snapshot.Close()
	var keys [][]byte
	keyBytes, isFirstBatch := 0, true
	writeKeys := func() error {
		defer func() { keys, keyBytes, isFirstBatch = keys[:0], 0, false }()
		return c.database.commitBatch(func(batch *pebble.Batch) {
			if prefix := c.getKey(keyHash, ""); isFirstBatch {
				_ = batch.DeleteRange(prefix, kv.GetPrefixEnd(prefix), nil)
			}
			for _, key := range keys {
				_ = batch.Set(key, nil, nil)
			}
		})
	}
	for record, err := range snapshot.ListRecords("") {
		if err == nil && keyBytes > hashBatchBytes {
			err = cmp.Or(ctx.Err(), writeKeys())
		}
		if err != nil {
			return err
		}
		if record.Type == pb.EntryType_ENTRY_TYPE_FILE || record.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
			key := c.getKey(keyHash, string(record.Hash[:hashPrefixSize])+record.Path)
			keys, keyBytes = append(keys, key), keyBytes+len(key)
		}
	}
	if err := writeKeys(); err != nil {
		return err
	}
	return c.database.commitBatch(func(batch *pebble.Batch) {
		_ = batch.Set(c.getKey(keyHashCheckpoint, ""), checkpoint, nil)
	})
}

// FindPathByHash returns a path that had hash at the last IndexHashes, or "".
func (c Collection) FindPathByHash(hash content.Hash) (string, error) {
	iterator, err := c.newIterator(c.database.db, keyHash, string(hash[:hashPrefixSize]))
	if err != nil {
		return "", err
	}
	var path string
	if iterator.First() {
		path = string(iterator.Key()[keyPrefixSize+hashPrefixSize:])
	}
	return path, c.database.recordError(iterator.Close())
}
