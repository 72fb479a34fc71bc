package archived

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// resolver decides which archive records the tree shows. It looks above and beneath a path, so it has its own cursor of
// the index. It moves its caller's cursor of the records.
type resolver struct {
	collectionID uint64
	entries      *index.EntryCursor
	lastHashes   *index.LastHashCursor
	records      *contentstate.ArchiveCursor
	exclusions   []names.Exclusion
	// includesReplaced is set by Cursor.IncludeReplaced.
	includesReplaced bool
	// openDirectory is the last result of isDirectoryOpen that was true. So are its ancestors.
	openDirectory []byte
	// closedPrefix is the child prefix of the last directory that isDirectoryOpen found closed, or nil.
	closedPrefix []byte
}

func newResolver(shard kv.Reader, records *contentstate.ArchiveCursor, collection *pb.Collection) (_ *resolver, err error) {
	r := &resolver{collectionID: collection.Id, records: records}
	for _, text := range collection.Excludes {
		exclusion, err := names.ParseExclusion(string(collection.Root), text)
		if err != nil {
			return nil, err
		}
		r.exclusions = append(r.exclusions, exclusion)
	}
	if r.entries, err = index.NewEntryCursor(shard, collection.Id); err != nil {
		return nil, err
	}
	if r.lastHashes, err = index.NewLastHashCursor(shard, collection.Id); err != nil {
		return nil, errors.Join(err, r.entries.Close())
	}
	return r, nil
}

func (r *resolver) Close() error { return errors.Join(r.entries.Close(), r.lastHashes.Close()) }

func getParentPath(path []byte) []byte { return path[:max(bytes.LastIndexByte(path, '/'), 0)] }

// getChildPrefix returns the prefix of the paths beneath directory.
func getChildPrefix(directory []byte) []byte {
	if len(directory) == 0 {
		return nil
	}
	return append(bytes.Clone(directory), '/')
}

func hasPathBeneath(cursor names.PathCursor, directory []byte) bool {
	prefix := getChildPrefix(directory)
	path, found := cursor.Seek(prefix)
	return found && bytes.HasPrefix(path, prefix)
}

// hasEntryBeneath is hasPathBeneath for the index, in which the deleted originals may follow directory.
func (r *resolver) hasEntryBeneath(directory []byte) bool {
	prefix := getChildPrefix(directory)
	if len(prefix) == 0 {
		return hasPathBeneath(r.entries, directory)
	}
	path, found := r.entries.SeekBefore(prefix, names.AppendSubtreeEnd(nil, directory))
	return found && bytes.HasPrefix(path, prefix)
}

func (r *resolver) decodeVersion(path, packed []byte) (*pb.FileVersion, error) {
	file := &pb.FileVersion{CollectionId: r.collectionID, Path: path}
	return file, index.DecodeVersion(packed, file)
}

func (r *resolver) isExcluded(path []byte, isDirectory bool) bool {
	for _, exclusion := range r.exclusions {
		if exclusion.MatchesEntry(string(path), isDirectory) {
			return true
		}
	}
	return false
}

// findArchivedLeaf returns the archived version that stands for path, or nil. It has none while a later directory is
// archived there. A file or link stands for its path only if the index has had no other version after it, so a replaced
// version becomes current again only if its owner puts it back. With includesReplaced, it stands for a path that nothing else uses.
func (r *resolver) findArchivedLeaf(path []byte) (*pb.FileVersion, error) {
	leaf, parent, err := r.records.FindRecords(path)
	if err != nil || leaf == nil {
		return nil, err
	}
	if parent.GetSnapshotID() > leaf.GetSnapshotID() {
		if isDirectory, err := r.records.HasLeafBeneath(path); isDirectory || err != nil {
			return nil, err
		}
	}
	file, err := r.decodeVersion(path, leaf.GetPackedVersion())
	if err != nil || file.Type.IsDirectory() {
		return file, err
	}
	lastHash, err := r.lastHashes.FindHash(path)
	if err != nil || lastHash == nil || bytes.Equal(lastHash, file.Hash) {
		return file, err
	}
	switch leaf, err = r.records.FindVersionRecord(path, lastHash); {
	case err != nil || leaf == nil && !r.includesReplaced:
		return nil, err
	case leaf != nil:
		return r.decodeVersion(path, leaf.GetPackedVersion())
	}
	if isDirectory, err := r.records.HasLeafBeneath(path); isDirectory || err != nil {
		return nil, err
	}
	return file, nil
}

// isReplaced reports whether file, a result of findArchivedLeaf, is one only because of includesReplaced.
func (r *resolver) isReplaced(file *pb.FileVersion) (bool, error) {
	if !r.includesReplaced || file.Type.IsDirectory() {
		return false, nil
	}
	lastHash, err := r.lastHashes.FindHash(file.Path)
	return lastHash != nil && !bytes.Equal(lastHash, file.Hash), err
}

