package client

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/absolutepath"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// setExclusions gives request the collection's whole list, which an agent of version 1 needs.
func (c *Client) setExclusions(ctx context.Context, request *pb.PublishRequest, options PublishOptions) error {
	if len(options.Excludes)+len(options.RemovedExcludes) == 0 {
		return nil
	}
	var remembered, added []string
	info, err := c.getName(ctx, request.Name)
	if code := errcode.Get(err); err != nil && code != errcode.NotFound && code != errcode.Denied {
		return err
	}
	if info.GetProject() == nil && len(info.GetCollections()) == 1 {
		remembered = info.Collections[0].Excludes
	}
	for _, pattern := range options.Excludes {
		patterns, err := resolveExclusion(string(request.Root), pattern)
		if err != nil {
			return err
		}
		if literal := getLiteralPattern(string(request.Root), pattern); literal != "" && hasEntry("", expandHome(pattern)) {
			patterns[len(patterns)-1] = literal
		}
		added = append(added, patterns...)
	}
	for _, pattern := range options.RemovedExcludes {
		patterns, _ := resolveExclusion(string(request.Root), pattern)
		patterns = append(patterns, pattern, globEscaper.Replace(pattern), getLiteralPattern(string(request.Root), pattern))
		patterns = slices.DeleteFunc(patterns, func(p string) bool { return !slices.Contains(remembered, p) })
		if len(patterns) == 0 {
			remembered = slices.DeleteFunc(remembered, func(p string) bool { return p == names.NoExclusion })
			return errcode.New(errcode.NotFound, "collection %q has no exclusion pattern %q; it has %q",
				request.Name, pattern, remembered)
		}
		// A pattern that is also added stays.
		patterns = slices.DeleteFunc(patterns, func(p string) bool { return slices.Contains(added, p) })
		request.RemovedExcludes = append(request.RemovedExcludes, patterns...)
	}
	request.Excludes = names.MergeExclusions(remembered, added, request.RemovedExcludes)
	request.InheritedExcludes = slices.DeleteFunc(remembered, func(p string) bool { return slices.Contains(added, p) })
	return nil
}

// resolveExclusion returns the patterns that pattern stands for. A path on this machine, be it absolute or
// relative to the working or home directory, becomes a pattern from root. One that can be read both ways
// keeps both meanings.
func resolveExclusion(root, pattern string) ([]string, error) {
	text, onlyDirectories := strings.CutSuffix(pattern, "/")
	if isNamePattern(text) {
		return []string{pattern}, nil
	}
	text = expandHome(text)
	components := strings.Split(strings.TrimPrefix(filepath.ToSlash(filepath.Clean(text)), "/"), "/")
	relativePath, isBeneath := findPathBeneath(root, text)
	switch {
	case isBeneath && relativePath == "":
		return nil, errcode.New(errcode.Invalid, "exclusion pattern %q is the published directory itself", pattern)
	case !isBeneath && components[0] == "..":
		return nil, errcode.New(errcode.Invalid, "exclusion pattern %q is outside the published directory %q",
			pattern, root)
	case !isBeneath || relativePath == strings.Join(components, "/"):
		return []string{pattern}, nil
	}
	resolved := "./" + relativePath
	if onlyDirectories {
		resolved += "/"
	}
	// A relative pattern keeps its documented meaning unless only the path on this machine exists.
	switch first := components[0]; {
	case first == "..":
	case !filepath.IsAbs(text) && !hasEntry(".", first):
		return []string{pattern}, nil
	case hasEntry(root, first):
		return []string{pattern, resolved}, nil
	}
	return []string{resolved}, nil
}

// isNamePattern reports whether text, which has no trailing slash, matches a name at any depth.
func isNamePattern(text string) bool { return !strings.Contains(text, "/") && text != ".." }

func expandHome(path string) string {
	if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(path, "~/") {
		return home + path[1:]
	}
	return path
}

var globEscaper = strings.NewReplacer(`\`, `\\`, "?", `\?`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`)

// getLiteralPattern returns the pattern that matches only path, if that is beneath root on this machine and would
// otherwise be read as a glob. A path with an asterisk is always a glob. A name still matches at any depth.
func getLiteralPattern(root, path string) string {
	text := strings.TrimSuffix(path, "/")
	relativePath, _ := findPathBeneath(root, expandHome(text))
	escaped := globEscaper.Replace(relativePath)
	if escaped == relativePath || strings.Contains(relativePath, "*") {
		return ""
	}
	if isNamePattern(text) {
		return globEscaper.Replace(path)
	}
	return "./" + escaped + path[len(text):]
}

func hasEntry(directory, name string) bool {
	_, err := os.Lstat(filepath.Join(directory, name))
	return err == nil
}

// findPathBeneath returns the part of path beneath root. Either may be named through symbolic links.
func findPathBeneath(root, path string) (string, bool) {
	rootInfo, rootErr := os.Stat(root)
	path, err := absolutepath.ResolvePath(path)
	if err != nil {
		return "", false
	}
	for ancestor := path; ; ancestor = filepath.Dir(ancestor) {
		info, err := os.Stat(ancestor)
		if ancestor == root || err == nil && rootErr == nil && os.SameFile(info, rootInfo) {
			return strings.TrimPrefix(filepath.ToSlash(path[len(ancestor):]), "/"), true
		}
		if ancestor == filepath.Dir(ancestor) {
			return "", false
		}
	}
}
