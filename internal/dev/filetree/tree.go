// Package filetree reads, compares and randomly edits directory trees, for tests. It shares no code
// with the product.
package filetree

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lukechampine.com/blake3"
)

// Entry is a file, a symbolic link or a directory.
type Entry struct {
	// Mode has the type and the permissions.
	Mode fs.FileMode
	// ModificationTime is in nanoseconds since 1970.
	ModificationTime int64
	// Content is the hash of a file or the target of a link.
	Content string
}

func (e Entry) String() string {
	return fmt.Sprintf("%s %s %q", e.Mode, time.Unix(0, e.ModificationTime).UTC().Format(time.RFC3339Nano), e.Content)
}

// Tree maps relative paths to entries. The root, whose path is "", has no entry.
type Tree map[string]Entry

// Read returns the entries beneath root.
func Read(root string) (Tree, error) {
	tree := Tree{}
	return tree, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && path != root {
			tree[path[len(root)+1:]], err = ReadEntry(path)
		}
		return err
	})
}

// ReadEntry does not follow a symbolic link at path.
func ReadEntry(path string) (Entry, error) {
	information, err := os.Lstat(path)
	if err != nil {
		return Entry{}, err
	}
	entry := Entry{Mode: information.Mode(), ModificationTime: information.ModTime().UnixNano()}
	if entry.Mode.IsRegular() {
		var data []byte
		data, err = os.ReadFile(path)
		entry.Content = fmt.Sprintf("%x", blake3.Sum256(data))
	} else if !entry.Mode.IsDir() {
		entry.Content, err = os.Readlink(path)
	}
	return entry, err
}

// IsWithin reports whether path is subtree or lies beneath it.
func IsWithin(path, subtree string) bool {
	return subtree == "" || path == subtree || strings.HasPrefix(path, subtree+"/")
}

// GetParent returns "" for an entry of the root.
func GetParent(path string) string { return path[:max(0, strings.LastIndexByte(path, '/'))] }

// ListPaths returns the paths in byte order.
func (t Tree) ListPaths() []string { return slices.Sorted(maps.Keys(t)) }

// SelectEntries returns a new tree with the entries that isSelected accepts.
func (t Tree) SelectEntries(isSelected func(path string, entry Entry) bool) Tree {
	selected := Tree{}
	for path, entry := range t {
		if isSelected(path, entry) {
			selected[path] = entry
		}
	}
	return selected
}

// SelectSubtree returns a new tree with the entries within subtree.
func (t Tree) SelectSubtree(subtree string) Tree {
	return t.SelectEntries(func(path string, _ Entry) bool { return IsWithin(path, subtree) })
}

// ListDifferences describes each path at which actual differs from expected.
func ListDifferences(expected, actual Tree) []string {
	var differences []string
	for _, path := range expected.ListPaths() {
		if entry, exists := actual[path]; !exists {
			differences = append(differences, fmt.Sprintf("%q is missing, expected %s", path, expected[path]))
		} else if entry != expected[path] {
			differences = append(differences, fmt.Sprintf("%q is %s, expected %s", path, entry, expected[path]))
		}
	}
	for _, path := range actual.ListPaths() {
		if _, exists := expected[path]; !exists {
			differences = append(differences, fmt.Sprintf("%q is %s, expected no entry", path, actual[path]))
		}
	}
	return differences
}