// isDirectoryOpen reports whether the tree can have entries in directory: neither it nor an ancestor is excluded,
// a file or a link.
func (r *resolver) isDirectoryOpen(directory []byte) (bool, error) {
	if r.isInClosedDirectory(directory) {
		return false, nil
	}
	isOpen := true
	for ancestor := range names.WalkAncestors(directory) {
		if names.IsWithin(r.openDirectory, ancestor) {
			break
		}
		var file *pb.FileVersion
		hash, err := r.entries.FindHashAmongDeleted(ancestor)
		if hash != nil {
			file, err = r.entries.GetFile()
		} else if err == nil {
			file, err = r.findArchivedLeaf(ancestor)
		}
		isFile := file != nil && !file.Type.IsDirectory()
		if err != nil {
			return false, err
		}
		// The walk continues to the outermost closed directory, whose whole subtree seekRecord skips.
		if isFile && (hash != nil || !r.hasEntryBeneath(ancestor)) || r.isExcluded(ancestor, true) {
			isOpen, r.closedPrefix = false, getChildPrefix(ancestor)
		}
	}
	if isOpen {
		r.openDirectory = append(r.openDirectory[:0], directory...)
	}
	return isOpen, nil
}

// isInClosedDirectory reports whether path is known to be beneath a directory that is not open.
func (r *resolver) isInClosedDirectory(path []byte) bool {
	return r.closedPrefix != nil && bytes.HasPrefix(path, r.closedPrefix)
}

// seekRecord is Seek of the records, but skips those that are known to be in a closed directory.
func (r *resolver) seekRecord(target []byte) ([]byte, bool) {
	if !r.isInClosedDirectory(target) {
		if path, found := r.records.Seek(target); !found || !r.isInClosedDirectory(path) {
			return path, found
		}
	}
	return r.records.Seek(kv.GetPrefixEnd(r.closedPrefix))
}

// findVisibleLeaf is findArchivedLeaf, but returns nil if the index conflicts with it, or an exclusion hides it.
func (r *resolver) findVisibleLeaf(path []byte) (*pb.FileVersion, error) {
	if r.isInClosedDirectory(path) {
		return nil, nil
	}
	file, err := r.findArchivedLeaf(path)
	if file == nil || err != nil || r.isExcluded(path, file.Type.IsDirectory()) {
		return nil, err
	}
	if hash, err := r.entries.FindHashAmongDeleted(path); hash != nil || err != nil || r.hasEntryBeneath(path) {
		return nil, err
	}
	if isOpen, err := r.isDirectoryOpen(getParentPath(path)); !isOpen {
		return nil, err
	}
	return file, nil
}

// hasVisibleLeafBeneath reports whether the tree shows an archived version beneath directory.
func (r *resolver) hasVisibleLeafBeneath(directory []byte) (bool, error) {
	if !hasPathBeneath(r.records, directory) {
		return false, nil
	}
	if isOpen, err := r.isDirectoryOpen(directory); !isOpen {
		return false, err
	}
	prefix := getChildPrefix(directory)
	for path, found := r.records.Seek(prefix); found && bytes.HasPrefix(path, prefix); {
		path = bytes.Clone(path)
		if file, err := r.findVisibleLeaf(path); file != nil || err != nil {
			return err == nil, err
		}
		path, found = r.seekRecord(names.AppendSuccessor(nil, path))
	}
	return false, nil
}

// resolvePath returns the entry of a path that the index lacks, or nil. The result refers to path.
func (r *resolver) resolvePath(path []byte) (*pb.FileVersion, error) {
	file, err := r.findVisibleLeaf(path)
	if err != nil || file != nil && !file.Type.IsDirectory() {
		return file, err
	}
	if hasLeaf, err := r.hasVisibleLeafBeneath(path); !hasLeaf || err != nil {
		return file, err
	}
	if file == nil {
		_, parent, err := r.records.FindRecords(path)
		if parent == nil || err != nil {
			return nil, err
		}
		return r.decodeVersion(path, parent.GetPackedVersion())
	}
	file.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
	return file, nil
}

// convertEmptyDirectory returns nil unless packed, the index's entry of path, is an empty directory with archived
// versions beneath it. It then returns that entry as a parent directory.
func (r *resolver) convertEmptyDirectory(path, packed []byte) (*pb.FileVersion, error) {
	var indexed pb.FileVersion
	if err := index.DecodeVersion(packed, &indexed); err != nil || indexed.Type != pb.EntryType_ENTRY_TYPE_DIRECTORY {
		return nil, err
	}
	if hasLeaf, err := r.hasVisibleLeafBeneath(path); !hasLeaf {
		return nil, err
	}
	file, err := r.decodeVersion(bytes.Clone(path), bytes.Clone(packed))
	file.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
	return file, err
}
