package projects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

func (s *Service) AddItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return view.ServeUnary(ctx, s.core, message, addItems, pb.CatalogClient.AddItems, principal.RoleUser)
}

// selectsDurableVersions reports whether an addition pins saved versions instead of the current ones.
func selectsDurableVersions(message *pb.ProjectRequest) bool {
	return message.AtNs != 0 || message.SnapshotId != nil
}

// addItems makes the project equal to the collection within each path, except for the paths that were removed. For a
// path with no current file it pins those of the last snapshot that has it, so a deleted file can be granted but is
// never added implicitly.
func addItems(ctx context.Context, r *view.Request, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	selectors, err := parseSelectors(message.Paths)
	if err != nil {
		return nil, err
	}
	if response, err := confirmItems(ctx, r, message, selectors); response != nil || err != nil {
		return response, err
	}
	if _, err := resolveForAddition(ctx, r, message); err != nil {
		return nil, err
	}
	collections := map[string]*pb.Collection{}
	scans := newScanPlan(message)
	for _, selected := range selectors {
		if collections[selected.collectionName] == nil {
			source, err := r.ResolveName(ctx, selected.collectionName)
			if err != nil {
				return nil, err
			}
			if err := source.RequireCollection(sharing.RoleOwner); err != nil {
				return nil, err
			}
			collections[source.Name] = source.Collection
		}
		if !selectsDurableVersions(message) {
			scans.addPath(collections[selected.collectionName], selected.path)
		}
	}
	if err := runScans(ctx, r, scans); err != nil {
		return nil, err
	}
	// The publication refuses a stage that was computed from a stale project.
	return runItemChange(ctx, r, message, func(c *itemChange) error { return c.stageAdditions(ctx, collections) })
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
	if err := c.checkReviewedPaths(); err != nil {
		return err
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
	if isLater && !selectsDurableVersions(s.message) && s.hasEntries(nil) && !hasStoppedIndexing(ctx, s.Core, s.collection.Id) {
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
			s.Progress.AddWarning(s.getProjectPath(root),
				"left out because it was removed; add it by its own name to share it")
		}
		return policyKeep
	}
	return s.mergeItems(ctx, selected, getPolicy, func(merge *itemMerge) error {
		switch {
		case isCurrent:
			return merge.addEntries(ctx, &pb.IndexRun{Prefix: selected.path})
		case selectsDurableVersions(s.message):
			addFile := func(file *pb.FileVersion) error { return merge.addFile(ctx, file) }
			return s.scanDurableVersions(ctx, selected.path, addFile)
		case selected.isDurable:
			return merge.addDeletedFiles(ctx)
		}
		return nil
	})
}

const replacedVersionReason = "was overwritten before its deletion, perhaps to redact it; --snapshot shares a saved version"

// addDeletedFiles adds the selected path from the last snapshot that has it, except the versions of archived files that others
// have replaced.
func (m *itemMerge) addDeletedFiles(ctx context.Context) error {
	lastHashes, err := index.NewLastHashCursor(m.view, m.collection.Id)
	if err != nil {
		return err
	}
	err = m.scanDurableVersions(ctx, m.selected.path, func(file *pb.FileVersion) error {
		lastHash, err := lastHashes.FindHash(file.Path)
		if err != nil {
			return err
		}
		if lastHash == nil || file.Type.IsDirectory() || bytes.Equal(lastHash, file.Hash) {
			return m.addFile(ctx, file)
		}
		m.selected.replacedPath = m.getProjectPath(file.Path)
		m.Progress.AddWarning(m.selected.replacedPath, "left out because it "+replacedVersionReason)
		return nil
	})
	return errors.Join(err, lastHashes.Close())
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
		// The target of a link follows a mirrored directory. A file that the request names overrides it.
		directory := selected.path[:max(bytes.LastIndexByte(selected.path, '/'), 0)]
		if !s.pathRules.IsMirrored(directory) || selected.isDurable || !selected.isLinkTarget {
			kind = pb.PathRuleKind_PATH_RULE_KIND_NAMED
		}
		// A mirrored path may inherit that kind from a named file that has become its directory.
		needsOwnRule := kind == pb.PathRuleKind_PATH_RULE_KIND_NAMED && s.pathRules.IsMirrored(selected.path) && !s.pathRules.IsNamed(selected.path)
		if previous, _, _ := s.pathRules.GetRule(selected.path); previous == kind && !needsOwnRule ||
			previous == pb.PathRuleKind_PATH_RULE_KIND_CHAIN_LINK && selected.isLinkTarget {
			return
		}
	}
	s.addRule(selected.path, kind, 0)
}

