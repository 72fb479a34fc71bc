package contentstate

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

func EncodeRuleKey(collectionID uint64, path []byte) []byte {
	return append(append(keyspace.EncodeKey(keyspace.PrefixRegions, collectionID), '/'), path...)
}

// RegionRules reads the region rules of one collection from a point-in-time view.
type RegionRules struct {
	*pb.CollectionRegions
	reader       kv.Reader
	table        *keyspace.SiteTable
	CollectionID uint64
	// RuleByPath caches the rules that have been read, and the absent ones as empty.
	RuleByPath map[string]*pb.RegionRule
	// SitesLeftBeforeRestore have no fragments that the last restore has preserved. The caller may set it.
	SitesLeftBeforeRestore []string
}

// LoadRegionRules takes one lookup.
func LoadRegionRules(reader kv.Reader, table *keyspace.SiteTable, collectionID uint64) (*RegionRules, error) {
	rules := &RegionRules{&pb.CollectionRegions{}, reader, table, collectionID, map[string]*pb.RegionRule{}, nil}
	_, err := kv.GetMessage(reader, keyspace.EncodeKey(keyspace.PrefixRegions, collectionID), rules.CollectionRegions)
	return rules, err
}

// HasSeveralRegions reports whether the stripes and rules of a collection have had more than one region.
func HasSeveralRegions(reader kv.Reader, collectionID uint64) (bool, error) {
	rules, err := LoadRegionRules(reader, nil, collectionID)
	return len(rules.Regions) > 1, err
}

// CheckRegionVersion fails with Conflict unless regionVersion is the present one of the collection.
func CheckRegionVersion(reader kv.Reader, collectionID, regionVersion uint64) error {
	rules, err := LoadRegionRules(reader, nil, collectionID)
	if err != nil || rules.Version == regionVersion {
		return err
	}
	return errcode.New(errcode.Conflict, "the reservation has region version %d, expected %d; an agent that "+
		"does not follow region rules needs an upgrade", regionVersion, rules.Version)
}

// IsInside reports whether every site of region inner is in region outer.
func (r *RegionRules) IsInside(inner, outer string) bool {
	return r.table.IsInside(r.CollectionID, inner, outer)
}

// IsLegalEverywhere reports whether a stripe in stripeRegion may hold any file of the collection.
func (r *RegionRules) IsLegalEverywhere(stripeRegion string) bool {
	return !slices.ContainsFunc(r.Regions, func(other string) bool { return !r.IsInside(stripeRegion, other) })
}

// GetRule returns the rule of exactly path, which is empty if there is none.
func (r *RegionRules) GetRule(path []byte) (*pb.RegionRule, error) {
	rule := r.RuleByPath[string(path)]
	if rule == nil {
		rule = &pb.RegionRule{}
		if _, err := kv.GetMessage(r.reader, EncodeRuleKey(r.CollectionID, path), rule); err != nil {
			return nil, err
		}
		r.RuleByPath[string(path)] = rule
	}
	return rule, nil
}

// isConfirmed reports whether a confirmed rule keeps path inside required.
func (r *RegionRules) isConfirmed(path []byte, required string) (bool, error) {
	for scope := range names.WalkAncestors(path) {
		if rule, err := r.GetRule(scope); err != nil || rule.Region != "" && r.IsInside(rule.Region, required) {
			return err == nil, err
		}
	}
	return false, nil
}

// applyRule returns the narrowest of required and the regions of rule, which belongs to path.
func (r *RegionRules) applyRule(required string, rule *pb.RegionRule, path []byte) (string, error) {
	for _, other := range []string{rule.Region, rule.PendingRegion, rule.RepeatedRegion} {
		switch {
		case other == "":
		case r.IsInside(other, required):
			required = other
		case !r.IsInside(required, other):
			return "", errcode.New(errcode.Placement, "path %q is restricted to region %q, which is neither "+
				"inside region %q nor contains it", path, other, required)
		}
	}
	return required, nil
}

