package archives

import (
	"bytes"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// maxPagePathBytes bounds the log entry and the reply of one page.
const maxPagePathBytes = 1 << 19

// pageReader reads one state of a request's snapshot and of the collection's current tree.
type pageReader struct {
	local.Snapshot
	request    *pb.ArchiveRequest
	ranges     pathRanges
	collection *pb.Collection
	shard      *consensus.View
	current    *archived.Cursor
	// paths finds the paths of a page, and entries looks them up.
	paths, entries *contentstate.TreeReader
	stageID        uint64
}

func (s *Service) openPageReader(collection *pb.Collection, request *pb.ArchiveRequest, ranges pathRanges) (_ *pageReader, err error) {
	r := &pageReader{request: request, ranges: ranges, collection: collection}
	if r.Snapshot, err = s.replica.OpenSnapshot(); err != nil {
		return nil, err
	}
	r.shard = s.replica.OpenView(raftgroup.GetIndexID(collection.Shard))
	snapshot, err := contentstate.GetSnapshot(r.View, collection.Id, request.SnapshotId)
	if r.stageID = snapshot.GetStageId(); snapshot == nil && err == nil {
		err = errcode.New(errcode.Conflict, "snapshot %d has been pruned and deleted during the archive", request.SnapshotId)
	}
	if err == nil {
		err = r.checkIncarnation()
	}
	if err == nil {
		r.current, err = archived.NewCursor(r.shard, r.View, collection)
	}
	if err == nil {
		r.paths, err = contentstate.NewTreeReader(r.View, collection.Id)
	}
	if err == nil {
		r.entries, err = contentstate.NewTreeReader(r.View, collection.Id)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// checkIncarnation fails once an unpublish has emptied the index, which would end a step early.
func (r *pageReader) checkIncarnation() error {
	incarnation, err := index.GetIncarnation(r.shard, r.collection)
	if err == nil && incarnation > r.collection.Incarnation {
		return errcode.New(errcode.NotFound, "collection %q has been unpublished during the archive", r.collection.Name)
	}
	return err
}

// Close returns the error, if any, that ended an iteration. A second call does nothing.
func (r *pageReader) Close() (err error) {
	if r.current != nil {
		err = r.current.Close()
	}
	for _, tree := range []*contentstate.TreeReader{r.paths, r.entries} {
		if tree != nil {
			err = errors.Join(err, tree.Close())
		}
	}
	r.current, r.paths, r.entries = nil, nil, nil
	r.shard.Close()
	r.Snapshot.Close()
	return err
}

// Seek implements names.PathCursor for the paths that any snapshot has.
func (r *pageReader) Seek(target []byte) ([]byte, bool) { return r.paths.SeekPath(target, false) }

// walkPage visits the next paths of cursor within the request's, and returns the start of the next page, or nil. visit
// may keep its path, and reports whether it has used it.
func (r *pageReader) walkPage(cursor names.PathCursor, start []byte, visit func(path []byte) (bool, error)) ([]byte, error) {
	var visitedCount, usedCount, pathBytes int
	for path := range r.ranges.walkPaths(cursor, start) {
		path = bytes.Clone(path)
		if visitedCount == local.MaxPagePathCount || usedCount == contentstate.MaxCopyBatchSize || pathBytes >= maxPagePathBytes {
			return path, nil
		}
		isUsed, err := visit(path)
		if err != nil {
			return nil, err
		}
		if visitedCount++; isUsed {
			usedCount, pathBytes = usedCount+1, pathBytes+len(path)
		}
	}
	return nil, nil
}

// findEntry returns the snapshot's entry of path, or nil. An unstable one counts as missing, since it replaces no original.
func (r *pageReader) findEntry(path []byte) (_ *pb.FileVersion, isMissing bool, _ error) {
	entry, _, err := r.entries.FindEntry(path, r.stageID)
	if err != nil || entry.IsDeletion() {
		return nil, false, err
	}
	file := &pb.FileVersion{CollectionId: r.collection.Id, Path: path}
	_, err = slices.Clone(entry).Decode(file)
	return file, entry.IsMissing() || entry.IsUnstable(), err
}

// isOldEnough is true for each target of a selected link.
func (r *pageReader) isOldEnough(file *pb.FileVersion) bool {
	return r.request.ModifiedBeforeNs == nil || len(r.request.LinkTargets) > 0 || file.MtimeNs < *r.request.ModifiedBeforeNs
}

// listSelectedFiles returns one page of the snapshot's selected entries that the index still has, and adds those that cannot
// be archived to progress. So it leaves out what was deleted or replaced since the snapshot, and what an earlier archive
// holds without an original. Of the parent directories it returns those whose entries are all such.
func (r *pageReader) listSelectedFiles(start []byte, progress *pb.ArchiveProgress) (files []*pb.FileVersion, err error) {
	progress.ResumeAt, err = r.walkPage(r, start, func(path []byte) (bool, error) {
		file, isMissing, err := r.findEntry(path)
		if file == nil || err != nil {
			return false, err
		}
		// The mtime of a directory says nothing about the files that it lacks.
		if isMissing && (file.Type.IsDirectory() || r.isOldEnough(file)) {
			addFailure(progress, path, errcode.Corrupt, "it could not be saved")
			return true, nil
		}
		if !r.isOldEnough(file) {
			return false, nil
		}
		if hash, err := r.current.FindHash(path); err != nil || r.current.IsArchiveOnly() || !bytes.Equal(hash, file.Hash) {
			return false, err
		}
		if isParent(file) && r.current.IsIndexed() && r.current.IsParent() {
			return false, nil // listAncestors finds it.
		}
		if !file.Type.IsDirectory() {
			if hidesArchive, err := r.current.HasLeafBeneath(path); hidesArchive || err != nil {
				addFailure(progress, path, errcode.Conflict, "it would hide the archived files beneath its path even after its deletion; "+
					"rename it, or release those with unprotect --archived")
				return true, err
			}
		}
		files = append(files, file)
		return true, nil
	})
	return files, err
}

func isParent(file *pb.FileVersion) bool {
	return file.Type == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
}
