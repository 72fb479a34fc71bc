package index

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// GetAccessIndex returns an index of the access log that includes each revocation which preceded the proposal of a batch
// of collectionID in reader. It returns 0 if all those batches precede federation version 5.
func GetAccessIndex(reader kv.Reader, collectionID uint64) (uint64, error) {
	value, _, err := reader.Get(makeKey(prefixAccessIndex, collectionID))
	accessIndex, _ := binary.Uvarint(value)
	return accessIndex, err
}

func recordAccessIndex(tx kv.Writer, changes *pb.IndexChanges) error {
	if recorded, err := GetAccessIndex(tx, changes.CollectionId); err != nil || changes.AccessIndex <= recorded {
		return err
	}
	return tx.Set(makeKey(prefixAccessIndex, changes.CollectionId), binary.AppendUvarint(nil, changes.AccessIndex))
}
