package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// selector is one file or subtree of a request, and what it has matched.
type selector struct {
	collectionName string
	path           []byte
	// parent is the nearest other selector that covers this one.
	parent *selector

	isMatched bool
	// isDurable is set if the selector matches durable versions instead of current ones.
	isDurable bool
	// fileCount omits directories.
	fileCount uint64
}

func (s *selector) getProjectPath() []byte { return names.JoinProjectPath(s.collectionName, s.path) }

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
			failures = append(failures, &pb.FileFailure{Path: path, Failure: newRefusal(errcode.NotFound, failureFormat, path)})
		} else if selected.parent == nil || selected.parent.isDurable != selected.isDurable {
			fileCount += selected.fileCount
		}
	}
	return fileCount, failures
}
