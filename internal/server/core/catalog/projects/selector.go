package projects

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// selector is one file or subtree of a request, and what it has matched.
type selector struct {
	collectionName string
	path           []byte
	// parent is the nearest other selector that covers this one.
	parent *selector
	// children holds the paths of the selectors whose parent this is.
	children linktargets.Subtrees

	isMatched bool
	// isDurable is set if the selector matches durable versions instead of current ones.
	isDurable   bool
	isDirectory bool
	// isLinkTarget is set unless the request names the selector.
	isLinkTarget bool
	// linkAbove is a symbolic link through which path may open a current file, so its saved versions do not match.
	linkAbove []byte
	// replacedPath is the project path of the last version that addDeletedFiles has left out.
	replacedPath []byte
	// hasChanges is set if it has staged something, and hasLinks if it or a child has a link to check.
	hasChanges, hasLinks bool
	// fileCount omits directories.
	fileCount uint64
}

func (s *selector) getProjectPath() []byte { return names.JoinProjectPath(s.collectionName, s.path) }

// isCovered reports whether the selector or its parent has matched.
func (s *selector) isCovered() bool { return s.isMatched || s.parent != nil && s.parent.isCovered() }

func (s *selector) hasNestedSelector(path []byte) bool {
	if len(s.children) == 0 {
		return false
	}
	_, found := s.children.FindRoot(path)
	return found
}

func (s *selector) markLink() {
	for ; s != nil; s = s.parent {
		s.hasLinks = true
	}
}

func (s *selector) countFile(file *pb.FileVersion) {
	s.isMatched = true
	if !file.Type.IsDirectory() {
		s.fileCount++
	}
}

// maxRequestPathCount is eight times what package client sends in one request.
const maxRequestPathCount = 1 << 16

// parseSelectors validates paths and returns them without duplicates, by collection and path.
func parseSelectors(paths []*pb.ProjectPath) ([]*selector, error) {
	if len(paths) == 0 {
		return nil, errcode.New(errcode.Invalid, "the request has no paths, expected at least one")
	}
	if len(paths) > maxRequestPathCount {
		return nil, errcode.New(errcode.Invalid, "the request has %d paths, expected at most %d", len(paths), maxRequestPathCount)
	}
	var selectors []*selector
	selectorsByPath := make(map[string]*selector, len(paths))
	for _, path := range paths {
		if err := cmp.Or(names.ValidateName(path.Collection), names.ValidatePrefix(path.Path)); err != nil {
			return nil, err
		}
		selected := &selector{collectionName: path.Collection, path: path.Path}
		if key := string(selected.getProjectPath()); selectorsByPath[key] == nil {
			selectorsByPath[key], selectors = selected, append(selectors, selected)
		}
	}
	for _, selected := range selectors {
		projectPath := selected.getProjectPath()
		for ancestor := range names.WalkAncestors(projectPath) {
			if len(ancestor) < len(projectPath) && selected.parent == nil {
				selected.parent = selectorsByPath[string(ancestor)]
			}
		}
		if parent := selected.parent; parent != nil {
			if parent.children == nil {
				parent.children = linktargets.Subtrees{}
			}
			parent.children[string(selected.path)] = true
		}
	}
	slices.SortFunc(selectors, func(a, b *selector) int {
		return cmp.Or(strings.Compare(a.collectionName, b.collectionName), bytes.Compare(a.path, b.path))
	})
	return selectors, nil
}

// summarizeSelectors counts each matched file once, and reports each selector without a match by
// formatting its project path with failureFormat.
func summarizeSelectors(selectors []*selector, failureFormat string) (fileCount uint64, failures []*pb.FileFailure) {
	for _, selected := range selectors {
		if !selected.isMatched {
			path := selected.getProjectPath()
			refusal := view.NewRefusal(errcode.NotFound, failureFormat, path)
			if selected.linkAbove != nil {
				refusal = view.NewRefusal(errcode.NotFound, "%q passes through the symbolic link %q: name its path without "+
					"links, or pin a saved version with --snapshot", path, selected.linkAbove)
			} else if selected.replacedPath != nil {
				refusal = view.NewRefusal(errcode.NotFound, "%q %s", selected.replacedPath, replacedVersionReason)
			}
			failures = append(failures, &pb.FileFailure{Path: path, Failure: refusal})
		} else if selected.parent == nil {
			fileCount += selected.fileCount
		}
	}
	return fileCount, failures
}
