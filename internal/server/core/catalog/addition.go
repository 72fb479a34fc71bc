package catalog

import (
	"bytes"
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

func (s *server) AddItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return serveUnary(ctx, s, message, (*request).addItems, pb.CatalogClient.AddItems, principal.RoleUser)
}

// selectsDurableVersions reports whether an addition pins saved versions instead of the current ones.
func selectsDurableVersions(message *pb.ProjectRequest) bool {
	return message.AtNs != 0 || message.SnapshotId != nil
}

// addItems makes the project equal to the collection within each path, except for the paths that were removed. For a
// path with no current file it pins those of the last snapshot that has it, so a deleted file can be granted but is
// never added implicitly.
func (r *request) addItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	selectors, err := parseSelectors(message.Paths)
	if err != nil {
		return nil, err
	}
	if _, err := r.resolveForAddition(ctx, message); err != nil {
		return nil, err
	}
	collections := map[string]*pb.Collection{}
	scans := newScanPlan(message)
	for _, selected := range selectors {
		if collections[selected.collectionName] == nil {
			source, err := r.resolveName(ctx, selected.collectionName)
			if err != nil {
				return nil, err
			}
			if source.Collection == nil {
				return nil, errcode.New(errcode.Invalid, "%q is a project, expected a collection", source.Name)
			}
			collections[source.Name] = source.Collection
		}
		if !selectsDurableVersions(message) {
			scans.addPath(collections[selected.collectionName], selected.path)
		}
	}
	if err := r.runScans(ctx, scans); err != nil {
		return nil, err
	}
	// The publication refuses a stage that was computed from a stale project.
	return r.runItemChange(ctx, message, func(c *itemChange) error { return c.stageAdditions(ctx, collections) })
}

func (c *itemChange) stageAdditions(ctx context.Context, collections map[string]*pb.Collection) error {
	selectors, err := parseSelectors(c.message.Paths)
	if err != nil {
		return err
	}
	for _, selected := range selectors {
		source, err := c.openSource(ctx, collections[selected.collectionName])
		if err != nil {
			return err
		}
		if err := source.checkNotRepublished(ctx); err != nil {
			return err
		}
		if err := source.stageSelector(ctx, selected, true); err != nil {
			return err
		}
		if selected.isMatched {
			c.selectors = append(c.selectors, selected)
			source.recordNamedPath(selected.path)
		}
	}
	_, c.failures = summarizeSelectors(selectors, "%q has no published file and no durable copy, or is excluded")
	if len(c.selectors) == 0 {
		return errcode.FromFailure(c.failures[0].Failure)
	}
	return c.confirmOmittedPaths()
}

// checkNotRepublished refuses to pin the entries of a publish that began after the scan, and may be incomplete.
func (s *itemSource) checkNotRepublished(ctx context.Context) error {
	isLater, err := s.hasLaterIndex(s.collection)
	if isLater && !selectsDurableVersions(s.message) && s.hasEntries(nil) && !s.hasStoppedIndexing(ctx, s.collection.Id) {
		return errcode.New(errcode.Conflict, "nothing was changed, because collection %q was published again during "+
			"the addition: run it again", s.collection.Name)
	}
	return err
}

