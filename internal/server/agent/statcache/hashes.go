package statcache

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

const (
	// hashPrefixSize suffices, since the user of a path verifies the content.
	hashPrefixSize = 8
	hashBatchBytes = 4 << 20
)

// IndexHashes brings the index of FindPathByHash and FindPathByName up to date, with two keys for each file.
// Scans do not maintain it, since only repair uses it, and only after a file has changed.
func (c Collection) IndexHashes(ctx context.Context) error {
	var checkpoint []byte // of all shards
	err := c.scanRange([]byte{keyCheckpoint}, []byte{keyCheckpoint + 1}, func(_, value []byte) error {
		checkpoint = append(checkpoint, value...)
		return nil
	})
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
			for _, hash := range [...]content.Hash{record.Hash, hashName(record.Path)} {
				key := c.getKey(keyHash, string(hash[:hashPrefixSize])+record.Path)
				keys, keyBytes = append(keys, key), keyBytes+len(key)
			}
		}
	}
	if err := writeKeys(); err != nil {
		return err
	}
	return c.database.commitBatch(func(batch *pebble.Batch) {
		_ = batch.Set(c.getKey(keyHashCheckpoint, ""), checkpoint, nil)
	})
}

// hashName returns the key of the last component of path. Its NUL byte separates it from a link's target.
func hashName(path string) content.Hash {
	_, name := dataset.SplitPath(path)
	return content.Sum([]byte("\x00name " + name))
}

// FindPathByHash returns a path that had hash at the last IndexHashes, or "".
func (c Collection) FindPathByHash(hash content.Hash) (string, error) {
	path, _, err := c.findPath(hash)
	return path, err
}

// FindPathByName returns the only path that had the last component of formerPath at the last IndexHashes, or "".
func (c Collection) FindPathByName(formerPath string) (string, error) {
	path, isUnique, err := c.findPath(hashName(formerPath))
	if !isUnique {
		return "", err
	}
	return path, err
}

func (c Collection) findPath(hash content.Hash) (path string, isUnique bool, _ error) {
	iterator, err := c.newIterator(c.database.db, keyHash, string(hash[:hashPrefixSize]))
	if err != nil {
		return "", false, err
	}
	if iterator.First() {
		path = string(iterator.Key()[keyPrefixSize+hashPrefixSize:])
		isUnique = !iterator.Next()
	}
	return path, isUnique, c.database.recordError(iterator.Close())
}
