package catalog

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// An entry of type PARENT_DIRECTORY only carries a directory's mode and mtime. A query without
// includeParents has the results that it would have if those entries were absent.

// versionCursor reads a collection's entries or a project's items.
type versionCursor interface {
	names.PathCursor
	IsParent() bool
	GetFile() (*pb.FileVersion, error)
}

func isParent(file *pb.FileVersion) bool {
	return file.GetType() == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
}

// getVersionCursor returns nil for the index of an unpublished collection.
func (j *joinCursor) getVersionCursor() versionCursor {
	switch {
	case j.items != nil:
		return j.items
	case j.snapshot != nil:
		return j.snapshot
	case j.entries != nil:
		return j.entries
	}
	return nil
}

// seekVersion skips the parent directories unless the query includes them.
func (j *joinCursor) seekVersion(target []byte) ([]byte, bool) {
	cursor := j.getVersionCursor()
	if cursor == nil {
		return nil, false
	}
	path, found := cursor.Seek(target)
	for found && !j.query.includeParents && cursor.IsParent() {
		path, found = cursor.Seek(names.AppendSuccessor(nil, path))
	}
	return path, found
}

// findParent returns the parent directory at a path of the collection, or nil. It moves the cursor.
func (j *joinCursor) findParent(path []byte) (*pb.FileVersion, error) {
	if cursor := j.getVersionCursor(); cursor != nil {
		if actual, found := cursor.Seek(path); !found || !bytes.Equal(actual, path) {
			return nil, nil
		}
		if cursor.IsParent() {
			return cursor.GetFile()
		}
		// A later protect may have saved entries beneath a directory that is missing as a whole.
		if c := j.snapshot; c != nil && c.isMissing && c.file.Type.IsDirectory() {
			parent := proto.CloneOf(c.file)
			parent.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
			return parent, nil
		}
	}
	return nil, nil
}

// describeDirectory returns the entry of a directory that groups other entries. path is within the name.
func (j *joinCursor) describeDirectory(resolved *resolution, path []byte) (*pb.Entry, error) {
	parent, err := j.findParent(resolved.toCollectionPath(path))
	entry := newDirectoryEntry(path)
	entry.File.Mode, entry.File.MtimeNs = parent.GetMode(), parent.GetMtimeNs()
	return entry, err
}

// statDirectory is describeDirectory without an open cursor.
func (s *server) statDirectory(resolved *resolution, path []byte) (*pb.Entry, error) {
	if resolved.Project != nil && len(path) == 0 {
		return newDirectoryEntry(nil), nil
	}
	join, err := s.openJoin(resolved, resolved.selectCollections(path)[0], &query{path: path})
	if err != nil {
		return nil, err
	}
	entry, err := join.describeDirectory(resolved, path)
	return entry, errors.Join(err, join.Close())
}

// appendAncestors appends the parent directories above the query's path, from the collection's root down.
func (p *page) appendAncestors(resolved *resolution, collection *pb.Collection, join *joinCursor) error {
	ancestors := slices.Collect(names.WalkAncestors(resolved.toCollectionPath(join.query.path)))[1:]
	for _, path := range slices.Backward(ancestors) {
		parent, err := join.findParent(path)
		if err != nil {
			return err
		}
		if parent != nil {
			p.entries = append(p.entries, &pb.Entry{Path: resolved.toNamePath(collection, path), File: parent})
		}
	}
	return nil
}

// hasMatch reports whether p has an entry other than a parent directory.
func (p *page) hasMatch() bool {
	return slices.ContainsFunc(p.entries, func(entry *pb.Entry) bool { return !isParent(entry.File) })
}
