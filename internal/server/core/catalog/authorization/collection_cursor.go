package authorization

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/state/index"
)

// scannedCursor omits the archived versions within unscannedPaths. Until a scan has indexed a path after an unpublish,
// nothing shows whether its archived version has been replaced meanwhile.
type scannedCursor struct {
	*archived.Cursor
	unscannedPaths [][]byte
}

// FindHash implements hashCursor.
func (c scannedCursor) FindHash(path []byte) ([]byte, error) {
	hash, err := c.Cursor.FindHash(path)
	if hash != nil && c.IsArchiveOnly() && slices.ContainsFunc(c.unscannedPaths, func(subtree []byte) bool { return names.IsWithin(path, subtree) }) {
		return nil, err
	}
	return hash, err
}

func (e *evaluation) openCollectionCursor(collection *pb.Collection) (hashCursor, error) {
	shard := e.GetShardReader(collection)
	if e.purpose == pb.ReadPurpose_READ_PURPOSE_ORIGIN {
		return archived.NewCursor(shard, nil, collection)
	}
	var unscannedPaths [][]byte
	if collection.Incarnation > 0 {
		pending, err := index.FindPendingScan(shard, collection)
		if pending == pb.PendingScan_PENDING_SCAN_EMPTIED {
			unscannedPaths = [][]byte{nil}
		} else if err == nil {
			unscannedPaths, err = index.ListSkippedPaths(shard, collection.Id)
		}
		if err != nil {
			return nil, err
		}
	}
	cursor, err := archived.NewCursor(shard, e.Replica.GetReader(raftgroup.Durability), collection)
	return scannedCursor{cursor, unscannedPaths}, err
}
