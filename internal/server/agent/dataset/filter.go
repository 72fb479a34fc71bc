package dataset

import (
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/fedstore/fedstore/internal/base/errcode"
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
	text string
	// globs are the meanings of text.
	globs           []string
	matchesPath     bool
	onlyDirectories bool
	hasMatched      atomic.Bool
}

// NewFilter compiles the exclusion patterns of the directory root. A pattern with a slash before its end
// matches the path from the root, or the absolute path, and any other matches a name at any depth. A
// trailing slash matches only directories. A pattern also matches its own text. privatePaths are left out
// literally.
func NewFilter(root string, excludes, privatePaths []string) (*Filter, error) {
	filter := &Filter{privatePaths: privatePaths}
	for _, exclude := range excludes {
		glob, onlyDirectories := strings.CutSuffix(exclude, "/")
		if glob == "" || !doublestar.ValidatePattern(glob) {
			return nil, errcode.New(errcode.Invalid, "exclusion pattern %q is not a valid glob", exclude)
		}
		globs := []string{strings.TrimPrefix(path.Clean(glob), "/")}
		if relativeGlob, isBeneath := GetRelativePath(root, path.Clean(glob)); isBeneath {
			globs = append(globs, relativeGlob)
		}
		if exclude != names.NoExclusion {
			filter.patterns = append(filter.patterns, &pattern{
				text: exclude, globs: globs, matchesPath: strings.Contains(glob, "/"), onlyDirectories: onlyDirectories,
			})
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
	isExcluded := isDirectory && IsSnapshotDirectory(name) || slices.Contains(f.privatePaths, path)
	for _, pattern := range f.patterns {
		subject := name
		if pattern.matchesPath {
			subject = path
		}
		if (isDirectory || !pattern.onlyDirectories) && pattern.matchesSubject(subject) {
			isExcluded = true
			if !pattern.hasMatched.Load() {
				pattern.hasMatched.Store(true)
			}
		}
	}
	return isExcluded
}

func (p *pattern) matchesSubject(subject string) bool {
	return slices.ContainsFunc(p.globs, func(glob string) bool {
		return glob == subject || doublestar.MatchUnvalidated(glob, subject)
	})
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
