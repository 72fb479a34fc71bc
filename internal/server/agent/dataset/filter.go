package dataset

import (
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// Filter selects the entries that are left out of a collection, with everything beneath them.
type Filter struct {
	patterns     []pattern
	privatePaths []string
}

type pattern struct {
	glob            string
	matchesPath     bool
	onlyDirectories bool
}

// NewFilter compiles exclusion patterns. A pattern with a slash before its end matches the path
// from the root, and any other matches a name at any depth. A trailing slash matches only
// directories. privatePaths are left out literally.
func NewFilter(excludes, privatePaths []string) (*Filter, error) {
	filter := &Filter{privatePaths: privatePaths}
	for _, exclude := range excludes {
		glob, onlyDirectories := strings.CutSuffix(exclude, "/")
		matchesPath := strings.Contains(glob, "/")
		glob = strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/")
		if glob == "" || !doublestar.ValidatePattern(glob) {
			return nil, errcode.New(errcode.Invalid, "exclusion pattern %q is not a valid glob", exclude)
		}
		filter.patterns = append(filter.patterns, pattern{glob, matchesPath, onlyDirectories})
	}
	return filter, nil
}

// IsExcluded reports whether the entry at path is left out, regardless of its ancestors.
func (f *Filter) IsExcluded(path string, isDirectory bool) bool {
	if path == "" {
		return false
	}
	for _, pattern := range f.patterns {
		subject := path
		if !pattern.matchesPath {
			_, subject = SplitPath(path)
		}
		if (isDirectory || !pattern.onlyDirectories) && doublestar.MatchUnvalidated(pattern.glob, subject) {
			return true
		}
	}
	return slices.Contains(f.privatePaths, path)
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
