package contentstate

import (
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// A stripe records one region, and satisfies the rules of every region that contains it. A site that joins only the
// inner of two such regions would break that, so it is excluded from the inner one for each collection that has
// used both. A containment between the regions of a collection is thus permanent.

// addRegionExclusions precedes the addition of site to the table.
func (t *Transaction) addRegionExclusions(site *pb.StorageSite) error {
	if t.Entry.Version < version.V3 {
		return nil
	}
	return scanCollectionRegions(t.Tx, func(collectionID uint64, regions []string) error {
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
func (t *Transaction) listOuterRegions(collectionID uint64, regions []string, inner string) ([]string, error) {
	var outerRegions []string
	for _, region := range regions {
		if t.Table.IsInside(collectionID, inner, region) {
			outerRegions = append(outerRegions, region)
		}
		// regions lacks the collection's own while no stripe has been in it.
		collectionRegion, err := getLastCollectionRegion(t.Tx, collectionID, region)
		if err != nil {
			return nil, err
		}
		if collectionRegion != "" && (region == inner || t.Table.IsInside(collectionID, inner, collectionRegion)) {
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

// ExcludeEarlierSites follows the activation of version.V3. Of the containments that earlier joins have ended, it
// restores those that stripes record, since the collection could otherwise save nothing.
func ExcludeEarlierSites(tx kv.Writer, entry kv.LogEntry) error {
	t, err := BeginTransaction(tx, entry)
	if err != nil {
		return err
	}
	for _, site := range t.Table.Sites {
		joined := &pb.StorageSite{Regions: site.Regions}
		if err := t.addRegionExclusions(joined); err != nil {
			return err
		}
		if len(joined.RegionExclusions) > 0 {
			t.EditSite(site.Name).RegionExclusions = joined.RegionExclusions
		}
	}
	return t.FlushTable()
}

// scanCollectionRegions visits the collections in ascending order, and skips their rules.
func scanCollectionRegions(reader kv.Reader, visit func(collectionID uint64, regions []string) error) error {
	for lower := keyspace.EncodeKey(keyspace.PrefixRegions); lower != nil; {
		start := lower
		lower = nil
		err := kv.ScanRange(reader, start, []byte{keyspace.PrefixRegions + 1}, func(key, value []byte) error {
			collectionID, record := keyspace.DecodeNumber(key, 0), &pb.CollectionRegions{}
			if err := proto.Unmarshal(value, record); err != nil {
				return err
			}
			if err := visit(collectionID, record.Regions); err != nil {
				return err
			}
			if collectionID < math.MaxUint64 {
				lower = keyspace.EncodeKey(keyspace.PrefixRegions, collectionID+1)
			}
			return kv.ErrStopScan
		})
		if err != nil {
			return err
		}
	}
	return nil
}
