package projects

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

// mergePolicy is what a merge does at one path.
type mergePolicy int

const (
	// policyMirror makes the item equal to the source's version, or absent like it. An update keeps a named file.
	policyMirror mergePolicy = iota
	// policyRefresh replaces an item by the current entry, unless that changes between file and directory.
	policyRefresh
	// policyKeep leaves the item as it is, unless the result would not be a tree.
	policyKeep
	// policySkip leaves the path to another merge of the same stage.
	policySkip
)

// leaf is a path of the result that can have nothing beneath it.
type leaf struct {
	file *pb.FileVersion
	// itemVersion is 0 for a version of the source, and otherwise that of an item that was kept.
	itemVersion uint64
}

// itemMerge stages the differences between a source, which arrives in path order, and the items within a selector.
// Its result is a tree: where a version of the source and a kept item conflict, the item is dropped.
type itemMerge struct {
	*itemSource
	selected  *selector
	getPolicy func(path []byte) mergePolicy

	items *index.ItemCursor
	// item is the first item that has not been merged, or nil at the end.
	item *pb.FileVersion
	// leaves are those whose subtrees the merge has not passed yet.
	leaves []leaf

	// run holds the consecutive entries that were last pinned, up to lastRunPath.
	run         *pb.IndexRun
	runDigest   index.RunDigest
	runBytes    int
	lastRunPath []byte
}

// mergeItems calls addSource with a merge of the subtree of selected, and then merges the remaining items.
func (s *itemSource) mergeItems(
	ctx context.Context, selected *selector, getPolicy func([]byte) mergePolicy, addSource func(*itemMerge) error,
) (err error) {
	m := &itemMerge{itemSource: s, selected: selected, getPolicy: getPolicy}
	if m.items, err = s.openItems(selected.path); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.items.Close()) }()
	if selected.parent == nil || !selected.parent.isCovered() {
		if err := m.loadAncestors(); err != nil {
			return err
		}
	}
	if err := m.seekItem(nil); err != nil {
		return err
	}
	if err := addSource(m); err != nil || !selected.isCovered() {
		return err
	}
	for m.item != nil {
		if err := m.mergeItem(ctx); err != nil {
			return err
		}
	}
	return m.finishRun(ctx)
}

// loadAncestors starts m.leaves with the items above the selector.
func (m *itemMerge) loadAncestors() error {
	for path := range names.WalkAncestors(m.selected.path) {
		if len(path) == len(m.selected.path) || len(path) == 0 {
			continue
		}
		if m.directories[string(path)] {
			break
		}
		item, err := view.FindItem(m.items, path)
		if err != nil {
			return err
		}
		if item != nil && !view.IsParent(item) {
			m.leaves = slices.Insert(m.leaves, 0, leaf{item, m.items.GetVersion()})
		}
	}
	return nil
}

func findEntry(entries *archived.Cursor, path []byte) (*pb.FileVersion, error) {
	if hash, err := entries.FindHash(path); hash == nil {
		return nil, err
	}
	return entries.GetFile()
}

// findFirstItem returns the first item within root that is not before start, or nil.
func findFirstItem(items *index.ItemCursor, root, start []byte) (*pb.FileVersion, error) {
	for range names.WalkSubtree(items, root, start) {
		return items.GetFile()
	}
	return nil, nil
}

func (m *itemMerge) seekItem(start []byte) (err error) {
	m.item, err = findFirstItem(m.items, m.selected.path, start)
	return err
}

// takeItem returns m.item with the version that published it, and advances.
func (m *itemMerge) takeItem() (leaf, error) {
	taken := leaf{m.item, m.items.GetVersion()}
	return taken, m.seekItem(names.AppendSuccessor(nil, m.item.Path))
}

// addEntries merges the entries of run in the source's view.
func (m *itemMerge) addEntries(ctx context.Context, run *pb.IndexRun) (err error) {
	entries, err := archived.NewCursor(m.view, m.archive, m.collection)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	for range entries.WalkRun(run) {
		file, err := entries.GetFile()
		if err != nil {
			return err
		}
		isNew, err := m.mergeFile(ctx, file)
		switch {
		case err != nil:
		case !isNew:
			err = m.finishRun(ctx)
		case !entries.IsIndexed():
			if err = m.finishRun(ctx); err == nil {
				err = m.stage.addFile(ctx, m.collection, file)
			}
		default:
			err = m.extendRun(ctx, file.Path, entries.GetValue())
		}
		if err != nil {
			return err
		}
	}
	return m.finishRun(ctx)
}

// addFile merges a version that is not an entry of the view. Paths must ascend.
func (m *itemMerge) addFile(ctx context.Context, file *pb.FileVersion) error {
	if isNew, err := m.mergeFile(ctx, file); err != nil || !isNew {
		return err
	}
	return m.stage.addFile(ctx, m.collection, file)
}

// mergeFile merges everything up to the path of file, and reports whether the caller must stage file.
func (m *itemMerge) mergeFile(ctx context.Context, file *pb.FileVersion) (isNew bool, err error) {
	if !names.IsWithin(file.Path, m.selected.path) {
		return false, nil
	}
	if !m.selected.isMatched {
		m.beginSelector(m.selected, file)
	}
	for m.item != nil && bytes.Compare(m.item.Path, file.Path) < 0 {
		if err := m.mergeItem(ctx); err != nil {
			return false, err
		}
	}
	m.Progress.AddWork()
	if m.getPolicy(file.Path) != policyMirror {
		return false, nil
	}
	var old leaf
	if m.item != nil && bytes.Equal(m.item.Path, file.Path) {
		if old, err = m.takeItem(); err != nil {
			return false, err
		}
	}
	m.selected.countFile(file)
	return m.pinCurrentVersion(ctx, file, old)
}

