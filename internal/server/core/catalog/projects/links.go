package projects

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	// maxLinkBatchCount is the number of links that are resolved together.
	maxLinkBatchCount = 4096
	// stagedVersion is the version of the items of a stage that is being checked.
	stagedVersion = math.MaxUint64
)

// stagedVisibility shows a project as it will be once a stage is published.
type stagedVisibility struct {
	index.Visibility
	stageID uint64
}

func (v stagedVisibility) GetItemVersion(stageID, collectionID uint64, path []byte) uint64 {
	if stageID == v.stageID {
		return stagedVersion
	}
	return v.Visibility.GetItemVersion(stageID, collectionID, path)
}

// needsLinkCheck is false for a unary call, whose client cannot choose a policy.
func (c *itemChange) needsLinkCheck() bool {
	return c.Progress != nil && slices.ContainsFunc(c.selectors,
		func(selected *selector) bool { return selected.hasLinks })
}

func (c *itemChange) hasLinkTargets() bool {
	return slices.ContainsFunc(c.selectors, func(selected *selector) bool {
		return c.sources[selected.collectionName].linkGraph.OverlapsTarget(nil)
	})
}

// checkLinks applies the request's policy to the links whose targets the staged project lacks, and drops the
// targets that no link needs any more.
func (c *itemChange) checkLinks(ctx context.Context) error {
	c.visibility = stagedVisibility{c.visibility, c.stage.staged.Id}
	if c.needsLinkCheck() {
		for _, name := range slices.Sorted(maps.Keys(c.sources)) {
			checker := linkChecker{
				itemSource: c.sources[name], completeDirectories: linktargets.Subtrees{}, acceptedLinks: map[*pb.FileVersion]bool{},
				traversedDirectories: map[string]bool{}, chainLinks: map[string]bool{}, retargetedLinks: map[string]bool{},
				followedDirectories: linktargets.Subtrees{}, listedLinks: map[string]bool{},
			}
			if err := checker.checkCollection(ctx); err != nil {
				return err
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.sources)) {
		source := c.sources[name]
		mayChangeChains := func(selected *selector) bool {
			return selected.collectionName == name && (selected.hasLinks || source.linkGraph.OverlapsTarget(nil))
		}
		if len(c.refusals) == 0 && slices.ContainsFunc(c.selectors, mayChangeChains) {
			if err := source.recordChains(ctx); err != nil {
				return err
			}
		}
		if err := source.dropOrphans(ctx); err != nil {
			return err
		}
	}
	if c.mirroring.IsUpdate && c.stage.staged.OmittedPathCount == 0 {
		c.selectors = slices.DeleteFunc(c.selectors, func(selected *selector) bool {
			return !selected.hasChanges && len(c.sources[selected.collectionName].linkEvents) == 0
		})
	}
	return nil
}

// linkChecker checks the links of one collection.
type linkChecker struct {
	*itemSource
	// pendingRoots are the subtrees whose links remain to be listed.
	pendingRoots [][]byte
	// batch holds the links to resolve next.
	batch      []*pb.FileVersion
	batchBytes int
	// acceptedLinks are those of batch that an update leaves as they are, or that the project had by name within a
	// target. They get a warning instead of a refusal, since they may have been pinned without their targets on purpose.
	acceptedLinks map[*pb.FileVersion]bool
	// completeDirectories holds the targets whose entries the project has.
	completeDirectories linktargets.Subtrees
	// followedDirectories are the targets whose links the request pins with their content.
	followedDirectories linktargets.Subtrees
	// listedLinks need no second check as part of followedDirectories.
	listedLinks map[string]bool
	// traversedDirectories are those of batch, for pinTraversedDirectories.
	traversedDirectories map[string]bool
	// ChainLinks are the links that pinTargets has pinned by their own paths.
	chainLinks map[string]bool
	// retargetedLinks are the links of chains whose pinned text the request replaces.
	retargetedLinks map[string]bool
	// checksTargets is set once the request's own paths have been checked.
	checksTargets bool
	// checksDependents is set during reportDependentLinks.
	checksDependents bool
}

// waitForStage makes the local replica hold all that has been staged.
func (c *itemChange) waitForStage(ctx context.Context) error {
	if err := c.stage.finishCommands(ctx); err != nil {
		return err
	}
	for _, position := range c.stage.staged.Positions {
		if err := c.WaitApplied(ctx, position.Group, position.Index); err != nil {
			return err
		}
	}
	return nil
}

func (l *linkChecker) checkCollection(ctx context.Context) error {
	// A request that pins only links must not depend on an agent that it did not need for a scan.
	options := l.message.Mirroring
	if options.GetLinkPolicy() == pb.LinkPolicy_LINK_POLICY_PIN_LINK &&
		(options.GetSkipsScan() || selectsDurableVersions(l.message) || !isIndexedByAgent(l.Core, l.collection)) {
		return nil
	}
	for _, selected := range l.selectors {
		isOutermost := selected.parent == nil || !selected.parent.isCovered()
		if selected.collectionName == l.collection.Name && selected.hasLinks && isOutermost {
			l.pendingRoots = append(l.pendingRoots, selected.path)
		}
	}
	for len(l.pendingRoots) > 0 {
		roots := l.pendingRoots
		l.pendingRoots = nil
		if err := l.waitForStage(ctx); err != nil {
			return err
		}
		for _, root := range roots {
			if err := l.listLinks(ctx, root); err != nil {
				return err
			}
		}
		if err := l.checkBatch(ctx); err != nil {
			return err
		}
		l.checksTargets = true
	}
	return l.reportDependentLinks(ctx)
}

func (l *linkChecker) listLinks(ctx context.Context, root []byte) (err error) {
	items, err := l.openItems(root)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for path := range names.WalkSubtree(items, root, nil) {
		l.Progress.AddWork()
		item, err := items.GetFile()
		if err != nil {
			return err
		}
		if item.Type != pb.EntryType_ENTRY_TYPE_SYMLINK || l.listedLinks[string(path)] && !l.checksDependents ||
			items.GetVersion() != stagedVersion && !l.checksDependents && !l.rechecksLink(item) {
			continue
		}
		if items.GetVersion() != stagedVersion && (l.acceptsUnchangedLinks() || l.checksTargets && !l.linkGraph.IsImplicit(path)) {
			l.acceptedLinks[item] = true
		}
		if l.message.Mirroring.GetLinkPolicy() == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT && !l.isChainLink(path) {
			l.listedLinks[string(path)] = true
		}
		l.batch, l.batchBytes = append(l.batch, item), l.batchBytes+len(path)
		if len(l.batch) == maxLinkBatchCount || l.batchBytes >= maxScanPathBytes {
			if err := l.checkBatch(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *itemChange) acceptsUnchangedLinks() bool {
	return c.mirroring.IsUpdate && c.message.Mirroring.GetLinkPolicy() != pb.LinkPolicy_LINK_POLICY_PIN_CONTENT
}

// rechecksLink reports whether a link that an earlier version pinned is checked too. It must still be current.
func (l *linkChecker) rechecksLink(link *pb.FileVersion) bool {
	// A warning must not depend on an agent that the request did not need for a scan.
	if l.acceptsUnchangedLinks() && !needsScan(l.Request, l.collection, l.message.Mirroring) {
		return false
	}
	kind, root, _ := l.pathRules.GetRule(link.Path)
	currentHash, _ := l.entries.FindHash(link.Path) // Close reports a failed read.
	isSelected := kind != pb.PathRuleKind_PATH_RULE_KIND_FIXED || selectsDurableVersions(l.message)
	// A snapshot's chain link has brought only part of its target, whereas the directory that holds it needs all.
	if _, isFollowed := l.followedDirectories.FindRoot(link.Path); isFollowed && bytes.Equal(root, link.Path) {
		isSelected = isSelected || l.linkGraph.IsImplicit(link.Path)
	}
	return isSelected && bytes.Equal(currentHash, link.Hash)
}

func (l *linkChecker) checkBatch(ctx context.Context) (err error) {
	links := l.batch
	if len(links) == 0 {
		return nil
	}
	l.batch, l.batchBytes = nil, 0
	defer clear(l.acceptedLinks)
	results, err := l.resolveInSource(ctx, links)
	if err != nil {
		return err
	}
	if err := l.waitForStage(ctx); err != nil {
		return err
	}
	// linksByTarget holds the targets to pin, each with a link that needs it.
	linksByTarget := map[string][]byte{}
	for i, result := range results {
		if err := l.checkLink(ctx, links[i], result, linksByTarget); err != nil {
			return err
		}
	}
	if err := l.pinTargets(ctx, linksByTarget); err != nil {
		return err
	}
	return l.pinTraversedDirectories(ctx)
}

func (l *linkChecker) reportUnresolved(path []byte, reason string) {
	l.mirroring.Counts.UnresolvedLinkCount++
	l.Progress.AddWarning(l.getProjectPath(path), "only the symbolic link is shared, because %s", reason)
}

func (l *linkChecker) refuseLink(link *pb.FileVersion, reasonFormat string, arguments ...any) error {
	if !l.acceptedLinks[link] {
		return l.addRefusal(link.Path, errcode.Other, "nothing was changed, because "+reasonFormat, arguments...)
	}
	l.Progress.AddWarning(l.getProjectPath(link.Path), reasonFormat, arguments...)
	return nil
}

func (l *linkChecker) checkLink(
	ctx context.Context, link *pb.FileVersion, resolved *pb.ResolvedLink, linksByTarget map[string][]byte,
) error {
	policy := l.message.Mirroring.GetLinkPolicy()
	isKnown := bytes.Equal(resolved.GetHash(), link.Hash)
	if l.checksDependents {
		if !isKnown {
			return nil
		}
		return l.checkDependentLink(ctx, resolved)
	}
	if isKnown {
		if err := l.resolveInSnapshot(ctx, resolved); err != nil {
			return err
		}
	}
	if isKnown && resolved.UnresolvedReason != "" {
		l.reportUnresolved(link.Path, resolved.UnresolvedReason)
	} else if isKnown && resolved.IsExternal {
		l.Progress.AddWarning(l.getProjectPath(link.Path), "this symbolic link is absolute or leads above the "+
			"collection's root, so a fetched copy may not lead to its target")
	}
	if policy == pb.LinkPolicy_LINK_POLICY_PIN_LINK {
		return nil
	}
	if !isKnown {
		return l.refuseLink(link,
			"this version of the symbolic link, or of one that it passes through, is neither "+
				"saved nor at its origin, so its target is unknown: --links keep pins links unchecked")
	}
	// The link that leads here has among its own targets all that it needs from this one.
	if l.isChainLink(link.Path) {
		if isRetargeted, err := l.isRetargeted(link); err != nil || !isRetargeted {
			return err
		}
		// A new text also redirects the links that an earlier version pinned.
		if policy == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT {
			l.retargetedLinks[string(link.Path)] = true
			return nil
		}
	}
	if policy == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT && l.acceptedLinks[link] {
		if isUnpinned, err := l.reportUnpinnedTarget(ctx, resolved); err != nil || isUnpinned {
			return err
		}
		delete(l.acceptedLinks, link)
	}
	if command := commandorder.GetCommand(ctx); command != nil && len(resolved.Targets) > 0 {
		command.AddLinkedCollection(l.collection.Name)
	}
	if policy == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT && resolved.UnresolvedReason == "" {
		for _, directory := range resolved.TraversedDirectories {
			l.traversedDirectories[string(directory)] = true
		}
	}
	for i, target := range resolved.Targets {
		if err := names.ValidatePrefix(target); err != nil {
			return err
		}
		state, err := l.compareTarget(ctx, target)
		kind, _, hasRule := l.pathRules.GetRule(target)
		if l.completeDirectories[string(target)] && !hasRule && policy == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT &&
			!selectsDurableVersions(l.message) {
			state = targetIncomplete // An update mirrors it only once it has been pinned as a directory.
		}
		followsChain := true
		if err == nil && state == targetComplete && kind == pb.PathRuleKind_PATH_RULE_KIND_FIXED &&
			i < len(resolved.Targets)-1 && policy == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT && !selectsDurableVersions(l.message) {
			followsChain, err = l.hasIndexedVersion(target)
		}
		switch {
		case err != nil:
			return err
		case !followsChain:
			l.Progress.AddWarning(l.getProjectPath(link.Path), "nothing beyond %q is added for this symbolic link, because "+
				"the project has that link as of a snapshot, with another text", l.getProjectPath(target))
			return nil
		case state == targetComplete:
			if policy == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT && l.completeDirectories[string(target)] {
				l.followDirectory(target)
			}
		case state == targetFixed:
			return l.refuseLink(link,
				"this symbolic link leads to %q, which the project has as of a "+
					"snapshot that lacks it or has another version: add that by its own name, or pass --links keep",
				l.getProjectPath(target))
		case kind == pb.PathRuleKind_PATH_RULE_KIND_REMOVED:
			return l.refuseLink(link,
				"this symbolic link leads to %q, which "+
					"was removed from the project: add that by its own name, or pass --links keep",
				l.getProjectPath(target))
		case policy == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT:
			linksByTarget[string(target)] = link.Path
		default:
			return l.refuseLink(link,
				"this symbolic link leads to %q, which "+
					"is not in the project: --links content adds the targets, and --links keep only the links",
				l.getProjectPath(target))
		}
		if state != targetComplete || l.linkGraph.OverlapsTarget(target) {
			if err := l.recordTarget(target); err != nil {
				return err
			}
		}
	}
	return nil
}

// reportUnpinnedTarget reports whether link has a target that was never pinned as a whole, or was removed, and warns
// if that is incomplete. Only a request that names such a link may add to its targets.
func (l *linkChecker) reportUnpinnedTarget(ctx context.Context, link *pb.ResolvedLink) (isUnpinned bool, _ error) {
	for _, target := range link.Targets {
		if err := names.ValidatePrefix(target); err != nil {
			return false, err
		}
		isPinned, err := l.isPinnedTarget(target)
		if err != nil {
			return false, err
		}
		if isPinned {
			continue
		}
		state, err := l.compareTarget(ctx, target)
		if err != nil {
			return false, err
		}
		if state != targetComplete {
			l.Progress.AddWarning(l.getProjectPath(link.Path), "this symbolic link stays without its target %q: add the link "+
				"by its own name with --links content", l.getProjectPath(target))
			return true, nil
		}
		isUnpinned = true
	}
	return isUnpinned, nil
}

// isPinnedTarget reports whether a rule includes target in the project, or that has a file or link there.
func (l *linkChecker) isPinnedTarget(target []byte) (bool, error) {
	if kind, _, hasRule := l.pathRules.GetRule(target); hasRule {
		return kind != pb.PathRuleKind_PATH_RULE_KIND_REMOVED, nil
	}
	items, err := l.openItems(target)
	if err != nil {
		return false, err
	}
	item, err := view.FindItem(items, target)
	isPinned := item != nil && !item.Type.IsDirectory()
	return isPinned, errors.Join(err, items.Close())
}

// followDirectory schedules the links within a target, whose own targets may have changed even if it has not.
func (l *linkChecker) followDirectory(target []byte) {
	if !l.followedDirectories[string(target)] {
		l.followedDirectories[string(target)] = true
		l.pendingRoots = append(l.pendingRoots, target)
	}
}

// pinTargets adds the targets as if the request had named them, but keeps what was pinned from a snapshot within
// them. The audit log has their paths.
func (l *linkChecker) pinTargets(ctx context.Context, linksByTarget map[string][]byte) error {
	targets := newSubtrees(slices.Collect(maps.Keys(linksByTarget)))
	record := &pb.AuditRecord{
		User: l.Caller.GetAddress(), Action: "add", Name: l.resolved.Name, IsProject: true,
		StageId: l.stage.staged.Id, Site: l.Runtime.Principal.Site,
	}
	l.renewFixedRules(targets)
	for _, target := range slices.Sorted(maps.Keys(targets)) {
		selected := &selector{collectionName: l.collection.Name, path: []byte(target), isLinkTarget: true}
		if root, _ := targets.FindRoot(selected.path); len(root) < len(target) {
			continue
		}
		addedCount := l.mirroring.Counts.AddedCount
		if err := l.stageSelector(ctx, selected, false); err != nil {
			return err
		}
		if !selected.isMatched {
			l.reportUnresolved(linksByTarget[target], "its target is not published")
			continue
		}
		if selected.hasLinks && !selected.isDirectory {
			l.recordChainLink(selected.path, l.mirroring.Counts.AddedCount > addedCount)
		}
		if selected.isDirectory { // hasLinks omits the links that were kept from a snapshot.
			l.followDirectory(selected.path)
		} else if selected.hasLinks && selected.hasChanges {
			l.pendingRoots = append(l.pendingRoots, selected.path)
		}
		l.stage.staged.FileCount += selected.fileCount
		record.Paths = append(record.Paths, selected.getProjectPath())
	}
	l.stage.staged.OmittedPathCount += uint64(len(record.Paths))
	if len(record.Paths) == 0 || l.message.Mirroring.GetDryRun() {
		return nil
	}
	return l.AuditLog.Append(record)
}

// needsScan reports whether a change calls the agent of collection before it reads the index.
func needsScan(r *view.Request, collection *pb.Collection, options *pb.MirroringOptions) bool {
	return r.Progress != nil && !options.GetSkipsScan() && isIndexedByAgent(r.Core, collection)
}
