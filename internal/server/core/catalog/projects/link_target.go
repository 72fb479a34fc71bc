package projects

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// targetState compares what the staged project has at the target of a link with the source of the request.
type targetState int

const (
	targetComplete targetState = iota
	// targetIncomplete becomes complete by an addition of the target.
	targetIncomplete
	// targetFixed would become complete only by a change of what was pinned from a snapshot.
	targetFixed
)

// compareTarget requires the project to have each entry of the source within target that was not removed. An
// addition of the links' content also requires the same versions, and no other item. What was pinned from a snapshot
// is not compared with the index.
func (l *linkChecker) compareTarget(ctx context.Context, target []byte) (state targetState, err error) {
	l.Progress.AddWork()
	if l.completeDirectories[string(target)] {
		return targetComplete, nil
	}
	items, err := l.openItems(target)
	if err != nil {
		return state, err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	isDurable := selectsDurableVersions(l.message)
	comparesVersions := !l.mirroring.IsUpdate &&
		l.message.Mirroring.GetLinkPolicy() == pb.LinkPolicy_LINK_POLICY_PIN_CONTENT
	recordDifference := func(path []byte) {
		switch kind, root, _ := l.pathRules.GetRule(path); {
		case kind == pb.PathRuleKind_PATH_RULE_KIND_REMOVED && len(root) > len(target):
		case kind != pb.PathRuleKind_PATH_RULE_KIND_FIXED:
			state = max(state, targetIncomplete)
		case isDurable:
			state = targetFixed
		}
	}
	var item *pb.FileVersion
	seekItem := func(start []byte) (err error) {
		item, err = findFirstItem(items, target, start)
		return err
	}
	if err := seekItem(nil); err != nil || item == nil {
		if kind, _, _ := l.pathRules.GetRule(target); kind == pb.PathRuleKind_PATH_RULE_KIND_FIXED {
			return targetFixed, err
		}
		return targetIncomplete, err
	}
	if isDurable && !comparesVersions {
		// A parent directory may have been pinned without its entries, for a link that traverses it.
		for range names.WalkSubtree(items, target, nil) {
			if file, err := items.GetFile(); err != nil || !view.IsParent(file) {
				return targetComplete, err
			}
		}
		item = nil
	}
	// skipItems passes the items that the source lacks: those before next, or all if next is nil.
	skipItems := func(next *pb.FileVersion) (err error) {
		for err == nil && item != nil && (next == nil || bytes.Compare(item.Path, next.Path) < 0) {
			if comparesVersions && !view.IsParent(item) {
				recordDifference(item.Path)
			}
			err = seekItem(names.AppendSuccessor(nil, item.Path))
		}
		return err
	}
	isDirectory := false
	err = l.scanSource(ctx, target, func(file *pb.FileVersion) error {
		l.Progress.AddWork()
		if err := skipItems(file); err != nil {
			return err
		}
		isDirectory = len(file.Path) > len(target)
		hasItem := item != nil && bytes.Equal(item.Path, file.Path)
		if !view.IsParent(file) && (!hasItem || comparesVersions && !isSameVersion(item, file)) {
			recordDifference(file.Path)
		}
		if !hasItem {
			return nil
		}
		return seekItem(names.AppendSuccessor(nil, item.Path))
	})
	if err == nil {
		err = skipItems(nil)
	}
	if isDirectory && state == targetComplete {
		l.completeDirectories[string(target)] = true
	}
	return state, err
}

// resolveInSnapshot completes a chain that dangles in the file system if the selected snapshot has its target.
func (l *linkChecker) resolveInSnapshot(ctx context.Context, link *pb.ResolvedLink) error {
	if size := len(link.AbsentTarget); size == 0 || size > names.MaxPathSize || !selectsDurableVersions(l.message) {
		return nil
	}
	return l.scanDurableVersions(ctx, link.AbsentTarget, func(file *pb.FileVersion) error {
		l.Progress.AddWork()
		if link.UnresolvedReason != "" && names.IsWithin(file.Path, link.AbsentTarget) {
			link.Targets, link.UnresolvedReason = append(link.Targets, link.AbsentTarget), ""
		}
		return nil
	})
}

// scanSource visits the versions within path that the request selects.
func (s *itemSource) scanSource(ctx context.Context, path []byte, visit func(*pb.FileVersion) error) error {
	if selectsDurableVersions(s.message) {
		return s.scanDurableVersions(ctx, path, visit)
	}
	for range names.WalkSubtree(s.entries, path, nil) {
		file, err := s.entries.GetFile()
		if err == nil && s.schedule != nil {
			file, err = s.schedule.findSavedVersion(file)
		}
		if err == nil && file != nil {
			err = visit(file)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// renewFixedRules repeats the FIXED rules within targets, and those that override parts of them. Of two rules of one
// version the inner one decides, so they stay in force once the targets have been added.
func (s *itemSource) renewFixedRules(targets linktargets.Subtrees) {
	if len(targets) == 0 {
		return
	}
	var renewed []*pb.PathRule
	fixedRoots := linktargets.Subtrees{}
	for _, key := range slices.Sorted(maps.Keys(s.pathRules)) {
		path := []byte(key)
		kind, root, _ := s.pathRules.GetRule(path)
		if _, isInTarget := targets.FindRoot(path); !isInTarget || len(root) < len(path) {
			continue
		}
		if kind == pb.PathRuleKind_PATH_RULE_KIND_FIXED {
			fixedRoots[key] = true
		}
		_, isInFixedRoot := fixedRoots.FindRoot(path)
		if isInFixedRoot && kind != pb.PathRuleKind_PATH_RULE_KIND_REMOVED {
			renewed = append(renewed, &pb.PathRule{Path: path, Kind: kind})
		}
	}
	for _, rule := range renewed {
		s.addRule(rule.Path, rule.Kind, 0)
	}
}

// mirrorNestedTargets gives a directory target within a wider one its own rule, since it can outlive that.
func (s *itemSource) mirrorNestedTargets(chains []*linktargets.LinkChain) {
	directories := linktargets.Subtrees{}
	for _, chain := range chains {
		target := []byte(chain.End)
		kind, root, _ := s.pathRules.GetRule(target)
		if kind == pb.PathRuleKind_PATH_RULE_KIND_MIRRORED && len(root) < len(target) && s.linkGraph.IsImplicit(target) {
			// Close reports a failed read.
			if entry, _ := findEntry(s.entries, target); entry.GetType().IsDirectory() {
				directories[chain.End] = true
			}
		}
	}
	s.renewFixedRules(directories)
	for _, path := range slices.Sorted(maps.Keys(directories)) {
		s.addRule([]byte(path), pb.PathRuleKind_PATH_RULE_KIND_MIRRORED, 0)
	}
}

// hasIndexedVersion reports whether the staged project has the content that the index has at path.
func (s *itemSource) hasIndexedVersion(path []byte) (bool, error) {
	items, err := s.openItems(path)
	if err != nil {
		return false, err
	}
	item, err := view.FindItem(items, path)
	indexedHash, _ := s.entries.FindHash(path) // Close reports a failed read.
	return item != nil && bytes.Equal(item.Hash, indexedHash), errors.Join(err, items.Close())
}
