package durability

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// RestoredRegions finds the region rules that a restore has carried over, and that bind the items of a wider stripe
// from its backup.
type RestoredRegions struct {
	reader          kv.Reader
	table           *SiteTable
	restoreLogIndex uint64
	// regionsByCollection caches the region of each such rule, by path.
	regionsByCollection map[uint64]map[string]string
}

// NewRestoredRegions reads nothing yet. reader is a point-in-time view with table and header.
func NewRestoredRegions(reader kv.Reader, table *SiteTable, header *pb.DurabilityHeader) *RestoredRegions {
	return &RestoredRegions{reader, table, GetRestoreLogIndex(header.Restores), map[uint64]map[string]string{}}
}

// ListRegions returns the regions that a site must be in to receive a group of stripe.
func (r *RestoredRegions) ListRegions(stripe *pb.Stripe) (regions []string, _ error) {
	if stripe.Id > r.restoreLogIndex {
		return nil, nil
	}
	regionByPath, err := r.loadRules(stripe.CollectionId)
	if len(regionByPath) == 0 || err != nil {
		return nil, err
	}
	err = ScanPackItems(r.reader, stripe.Id, func(item *pb.PackItem) error {
		for scope := range names.WalkAncestors(item.File.GetPath()) {
			if region := regionByPath[string(scope)]; region != "" && !slices.Contains(regions, region) {
				regions = append(regions, region)
			}
		}
		return nil
	})
	// A stripe in an unrelated region keeps a shared blob for other paths, even if its item names this one.
	return slices.DeleteFunc(regions, func(region string) bool {
		return !r.table.IsInside(stripe.CollectionId, region, stripe.Region)
	}), err
}

func (r *RestoredRegions) loadRules(collectionID uint64) (map[string]string, error) {
	if regionByPath := r.regionsByCollection[collectionID]; regionByPath != nil {
		return regionByPath, nil
	}
	regionByPath, prefix := map[string]string{}, encodeRuleKey(collectionID, nil)
	err := kv.ScanPrefix(r.reader, prefix, func(key, value []byte) error {
		rule := &pb.RegionRule{}
		// A rule that a restore has carried over is pending again.
		if err := proto.Unmarshal(value, rule); err != nil || rule.Region == "" || rule.Region != rule.PendingRegion {
			return err
		}
		regionByPath[string(key[len(prefix):])] = rule.Region
		return nil
	})
	if err == nil {
		r.regionsByCollection[collectionID] = regionByPath
	}
	return regionByPath, err
}