// recordAddition logs the paths of staged that the history omits. It precedes the publication, so that no
// published path is missing; an audit skips the record of a stage that was never published.
func recordAddition(r *view.Request, project string, staged *pb.ProjectStage) error {
	if len(staged.Paths) <= sharing.MaxHistoryPathCount {
		return nil
	}
	omitted := staged.Paths[sharing.MaxHistoryPathCount:]
	return r.AuditLog.Append(&pb.AuditRecord{
		User: r.Caller.GetAddress(), Action: "add", Name: project, IsProject: true, Paths: omitted,
		StageId: staged.Id, Site: r.Runtime.Principal.Site,
	})
}

// confirmOmittedPaths records the selectors of an addition that the history omits, where they could be withheld.
func (c *itemChange) confirmOmittedPaths() error {
	if len(c.selectors) <= sharing.MaxHistoryPathCount || c.Replica.GetVersion(raftgroup.Access) < version.V4 {
		return nil
	}
	collections, err := c.resolved.View.ListUnrecordedTargets(c.Replica.GetReader(raftgroup.Access), c.resolved.Project)
	for _, unrecorded := range collections {
		for _, selected := range c.selectors[sharing.MaxHistoryPathCount:] {
			if selected.collectionName == unrecorded.Collection.Name {
				c.sources[selected.collectionName].addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_CONFIRMED, selected.path, nil)
			}
		}
	}
	return err
}

// scanDurableVersions visits the subtree at path in the snapshot of the request, or else what the collection does
// not exclude of it in the last snapshot that has it.
func (s *itemSource) scanDurableVersions(ctx context.Context, path []byte, visit func(*pb.FileVersion) error) error {
	r, message := s.Request, s.message
	source, err := r.ResolveName(ctx, s.collection.Name)
	if err != nil {
		return err
	}
	if err := r.ConfirmGroups(ctx, raftgroup.Durability); err != nil {
		return err
	}
	// An emptied directory has no copy that a project could pin.
	versions := &listing.Query{
		Path: path, Recursive: true, IncludeParents: true, KeepsEmptiedParents: true,
		AtNanos: message.AtNs, SnapshotID: message.SnapshotId, Version: &pb.ListingVersion{},
	}
	var exclusions []names.Exclusion
	if !versions.SelectsSnapshot() {
		for _, text := range source.Collection.Excludes {
			exclusion, err := names.ParseExclusion(string(source.Collection.Root), text)
			if err != nil {
				return err
			}
			exclusions = append(exclusions, exclusion)
		}
		last, err := listing.FindSnapshot(r.Core, source.Collection, path, (*contentstate.TreeReader).FindLastSnapshot)
		if err != nil {
			return err
		}
		versions.SnapshotID = new(last.GetId())
	}
	if err := listing.PinSnapshot(r.Core, source, versions); err != nil {
		return err
	}
	for isFull := true; isFull; {
		result, err := listing.ReadPage(r.Core, source, versions)
		if err != nil {
			return err
		}
		for _, entry := range result.Entries {
			isDirectory := entry.File.Type.IsDirectory()
			if names.IsAlwaysExcluded(string(entry.Path), isDirectory) || slices.ContainsFunc(exclusions, func(exclusion names.Exclusion) bool {
				return exclusion.CoversEntry(entry.Path, isDirectory)
			}) {
				continue
			}
			if refusal := listing.GetPinRefusal(entry); refusal != nil {
				return fmt.Errorf("%q: %w", source.Name+":"+string(entry.Path), errcode.FromFailure(refusal))
			}
			if err := visit(entry.File); err != nil {
				return err
			}
		}
		versions.StartAfter, isFull = result.ResumeAfter, result.IsFull
	}
	return nil
}
