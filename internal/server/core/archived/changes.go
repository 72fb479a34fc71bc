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

// maxReplacedPathCount bounds one log entry.
const maxReplacedPathCount = 128

// ListArchivedChanges returns pb.IndexChanges.archived_change_indexes for batch, in the order of index.PackChanges. They include
// the paths that an undo can archive again.
func ListArchivedChanges(durability kv.Reader, batch *pb.ChangeBatch) (changeIndexes []uint32, _ error) {
	state, err := contentstate.GetSnapshotState(durability, batch.CollectionId)
	if err != nil {
		return nil, err
	}
	records, err := contentstate.NewArchiveCursor(durability, batch.CollectionId)
	if err != nil {
		return nil, err
	}
	if _, hasRecord := records.Seek(nil); !hasRecord && state.GetLastArchiveIndex() == 0 {
		return nil, records.Close()
	}
	copies, err := contentstate.NewCopyCursor(durability, batch.CollectionId)
	if err != nil {
		return nil, errors.Join(err, records.Close())
	}
	for i := 0; err == nil && i < len(batch.DeletedPaths)+len(batch.Files); i++ {
		var path []byte
		if i < len(batch.DeletedPaths) {
			path = batch.DeletedPaths[i]
		} else {
			path = batch.Files[i-len(batch.DeletedPaths)].Path
		}
		var leaf contentstate.ArchiveRecord
		leaf, _, err = records.FindRecords(path)
		isArchived := leaf != nil
		if !isArchived && err == nil {
			isArchived, err = hasReleasedArchive(copies, path)
		}
		if isArchived {
			changeIndexes = append(changeIndexes, uint32(i))
		}
	}
	return changeIndexes, errors.Join(err, copies.Close(), records.Close())
}

// hasReleasedArchive reports whether an unprotect has ended the archive of a copy at path.
func hasReleasedArchive(copies *contentstate.CopyCursor, path []byte) (bool, error) {
	for found := copies.Seek(path); found; found = copies.Next() {
		if copyPath, _ := copies.GetVersion(); !bytes.Equal(copyPath, path) {
			break
		}
		if durableCopy, err := copies.GetCopy(); err != nil || len(durableCopy.ReleasedArchiveRecord) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// ListReplacedPaths returns paths from start on whose entry differs from their last archived version, and that have no last
// hash. nextStart is nil after the last of them.
func ListReplacedPaths(shard, durability kv.Reader, collectionID uint64, start []byte) (paths [][]byte, nextStart []byte, err error) {
	records, err := contentstate.NewArchiveCursor(durability, collectionID)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	r, err := newResolver(shard, records, &pb.Collection{Id: collectionID})
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	for path, found := records.Seek(start); found; path, found = records.Seek(names.AppendSuccessor(nil, path)) {
		if path = bytes.Clone(path); len(paths) == maxReplacedPathCount {
			return paths, path, nil
		}
		if isReplaced, err := r.hasUnrecordedReplacement(path); err != nil {
			return nil, nil, err
		} else if isReplaced {
			paths = append(paths, path)
		}
	}
	return paths, nil, nil
}

func (r *resolver) hasUnrecordedReplacement(path []byte) (bool, error) {
	hash, err := r.entries.FindHashAmongDeleted(path)
	if hash == nil || err != nil {
		return false, err
	}
	leaf, _, err := r.records.FindRecords(path)
	if leaf == nil || err != nil {
		return false, err
	}
	var file pb.FileVersion
	if err := index.DecodeVersion(leaf.GetPackedVersion(), &file); err != nil || bytes.Equal(file.Hash, hash) {
		return false, err
	}
	lastHash, err := r.lastHashes.FindHash(path)
	return lastHash == nil, err
}
