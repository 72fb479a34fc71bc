package statcache

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// BeginMove discards what describes the collection's former directory, unless the last call had moveCount too. The
// inode index stays, so that a renamed root is not hashed again.
func (c Collection) BeginMove(moveCount uint64) error {
	value, err := c.database.getValue(c.getKey(keyMoveCount, ""))
	if recorded, _ := binary.Uvarint(value); err != nil || recorded == moveCount {
		return err
	}
	return c.database.commitBatch(func(batch *pebble.Batch) {
		c.deleteKeys(batch, keyRecord, keyRootRecord, keyReconciled, keyMountPoint, keyMount, keyHashCheckpoint)
		_ = batch.Set(c.getKey(keyMoveCount, ""), binary.AppendUvarint(nil, moveCount), nil)
		_ = batch.Set(c.getKey(keyPendingMove, ""), []byte{1}, nil)
	})
}

// IsMovePending reports whether no FinishMove has followed the last move.
func (c Collection) IsMovePending() (bool, error) {
	value, err := c.database.getValue(c.getKey(keyPendingMove, ""))
	return value != nil, err
}

// FinishMove states that the index has nothing that only the former directory had.
func (c Collection) FinishMove() error {
	return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Delete(c.getKey(keyPendingMove, ""), nil) })
}
