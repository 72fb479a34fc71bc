package durability

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

func hashBlobID(id uint64, hash []byte) uint64 {
	return hashStripeID(hashStripeID(id) + binary.BigEndian.Uint64(hash) ^ binary.BigEndian.Uint64(hash[keyspace.HashSize-8:]))
}

// checkBlobs compares the blobs with their copies and their index, and adds them and the parts to referenceBalance.
func (c *Checker) checkBlobs() error {
	// userBalance sums the (stripe, blob, origin stripe) triples of the ranges, less those of the index.
	var userBalance uint64
	err := contentstate.ScanBlobs(c.Reader, func(blob *contentstate.Blob) error {
		ranges, err := blob.ListRanges(c.Reader)
		if err != nil {
			return err
		}
		_, hasRoot := contentstate.SubtractRanges(ranges, []*pb.BlobRange{blob.Blob.Root})
		if !hasRoot || blob.CopyCount == 0 || blob.RangeCount != uint64(len(ranges)) {
			c.reportViolation("blob %x of collection %d lacks its root or a copy, or has %d ranges and counts %d",
				blob.Hash, blob.CollectionID, len(ranges), blob.RangeCount)
		}
		c.copyBalance -= blob.CopyCount * hashBlobID(blob.CollectionID, blob.Hash)
		for _, stripeID := range contentstate.ListRangeStripeIDs(ranges) {
			c.referenceBalance += hashStripeID(stripeID)
		}
		isCounted := map[[2]uint64]bool{}
		for _, blobRange := range ranges {
			if ids := [2]uint64{contentstate.GetRangeStripeID(blobRange), blobRange.OriginStripeId}; blob.NeedsUserKey(ids[0]) && !isCounted[ids] {
				isCounted[ids] = true
				userBalance += hashStripeID(hashBlobID(ids[0], blob.Hash) + ids[1])
			}
		}
		return c.reportProgress()
	})
	if err != nil {
		return err
	}
	err = kv.ScanPrefix(c.Reader, keyspace.EncodeKey(keyspace.PrefixBlobUser), func(key, value []byte) error {
		for _, originID := range keyspace.DecodeNumbers(value) {
			userBalance -= hashStripeID(hashBlobID(keyspace.DecodeNumber(key, 0), key[9:]) + originID)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if c.copyBalance != 0 {
		c.reportViolation("the durable copies differ from the copy counts of the blobs")
	}
	if userBalance != 0 {
		c.reportViolation("the ranges of the blobs differ from the index of the blobs in each stripe")
	}
	return kv.ScanPrefix(c.Reader, keyspace.EncodeKey(keyspace.PrefixBlobPart), func(key, _ []byte) error {
		c.referenceBalance += hashStripeID(binary.BigEndian.Uint64(key[9+keyspace.HashSize:]))
		return nil
	})
}
