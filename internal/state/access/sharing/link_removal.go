package sharing

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// groupRemovedPaths returns the paths of removals by collection ID.
func groupRemovedPaths(removals []*pb.ProjectItemChange_Removal) map[uint64]pathSet {
	pathsByCollection := map[uint64]pathSet{}
	for _, removal := range removals {
		if pathsByCollection[removal.CollectionId] == nil {
			pathsByCollection[removal.CollectionId] = pathSet{}
		}
		pathsByCollection[removal.CollectionId].addPath(removal.Path)
	}
	return pathsByCollection
}

// listOrphans returns, for each of views, the removals of the link targets that it no longer needs after removals.
// The item versions of views must ascend.
func (m *mutation) listOrphans(
	views []View, removals []*pb.ProjectItemChange_Removal,
) ([][]*pb.ProjectItemChange_Removal, error) {
	orphans := make([][]*pb.ProjectItemChange_Removal, len(views))
	if m.entry.Version < version.Fenced {
		return orphans, nil
	}
	rules, removedPaths, firstVersion := newProjectRules(), groupRemovedPaths(removals), uint64(0)
	for i, view := range views {
		if firstVersion <= view.ItemVersion {
			if err := scanItemChanges(m.tx, view.ProjectID, firstVersion, view.ItemVersion, rules.applyChange); err != nil {
				return nil, err
			}
			firstVersion = view.ItemVersion + 1
		}
		if len(rules.linkGraphs) == 0 {
			continue
		}
		var visibility Visibility
		if err := view.loadWithdrawals(m.tx, &visibility); err != nil {
			return nil, err
		}
		for _, id := range slices.Sorted(maps.Keys(removedPaths)) {
			isRemoved := func(path []byte) bool { return removedPaths[id].coversPath(path) || visibility.IsWithdrawn(id, path) }
			orphans[i] = append(orphans[i], rules.GetLinkGraph(id).ListOrphans(id, nil, isRemoved)...)
		}
	}
	return orphans, nil
}

// listOrphanWithdrawals returns the link targets that leave with withdrawal, each limited to one view, since the
// views have different links.
func (m *mutation) listOrphanWithdrawals(
	project *pb.Project, withdrawal *pb.ProjectWithdrawal,
) ([]*pb.ProjectItemChange_Removal, error) {
	tags, err := ListTags(m.tx, project.Id)
	if err != nil {
		return nil, err
	}
	if project.Frozen {
		tags = append(tags, nil)
	}
	var views []View
	for _, tag := range tags {
		if withdrawal.TagId == 0 || withdrawal.TagId == tag.GetId() {
			views = append(views, GetView(project, tag))
		}
	}
	slices.SortStableFunc(views, func(a, b View) int { return cmp.Compare(a.ItemVersion, b.ItemVersion) })
	orphans, err := m.listOrphans(views, withdrawal.Removals)
	for i, removals := range orphans {
		for _, removal := range removals {
			removal.TagId = &views[i].TagID
		}
	}
	return slices.Concat(orphans...), err
}

// removeLinks forgets the links within removals, the chains beyond them, and the rules of the link targets among them.
// Such a target gets no rule REMOVED, so that a later link can add it again.
func (p *ProjectRules) removeLinks(removals []*pb.ProjectItemChange_Removal) {
	for id := range groupRemovedPaths(removals) {
		if p.linkGraphs[id] == nil && !slices.ContainsFunc(removals, (*pb.ProjectItemChange_Removal).GetIsLinkTarget) {
			continue
		}
		named, targets, kept := pathSet{}, pathSet{}, pathSet{}
		for _, removal := range removals {
			switch {
			case removal.CollectionId != id:
			case removal.IsLinkTarget:
				targets.addPath(removal.Path)
				kept.addPaths(removal.KeptPaths)
			default:
				named.addPath(removal.Path)
			}
		}
		isDropped := func(path []byte) bool { return targets.coversPath(path) && !kept.coversPath(path) }
		isRemoved := func(path []byte) bool { return named.coversPath(path) || isDropped(path) }
		chains := p.GetLinkGraph(id).targetsByLink
		for link, chain := range chains {
			chains[link] = cutChain(chain, isRemoved)
			if len(chains[link]) == 0 || isRemoved([]byte(link)) {
				delete(chains, link)
			}
		}
		rules := p.GetPathRules(id)
		for _, path := range kept.listRoots() {
			if kind, root, _ := rules.GetRule(path); kind == pb.PathRuleKind_PATH_RULE_KIND_FIXED {
				rules.AddRule(path, kind, rules[string(root)].additionVersion)
			}
		}
		maps.DeleteFunc(rules, func(path string, events pathEvents) bool {
			return events.additionVersion > events.removalVersion && isDropped([]byte(path))
		})
	}
}
