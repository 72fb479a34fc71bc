package durability

import (
	"errors"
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
	if t.entry.Version < version.V3 {
		return nil
	}
	return scanCollectionRegions(t.tx, func(collectionID uint64, regions []string) error {
		for _, inner := range regions {
			if !slices.Contains(site.Regions, inner) {
				continue
			}
			outerRegions, err := t.listOuterRegions(collectionID, regions, inner)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(outerRegions, func(outer string) bool { return !slices.Contains(site.Regions, outer) }) {
				site.RegionExclusions = append(site.RegionExclusions,
					&pb.RegionExclusion{CollectionId: collectionID, Region: inner})
			}
		}
		return nil
	})
}

// listOuterRegions returns the regions that a site must be in to be in inner for the collection, which has used regions.
func (t *transaction) listOuterRegions(collectionID uint64, regions []string, inner string) ([]string, error) {
	var outerRegions []string
	for _, region := range regions {
		if t.table.IsInside(collectionID, inner, region) {
			outerRegions = append(outerRegions, region)
		}
		// regions lacks the collection's own while no stripe has been in it.
		collectionRegion, err := getLastCollectionRegion(t.tx, collectionID, region)
		if err != nil {
			return nil, err
		}
		if collectionRegion != "" && (region == inner || t.table.IsInside(collectionID, inner, collectionRegion)) {
			outerRegions = append(outerRegions, collectionRegion)
		}
	}
	return outerRegions, nil
}

// getLastCollectionRegion returns the collection_region of the last stripe in stripeRegion, or "".
func getLastCollectionRegion(reader kv.Reader, collectionID uint64, stripeRegion string) (string, error) {
	prefix, summary := encodeSummaryPrefix(collectionID, stripeRegion), &pb.StripeSummary{}
	iterator, err := reader.NewIterator(prefix, kv.GetPrefixEnd(prefix))
	if err != nil {
		return "", err
	}
	if iterator.Last() {
		err = proto.Unmarshal(iterator.Value(), summary)
	}
	return summary.CollectionRegion, errors.Join(err, iterator.Close())
}

// excludeEarlierSites follows the activation of version.V3. Of the containments that earlier joins have ended, it
// restores those that stripes record, since the collection could otherwise save nothing.
func excludeEarlierSites(tx kv.Writer, entry kv.LogEntry) error {
	t, err := beginTransaction(tx, entry)
	if err != nil {
		return err
	}
	for _, site := range t.table.Sites {
		joined := &pb.StorageSite{Regions: site.Regions}
		if err := t.addRegionExclusions(joined); err != nil {
			return err
		}
		if len(joined.RegionExclusions) > 0 {
			t.editSite(site.Name).RegionExclusions = joined.RegionExclusions
		}
	}
	return t.flushTable()
}

// scanCollectionRegions visits the collections in ascending order, and skips their rules.
func scanCollectionRegions(reader kv.Reader, visit func(collectionID uint64, regions []string) error) error {
	for lower := encodeKey(prefixRegions); lower != nil; {
		start := lower
		lower = nil
		err := kv.ScanRange(reader, start, []byte{prefixRegions + 1}, func(key, value []byte) error {
			collectionID, record := decodeNumber(key, 0), &pb.CollectionRegions{}
			if err := proto.Unmarshal(value, record); err != nil {
				return err
			}
			if err := visit(collectionID, record.Regions); err != nil {
				return err
			}
			lower = encodeKey(prefixRegions, collectionID+1)
			return kv.ErrStopScan
		})
		if err != nil {
			return err
		}
	}
	return nil
}
