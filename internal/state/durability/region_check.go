package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// maxCachedRuleCount bounds the memory of a check, which reads the rule of every path.
const maxCachedRuleCount = 4096

// checkCopyRegions reports a copy with a fragment outside the region of a confirmed rule that covers its path.
func (c *Checker) checkCopyRegions(table *keyspace.SiteTable, durableCopy *pb.DurableCopy) (err error) {
	file := durableCopy.File
	if c.rules == nil || c.rules.CollectionID != file.CollectionId || len(c.rules.RuleByPath) > maxCachedRuleCount {
		if c.rules, err = contentstate.LoadRegionRules(c.Reader, table, file.CollectionId); err != nil {
			return err
		}
	}
	if len(c.rules.Regions) < 2 {
		return nil // placement.Validate covers the only region.
	}
	for scope := range names.WalkAncestors(file.Path) {
		rule, err := c.rules.GetRule(scope)
		// A rule that a restore has carried over is pending again.
		if err == nil && rule.Region != "" && rule.Region != rule.PendingRegion {
			err = c.checkCopySites(table, durableCopy, rule.Region)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Checker) checkCopySites(table *keyspace.SiteTable, durableCopy *pb.DurableCopy, required string) error {
	var stripeIDs []uint64
	for _, extent := range durableCopy.Extents {
		stripeIDs = append(stripeIDs, extent.StripeId)
	}
	blob, err := contentstate.GetCopyBlob(c.Reader, durableCopy)
	if blob != nil {
		stripeIDs, err = blob.ListStripeIDs(c.Reader)
	}
	if err != nil {
		return err
	}
	for _, stripeID := range stripeIDs {
		stripe, err := stripestate.GetStripeWithoutHashes(c.Reader, stripeID)
		if err != nil {
			return err
		}
		for _, group := range stripe.GetGroups() {
			if !slices.Contains(table.GetSite(group.Site).GetRegions(), required) {
				c.reportViolation("%q of collection %d is restricted to region %q, but its stripe %d has a group at "+
					"site %q", durableCopy.File.Path, durableCopy.File.CollectionId, required, stripeID, group.Site)
				return nil
			}
		}
	}
	return nil
}
