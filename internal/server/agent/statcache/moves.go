package statcache

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// BeginMove discards what describes the collection's former directory, unless the last call had moveCount too. The
// inode index stays, so that a renamed root is not hashed again.
func (c Collection) BeginMove(moveCount uint64) error {
	value, err := c.database.getValue(c.getKey(keyMoveCount, ""))
	if recorded, _ := binary.Uvarint(value); err != nil || recorded == moveCount {
		return err
	}
	return c.database.commitBatch(func(batch *pebble.Batch) {
		c.deleteKeys(batch, keyRecord, keyRootRecord, keyReconciled, keyMountPoint, keyMount, keyHashCheckpoint, keyCtimeLimit)
		_ = batch.Set(c.getKey(keyMoveCount, ""), binary.AppendUvarint(nil, moveCount), nil)
		_ = batch.Set(c.getKey(keyCtimeLimit, ""), []byte{1}, nil)
	})
}

// GetCtimeLimits returns, by the path of the root or a mount point, the directories that may be incomplete copies. A
// record beneath one describes the former directory unless its ctime exceeds the limit.
func (c Collection) GetCtimeLimits() (map[string]int64, error) {
	limits, prefix := map[string]int64{}, c.getKey(keyCtimeLimit, "")
	return limits, c.scanRange(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) error {
		limit, _ := binary.Uvarint(value)
		limits[string(key[keyPrefixSize:])] = int64(limit)
		return nil
	})
}

// SetCtimeLimit adds path to the result of GetCtimeLimits. limitNanos must not be negative.
func (c Collection) SetCtimeLimit(path string, limitNanos int64) error {
	return c.database.commitBatch(func(batch *pebble.Batch) {
		_ = batch.Set(c.getKey(keyCtimeLimit, path), binary.AppendUvarint(nil, uint64(limitNanos)), nil)
	})
}

// DeleteCtimeLimits states that the index has nothing that only a former directory had.
func (c Collection) DeleteCtimeLimits() error {
	return c.database.commitBatch(func(batch *pebble.Batch) { c.deleteKeys(batch, keyCtimeLimit) })
}
