package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

const (
	// maxPagePathCount and maxPageBytes bound a page, and so the memory of a listing and the time
	// for which it holds iterators.
	maxPagePathCount = 1024
	maxPageBytes     = 1 << 20
	// Estimates of encoded sizes, for maxPageBytes.
	entryOverheadBytes = 128
	locationBytes      = 24
	stripeBytes        = 2048
)

// query selects entries of a name.
type query struct {
	// path is a file or a subtree.
	path []byte
	// startAfter is the last path of the previous page. A trailing slash also skips its subtree.
	startAfter []byte
	recursive  bool
	// includeVersions adds a collection's durable copies of changed and deleted files.
	includeVersions bool
	includeExtents  bool
	// includeParents adds the entries of type PARENT_DIRECTORY to a recursive query.
	includeParents bool
	// keepsEmptiedParents leaves that type to a snapshot's parent directories that have no entry beneath them.
	keepsEmptiedParents bool
	// isForProtect is pb.ListRequest.is_for_protect.
	isForProtect bool
	// atNanos and snapshotID are those of pb.ResolveFetchRequest. A page needs snapshotID if either is set.
	atNanos    int64
	snapshotID *uint64
	// selectedPaths is pb.ResolveFetchRequest.selected_paths.
	selectedPaths [][]byte
	// maxPathCount is maxPagePathCount if it is 0.
	maxPathCount int
	// version is that of the earlier pages, and nil before the first.
	version *pb.ListingVersion
}

// page is a run of a query's results. The versions of one path are never split between pages.
type page struct {
	entries []*pb.Entry
	// resumeAfter is the startAfter of the next page.
	resumeAfter []byte
	// isFull is false for the last page.
	isFull bool

	pathCount, estimatedBytes int
}

func newDirectoryEntry(path []byte) *pb.Entry {
	return &pb.Entry{Path: path, File: &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}}
}

// getStart returns the least path in collection that comes after startAfter in the name, or false
// if every path comes before it.
func getStart(resolved *resolution, collection *pb.Collection, startAfter []byte) ([]byte, bool) {
	if len(startAfter) == 0 {
		return nil, true
	}
	start := names.AppendSuccessor(nil, startAfter)
	if directory, isDirectory := bytes.CutSuffix(startAfter, []byte{'/'}); isDirectory {
		start = names.AppendSubtreeEnd(nil, directory)
	}
	if resolved.Project == nil {
		return start, true
	}
	prefix := []byte(collection.Name + "/")
	if rest, isInside := bytes.CutPrefix(start, prefix); isInside {
		return rest, true
	}
	return nil, bytes.Compare(start, prefix) < 0
}

// findChildDirectory returns the child of directory that has path beneath it, with a trailing
// slash, or nil if path is directory itself or a child of it.
func findChildDirectory(directory, path []byte) []byte {
	childOffset := 0
	if len(directory) > 0 {
		childOffset = min(len(directory)+1, len(path))
	}
	if childSize := bytes.IndexByte(path[childOffset:], '/'); childSize >= 0 {
		return bytes.Clone(path[:childOffset+childSize+1])
	}
	return nil
}

// readPage reads the local replica, which must hold the items of resolved.
func (s *server) readPage(resolved *resolution, query *query) (*page, error) {
	result := &page{resumeAfter: query.startAfter}
	for _, collection := range resolved.selectCollections(query.path) {
		if _, hasPaths := getStart(resolved, collection, result.resumeAfter); !hasPaths {
			continue
		}
		join, err := s.openJoin(resolved, collection, query)
		if err != nil {
			return nil, err
		}
		if query.includeParents && len(query.startAfter) == 0 {
			err = result.appendAncestors(resolved, collection, join)
		}
		for again := true; again && err == nil && !result.isFull; {
			again, err = result.appendRun(resolved, collection, join)
		}
		if err = errors.Join(err, join.Close()); err != nil || result.isFull {
			return result, err
		}
	}
	return result, nil
}

// appendRun appends entries until the collection ends or the page is full. In a listing that is
// not recursive, it returns true after a directory, whose subtree the next run skips.
func (p *page) appendRun(resolved *resolution, collection *pb.Collection, join *joinCursor) (again bool, err error) {
	start, hasPaths := getStart(resolved, collection, p.resumeAfter)
	if !hasPaths {
		return false, nil
	}
	query := join.query
	cursor, err := query.filterCursor(resolved, collection, join)
	if err != nil {
		return false, err
	}
	for path := range names.WalkSubtree(cursor, resolved.toCollectionPath(query.path), start) {
		if !query.recursive {
			if directory := findChildDirectory(query.path, resolved.toNamePath(collection, path)); directory != nil {
				entry, err := join.describeDirectory(resolved, directory[:len(directory)-1])
				if err != nil {
					return false, err
				}
				p.entries = append(p.entries, entry)
				p.finishPath(query, directory, p.entries[len(p.entries)-1:])
				return true, nil
			}
		}
		previousCount := len(p.entries)
		if p.entries, err = join.appendEntries(p.entries); err != nil {
			return false, err
		}
		added := p.entries[previousCount:]
		if len(added) > 0 {
			path = added[0].File.Path
		} else {
			path = bytes.Clone(path)
		}
		isRoot := len(path) == 0
		path = resolved.toNamePath(collection, path)
		for _, entry := range added {
			entry.Path = path
			resolved.markIfWithdrawn(entry)
		}
		if isRoot {
			continue // No startAfter stands for the position after a root.
		}
		p.finishPath(query, path, added)
		if p.isFull {
			break
		}
	}
	return false, nil
}

