package catalog

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// mayBeImplicit reports whether the project has path only for links, or may get it for a later link.
func (s *itemSource) mayBeImplicit(path []byte) bool {
	_, _, hasRule := s.pathRules.GetRule(path)
	return s.linkGraph.IsImplicit(path) || !hasRule && !s.linkGraph.IsNamed(path)
}

// setLinkTargets replaces the recorded chain of the link at path.
func (s *itemSource) setLinkTargets(path []byte, chain [][]byte) {
	for len(chain) > 0 && !s.mayBeImplicit(chain[len(chain)-1]) {
		chain = chain[:len(chain)-1]
	}
	if !slices.EqualFunc(s.linkGraph.GetTargets(path), chain, bytes.Equal) {
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_LINK, path, chain)
	}
}

// forgetLink ends the recorded chains at old, which the change drops or gives other content.
func (s *itemSource) forgetLink(old *pb.FileVersion) {
	if old.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
		return
	}
	s.setLinkTargets(old.Path, nil)
	for _, link := range s.linkGraph.ListLinksThrough(old.Path) {
		chain := s.linkGraph.GetTargets(link)
		index := slices.IndexFunc(chain, func(path []byte) bool { return bytes.Equal(path, old.Path) })
		s.setLinkTargets(link, chain[:index+1])
	}
}

// endChainsAt ends the recorded chains that lead beneath file, which is a link that the change pins.
func (s *itemSource) endChainsAt(file *pb.FileVersion) {
	for _, link := range s.linkGraph.ListLinksBeneath(file.Path) {
		chain := s.linkGraph.GetTargets(link)
		index := slices.IndexFunc(chain, func(path []byte) bool { return names.IsWithin(path, file.Path) })
		if index >= 0 {
			s.setLinkTargets(link, append(slices.Clip(chain[:index]), bytes.Clone(file.Path)))
		}
	}
}

// endsChain reports whether path is the last element of a recorded chain.
func (s *itemSource) endsChain(path []byte) bool {
	return slices.ContainsFunc(s.linkGraph.ListLinksThrough(path), func(link []byte) bool {
		chain := s.linkGraph.GetTargets(link)
		return bytes.Equal(chain[len(chain)-1], path)
	})
}

// overlapsUnlistedChain reports whether a link outside l.listedLinks has a recorded chain at, above or beneath path.
func (l *linkChecker) overlapsUnlistedChain(path []byte) bool {
	links := l.linkGraph.ListLinksBeneath(path)
	for ancestor := range names.WalkAncestors(path) {
		links = append(links, l.linkGraph.ListLinksThrough(ancestor)...)
	}
	return slices.ContainsFunc(links, func(link []byte) bool { return !l.listedLinks[string(link)] })
}

// recordLinks follows pinTargets. A directory target within a wider one gets its own rule, since it can outlive that.
func (l *linkChecker) recordLinks(ctx context.Context, links []*pb.FileVersion, results []*pb.ScanProgress) error {
	nestedDirectories := subtrees{}
	for i, result := range results {
		link, resolved := links[i], result.Link
		if !bytes.Equal(resolved.GetHash(), link.Hash) {
			continue
		}
		if err := l.dropReplacedLink(ctx, resolved); err != nil {
			return err
		}
		chain, previous := resolved.Targets, l.linkGraph.GetTargets(link.Path)
		if resolved.UnresolvedReason != "" && len(resolved.AbsentTarget) > 0 && len(resolved.AbsentTarget) <= names.MaxPathSize &&
			sharing.CountCommonElements(chain, previous) == len(previous) {
			chain = append(slices.Clip(chain), resolved.AbsentTarget)
		}
		if err := l.recordChain(ctx, link.Path, chain, l.acceptedLinks[link]); err != nil {
			return err
		}
		chain = l.linkGraph.GetTargets(link.Path)
		if sharing.CountCommonElements(chain, previous) < len(chain) {
			if err := l.recordFileAbove(ctx, chain[len(chain)-1]); err != nil {
				return err
			}
			chain = l.linkGraph.GetTargets(link.Path)
		}
		if len(chain) == 0 {
			continue
		}
		target := chain[len(chain)-1]
		kind, root, _ := l.pathRules.GetRule(target)
		if kind == pb.PathRuleKind_PATH_RULE_KIND_MIRRORED && len(root) < len(target) && l.linkGraph.IsImplicit(target) {
			// Close reports a failed read.
			if entry, _ := findEntry(l.entries, target); entry.GetType().IsDirectory() {
				nestedDirectories[string(target)] = true
			}
		}
	}
	l.renewFixedRules(nestedDirectories)
	for _, path := range slices.Sorted(maps.Keys(nestedDirectories)) {
		l.addRule([]byte(path), pb.PathRuleKind_PATH_RULE_KIND_MIRRORED, 0)
	}
	return nil
}

// recordChain takes the chain of the link at path in the file system. Unless the request has pinned all of it, the
// project may have other texts of its links, so it only extends the recorded chain.
func (l *linkChecker) recordChain(ctx context.Context, path []byte, chain [][]byte, isAccepted bool) error {
	previous := l.linkGraph.GetTargets(path)
	commonCount := sharing.CountCommonElements(chain, previous)
	if commonCount == len(chain) {
		return nil // The project keeps a target that the file system has lost.
	}
	isFixed := func(path []byte) bool {
		kind, _, _ := l.pathRules.GetRule(path)
		return kind == pb.PathRuleKind_PATH_RULE_KIND_FIXED
	}
	links := chain[:len(chain)-1]
	if l.message.Mirroring.GetLinkPolicy() == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT && !l.checksDependents && !isAccepted &&
		!l.isChainLink(path) && (selectsDurableVersions(l.message) || !slices.ContainsFunc(links, isFixed)) {
		l.setLinkTargets(path, chain)
		return nil
	}
	if commonCount < len(previous) || !slices.ContainsFunc(chain[commonCount:], l.mayBeImplicit) {
		return nil
	}
	for index, link := range links {
		isIndexed, err := l.hasIndexedVersion(ctx, link)
		if err != nil {
			return err
		}
		if !isIndexed {
			chain = chain[:max(index+1, commonCount)]
			break
		}
	}
	l.setLinkTargets(path, chain)
	return nil
}

// hasIndexedVersion reports whether the staged project has the content that the index has at path.
func (s *itemSource) hasIndexedVersion(ctx context.Context, path []byte) (bool, error) {
	item, err := s.findStagedItem(ctx, path)
	indexedHash, _ := s.entries.FindHash(path) // Close reports a failed read.
	return item != nil && bytes.Equal(item.Hash, indexedHash), err
}
