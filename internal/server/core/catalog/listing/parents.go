package listing

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// getVersionCursor returns nil for the index of an unpublished collection.
func (j *joinCursor) getVersionCursor() view.VersionCursor {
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
	for found && !j.query.IncludeParents && cursor.IsParent() {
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
func (j *joinCursor) describeDirectory(resolved *view.Resolution, path []byte) (*pb.Entry, error) {
	parent, err := j.findParent(resolved.ToCollectionPath(path))
	entry := newDirectoryEntry(path)
	entry.File.Mode, entry.File.MtimeNs = parent.GetMode(), parent.GetMtimeNs()
	return entry, err
}

// statDirectory is describeDirectory without an open cursor.
func statDirectory(core *view.Core, resolved *view.Resolution, path []byte) (*pb.Entry, error) {
	if resolved.Project != nil && len(path) == 0 {
		return newDirectoryEntry(nil), nil
	}
	join, err := openJoin(core, resolved, resolved.SelectCollections(path)[0], &Query{Path: path, isForReader: true})
	if err != nil {
		return nil, err
	}
	entry, err := join.describeDirectory(resolved, path)
	return entry, errors.Join(err, join.Close())
}

// appendAncestors appends the parent directories above the query's path, from the collection's root down.
func (p *Page) appendAncestors(resolved *view.Resolution, collection *pb.Collection, join *joinCursor) error {
	ancestors := slices.Collect(names.WalkAncestors(resolved.ToCollectionPath(join.query.Path)))[1:]
	for _, path := range slices.Backward(ancestors) {
		parent, err := join.findParent(path)
		if err != nil {
			return err
		}
		if parent != nil {
			entry := &pb.Entry{Path: resolved.ToNamePath(collection, path), File: parent}
			if err := join.describeArchivedDirectory(entry, path); err != nil {
				return err
			}
			p.Entries = append(p.Entries, entry)
		}
	}
	return nil
}

// hasMatch reports whether p has an entry other than a parent directory.
func (p *Page) hasMatch() bool {
	return slices.ContainsFunc(p.Entries, func(entry *pb.Entry) bool { return !view.IsParent(entry.File) })
}
