package regions

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// ruleSet holds the rules of a collection that are narrower than its region.
type ruleSet struct {
	// subtreesByRegion has the paths of the pending and the confirmed rules.
	subtreesByRegion      map[string]map[string]scan.Scope
	confirmedRegionByPath map[string]string
}

// loadRuleSet returns the rules as of the first call.
func (l *LinkRegions) loadRuleSet(ctx context.Context) (_ *ruleSet, err error) {
	if l.ruleSet == nil {
		l.ruleSet, err = l.policy.listRules(ctx)
	}
	return l.ruleSet, err
}

func (p *Policy) listRules(ctx context.Context) (*ruleSet, error) {
	rules := &ruleSet{map[string]map[string]scan.Scope{}, map[string]string{}}
	request := &pb.ListRegionRulesRequest{CollectionId: p.collection.Id, MinLogIndex: p.getRules().LogIndex}
	for hasMore := true; hasMore; hasMore = len(request.FirstPath) > 0 {
		page, err := protect.CallCore(ctx, p.core.ListRegionRules, request)
		if err != nil {
			return nil, errcode.FromRPC(err)
		}
		p.service.registry.GetState(p.collection.Name).WorkCount.Add(1)
		for _, listed := range page.GetRules() {
			for _, ruleRegion := range []string{listed.Rule.GetRegion(), listed.Rule.GetPendingRegion(), listed.Rule.GetRepeatedRegion()} {
				if ruleRegion != "" && !p.service.registry.IsRegionInside(p.collection.Region, ruleRegion) {
					rules.addRule(listed, ruleRegion)
				}
			}
		}
		request.FirstPath = page.GetNextPath()
	}
	return rules, nil
}

func (r *ruleSet) addRule(listed *pb.ListRegionRulesResponse_PathRule, ruleRegion string) {
	if r.subtreesByRegion[ruleRegion] == nil {
		r.subtreesByRegion[ruleRegion] = map[string]scan.Scope{}
	}
	path := string(listed.Path)
	r.subtreesByRegion[ruleRegion][path] = scan.ScopeSubtree
	if ruleRegion == listed.Rule.Region {
		r.confirmedRegionByPath[path] = ruleRegion
	}
}