// filterCursor restricts cursor, which is over collection, to q.selectedPaths.
func (q *query) filterCursor(resolved *resolution, collection *pb.Collection, cursor names.PathCursor) (names.PathCursor, error) {
	if len(q.selectedPaths) == 0 {
		return cursor, nil
	}
	root := resolved.toNamePath(collection, nil)
	var paths [][]byte
	for _, path := range q.selectedPaths {
		if len(path) == 0 || names.IsWithin(path, root) {
			paths = append(paths, resolved.toCollectionPath(path))
		}
	}
	selection, err := names.NewSelection(resolved.toCollectionPath(q.path), paths)
	if err != nil {
		return nil, err
	}
	return selection.FilterCursor(cursor), nil
}

func (p *page) finishPath(query *query, resumeAfter []byte, added []*pb.Entry) {
	for _, entry := range added {
		p.estimatedBytes += 2*len(entry.Path) + entryOverheadBytes + len(entry.Extents)*locationBytes
	}
	p.resumeAfter = resumeAfter
	p.pathCount++
	p.isFull = p.pathCount == query.maxPathCount || p.pathCount == maxPagePathCount || p.estimatedBytes >= maxPageBytes
}

// pinVersion sets q.version at the first page, and later returns an error unless resolved has it.
func (q *query) pinVersion(resolved *resolution) error {
	actual := &pb.ListingVersion{ProjectId: resolved.Project.GetId(), ItemVersion: resolved.Project.GetItemVersion()}
	switch expected := q.version; {
	case expected == nil:
		q.version = actual
	case actual.ProjectId == expected.ProjectId && actual.ItemVersion < expected.ItemVersion:
		return errcode.New(errcode.Unavailable, "the replica has version %d of project %q, expected %d",
			actual.ItemVersion, resolved.Name, expected.ItemVersion)
	case actual.ProjectId != expected.ProjectId || actual.ItemVersion != expected.ItemVersion:
		return errcode.New(errcode.Corrupt, "project %q changed from version %d to %d while it was read",
			resolved.Name, expected.ItemVersion, actual.ItemVersion)
	}
	return nil
}

// scanPages visits the non-empty pages of query, and keeps query.startAfter current. It resolves
// name for each page, so a revocation or another project version ends a listing, and a slow reader
// pins no storage.
func (r *request) scanPages(ctx context.Context, name string, consistency *pb.Consistency, query *query,
	visit func(resolved *resolution, groups []raftgroup.ID, result *page) error,
) error {
	if size := len(query.startAfter); size > 2*names.MaxPathSize || bytes.IndexByte(query.startAfter, 0) >= 0 {
		return errcode.New(errcode.Invalid, "start_after %.80q is not a path", query.startAfter)
	}
	isMatched := len(query.startAfter) > 0
	for {
		resolved, groups, err := r.prepareRead(ctx, name, query.path, consistency)
		if err != nil {
			return err
		}
		if resolved.Project != nil && query.selectsSnapshot() {
			return r.newProjectTimeError(resolved.Project)
		}
		if err := query.pinVersion(resolved); err != nil {
			return err
		}
		if err := r.pinSnapshot(resolved, query); err != nil {
			return err
		}
		result, err := r.readPage(resolved, query)
		if err != nil {
			return err
		}
		isMatched = isMatched || result.hasMatch()
		if len(result.entries) > 0 && (isMatched || result.isFull) {
			if err := visit(resolved, groups, result); err != nil {
				return err
			}
		}
		query.startAfter = result.resumeAfter
		switch {
		case !result.isFull && isMatched:
			return nil
		case !result.isFull:
			if err := r.explainAbsence(resolved, query); err != nil {
				return err
			}
			return visit(resolved, groups, result)
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

// explainAbsence returns the error for a query without results, or nil for a name that is empty.
func (r *request) explainAbsence(resolved *resolution, absent *query) error {
	if err := r.checkStaleness(); err != nil {
		return err
	}
	if len(absent.selectedPaths) > 0 {
		return nil
	}
	target := resolved.Name + ":" + string(absent.path)
	problem := "is no longer published"
	if id := absent.snapshotID; id != nil && *id == 0 {
		problem = "had not been protected at the requested time"
	} else if id != nil && len(absent.path) == 0 {
		return nil
	} else if id != nil {
		problem = fmt.Sprintf("is not in snapshot %d", *id)
	}
	// A fetch of a collection whose files are all gone must not succeed with no files.
	if resolved.Project == nil && (len(absent.path) > 0 || absent.includeExtents || absent.snapshotID != nil) {
		advice, err := r.describeLastCopy(resolved, absent.path)
		switch {
		case err != nil:
			return err
		case advice != "" && len(absent.path) == 0 && absent.snapshotID == nil:
			return r.explainEmptyCollection(resolved)
		case advice != "":
			return errcode.New(errcode.NotFound, "%q %s; %s", target, problem, advice)
		case absent.snapshotID != nil:
			return errcode.New(errcode.NotFound, "%q %s", target, problem)
		}
	}
	if len(absent.path) > 0 {
		return errcode.New(errcode.NotFound, "%q does not exist", target)
	}
	return nil
}

// explainEmptyCollection returns nil if the collection has no durable copy either.
func (r *request) explainEmptyCollection(resolved *resolution) error {
	versions, err := r.readPage(resolved, &query{recursive: true, includeVersions: true, maxPathCount: 1})
	if err != nil || len(versions.entries) == 0 {
		return err
	}
	return errcode.New(errcode.NotFound, "%q is no longer published, but has durable copies: see snapshot list and "+
		"ls --versions, and restore them with fetch --snapshot or fetch --at", resolved.Name+":")
}
