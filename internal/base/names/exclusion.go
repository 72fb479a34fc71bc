package names

import (
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// NoExclusion is a pattern that matches nothing. It stands for an empty list, which in a request means
// that the remembered patterns stay.
const NoExclusion = "/."

// MergeExclusions returns the patterns of a collection after a request that adds and removes some.
func MergeExclusions(remembered, added, removed []string) []string {
	var merged []string
	for _, pattern := range slices.Concat(remembered, added) {
		if pattern != NoExclusion && !slices.Contains(merged, pattern) && !slices.Contains(removed, pattern) {
			merged = append(merged, pattern)
		}
	}
	if len(merged) == 0 && len(remembered) > 0 {
		return []string{NoExclusion}
	}
	return merged
}

// Exclusion is a compiled exclusion pattern.
type Exclusion struct {
	// globs are the meanings of its text.
	globs                        []string
	matchesPath, onlyDirectories bool
}

// ParseExclusion compiles a pattern of the directory root. A pattern with a slash before its end matches the path
// from the root, or the absolute path, and any other matches a name at any depth. A trailing slash matches only
// directories. A pattern also matches its own text.
func ParseExclusion(root, text string) (Exclusion, error) {
	glob, onlyDirectories := strings.CutSuffix(text, "/")
	if glob == "" || !doublestar.ValidatePattern(glob) {
		return Exclusion{}, errcode.New(errcode.Invalid, "exclusion pattern %q is not a valid glob", text)
	}
	globs := []string{strings.TrimPrefix(path.Clean(glob), "/")}
	if relativeGlob, isBeneath := strings.CutPrefix(path.Clean(glob), strings.TrimSuffix(root, "/")+"/"); isBeneath {
		globs = append(globs, relativeGlob)
	}
	return Exclusion{globs: globs, matchesPath: strings.Contains(glob, "/"), onlyDirectories: onlyDirectories}, nil
}

// Exclusions are the compiled patterns of a collection.
type Exclusions []Exclusion

// ParseExclusions is ParseExclusion for each of texts.
func ParseExclusions(root string, texts []string) (exclusions Exclusions, _ error) {
	for _, text := range texts {
		exclusion, err := ParseExclusion(root, text)
		if err != nil {
			return nil, err
		}
		exclusions = append(exclusions, exclusion)
	}
	return exclusions, nil
}

// CoversEntry reports whether any of the patterns covers the entry at entryPath.
func (e Exclusions) CoversEntry(entryPath []byte, isDirectory bool) bool {
	return slices.ContainsFunc(e, func(exclusion Exclusion) bool { return exclusion.CoversEntry(entryPath, isDirectory) })
}

// ListRelativeExclusions returns, for each of patterns that is an absolute path beneath root, a pattern that matches
// the same entries beneath any root.
func ListRelativeExclusions(root string, patterns []string) (relativePatterns []string) {
	for _, text := range patterns {
		if exclusion, err := ParseExclusion(root, text); err == nil && len(exclusion.globs) > 1 {
			pattern := "/" + exclusion.globs[1]
			if exclusion.onlyDirectories {
				pattern += "/"
			}
			relativePatterns = append(relativePatterns, pattern)
		}
	}
	return relativePatterns
}

// MatchesEntry reports whether the pattern excludes the entry at entryPath, regardless of its ancestors.
func (e Exclusion) MatchesEntry(entryPath string, isDirectory bool) bool {
	if entryPath == "" || e.onlyDirectories && !isDirectory {
		return false
	}
	subject := entryPath
	if !e.matchesPath {
		_, subject = path.Split(entryPath)
	}
	return slices.ContainsFunc(e.globs, func(glob string) bool {
		return glob == subject || doublestar.MatchUnvalidated(glob, subject)
	})
}

// CoversEntry reports whether the pattern excludes the entry at entryPath or one of its ancestors.
func (e Exclusion) CoversEntry(entryPath []byte, isDirectory bool) bool {
	for ancestor := range WalkAncestors(entryPath) {
		if e.MatchesEntry(string(ancestor), isDirectory || len(ancestor) < len(entryPath)) {
			return true
		}
	}
	return false
}
