package durability

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// A stripe records one region, and satisfies the rules of every region that contains it. A site that joins only the
// inner of two such regions would break that, so it is excluded from the inner one for each collection that has
// used both. A containment between the regions of a collection is thus permanent.

// addRegionExclusions precedes the addition of site to the table.
func (t *transaction) addRegionExclusions(site *pb.StorageSite) error {
	if t.entry.Version < version.Fenced {
		return nil
	}
	return scanCollectionRegions(t.tx, func(collectionID uint64, regions []string) {
		for _, inner := range regions {
			if slices.Contains(site.Regions, inner) && slices.ContainsFunc(regions, func(outer string) bool {
				return !slices.Contains(site.Regions, outer) && t.table.IsInside(collectionID, inner, outer)
			}) {
				site.RegionExclusions = append(site.RegionExclusions,
					&pb.RegionExclusion{CollectionId: collectionID, Region: inner})
			}
		}
	})
}

// scanCollectionRegions visits the collections in ascending order, and skips their rules.
func scanCollectionRegions(reader kv.Reader, visit func(collectionID uint64, regions []string)) error {
	for lower := encodeKey(prefixRegions); lower != nil; {
		start := lower
		lower = nil
		err := kv.ScanRange(reader, start, []byte{prefixRegions + 1}, func(key, value []byte) error {
			collectionID, record := decodeNumber(key, 0), &pb.CollectionRegions{}
			if err := proto.Unmarshal(value, record); err != nil {
				return err
			}
			visit(collectionID, record.Regions)
			lower = encodeKey(prefixRegions, collectionID+1)
			return kv.ErrStopScan
		})
		if err != nil {
			return err
		}
	}
	return nil
}
