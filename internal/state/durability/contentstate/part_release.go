package contentstate

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// PlanPartRelease returns the commands that drop the parts which ended sessions have uploaded from paths within scope.
// A part is keyed by hash, and only the item of its stripe has its path.
func PlanPartRelease(reader kv.Reader, collectionID uint64, scope []byte) (sweeps []*pb.SweepBlobsCommand, _ error) {
	hasParts := map[uint64]bool{}
	err := kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixBlobPart, collectionID), func(key, _ []byte) error {
		hasParts[binary.BigEndian.Uint64(key[9+keyspace.HashSize:])] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, stripeID := range slices.Sorted(maps.Keys(hasParts)) {
		hashes, err := listInterruptedHashes(reader, stripeID, scope)
		if err != nil {
			return nil, err
		}
		for batch := range slices.Chunk(hashes, maxSweptPartCount) {
			sweeps = append(sweeps, &pb.SweepBlobsCommand{StripeId: stripeID, PartHashes: batch})
		}
	}
	return sweeps, nil
}

// listInterruptedHashes returns the distinct hashes of the parts in a stripe whose path is within scope, and whose
// session has ended.
func listInterruptedHashes(reader kv.Reader, stripeID uint64, scope []byte) (hashes [][]byte, _ error) {
	err := stripestate.ScanPackItems(reader, stripeID, func(item *pb.PackItem) error {
		file, part := item.File, &pb.BlobPart{}
		if item.Record.GetRootSize() > 0 || !names.IsWithin(file.Path, scope) {
			return nil
		}
		if isPart, err := kv.GetMessage(reader, encodePartKey(file.CollectionId, file.Hash, item.Extent), part); !isPart {
			return err
		}
		endNanos, err := getSessionEnd(reader, part.SessionId)
		if endNanos != 0 && !slices.ContainsFunc(hashes, func(hash []byte) bool { return bytes.Equal(hash, file.Hash) }) {
			hashes = append(hashes, file.Hash)
		}
		return err
	})
	return hashes, err
}
