package listing

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// copyCursor adapts a contentstate.CopyCursor to a merge join. Its targets must ascend.
type copyCursor struct {
	cursor            *contentstate.CopyCursor
	positioned, valid bool
}

func (c *copyCursor) getPath() []byte {
	path, _ := c.cursor.GetVersion()
	return path
}

func (c *copyCursor) isBehind(target []byte) bool {
	return c.valid && bytes.Compare(c.getPath(), target) < 0
}

func (c *copyCursor) seekPath(target []byte) ([]byte, bool) {
	if c.isBehind(target) {
		c.valid = c.cursor.Next()
	}
	if !c.positioned || c.isBehind(target) {
		c.positioned, c.valid = true, c.cursor.Seek(target)
	}
	if !c.valid {
		return nil, false
	}
	return c.getPath(), true
}

// appendCopies appends the copies of path with hash, or all if hash is nil. The next target must follow path.
func (c *copyCursor) appendCopies(copies []*pb.DurableCopy, path, hash []byte) ([]*pb.DurableCopy, error) {
	for c.seekPath(path); c.valid; {
		actualPath, actualHash := c.cursor.GetVersion()
		if !bytes.Equal(actualPath, path) || hash != nil && bytes.Compare(actualHash, hash) > 0 {
			break
		}
		if hash != nil && !bytes.Equal(actualHash, hash) {
			c.valid = c.cursor.SeekVersion(path, hash)
			continue
		}
		durableCopy, err := c.cursor.GetCopy()
		if err != nil {
			return nil, err
		}
		copies, c.valid = append(copies, durableCopy), c.cursor.Next()
	}
	return copies, c.cursor.GetError()
}

// joinCursor is the merge join of one collection's project items, current entries and durable
// copies. It implements names.PathCursor for ascending targets.
type joinCursor struct {
	query *Query
	// items is nil unless the name is a project.
	items *index.ItemCursor
	// entries is nil for an unpublished collection.
	entries *archived.Cursor
	// versionTimes is nil for an agent.
	versionTimes *index.VersionTimeCursor
	// firstMtimes is set for a mirror.
	firstMtimes *index.FirstMtimeCursor
	// isArchiveOnly is set if the collection has the path that Seek found only through its archive.
	isArchiveOnly bool
	// isReplaced is pb.Entry.is_replaced of that path.
	isReplaced bool
	copies     copyCursor
	// snapshot is nil unless the query selects one.
	snapshot   *SnapshotCursor
	references *contentstate.ReferenceReader
	pins       pinReader
	lifetimes  pinnedLifetimes
	// getLossDetector is called at the first copy, and returns nil if every copy is readable.
	getLossDetector func() (*contentstate.LossDetector, error)
	// manifests reads the durability group.
	manifests kv.Reader
	// hasSeveralRegions is called at the first copy that is a blob.
	hasSeveralRegions func() (bool, error)
	// getSnapshotState is called at the first copy of a fetch.
	getSnapshotState func() (*pb.SnapshotState, error)
	// path and copyBuffer are reused from one path to the next.
	path       []byte
	copyBuffer []*pb.DurableCopy
}

// openJoin returns a cursor over the part of query that is in collection.
func openJoin(core *view.Core, resolved *view.Resolution, collection *pb.Collection, query *Query) (*joinCursor, error) {
	reader := core.Replica.GetReader(raftgroup.Durability)
	copies, err := contentstate.NewCopyCursor(reader, collection.Id)
	if err != nil {
		return nil, err
	}
	join := &joinCursor{query: query, copies: copyCursor{cursor: copies}, getLossDetector: sync.OnceValues(core.NewLossDetector)}
	join.manifests = reader
	join.hasSeveralRegions = sync.OnceValues(func() (bool, error) {
		return contentstate.HasSeveralRegions(reader, collection.Id)
	})
	join.getSnapshotState = sync.OnceValues(func() (*pb.SnapshotState, error) {
		return contentstate.GetSnapshotState(reader, collection.Id)
	})
	join.references = contentstate.NewReferenceReader(reader, collection.Id)
	join.pins = pinReader{server: core, collectionID: collection.Id}
	join.lifetimes = pinnedLifetimes{server: core, collection: collection}
	if query.SnapshotID != nil {
		join.snapshot, err = NewSnapshotCursor(reader, collection, query)
	} else if resolved.Project != nil {
		visibility := resolved.Visibility
		if !query.isForProtect {
			visibility = visibility.IncludeWithdrawn()
		}
		join.items, err = index.NewItemCursor(core.GetShardReader(collection), resolved.Project.Id, collection.Id, resolved.ToCollectionPath(query.Path), visibility)
	}
	if err == nil && !resolved.IsForAgent {
		join.versionTimes, err = index.NewVersionTimeCursor(core.GetShardReader(collection), collection.Id)
	}
	if err == nil && query.isForMirror() {
		join.firstMtimes, err = index.NewFirstMtimeCursor(core.GetShardReader(collection), collection.Id)
	}
	if err == nil && !collection.Unpublished {
		archive := reader
		if resolved.IsForAgent {
			archive = nil // An agent compares the listing with its stat cache.
		}
		join.entries, err = archived.NewCursor(core.GetShardReader(collection), archive, collection)
		if err == nil && query.includesReplaced(resolved) {
			join.entries.IncludeReplaced()
		}
	}
	if err != nil {
		return nil, errors.Join(err, join.Close())
	}
	return join, nil
}

