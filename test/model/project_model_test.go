package model

import (
	"io/fs"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/dev/filetree"
)

// rule is what a command said about a path. The nearest rule at or above a path applies to it.
type rule int

const (
	noRule rule = iota
	mirrorRule
	fileRule
	exclusionRule
)

// projectState is the model of a project. Its methods change copies of its maps.
type projectState struct {
	// items lacks the ancestors of added paths, which are directories with unspecified metadata.
	items filetree.Tree
	rules map[string]rule
	tags  map[string]tagState
}

type tagState struct {
	items filetree.Tree
	// withdrawn entries stay in the tag's list, so a fetch may create their directories.
	withdrawn filetree.Tree
}

// findRule returns the rule that applies to path. A mirror overrides the file rules beneath it.
func (s projectState) findRule(path string) rule {
	own := s.rules[path]
	if path == "" || own == mirrorRule || own == exclusionRule {
		return own
	}
	inherited := s.findRule(filetree.GetParent(path))
	switch {
	case inherited == mirrorRule:
		return mirrorRule
	case own == fileRule:
		return fileRule
	}
	return noRule
}

// copySubtree makes the mirrored paths within subtree equal to source. A file that was added by name gets its
// current version, and keeps the old one if source has no such file.
func (s projectState) copySubtree(subtree string, source filetree.Tree) projectState {
	items := s.items.SelectEntries(func(path string, _ filetree.Entry) bool {
		return !filetree.IsWithin(path, subtree) || s.findRule(path) == fileRule
	})
	for path, entry := range source.SelectSubtree(subtree) {
		if found := s.findRule(path); found == mirrorRule || (found == fileRule && !entry.Mode.IsDir()) {
			// The result is a tree: the entry replaces the files above it, and a file what is beneath it.
			maps.DeleteFunc(items, func(other string, old filetree.Entry) bool {
				return (!old.Mode.IsDir() && filetree.IsWithin(path, other)) ||
					(!entry.Mode.IsDir() && filetree.IsWithin(other, path))
			})
			items[path] = entry
		}
	}
	s.items = items
	return s
}

// setRule keeps the rules beneath path, except that an exclusion ends their additions.
func (s projectState) setRule(path string, newRule rule) projectState {
	rules := map[string]rule{}
	for rulePath, existing := range s.rules {
		if newRule != exclusionRule || existing == exclusionRule || !filetree.IsWithin(rulePath, path) {
			rules[rulePath] = existing
		}
	}
	rules[path] = newRule
	s.rules = rules
	return s
}

func (s projectState) applyAdd(path string, source filetree.Tree) projectState {
	newRule := fileRule
	if path == "" || source[path].Mode.IsDir() {
		newRule = mirrorRule
	}
	return s.setRule(path, newRule).copySubtree(path, source)
}

func (s projectState) applyUpdate(source filetree.Tree) projectState {
	return s.copySubtree("", source)
}

func (s projectState) applyRemove(path string) projectState {
	s = s.setRule(path, exclusionRule).copySubtree(path, nil)
	for tag := range s.tags {
		s = s.applyWithdrawal(tag, path)
	}
	return s
}

func (s projectState) applyWithdrawal(tag, subtree string) projectState {
	old := s.tags[tag]
	items := old.items.SelectEntries(func(path string, _ filetree.Entry) bool {
		return !filetree.IsWithin(path, subtree)
	})
	withdrawn := old.items.SelectSubtree(subtree)
	maps.Copy(withdrawn, old.withdrawn)
	return s.setTag(tag, tagState{items, withdrawn})
}

func (s projectState) setTag(tag string, state tagState) projectState {
	tags := map[string]tagState{}
	maps.Copy(tags, s.tags)
	tags[tag] = state
	s.tags = tags
	return s
}

func (s projectState) deleteTag(tag string) projectState {
	s.tags = maps.Clone(s.tags)
	delete(s.tags, tag)
	return s
}

// getVersion returns the current version for the tag "".
func (s projectState) getVersion(tag string) (version tagState, exists bool) {
	if tag == "" {
		return tagState{items: s.items}, true
	}
	version, exists = s.tags[tag]
	return version, exists
}

// listDifferences requires the exact tree. Only a tag with withdrawn items may fail.
func (v tagState) listDifferences(fetch attempt) []string {
	expected := filetree.Tree{}
	for path := range v.items {
		for parent := filetree.GetParent(path); parent != ""; parent = filetree.GetParent(parent) {
			expected[parent] = filetree.Entry{Mode: fs.ModeDir}
			if fetch.tree[parent].Mode.IsDir() {
				expected[parent] = fetch.tree[parent]
			}
		}
	}
	for path, entry := range v.withdrawn {
		if !entry.Mode.IsDir() {
			path = filetree.GetParent(path)
		}
		for ; fetch.tree[path].Mode.IsDir(); path = filetree.GetParent(path) {
			expected[path] = fetch.tree[path]
		}
	}
	maps.Copy(expected, v.items)
	differences := filetree.ListDifferences(expected, fetch.tree)
	if len(v.withdrawn) > 0 {
		return differences
	}
	return slices.Concat(requireSuccess(fetch), differences)
}
