package projects

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// addLinkEvent applies an event at once, and publishes it with the stage.
func (s *itemSource) addLinkEvent(kind pb.LinkEventKind, path []byte, paths [][]byte) {
	event := &pb.LinkEvent{CollectionId: s.collection.Id, Kind: kind, Path: bytes.Clone(path), Paths: paths}
	s.linkGraph.ApplyEvent(event)
	s.linkEvents = append(s.linkEvents, event)
}

// recordNamedPath keeps a path that the request names when the links to it leave the project.
func (s *itemSource) recordNamedPath(path []byte) {
	if s.linkGraph.OverlapsTarget(path) && !s.linkGraph.IsNamed(path) {
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_NAMED, path, nil)
	}
}

// recordTarget precedes the pinning of a link's target. What the project already has there, other than for a link,
// has been named.
func (s *itemSource) recordTarget(target []byte) (err error) {
	if _, _, hasRule := s.pathRules.GetRule(target); hasRule || s.linkGraph.IsImplicit(target) ||
		s.linkGraph.IsNamed(target) {
		return nil
	}
	s.recordNamedDirectories(target)
	items, err := s.openItems(target)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for path := range names.WalkSubtree(items, target, nil) {
		s.Progress.AddWork()
		item, err := items.GetFile()
		if err != nil {
			return err
		}
		if view.IsParent(item) || s.linkGraph.IsImplicit(path) || s.linkGraph.IsNamed(path) {
			continue
		}
		if kind, root, hasRule := s.pathRules.GetRule(path); hasRule && kind != pb.PathRuleKind_PATH_RULE_KIND_REMOVED {
			path = root
		}
		s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_NAMED, path, nil)
	}
	s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_TARGET, target, nil)
	return nil
}

// recordNamedDirectories covers the mirrored directories beneath target, which may have no item at present.
func (s *itemSource) recordNamedDirectories(target []byte) {
	if s.mirroredRoots == nil {
		s.mirroredRoots = append([]string{}, s.pathRules.ListRoots(pb.PathRuleKind_PATH_RULE_KIND_MIRRORED)...)
	}
	prefix := strings.TrimPrefix(string(target)+"/", "/")
	index, _ := slices.BinarySearch(s.mirroredRoots, prefix)
	for ; index < len(s.mirroredRoots) && strings.HasPrefix(s.mirroredRoots[index], prefix); index++ {
		if root := []byte(s.mirroredRoots[index]); !s.linkGraph.IsImplicit(root) && !s.linkGraph.IsNamed(root) {
			s.addLinkEvent(pb.LinkEventKind_LINK_EVENT_KIND_NAMED, root, nil)
		}
	}
}

// dropOrphans drops the items that the project had only for links which the change drops or redirects.
func (s *itemSource) dropOrphans(ctx context.Context) error {
	orphans := s.linkGraph.DropOrphans()
	if len(orphans) == 0 || len(s.refusals) > 0 {
		return nil
	}
	if err := s.waitForStage(ctx); err != nil {
		return err
	}
	// The merge of an orphan covers those within it.
	roots := linktargets.Subtrees{}
	for _, orphan := range orphans {
		roots[string(orphan.Path)] = true
	}
	orphans = slices.DeleteFunc(orphans, func(orphan sharing.Orphan) bool {
		root, _ := roots.FindRoot(orphan.Path)
		return len(root) < len(orphan.Path)
	})
	slices.SortFunc(orphans, func(a, b sharing.Orphan) int { return bytes.Compare(a.Path, b.Path) })
	for _, orphan := range orphans {
		kept, keptAncestors := linktargets.Subtrees{}, map[string]bool{}
		for _, path := range orphan.KeptPaths {
			text := string(path)
			kept[text] = true
			for ancestor := range names.WalkAncestors(path) {
				keptAncestors[text[:len(ancestor)]] = true
			}
		}
		getPolicy := func(path []byte) mergePolicy {
			if _, isKept := kept.FindRoot(path); isKept || keptAncestors[string(path)] {
				return policySkip
			}
			return policyMirror
		}
		selected := &selector{collectionName: s.collection.Name, path: orphan.Path, isMatched: true}
		if err := s.mergeItems(ctx, selected, getPolicy, func(*itemMerge) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// encodeLinkEvents completes c.mirroring. It fails if the events exceed the log entry, since a target without the record
// of its link would stay shared after that link's removal.
func (c *itemChange) encodeLinkEvents() (err error) {
	var events []*pb.LinkEvent
	for _, name := range slices.Sorted(maps.Keys(c.sources)) {
		if slices.ContainsFunc(c.selectors, func(selected *selector) bool { return selected.collectionName == name }) {
			events = append(events, c.sources[name].linkEvents...)
		}
	}
	c.mirroring.LinkEvents, err = sharing.EncodeLinkEvents(events)
	if size := proto.Size(c.mirroring); err == nil && len(events) > 0 && size > maxRuleBytes {
		return errcode.New(errcode.Invalid, "the request's paths and symbolic links take %d bytes to record, expected at most %d: "+
			"add or update fewer directories at a time", size, maxRuleBytes)
	}
	return err
}
