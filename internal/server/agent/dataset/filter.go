package dataset

import (
	"slices"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/names"
)

// snapshotDirectoryNames are those under which NetApp, Isilon, GPFS, snapper, ZFS, Synology and QNAP show
// earlier states of a file system.
var snapshotDirectoryNames = []string{".snapshot", ".snapshots", "~snapshot", ".zfs", "#snapshot", "@Recently-Snapshot"}

// IsSnapshotDirectory reports whether a directory with name is left out by default.
func IsSnapshotDirectory(name string) bool { return slices.Contains(snapshotDirectoryNames, name) }

// Filter selects the entries that are left out of a collection, with everything beneath them. It is safe
// for concurrent use.
type Filter struct {
	patterns     []*pattern
	privatePaths []string
}

type pattern struct {
	names.Exclusion
	text       string
	hasMatched atomic.Bool
}

// NewFilter compiles the exclusion patterns of the directory root. privatePaths are left out literally.
func NewFilter(root string, excludes, privatePaths []string) (*Filter, error) {
	filter := &Filter{privatePaths: privatePaths}
	for _, exclude := range excludes {
		exclusion, err := names.ParseExclusion(root, exclude)
		if err != nil {
			return nil, err
		}
		if exclude != names.NoExclusion {
			filter.patterns = append(filter.patterns, &pattern{Exclusion: exclusion, text: exclude})
		}
	}
	return filter, nil
}

// IsExcluded reports whether the entry at path is left out, regardless of its ancestors.
func (f *Filter) IsExcluded(path string, isDirectory bool) bool {
	if path == "" {
		return false
	}
	_, name := SplitPath(path)
	isExcluded := isDirectory && IsSnapshotDirectory(name) || names.IsAlwaysExcluded(name, isDirectory) ||
		slices.Contains(f.privatePaths, path)
	for _, pattern := range f.patterns {
		if pattern.MatchesEntry(path, isDirectory) {
			isExcluded = true
			if !pattern.hasMatched.Load() {
				pattern.hasMatched.Store(true)
			}
		}
	}
	return isExcluded
}

// ListUnmatchedPatterns returns the patterns that have matched no argument of IsExcluded.
func (f *Filter) ListUnmatchedPatterns() []string {
	var texts []string
	for _, pattern := range f.patterns {
		if !pattern.hasMatched.Load() {
			texts = append(texts, pattern.text)
		}
	}
	return texts
}

// IsSubtreeExcluded reports whether directory or one of its ancestors is left out.
func (f *Filter) IsSubtreeExcluded(directory string) bool {
	for ; directory != ""; directory, _ = SplitPath(directory) {
		if f.IsExcluded(directory, true) {
			return true
		}
	}
	return false
}

// CoversEntry reports whether the entry at path or one of its ancestors is excluded.
func (f *Filter) CoversEntry(path string, isDirectory bool) bool {
	parent, _ := SplitPath(path)
	return f.IsExcluded(path, isDirectory) || f.IsSubtreeExcluded(parent)
}
