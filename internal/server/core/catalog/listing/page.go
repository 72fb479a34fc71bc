package listing

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

const (
	// maxPagePathCount and MaxPageBytes bound a page, and so the memory of a listing and the time
	// for which it holds iterators.
	maxPagePathCount = 1024
	MaxPageBytes     = 1 << 20
	// Estimates of encoded sizes, for MaxPageBytes.
	entryOverheadBytes = 128
	locationBytes      = 24
	stripeBytes        = 2048
)

// Query selects entries of a name.
type Query struct {
	// unconfirmedPaths is that of pb.FetchPage. hasOpenDeletions is set if a running scan has deleted some of them.
	unconfirmedPaths [][]byte
	hasOpenDeletions bool

	// Path is a file or a subtree.
	Path []byte
	// StartAfter is the last path of the previous page. A trailing slash also skips its subtree.
	StartAfter []byte
	Recursive  bool
	// IncludeVersions adds a collection's durable copies of changed and deleted files.
	IncludeVersions bool
	includeExtents  bool
	// includesCopyState is pb.ResolveFetchRequest.includes_copy_state.
	includesCopyState bool
	// IncludeParents adds the entries of type PARENT_DIRECTORY to a recursive query.
	IncludeParents bool
	// KeepsEmptiedParents leaves that type to a snapshot's parent directories that have no entry beneath them.
	KeepsEmptiedParents bool
	// isForProtect is pb.ListRequest.is_for_protect.
	isForProtect bool
	// AtNanos and SnapshotID are those of pb.ResolveFetchRequest. A page needs SnapshotID if either is set.
	AtNanos    int64
	SnapshotID *uint64
	// isSelectedByTime is set if PinSnapshot has derived SnapshotID from AtNanos.
	isSelectedByTime bool
	// selectedPaths is pb.ResolveFetchRequest.selected_paths.
	selectedPaths [][]byte
	// prefilter and baselineID are those of pb.ListRequest.
	prefilter  *prefilter
	baselineID *uint64
	// skipFileCount is what remains of pb.ListRequest.skip_file_count.
	skipFileCount uint64
	// requiresScannedIndex and omitsFilelessDirectories are those of pb.ListRequest.
	requiresScannedIndex, omitsFilelessDirectories bool
	// isForReader is set if the entries go to the caller, and not into a project.
	isForReader bool
	// MaxPathCount is maxPagePathCount if it is 0.
	MaxPathCount int
	// Version is that of the earlier pages, and nil before the first.
	Version *pb.ListingVersion
}

// Page is a run of a query's results. The versions of one path are never split between pages.
type Page struct {
	Entries []*pb.Entry
	// ResumeAfter is the StartAfter of the next page.
	ResumeAfter []byte
	// IsFull is false for the last page.
	IsFull bool

	pathCount, omittedCount, estimatedBytes int
	// mayMissRenames is that of pb.FetchPage.
	mayMissRenames bool
	// replacedFingerprints is that of pb.FetchPage, for the paths up to ResumeAfter.
	replacedFingerprints []uint64
}

func newDirectoryEntry(path []byte) *pb.Entry {
	return &pb.Entry{Path: path, File: &pb.FileVersion{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}}
}

