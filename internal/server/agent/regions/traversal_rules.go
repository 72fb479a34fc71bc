package regions

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// omitTraversalRules returns links without those that have their region only from a traversal rule.
func (l *LinkRegions) omitTraversalRules(
	ctx context.Context, job scan.Job, links []linktree.ResolvedLink, getRegion func(linkPath string) string,
) ([]linktree.ResolvedLink, error) {
	kept := links[:0]
	for _, link := range links {
		isOmitted, err := l.hasTraversalRule(ctx, job, link, getRegion(link.Path))
		if err != nil {
			return nil, err
		}
		if !isOmitted {
			kept = append(kept, link)
		}
	}
	return kept, nil
}

// hasTraversalRule reports whether link has linkRegion only because release cbb6760 confirmed a rule for every link
// that a restricted one passed through. Its stored form equals that of a requested rule, but a request also restricted
// the directory to which the link led, whereas a traversal restricted only a path beneath that directory. So did the
// narrowing of a project, which needs no other link that passes through this one.
func (l *LinkRegions) hasTraversalRule(
	ctx context.Context, job scan.Job, link linktree.ResolvedLink, linkRegion string,
) (bool, error) {
	p := l.policy
	if !link.IsDirectory || l.isRequested(link.Path) {
		return false, nil
	}
	rules, err := l.loadRuleSet(ctx)
	if err != nil || rules.confirmedRegionByPath[link.Path] != linkRegion ||
		p.refusals.findRefusal([]byte(link.Path)) != nil {
		return false, err
	}
	restricted := rules.subtreesByRegion[linkRegion]
	isRestricted := func(chain linktree.ResolvedLink) bool {
		return chain.IsDirectory && linktree.IsCovered(restricted, chain.End)
	}
	if isRestricted(link) {
		return false, nil
	}
	parent, _ := dataset.SplitPath(link.Path)
	if regions, err := l.resolvePaths(ctx, "", []string{parent}); err != nil || regions[0] != p.collection.Region {
		return false, err
	}
	if isRecorded, err := p.loadNarrowedPaths(); err != nil || isRecorded[link.Path] {
		return false, err
	}
	saved, err := p.loadSavedTree(ctx, job, link.Path)
	if err != nil {
		return false, err
	}
	chains, err := saved.ResolveLinks(ctx, []string{link.Path})
	if err != nil || slices.ContainsFunc(chains, isRestricted) {
		return false, err
	}
	directories := map[string]scan.Scope{}
	for _, chain := range append(chains, link) {
		if chain.IsDirectory {
			directories[chain.End] = scan.ScopeSubtree
		}
	}
	for path := range restricted {
		if linktree.IsCovered(directories, path) {
			return l.isTraversed(ctx, job, link.Path, restricted)
		}
	}
	return false, nil
}

// isTraversed reports whether a present or saved version of a link within subtrees passes through the link at linkPath.
func (l *LinkRegions) isTraversed(
	ctx context.Context, job scan.Job, linkPath string, subtrees map[string]scan.Scope,
) (bool, error) {
	p, isFound := l.policy, false
	checkChains := func(chains []linktree.ResolvedLink) error {
		for _, chain := range chains {
			isFound = isFound || slices.Contains(chain.TraversedLinks, linkPath)
		}
		return nil
	}
	origin := linktree.OriginTree{Updater: p.service.indexer.GetUpdater(p.collection.Name), Collection: p.collection, Job: job}
	if err := linktree.ScanChains(ctx, origin, subtrees, checkChains); err != nil || isFound {
		return isFound, err
	}
	saved, err := p.loadSavedTree(ctx, job, "")
	if err == nil {
		err = linktree.ScanChains(ctx, saved, subtrees, checkChains)
	}
	return isFound, err
}

// loadNarrowedPaths returns the paths for which recordNarrowing has been called.
func (p *Policy) loadNarrowedPaths() (map[string]bool, error) {
	record, isRecorded := &pb.AgentNarrowings{}, map[string]bool{}
	err := p.service.registry.ReadRecord(p.getNarrowingsFileName(), record)
	for _, narrowing := range record.Narrowings {
		for _, path := range narrowing.Paths {
			isRecorded[string(path)] = true
		}
	}
	return isRecorded, err
}