// applyRules returns the narrowest of required and the regions of the rules that cover path.
func (r *RegionRules) applyRules(required string, path []byte) (string, error) {
	for scope := range names.WalkAncestors(path) {
		rule, err := r.GetRule(scope)
		if err != nil {
			return "", err
		}
		if required, err = r.applyRule(required, rule, scope); err != nil {
			return "", err
		}
	}
	return required, nil
}

// ResolveRegion returns the region in which a version must be saved: the narrowest of required, the
// rules that cover path, and the region of a copy that has not been released.
func (r *RegionRules) ResolveRegion(required string, path, hash []byte) (string, error) {
	required, err := r.applyRules(required, path)
	if err != nil {
		return "", err
	}
	existing, err := GetCopy(r.reader, r.CollectionID, path, hash)
	if existing != nil && existing.DeleteAfterNs == 0 && !r.IsInside(required, existing.Region) &&
		r.IsInside(existing.Region, required) {
		required = existing.Region
	}
	return required, err
}

// ResolveUploadRegion is ResolveRegion, or else the narrower region of the blob of hash, which the upload
// may have to replace.
func (r *RegionRules) ResolveUploadRegion(required string, path, hash []byte) (string, error) {
	required, err := r.ResolveRegion(required, path, hash)
	isNarrower := func(other string) bool { return !r.IsInside(required, other) && r.IsInside(other, required) }
	if err != nil || !slices.ContainsFunc(r.Regions, isNarrower) {
		return required, err
	}
	blob, err := GetBlob(r.reader, r.CollectionID, hash)
	if blob != nil && isNarrower(blob.Region) {
		required = blob.Region
	}
	return required, err
}

