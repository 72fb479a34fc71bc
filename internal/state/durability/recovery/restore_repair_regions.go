package recovery

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// maxExaminedCopyCount bounds the copies of one collection that a repair pass reads for RestoredRegions.
const maxExaminedCopyCount = 1 << 17

// restoredRules are the pending rules of one collection.
type restoredRules struct {
	regionByPath map[string]string
	// regionsByStripe binds the stripes that the copies beneath a rule use, since their items may name other paths.
	// Key 0 binds every stripe, for the rules that have too many copies to examine.
	regionsByStripe map[uint64][]string
	// regionsByHash binds the stripes that still contain the content of those copies, which a restore has moved.
	regionsByHash map[string][]string
}

func appendRegions(regions []string, added ...string) []string {
	for _, region := range added {
		if region != "" && !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	return regions
}

func (r *restoredRules) addStripe(stripeID uint64, region string) {
	r.regionsByStripe[stripeID] = appendRegions(r.regionsByStripe[stripeID], region)
}

// RestoredRegions finds the pending region rules that bind the items of a wider stripe from before a restore.
type RestoredRegions struct {
	reader            kv.Reader
	table             *keyspace.SiteTable
	restoreLogIndex   uint64
	rulesByCollection map[uint64]*restoredRules
}

// NewRestoredRegions reads nothing yet. reader is a point-in-time view with table and header.
func NewRestoredRegions(reader kv.Reader, table *keyspace.SiteTable, header *pb.DurabilityHeader) *RestoredRegions {
	return &RestoredRegions{reader, table, stripestate.GetRestoreLogIndex(header.Restores), map[uint64]*restoredRules{}}
}

// ListRegions returns the regions that a site must be in to receive a group of stripe.
func (r *RestoredRegions) ListRegions(stripe *pb.Stripe) (regions []string, _ error) {
	if stripe.Id > r.restoreLogIndex {
		return nil, nil
	}
	rules, err := r.loadRules(stripe.CollectionId)
	if err != nil || len(rules.regionByPath) == 0 {
		return nil, err
	}
	regions = slices.Concat(rules.regionsByStripe[0], rules.regionsByStripe[stripe.Id])
	err = stripestate.ScanPackItems(r.reader, stripe.Id, func(item *pb.PackItem) error {
		for scope := range names.WalkAncestors(item.File.GetPath()) {
			regions = appendRegions(regions, rules.regionByPath[string(scope)])
		}
		regions = appendRegions(regions, rules.regionsByHash[string(item.File.GetHash())]...)
		return nil
	})
	// A stripe in an unrelated region keeps a shared blob for other paths, even if its item names this one.
	return slices.DeleteFunc(regions, func(region string) bool {
		return !r.table.IsInside(stripe.CollectionId, region, stripe.Region)
	}), err
}

func (r *RestoredRegions) loadRules(collectionID uint64) (*restoredRules, error) {
	if rules := r.rulesByCollection[collectionID]; rules != nil {
		return rules, nil
	}
	rules := &restoredRules{map[string]string{}, map[uint64][]string{}, map[string][]string{}}
	prefix := contentstate.EncodeRuleKey(collectionID, nil)
	err := kv.ScanPrefix(r.reader, prefix, func(key, value []byte) error {
		rule := &pb.RegionRule{}
		// A narrowing that an agent has repeated after a restore stays pending until its owner repeats it.
		if err := proto.Unmarshal(value, rule); err != nil || rule.PendingRegion == "" {
			return err
		}
		region := rule.PendingRegion
		for _, other := range []string{rule.Region, rule.RepeatedRegion} {
			if other != "" && r.table.IsInside(collectionID, other, region) {
				region = other
			}
		}
		rules.regionByPath[string(key[len(prefix):])] = region
		return nil
	})
	if err == nil {
		err = r.examineCopies(collectionID, rules)
	}
	if err == nil {
		r.rulesByCollection[collectionID] = rules
	}
	return rules, err
}

// examineCopies fills rules.regionsByStripe and rules.regionsByHash.
func (r *RestoredRegions) examineCopies(collectionID uint64, rules *restoredRules) error {
	copyCount := 0
	for _, scope := range slices.Sorted(maps.Keys(rules.regionByPath)) {
		region := rules.regionByPath[scope]
		err := contentstate.ScanSubtree(r.reader, keyspace.EncodeKey(keyspace.PrefixCopy, collectionID), []byte(scope), keyspace.HashSize, func(_, key, value []byte) error {
			if copyCount++; scope == "" || copyCount > maxExaminedCopyCount {
				rules.addStripe(0, region)
				return kv.ErrStopScan
			}
			durableCopy, err := contentstate.DecodeCopy(key, value)
			blob, blobErr := contentstate.GetCopyBlob(r.reader, durableCopy)
			if blob == nil {
				return cmp.Or(err, blobErr)
			}
			rules.regionsByHash[string(blob.Hash)] = appendRegions(rules.regionsByHash[string(blob.Hash)], region)
			stripeIDs, err := blob.ListStripeIDs(r.reader)
			for _, stripeID := range stripeIDs {
				rules.addStripe(stripeID, region)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
