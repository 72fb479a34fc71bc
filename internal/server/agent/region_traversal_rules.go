package agent

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// omitTraversalRules returns links without those that have their region only from a traversal rule.
func (l *linkRegions) omitTraversalRules(
	ctx context.Context, job scan.Job, links []resolvedLink, getRegion func(linkPath string) string,
) ([]resolvedLink, error) {
	kept := links[:0]
	for _, link := range links {
		isOmitted, err := l.hasTraversalRule(ctx, job, link, getRegion(link.path))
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
func (l *linkRegions) hasTraversalRule(
	ctx context.Context, job scan.Job, link resolvedLink, linkRegion string,
) (bool, error) {
	p := l.policy
	if !link.IsDirectory || l.isRequested(link.path) {
		return false, nil
	}
	rules, err := l.loadRuleSet(ctx)
	if err != nil || rules.confirmedRegionByPath[link.path] != linkRegion ||
		p.refusals.findRefusal([]byte(link.path)) != nil {
		return false, err
	}
	restricted := rules.subtreesByRegion[linkRegion]
	isRestricted := func(chain resolvedLink) bool {
		return chain.IsDirectory && isCovered(restricted, chain.End)
	}
	if isRestricted(link) {
		return false, nil
	}
	parent, _ := dataset.SplitPath(link.path)
	if regions, err := l.resolvePaths(ctx, "", []string{parent}); err != nil || regions[0] != p.collection.Region {
		return false, err
	}
	if isRecorded, err := p.loadNarrowedPaths(); err != nil || isRecorded[link.path] {
		return false, err
	}
	saved, err := p.loadSavedTree(ctx, job, link.path)
	if err != nil {
		return false, err
	}
	chains, err := saved.resolveLinks(ctx, []string{link.path})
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
		if isCovered(directories, path) {
			return l.isTraversed(ctx, job, link.path, restricted)
		}
	}
	return false, nil
}

// isTraversed reports whether a present or saved version of a link within subtrees passes through the link at linkPath.
func (l *linkRegions) isTraversed(
	ctx context.Context, job scan.Job, linkPath string, subtrees map[string]scan.Scope,
) (bool, error) {
	p, isFound := l.policy, false
	checkChains := func(chains []resolvedLink) error {
		for _, chain := range chains {
			isFound = isFound || slices.Contains(chain.TraversedLinks, linkPath)
		}
		return nil
	}
	origin := originTree{updater: p.agent.getUpdater(p.collection.Name), collection: p.collection, job: job}
	if err := scanChains(ctx, origin, subtrees, checkChains); err != nil || isFound {
		return isFound, err
	}
	saved, err := p.loadSavedTree(ctx, job, "")
	if err == nil {
		err = scanChains(ctx, saved, subtrees, checkChains)
	}
	return isFound, err
}

// loadNarrowedPaths returns the paths for which recordNarrowing has been called.
func (p *regionPolicy) loadNarrowedPaths() (map[string]bool, error) {
	record, isRecorded := &pb.AgentNarrowings{}, map[string]bool{}
	err := p.agent.readRecord(p.getNarrowingsFileName(), record)
	for _, narrowing := range record.Narrowings {
		for _, path := range narrowing.Paths {
			isRecorded[string(path)] = true
		}
	}
	return isRecorded, err
}