// stageSelector stages the addition of selected. Its parent must have been staged. fallsBackToDurable
// permits the latest durable versions of a path without a current file.
func (s *itemSource) stageSelector(ctx context.Context, selected *selector, fallsBackToDurable bool) error {
	isCurrent := !selectsDurableVersions(s.message) && s.hasEntries(selected.path)
	if !isCurrent && !selectsDurableVersions(s.message) {
		selected.linkAbove = s.findLinkAbove(selected.path)
	}
	selected.isDurable = selectsDurableVersions(s.message) ||
		!isCurrent && fallsBackToDurable && !s.isBeneathAddedFile(selected) && selected.linkAbove == nil
	reportedRoots := map[string]bool{}
	getPolicy := func(path []byte) mergePolicy {
		if selected.hasNestedSelector(path) {
			return policySkip
		}
		if !selected.isDirectory {
			return policyMirror
		}
		kind, root, _ := s.pathRules.GetRule(path)
		// Another rule is in force beneath a removed path, or within a link's target.
		if bytes.Equal(root, selected.path) || isCurrent && kind == pb.PathRuleKind_PATH_RULE_KIND_MIRRORED {
			return policyMirror
		}
		if isCurrent && kind == pb.PathRuleKind_PATH_RULE_KIND_NAMED {
			return policyRefresh
		}
		if kind == pb.PathRuleKind_PATH_RULE_KIND_REMOVED && !reportedRoots[string(root)] {
			reportedRoots[string(root)] = true
			s.progress.addWarning(s.getProjectPath(root),
				"left out because it was removed; add it by its own name to share it")
		}
		return policyKeep
	}
	return s.mergeItems(ctx, selected, getPolicy, func(merge *itemMerge) error {
		switch {
		case isCurrent:
			return merge.addEntries(ctx, &pb.IndexRun{Prefix: selected.path})
		case selected.isDurable:
			addFile := func(file *pb.FileVersion) error { return merge.addFile(ctx, file) }
			return s.scanDurableVersions(ctx, selected.path, addFile)
		}
		return nil
	})
}

// hasEntries reports whether the view has more than parent directories within prefix.
func (s *itemSource) hasEntries(prefix []byte) bool {
	for range names.WalkSubtree(s.entries, prefix, nil) {
		if !s.entries.IsParent() {
			return true
		}
	}
	return false
}

// isBeneathAddedFile reports whether the parent of selected pins a current file above it.
func (s *itemSource) isBeneathAddedFile(selected *selector) bool {
	if selected.parent == nil {
		return false
	}
	for path := range names.WalkAncestors(selected.path) {
		// Close reports a failed read.
		if entry, _ := findEntry(s.entries, path); entry != nil && !entry.Type.IsDirectory() {
			return true
		}
	}
	return false
}

// findLinkAbove returns the indexed symbolic link that path passes through, or nil.
func (s *itemSource) findLinkAbove(path []byte) []byte {
	for ancestor := range names.WalkAncestors(path) {
		// Close reports a failed read.
		if entry, _ := findEntry(s.entries, ancestor); entry.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK {
			return ancestor
		}
	}
	return nil
}

// beginSelector records the rule of an addition when its first version shows whether it is a directory.
func (s *itemSource) beginSelector(selected *selector, first *pb.FileVersion) {
	selected.isMatched = true
	selected.isDirectory = len(first.Path) > len(selected.path) || first.Type.IsDirectory()
	kind := pb.PathRuleKind_PATH_RULE_KIND_MIRRORED
	if selectsDurableVersions(s.message) || selected.isDirectory && selected.isDurable {
		kind = pb.PathRuleKind_PATH_RULE_KIND_FIXED
	} else if !selected.isDirectory {
		// A current file follows a mirrored directory. It needs a rule only to override another.
		directory := selected.path[:max(bytes.LastIndexByte(selected.path, '/'), 0)]
		if directoryKind, _, _ := s.pathRules.GetRule(directory); directoryKind != kind || selected.isDurable {
			kind = pb.PathRuleKind_PATH_RULE_KIND_NAMED
		}
		if previous, _, _ := s.pathRules.GetRule(selected.path); previous == kind ||
			previous == pb.PathRuleKind_PATH_RULE_KIND_CHAIN_LINK && selected.isLinkTarget {
			return
		}
		// A named file outlives a directory that the project has only for links.
		if !selected.isLinkTarget && s.linkGraph.IsImplicit(directory) {
			kind = pb.PathRuleKind_PATH_RULE_KIND_NAMED
		}
	}
	s.addRule(selected.path, kind, 0)
}