// mergeItem merges m.item, for which the source has given no version.
func (m *itemMerge) mergeItem(ctx context.Context) error {
	m.Progress.AddWork()
	old, err := m.takeItem()
	if err != nil {
		return err
	}
	if m.schedule != nil {
		m.schedule.duplicates.retainCount(old.file.Path)
	}
	switch m.getPolicy(old.file.Path) {
	case policySkip:
		return nil
	case policyMirror:
		if m.mirroring.IsUpdate && !old.file.Type.IsDirectory() && m.pathRules.IsNamed(old.file.Path) {
			break
		}
		if isDeferred, err := m.defersDeletion(ctx, old.file); err != nil {
			return err
		} else if !isDeferred {
			return m.dropItem(ctx, old)
		}
	case policyRefresh:
		entry, err := findEntry(m.entries, old.file.Path)
		if err != nil {
			return err
		}
		if entry != nil && (entry.Type == old.file.Type || !entry.Type.IsDirectory() && !old.file.Type.IsDirectory()) {
			if isNew, err := m.pinCurrentVersion(ctx, entry, old); err != nil || !isNew {
				return err
			}
			return m.stage.addFile(ctx, m.collection, entry)
		}
	case policyKeep:
	}
	return m.keepItem(ctx, old)
}

// keepItem drops old only if the source has a file above it.
func (m *itemMerge) keepItem(ctx context.Context, old leaf) error {
	if i := m.findEnclosingLeaf(old.file.Path); i >= 0 && m.leaves[i].itemVersion == 0 &&
		!m.leaves[i].file.Type.IsDirectory() {
		return m.dropItem(ctx, old)
	}
	m.appendLeaf(old)
	return nil
}

func isSameVersion(a, b *pb.FileVersion) bool {
	return bytes.Equal(a.Hash, b.Hash) && a.Type == b.Type && a.Size == b.Size && a.Mode == b.Mode &&
		a.MtimeNs == b.MtimeNs
}

// pinVersion makes file part of the result in place of old, which may be zero, and reports whether they differ.
func (m *itemMerge) pinVersion(ctx context.Context, file *pb.FileVersion, old leaf) (isNew bool, err error) {
	for i := m.findEnclosingLeaf(file.Path); i >= 0; i = m.findEnclosingLeaf(file.Path) {
		enclosing := m.leaves[i]
		m.leaves = slices.Delete(m.leaves, i, i+1)
		if err := m.makeDirectory(ctx, enclosing, file.Path); err != nil {
			return false, err
		}
	}
	m.appendLeaf(leaf{file: file})
	isNew = old.file == nil || !isSameVersion(file, old.file)
	if file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
		m.selected.markLink()
	}
	if isNew {
		if err := m.checkReviewTime(file); err != nil {
			return false, err
		}
		m.countChange(m.selected, old, file)
		m.recordType(file)
	}
	if old.file != nil && (old.file.Type != file.Type || !bytes.Equal(old.file.Hash, file.Hash)) {
		m.forgetLink(old.file)
	}
	return isNew, nil
}

// makeDirectory lets the result have path beneath enclosing.
func (m *itemMerge) makeDirectory(ctx context.Context, enclosing leaf, path []byte) error {
	isDirectory := enclosing.file.Type.IsDirectory()
	switch {
	case enclosing.itemVersion == 0 && !isDirectory:
		return errcode.New(errcode.Conflict, "collection %q has both the file %q and %q, so nothing was changed: "+
			"run the command again, or select one of them", m.collection.Name, enclosing.file.Path, path)
	case enclosing.itemVersion == 0:
		return nil
	}
	m.directories[string(enclosing.file.Path)] = true
	if !isDirectory {
		return m.dropItem(ctx, enclosing)
	}
	parent := proto.CloneOf(enclosing.file)
	parent.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
	return m.stage.addFile(ctx, m.collection, parent)
}

func (m *itemMerge) dropItem(ctx context.Context, old leaf) error {
	m.countChange(m.selected, old, nil)
	m.forgetLink(old.file)
	return m.stage.addTombstone(ctx, m.collection, old.file.Path)
}

func (m *itemMerge) appendLeaf(result leaf) {
	if !view.IsParent(result.file) {
		m.leaves = append(m.leaves, result)
	}
}

// findEnclosingLeaf returns the index of a leaf above path, or -1. It forgets the leaves that path has passed.
func (m *itemMerge) findEnclosingLeaf(path []byte) int {
	// Siblings such as "a.txt" sort between "a" and "a/b".
	m.leaves = slices.DeleteFunc(m.leaves, func(candidate leaf) bool {
		rest, hasPrefix := bytes.CutPrefix(path, candidate.file.Path)
		return !hasPrefix || len(rest) == 0 || rest[0] > '/'
	})
	return slices.IndexFunc(m.leaves, func(candidate leaf) bool { return path[len(candidate.file.Path)] == '/' })
}

func (m *itemMerge) extendRun(ctx context.Context, path, value []byte) error {
	if m.run == nil {
		m.run, m.runDigest, m.runBytes = &pb.IndexRun{Start: path}, 0, 0
	}
	m.runDigest.AddEntry(path, value)
	m.lastRunPath = path
	if m.runBytes += index.GetItemSize(path); m.runBytes < plannedStageBytes {
		return nil
	}
	return m.finishRun(ctx)
}

func (m *itemMerge) finishRun(ctx context.Context) error {
	run := m.run
	if run == nil {
		return nil
	}
	m.run = nil
	run.Prefix, run.End = m.selected.path, names.AppendSuccessor(nil, m.lastRunPath)
	run.Digest = proto.Uint64(uint64(m.runDigest))
	return m.stage.addRun(ctx, stagedRun{m.collection, m.view, run}, m.runBytes)
}
