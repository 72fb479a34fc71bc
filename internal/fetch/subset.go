package fetch

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/destination"
)

// maxSelectionSize bounds the bytes of the paths that a request carries. With a longer list, the
// core lists the whole query.
const maxSelectionSize = 1 << 20

// Subset selects some entries of a query. A nil field selects all.
type Subset struct {
	Selection *names.Selection
	// MatchesPath selects files and symbolic links.
	MatchesPath func(path string) bool
}

func (s Subset) isFiltered() bool { return s.Selection != nil || s.MatchesPath != nil }

// getRequestPaths returns pb.ResolveFetchRequest.selected_paths.
func (s Subset) getRequestPaths() [][]byte {
	if s.Selection == nil {
		return nil
	}
	size := 0
	for _, path := range s.Selection.Paths {
		size += len(path) + 4
	}
	if size > maxSelectionSize {
		return nil
	}
	return s.Selection.Paths
}

// SubsetFilter applies a Subset to one listing.
type SubsetFilter struct {
	Subset
	// isFound has an element for each path of the selection.
	isFound  []bool
	hasMatch bool
	// directories holds the directories that are not selected, but may have selected entries.
	directories []*pb.Entry
}

// NewFilter starts a listing.
func (s Subset) NewFilter() *SubsetFilter {
	filter := &SubsetFilter{Subset: s}
	if s.Selection != nil {
		filter.isFound = make([]bool, len(s.Selection.Paths))
	}
	return filter
}

// ListedPath is what a SubsetFilter needs of an entry.
type ListedPath struct {
	Path                   []byte
	IsDirectory, IsMissing bool
	// HasAttributes is false if the entry has neither a mode nor an mtime, because its scan failed.
	HasAttributes bool
}

// SelectPath reports whether the subset has the listed entry. Every pattern selects a missing entry that may be
// a directory, since files beneath it may match.
func (f *SubsetFilter) SelectPath(listed ListedPath) bool {
	path := listed.Path
	if f.Selection != nil {
		indexes := f.Selection.FindIndexes(path)
		for _, i := range indexes {
			f.isFound[i] = true
		}
		if len(indexes) == 0 {
			return false
		}
	}
	isSelected := f.MatchesPath == nil || listed.IsMissing && (listed.IsDirectory || !listed.HasAttributes) ||
		!listed.IsDirectory && f.MatchesPath(string(path))
	f.hasMatch = f.hasMatch || isSelected
	return isSelected
}

// selectEntries returns the selected entries of a page, each after those of its ancestors.
func (f *SubsetFilter) selectEntries(entries []*pb.Entry) (selected []*pb.Entry) {
	if !f.isFiltered() {
		return entries
	}
	for _, entry := range entries {
		path, isDirectory := entry.GetPath(), destination.IsDirectory(entry.GetFile())
		f.directories = slices.DeleteFunc(f.directories, func(directory *pb.Entry) bool {
			return len(directory.Path) > 0 && bytes.Compare(path, names.AppendSubtreeEnd(nil, directory.Path)) >= 0
		})
		if !f.SelectPath(ListedPath{
			Path: path, IsDirectory: isDirectory, IsMissing: errcode.Code(entry.GetFailure().GetCode()) == errcode.Corrupt,
			HasAttributes: entry.GetFile().GetMode() != 0 || entry.GetFile().GetMtimeNs() != 0,
		}) {
			if isDirectory {
				f.directories = append(f.directories, entry)
			}
			continue
		}
		f.directories = slices.DeleteFunc(f.directories, func(directory *pb.Entry) bool {
			isAncestor := names.IsWithin(path, directory.Path)
			if isAncestor {
				selected = append(selected, directory)
			}
			return isAncestor
		})
		selected = append(selected, entry)
	}
	return selected
}

// EndListing reports each selected path that the listing lacks. It returns an error if there is none,
// and MatchesPath has selected nothing.
func (f *SubsetFilter) EndListing(reportFailure func(path []byte, err error)) error {
	for i, isFound := range f.isFound {
		if !isFound {
			reportFailure(f.Selection.Paths[i], errcode.New(errcode.NotFound, "the path does not exist"))
		}
	}
	if f.MatchesPath != nil && !f.hasMatch && !slices.Contains(f.isFound, false) {
		return errcode.New(errcode.NotFound, "no file matches the pattern")
	}
	return nil
}
