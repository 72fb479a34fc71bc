package contentstate

import (
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// A compaction moves the traced bytes that other blobs still use. So that it can trace them in its targets, a hash trace
// with spans has an origin trace, which is ordered by stripe and has the origin addresses of those bytes. Like every
// trace, its key ends with the stripe ID, by which a sweep deletes it.

func encodeOriginTracePrefix(collectionID, stripeID uint64) []byte {
	return keyspace.AppendNumbers(append(keyspace.EncodeKey(keyspace.PrefixTrace, collectionID), '$'), stripeID)
}

// saveOriginTrace adds ranges, which are in stripeID, to the origin trace of blob.
func (t *Transaction) saveOriginTrace(blob *Blob, stripeID uint64, ranges []*pb.BlobRange) error {
	key := keyspace.AppendNumbers(append(encodeOriginTracePrefix(blob.CollectionID, stripeID), blob.Hash...), stripeID)
	value, _, err := t.Tx.Get(key)
	if err != nil {
		return err
	}
	spansByOrigin := map[uint64][]span{}
	for _, blobRange := range append(decodeOriginTrace(value), ranges...) {
		originID := blobRange.OriginStripeId
		spansByOrigin[originID] = append(spansByOrigin[originID], span{uint64(blobRange.OriginOffset), getOriginEnd(blobRange)})
	}
	value = nil
	for _, originID := range slices.Sorted(maps.Keys(spansByOrigin)) {
		for _, merged := range mergeSpans(spansByOrigin[originID]) {
			value = keyspace.AppendNumbers(value, originID, merged.start, merged.end)
		}
	}
	return t.SetValue(key, value)
}

func decodeOriginTrace(value []byte) (ranges []*pb.BlobRange) {
	for fields := range slices.Chunk(keyspace.DecodeNumbers(value), 3) {
		ranges = append(ranges, &pb.BlobRange{OriginStripeId: fields[0], OriginOffset: uint32(fields[1]), Size: uint32(fields[2] - fields[1])})
	}
	return ranges
}

// copyTracesToTargets traces the bytes in the targets that were traced in the sources. It omits a hash without a blob,
// whose traces would otherwise never end, and a target whose region is unrelated to the blob's: those bytes then belong
// to the other files, as in isLeftToOtherPaths.
func (s *stripeSwitch) copyTracesToTargets() error {
	if s.Entry.Version < version.V5 {
		return nil
	}
	collectionID, rangesByHash := s.sources[0].CollectionId, map[string][]*pb.BlobRange{}
	for _, source := range s.sources {
		prefix := encodeOriginTracePrefix(collectionID, source.Id)
		err := kv.ScanPrefix(s.Tx, prefix, func(key, value []byte) error {
			hash := string(key[len(prefix):][:keyspace.HashSize])
			for _, traced := range decodeOriginTrace(value) {
				if parts := s.locations.intersectRange(traced); len(parts) > 0 {
					rangesByHash[hash] = append(rangesByHash[hash], parts...)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	rules := &RegionRules{table: s.Table, CollectionID: collectionID}
	for _, hash := range slices.Sorted(maps.Keys(rangesByHash)) {
		blob, err := GetBlob(s.Tx, collectionID, []byte(hash))
		if blob != nil {
			err = s.saveTracedSpans(blob, slices.DeleteFunc(rangesByHash[hash], func(part *pb.BlobRange) bool {
				index := slices.IndexFunc(s.targets, func(target *pb.Stripe) bool { return target.Id == part.StripeId })
				return rules.areUnrelated(blob.Region, s.targets[index].Region)
			}))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
