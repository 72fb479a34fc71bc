package projects

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// pinTraversedDirectories follows pinTargets. It pins, without their entries, the directories that the checked links
// enter and leave with "..", since those links would otherwise dangle in a fetch.
func (l *linkChecker) pinTraversedDirectories(ctx context.Context) error {
	paths := slices.Sorted(maps.Keys(l.traversedDirectories))
	clear(l.traversedDirectories)
	if len(paths) == 0 {
		return nil
	}
	if err := l.waitForStage(ctx); err != nil {
		return err
	}
	for _, path := range paths {
		directory, err := l.findUnpinnedDirectory([]byte(path))
		if directory != nil && err == nil {
			directory.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
			l.stage.staged.OmittedPathCount++
			err = l.stage.addFile(ctx, l.collection, directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findUnpinnedDirectory returns the indexed directory at path, unless path was removed from the project, or that has
// an item within it or a leaf above it.
func (l *linkChecker) findUnpinnedDirectory(path []byte) (_ *pb.FileVersion, err error) {
	l.Progress.AddWork()
	entry, err := findEntry(l.entries, path)
	kind, _, _ := l.pathRules.GetRule(path)
	if entry == nil || !entry.Type.IsDirectory() || kind == pb.PathRuleKind_PATH_RULE_KIND_REMOVED {
		return nil, err
	}
	items, err := l.openItems(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for ancestor := range names.WalkAncestors(path) {
		if item, err := view.FindItem(items, ancestor); err != nil || item != nil && !view.IsParent(item) {
			return nil, err
		}
	}
	if item, err := findFirstItem(items, path, nil); err != nil || item != nil {
		return nil, err
	}
	return entry, nil
}

// recordChainLink keeps the link at path from adding its whole target, in this request and, if the project did not
// have the link before, in updates.
func (l *linkChecker) recordChainLink(path []byte, isNewItem bool) {
	l.chainLinks[string(path)] = true
	kind, _, _ := l.pathRules.GetRule(path)
	if isNewItem && kind == pb.PathRuleKind_PATH_RULE_KIND_NAMED {
		l.addRule(path, pb.PathRuleKind_PATH_RULE_KIND_CHAIN_LINK, 0)
	}
}

func (l *linkChecker) isChainLink(path []byte) bool {
	_, isFollowed := l.followedDirectories.FindRoot(path)
	return !isFollowed && (l.chainLinks[string(path)] || l.rules.IsChainLink(l.collection.Id, path))
}