// checkRulesBeneath fails if a rule beneath one of paths has a region that is neither inside required
// nor contains it, because no region could then take its files.
func (r *RegionRules) checkRulesBeneath(paths [][]byte, required string) error {
	isUnrelated := func(other string) bool { return r.areUnrelated(other, required) }
	if !slices.ContainsFunc(r.Regions, isUnrelated) {
		return nil
	}
	pathOffset := len(EncodeRuleKey(r.CollectionID, nil))
	for _, path := range paths {
		err := kv.ScanPrefix(r.reader, EncodeRuleKey(r.CollectionID, path), func(key, value []byte) error {
			rule, rulePath := &pb.RegionRule{}, key[pathOffset:]
			if bytes.Equal(rulePath, path) || !names.IsWithin(rulePath, path) {
				return nil
			}
			if err := proto.Unmarshal(value, rule); err != nil {
				return err
			}
			_, err := r.applyRule(required, rule, rulePath)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isLegal reports whether a version may be in stripes whose recorded region is stripeRegion.
func (r *RegionRules) isLegal(stripeRegion string, path, hash []byte) (bool, error) {
	if r.IsLegalEverywhere(stripeRegion) {
		return true, nil
	}
	required, err := r.ResolveRegion(stripeRegion, path, hash)
	if errcode.Get(err) == errcode.Placement {
		return false, nil
	}
	return err == nil && r.IsInside(stripeRegion, required), err
}

// checkItemRegions refuses a stripe whose recorded region is not legal for one of its items.
func (t *Transaction) checkItemRegions(stripe *pb.Stripe, items []*pb.PackItem) error {
	// The region of a compaction's stripe is inside that of the stripes which it replaces.
	if t.Entry.Version < version.V2 || stripe.IsCompacted {
		return nil
	}
	rules, err := LoadRegionRules(t.Tx, t.Table, stripe.CollectionId)
	if err != nil || rules.IsLegalEverywhere(stripe.Region) {
		return err
	}
	for _, item := range items {
		required, err := rules.ResolveRegion(stripe.Region, item.File.Path, item.File.Hash)
		if err != nil {
			return err
		}
		if !rules.IsInside(stripe.Region, required) {
			return errcode.New(errcode.Conflict, "stripe %d is in region %q, but %q is restricted to region %q",
				stripe.Id, stripe.Region, item.File.Path, required)
		}
	}
	return nil
}

// NarrowRegion applies the step to the rules of all paths, or of none.
func (t *Transaction) NarrowRegion(command *pb.NarrowRegionCommand) error {
	rules, err := LoadRegionRules(t.Tx, t.Table, command.CollectionId)
	if err != nil {
		return err
	}
	if command.ReplacesRule {
		if err := rules.checkReplacement(command.Region); err != nil {
			return err
		}
	}
	for _, path := range command.Paths {
		if err := t.changeRule(rules, path, command); err != nil {
			return err
		}
	}

	for _, path := range command.Paths {
		key, rule := EncodeRuleKey(command.CollectionId, path), rules.RuleByPath[string(path)]
		if rule.Region == "" && rule.PendingRegion == "" {
			err = t.DeleteKey(key)
		} else {
			err = t.SetMessage(key, rule)
		}
		if err != nil {
			return err
		}
	}
	if command.Step != pb.NarrowingStep_NARROWING_STEP_BEGIN {
		return nil
	}
	rules.Version++
	return t.SaveRegions(rules, command.Region)
}

// checkReplacement refuses newRegion, which is not inside the collection's, if that has a stripe.
func (r *RegionRules) checkReplacement(newRegion string) error {
	hasStripes, err := keyspace.HasKeyWithPrefix(r.reader, keyspace.EncodeKey(keyspace.PrefixSummary, r.CollectionID))
	if !hasStripes || err != nil {
		return err
	}
	return errcode.New(errcode.Placement, "region %q is not inside the collection's region, which never "+
		"widens once the collection has durable copies", newRegion)
}

// changeRule changes the rule of path in the cache of rules.
func (t *Transaction) changeRule(rules *RegionRules, path []byte, command *pb.NarrowRegionCommand) error {
	rule, err := rules.GetRule(path)
	if err != nil {
		return err
	}
	isPending := rule.PendingRegion == command.Region
	switch command.Step {
	case pb.NarrowingStep_NARROWING_STEP_BEGIN:
		if command.ReplacesRule {
			rule.Region, rule.RepeatedRegion = "", ""
		}
		if !isPending {
			rule.PendingRegion, rule.LastStripeId = command.Region, t.Header.LastStripeId
		}
		_, err = rules.applyRules(command.Region, path)
		if command.IsRepeated && !rules.isRepeated(rule, command.Region) {
			rule.RepeatedRegion = command.Region
		}
	case pb.NarrowingStep_NARROWING_STEP_CONFIRM:
		if !isPending || rule.LastStripeId > command.LastStripeId {
			return errcode.New(errcode.Conflict, "another request has changed the region rule of path %q", path)
		}
		if rule.Region == "" || rules.IsInside(command.Region, rule.Region) {
			rule.Region = command.Region
		}
		if rule.RepeatedRegion != "" && rules.IsInside(command.Region, rule.RepeatedRegion) {
			rule.RepeatedRegion = ""
		}
		rule.PendingRegion, rule.LastStripeId = "", 0
	case pb.NarrowingStep_NARROWING_STEP_CANCEL:
		if isPending {
			rule.PendingRegion, rule.LastStripeId = "", 0
		}
	}
	if rule.PendingRegion == "" && rule.RepeatedRegion != "" {
		rule.PendingRegion, rule.LastStripeId = rule.RepeatedRegion, t.Header.LastStripeId
	}
	return err
}

// isRepeated reports whether a narrowing that was repeated after a restore keeps the path of rule inside required.
func (r *RegionRules) isRepeated(rule *pb.RegionRule, required string) bool {
	return rule.RepeatedRegion != "" && r.IsInside(rule.RepeatedRegion, required)
}

// SaveRegions stores the record of the collection of rules, with usedRegion among its regions.
func (t *Transaction) SaveRegions(rules *RegionRules, usedRegion string) error {
	if !slices.Contains(rules.Regions, usedRegion) {
		rules.Regions = append(rules.Regions, usedRegion)
	}
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixRegions, rules.CollectionID), rules.CollectionRegions)
}
