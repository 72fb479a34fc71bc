package index

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A moved collection keeps its shard and its entries. The first command with a higher move count fences all
// commands with a lower one.

// getMoveCount returns the highest move count of the commands that have been applied for collectionID.
func getMoveCount(reader kv.Reader, collectionID uint64) (uint64, error) {
	value, _, err := reader.Get(makeKey(prefixMoveCount, collectionID))
	moveCount, _ := binary.Uvarint(value)
	return moveCount, err
}

// advanceMoveCount records moveCount if it is higher, and then gives state, that of the new publisher, the
// incarnation of the collection's entries.
func advanceMoveCount(tx kv.Writer, state *pb.IndexPublisherState, collectionID, moveCount uint64) error {
	if recorded, err := getMoveCount(tx, collectionID); err != nil || moveCount <= recorded {
		return err
	}
	incarnation, err := findLatestIncarnation(tx, collectionID)
	if err != nil {
		return err
	}
	setIncarnation(state, collectionID, incarnation)
	return tx.Set(makeKey(prefixMoveCount, collectionID), binary.AppendUvarint(nil, moveCount))
}

// findLatestIncarnation returns the highest incarnation of collectionID that any publisher has.
func findLatestIncarnation(reader kv.Reader, collectionID uint64) (incarnation uint64, _ error) {
	err := kv.ScanPrefix(reader, makeKey(prefixPublisher), func(_, value []byte) error {
		var state pb.IndexPublisherState
		err := proto.Unmarshal(value, &state)
		incarnation = max(incarnation, state.Incarnations[collectionID])
		return err
	})
	return incarnation, err
}