func (j *joinCursor) Close() error {
	err := errors.Join(j.copies.cursor.Close(), j.references.Close(), j.pins.Close(), j.lifetimes.Close())
	if j.snapshot != nil {
		err = errors.Join(err, j.snapshot.Close())
	}
	if j.items != nil {
		err = errors.Join(err, j.items.Close())
	}
	if j.entries != nil {
		err = errors.Join(err, j.entries.Close())
	}
	if j.versionTimes != nil {
		err = errors.Join(err, j.versionTimes.Close())
	}
	if j.firstMtimes != nil {
		err = errors.Join(err, j.firstMtimes.Close())
	}
	return err
}

func (j *joinCursor) Seek(target []byte) (path []byte, found bool) {
	path, found = j.seekVersion(target)
	if j.items == nil && j.query.IncludeVersions {
		if copyPath, hasCopy := j.copies.seekPath(target); hasCopy && (!found || bytes.Compare(copyPath, path) < 0) {
			path, found = copyPath, true
		}
	}
	j.path = append(j.path[:0], path...)
	return j.path, found
}

// appendEntries appends the entries at the path that Seek found, without their paths in the name.
func (j *joinCursor) appendEntries(entries []*pb.Entry) (_ []*pb.Entry, err error) {
	var currentHash []byte
	if j.entries != nil {
		if currentHash, err = j.entries.FindHash(j.path); err != nil {
			return nil, err
		}
		j.isArchiveOnly = j.entries.IsArchiveOnly()
		if j.isReplaced, err = j.entries.IsReplaced(); err != nil {
			return nil, err
		}
		if currentHash != nil && j.entries.IsParent() && (j.items != nil || !j.query.IncludeParents) {
			currentHash = nil
		}
	}
	if j.snapshot != nil {
		return j.appendSnapshotEntry(entries, currentHash)
	}
	// file is the version that the name has at the path, and copyHash selects the copies to read.
	var file *pb.FileVersion
	var copyHash []byte
	if j.items != nil {
		file, err = j.items.GetFile()
	} else if currentHash != nil {
		file, err = j.entries.GetFile()
	}
	if err != nil {
		return nil, err
	}
	if view.IsParent(file) {
		parent := &pb.Entry{File: file}
		if err := j.describeArchivedDirectory(parent, j.path); err != nil {
			return nil, err
		}
		entries, file, currentHash = append(entries, parent), nil, nil
		if j.items != nil || !j.query.IncludeVersions {
			return entries, nil
		}
	}
	if !j.query.isForProtect && (j.items != nil || !j.query.IncludeVersions) {
		copyHash = file.GetHash()
	}
	if j.copyBuffer, err = j.copies.appendCopies(j.copyBuffer[:0], j.path, copyHash); err != nil {
		return nil, err
	}
	copies := j.copyBuffer
	slices.SortStableFunc(copies, func(a, b *pb.DurableCopy) int {
		return cmp.Compare(contentstate.GetProtectTime(b, math.MaxInt64), contentstate.GetProtectTime(a, math.MaxInt64))
	})
	if file != nil {
		var fileCopy *pb.DurableCopy
		copyIndex := slices.IndexFunc(copies, func(durableCopy *pb.DurableCopy) bool { return bytes.Equal(durableCopy.File.Hash, file.Hash) })
		if copyIndex >= 0 {
			fileCopy = copies[copyIndex]
			copies = slices.Delete(copies, copyIndex, copyIndex+1)
		}
		if entries, err = j.appendEntry(entries, file, currentHash, fileCopy); err != nil {
			return nil, err
		}
		if j.versionTimes != nil {
			if entries[len(entries)-1].VersionDelaySeconds, err = j.versionTimes.FindDelay(j.path, file); err != nil {
				return nil, err
			}
		}
		if file.Type.IsDirectory() {
			err = j.describeArchivedDirectory(entries[len(entries)-1], j.path)
		} else {
			err = j.setArchivedMtime(entries[len(entries)-1])
		}
		if err != nil {
			return nil, err
		}
		if j.query.isForProtect {
			return entries, j.pins.describePin(entries[len(entries)-1], fileCopy)
		}
		if fileCopy != nil && copyHash == nil {
			copies = slices.Insert(copies, 0, fileCopy)
		}
	}
	for _, durableCopy := range copies {
		for _, saved := range contentstate.ListVersionsByType(durableCopy) {
			if bytes.Equal(saved.Hash, file.GetHash()) && saved.Type == file.Type {
				continue
			}
			if entries, err = j.appendEntry(entries, saved, nil, durableCopy); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

// appendEntry adds the state of durableCopy to newEntry, except for a fetch, which tries whatever is left.
func (j *joinCursor) appendEntry(entries []*pb.Entry, file *pb.FileVersion, currentHash []byte, durableCopy *pb.DurableCopy) ([]*pb.Entry, error) {
	entry := newEntry(file, currentHash, durableCopy, j.query.includeExtents)
	entries = append(entries, entry)
	if entry.IsArchiveOnly = j.isArchiveOnly && !entry.Superseded; entry.IsArchiveOnly {
		entry.IsReplaced = j.isReplaced
		entry.Superseded = j.isReplaced || j.query.includeExtents || j.query.isForProtect // The origin cannot serve it.
	}
	if durableCopy == nil {
		return entries, nil
	}
	if j.query.includeExtents {
		state, err := j.getSnapshotState()
		entry.IsUnverified = err == nil && !contentstate.IsReferenced(state, durableCopy)
		if err != nil || !j.query.includesCopyState {
			return entries, err
		}
	}
	return entries, errors.Join(describeCopy(entry, durableCopy, j.references, &j.lifetimes, j.getLossDetector),
		setBlobRegion(entry, durableCopy, j.manifests, j.hasSeveralRegions))
}

// setBlobRegion corrects the region of a copy whose blob has been narrowed since the copy was saved.
func setBlobRegion(
	entry *pb.Entry, durableCopy *pb.DurableCopy, manifests kv.Reader, hasSeveralRegions func() (bool, error),
) error {
	if !durableCopy.IsBlob {
		return nil
	}
	mayDiffer, err := hasSeveralRegions()
	if mayDiffer {
		entry.Region, err = contentstate.GetCopyRegion(manifests, durableCopy)
	}
	return err
}

// newEntry describes file. currentHash is the indexed hash of its path, and durableCopy its copy;
// either may be nil. A released copy is still readable, so it counts as durable with its extents.
func newEntry(file *pb.FileVersion, currentHash []byte, durableCopy *pb.DurableCopy, includeExtents bool) *pb.Entry {
	entry := &pb.Entry{File: file, Superseded: !bytes.Equal(file.Hash, currentHash)}
	if durableCopy == nil {
		return entry
	}
	entry.Durable = includeExtents || durableCopy.DeleteAfterNs == 0
	entry.IsUnstable = durableCopy.IsUnstable
	entry.ProtectedNs, entry.DeleteAfterNs = durableCopy.ProtectedNs, durableCopy.DeleteAfterNs
	entry.Region, entry.RetainUntilNs, entry.IsArchived = durableCopy.Region, durableCopy.RetainUntilNs, durableCopy.IsArchived
	if includeExtents {
		entry.Extents = durableCopy.Extents
	}
	if includeExtents && durableCopy.IsBlob {
		entry.Blob = unloadedBlob
	}
	return entry
}
