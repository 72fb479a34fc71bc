package linktargets

import (
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/index"
)

// versionFinder returns the version that a tree has at path, or nil. A path with entries beneath it is a directory.
type versionFinder func(path []byte) (*pb.FileVersion, error)

// NewVersionFinder reads the index, a project version or a snapshot. The cursor's Close reports a failed read.
func NewVersionFinder(cursor view.VersionCursor) versionFinder {
	return func(path []byte) (*pb.FileVersion, error) {
		for first := range names.WalkSubtree(cursor, path, nil) {
			if len(first) > len(path) {
				return &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}, nil
			}
			return cursor.GetFile()
		}
		return nil, nil
	}
}

// PresumeDirectories returns the tree of items, with a directory wherever that has no item.
func PresumeDirectories(items *index.ItemCursor) versionFinder {
	return func(path []byte) (*pb.FileVersion, error) {
		if file, err := view.FindItem(items, path); file != nil || err != nil {
			return file, err
		}
		return &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}, nil
	}
}

// Subtrees is a set of paths, each with everything beneath it.
type Subtrees map[string]bool

// FindRoot returns the outermost member that path is within.
func (s Subtrees) FindRoot(path []byte) (root []byte, found bool) {
	for ancestor := range names.WalkAncestors(path) {
		if s[string(ancestor)] {
			root, found = ancestor, true
		}
	}
	return root, found
}