// getStart returns the least path in collection that comes after StartAfter in the name, or false
// if every path comes before it.
func getStart(resolved *view.Resolution, collection *pb.Collection, startAfter []byte) ([]byte, bool) {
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

// ReadPage reads the local replica, which must hold the items of resolved.
func ReadPage(core *view.Core, resolved *view.Resolution, query *Query) (*Page, error) {
	if query.baselineID != nil {
		if differences, err := readDifferences(core, resolved, query); !errors.Is(err, errComparesInClient) || len(query.StartAfter) > 0 {
			return differences, err
		}
		query.baselineID = nil
	}
	result := &Page{ResumeAfter: query.StartAfter}
	for _, collection := range resolved.SelectCollections(query.Path) {
		if _, hasPaths := getStart(resolved, collection, result.ResumeAfter); !hasPaths {
			continue
		}
		join, err := openJoin(core, resolved, collection, query)
		if err != nil {
			return nil, err
		}
		if query.IncludeParents && len(query.StartAfter) == 0 {
			err = result.appendAncestors(resolved, collection, join)
		}
		for again := true; again && err == nil && !result.IsFull; {
			again, err = result.appendRun(resolved, collection, join)
		}
		if err = errors.Join(err, join.Close()); err != nil || result.IsFull {
			return result, err
		}
	}
	return result, nil
}

// appendRun appends entries until the collection ends or the page is full. In a listing that is
// not recursive, it returns true after a directory, whose subtree the next run skips.
func (p *Page) appendRun(resolved *view.Resolution, collection *pb.Collection, join *joinCursor) (again bool, err error) {
	start, hasPaths := getStart(resolved, collection, p.ResumeAfter)
	if !hasPaths {
		return false, nil
	}
	query := join.query
	cursor, err := query.filterCursor(resolved, collection, join)
	if err != nil {
		return false, err
	}
	rootPath := resolved.ToNamePath(collection, nil)
	for path := range names.WalkSubtree(cursor, resolved.ToCollectionPath(query.Path), start) {
		if !query.Recursive {
			if directory := findChildDirectory(query.Path, resolved.ToNamePath(collection, path)); directory != nil {
				if query.omitsFilelessDirectories {
					file, err := join.getVersionCursor().GetFile()
					if err != nil {
						return false, err
					}
					if file.Type != pb.EntryType_ENTRY_TYPE_FILE {
						if p.omitPath(func() []byte { return bytes.Clone(resolved.ToNamePath(collection, path)) }) {
							break
						}
						continue
					}
				}
				entry, err := join.describeDirectory(resolved, directory[:len(directory)-1])
				if err != nil {
					return false, err
				}
				p.Entries = append(p.Entries, entry)
				p.finishPath(query, directory, p.Entries[len(p.Entries)-1:])
				return true, nil
			}
		}
		previousCount, isSkipped := len(p.Entries), query.skipFileCount > 0
		if isSkipped && join.items.IsRegularFile() {
			query.skipFileCount--
		}
		if !isSkipped && !query.prefilter.omitsPath(rootPath, path) {
			if p.Entries, err = join.appendEntries(p.Entries); err != nil {
				return false, err
			}
		}
		added := p.Entries[previousCount:]
		if isSkipped || query.prefilter.omitsEntries(added) {
			p.Entries = p.Entries[:previousCount]
			if len(path) > 0 && p.omitPath(func() []byte { return bytes.Clone(resolved.ToNamePath(collection, path)) }) {
				break
			}
			if join.snapshot != nil && query.Recursive && p.omittedCount == 1 {
				// The first omitted path has shown that the snapshot has the query's path.
				join.snapshot.omitsPath = func(path []byte) bool { return query.prefilter.omitsPath(rootPath, path) }
			}
			continue
		}
		if len(added) > 0 {
			path = added[0].File.Path
		} else {
			path = bytes.Clone(path)
		}
		isRoot := len(path) == 0
		path = resolved.ToNamePath(collection, path)
		for _, entry := range added {
			entry.Path = path
			resolved.MarkIfWithdrawn(entry)
		}
		if isRoot {
			continue // No StartAfter stands for the position after a root.
		}
		p.finishPath(query, path, added)
		if p.IsFull {
			break
		}
	}
	return false, nil
}

// filterCursor restricts cursor, which is over collection, to q.selectedPaths.
func (q *Query) filterCursor(resolved *view.Resolution, collection *pb.Collection, cursor names.PathCursor) (names.PathCursor, error) {
	if len(q.selectedPaths) == 0 {
		return cursor, nil
	}
	root := resolved.ToNamePath(collection, nil)
	var paths [][]byte
	for _, path := range q.selectedPaths {
		if len(path) == 0 || names.IsWithin(path, root) {
			paths = append(paths, resolved.ToCollectionPath(path))
		}
	}
	selection, err := names.NewSelection(resolved.ToCollectionPath(q.Path), paths)
	if err != nil {
		return nil, err
	}
	return selection.FilterCursor(cursor), nil
}

func (p *Page) finishPath(query *Query, resumeAfter []byte, added []*pb.Entry) {
	for _, entry := range added {
		p.estimatedBytes += 2*len(entry.Path) + entryOverheadBytes + len(entry.Extents)*locationBytes
	}
	p.ResumeAfter = resumeAfter
	p.pathCount++
	p.IsFull = p.pathCount == query.MaxPathCount || p.pathCount == maxPagePathCount || p.estimatedBytes >= MaxPageBytes
}

// pinVersion sets q.version at the first page, and later returns an error unless resolved has it.
func (q *Query) pinVersion(resolved *view.Resolution) error {
	actual := &pb.ListingVersion{ProjectId: resolved.Project.GetId(), ItemVersion: resolved.Project.GetItemVersion()}
	switch expected := q.Version; {
	case expected == nil:
		q.Version = actual
	case actual.ProjectId == expected.ProjectId && actual.ItemVersion < expected.ItemVersion:
		return errcode.New(errcode.Unavailable, "the replica has version %d of project %q, expected %d",
			actual.ItemVersion, resolved.Name, expected.ItemVersion)
	case actual.ProjectId != expected.ProjectId || actual.ItemVersion != expected.ItemVersion:
		return errcode.New(errcode.VersionChanged, "project %q changed from version %d to %d while it was read",
			resolved.Name, expected.ItemVersion, actual.ItemVersion)
	}
	return nil
}

// pinSource fixes the project version, the publication or the snapshot that q reads, and returns an error unless the caller may read it.
func (q *Query) pinSource(r *view.Request, resolved *view.Resolution) error {
	if resolved.Project != nil && q.SelectsSnapshot() {
		return newProjectTimeError(r.Core, resolved.Project)
	}
	if resolved.Project == nil && q.skipFileCount > 0 {
		return errcode.New(errcode.Invalid, "skip_file_count is %d, but %q is not a project", q.skipFileCount, resolved.Name)
	}
	if q.SelectsSnapshot() || q.IncludeVersions || q.isForProtect {
		if err := resolved.RequireSnapshots(); err != nil {
			return err
		}
	}
	if err := q.pinVersion(resolved); err != nil {
		return err
	}
	if resolved.Project == nil {
		if err := q.pinCollection(r.Core, resolved.Collection); err != nil {
			return err
		}
	}
	return PinSnapshot(r.Core, resolved, q)
}

// ScanPages visits the non-empty pages of query, and keeps query.startAfter current. It resolves
// name for each page, so a revocation, an unpublication, a restore or another project version fails a listing, and a slow
// reader pins no storage.
func ScanPages(ctx context.Context, r *view.Request, name string, consistency *pb.Consistency, query *Query,
	visit func(resolved *view.Resolution, confirmedTime time.Time, result *Page) error,
) error {
	if size := len(query.StartAfter); size > 2*names.MaxPathSize || bytes.IndexByte(query.StartAfter, 0) >= 0 {
		return errcode.New(errcode.Invalid, "start_after %.80q is not a path", query.StartAfter)
	}
	isMatched := len(query.StartAfter) > 0
	query.isForReader = query.baselineID == nil
	for {
		resolved, confirmedTime, err := PrepareRead(ctx, r, name, query.Path, consistency)
		if err != nil {
			return err
		}
		result, err := readCheckedPage(r, resolved, query)
		if err := cmp.Or(r.CheckAccessAfterRead(ctx, resolved), err); err != nil {
			return err
		}
		isMatched = isMatched || result.hasMatch() || result.omittedCount > 0 || query.baselineID != nil
		if len(result.Entries) > 0 && (isMatched || result.IsFull) || result.omittedCount > 0 || query.baselineID != nil ||
			isMatched && (result.mayMissRenames || len(result.replacedFingerprints) > 0) {
			if err := visit(resolved, confirmedTime, result); err != nil {
				return err
			}
		}
		query.StartAfter = result.ResumeAfter
		switch {
		case !result.IsFull && isMatched:
			return nil
		case !result.IsFull:
			if err := explainAbsence(r, resolved, query); err != nil {
				return err
			}
			return visit(resolved, confirmedTime, result)
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

// explainAbsence returns the error for a query without results, or nil for a name that is empty.
func explainAbsence(r *view.Request, resolved *view.Resolution, absent *Query) error {
	if err := r.CheckStaleness(); err != nil {
		return err
	}
	if len(absent.selectedPaths) > 0 {
		return nil
	}
	target := resolved.Name + ":" + string(absent.Path)
	problem := "is no longer published"
	if id := absent.SnapshotID; id != nil && *id == 0 {
		problem = "had not been protected at the requested time"
	} else if id != nil && len(absent.Path) == 0 {
		return nil
	} else if id != nil {
		problem = fmt.Sprintf("is not in snapshot %d", *id)
	}
	// A fetch of a collection whose files are all gone must not succeed with no files.
	if resolved.RequireSnapshots() != nil && resolved.Collection.Unpublished {
		return errcode.New(errcode.NotFound, "%q %s", target, problem)
	}
	if resolved.ReadsSnapshots() && (len(absent.Path) > 0 || absent.includeExtents || absent.SnapshotID != nil) {
		advice, err := describeLastCopy(r.Core, resolved, absent.Path)
		switch {
		case err != nil:
			return err
		case advice != "" && len(absent.Path) == 0 && absent.SnapshotID == nil:
			return explainEmptyCollection(r, resolved)
		case advice != "":
			return errcode.New(errcode.NotFound, "%q %s; %s", target, problem, advice)
		case absent.SnapshotID != nil:
			return errcode.New(errcode.NotFound, "%q %s", target, problem)
		}
	}
	if len(absent.Path) > 0 {
		return errcode.New(errcode.NotFound, "%q does not exist", target)
	}
	return nil
}

// explainEmptyCollection returns nil if the collection has no durable copy either.
func explainEmptyCollection(r *view.Request, resolved *view.Resolution) error {
	versions, err := ReadPage(r.Core, resolved, &Query{Recursive: true, IncludeVersions: true, MaxPathCount: 1})
	if err != nil || len(versions.Entries) == 0 {
		return err
	}
	return errcode.New(errcode.NotFound, "%q is no longer published, but has durable copies: see snapshot list and "+
		"ls --versions, and restore them with fetch --snapshot or fetch --at", resolved.Name+":")
}
