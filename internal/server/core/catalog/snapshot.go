package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// selectsSnapshot reports whether q reads durable copies instead of the index.
func (q *query) selectsSnapshot() bool { return q.atNanos != 0 || q.snapshotID != nil }

// pinSnapshot sets q.snapshotID, and with it the version of the later pages.
func (s *server) pinSnapshot(resolved *resolution, q *query) error {
	if !q.selectsSnapshot() {
		return nil
	}
	if q.includeVersions {
		return errcode.New(errcode.Invalid, "a listing has either all versions or one snapshot")
	}
	if q.snapshotID = cmp.Or(q.snapshotID, q.version.SnapshotId); q.snapshotID == nil {
		id, err := durability.FindSnapshotAt(s.replica.GetReader(raftgroup.Durability), resolved.Collection.Id, q.atNanos)
		if err != nil {
			return err
		}
		q.snapshotID = &id
	}
	q.version.SnapshotId = q.snapshotID
	return nil
}

// findSnapshot returns the snapshot of collection that find selects for path, or nil.
func (s *server) findSnapshot(
	collection *pb.Collection, path []byte,
	find func(*durability.TreeReader, []byte, []*pb.Snapshot) (*pb.Snapshot, error),
) (*pb.Snapshot, error) {
	reader := s.replica.GetReader(raftgroup.Durability)
	snapshots, err := durability.ListSnapshots(reader, collection.Id)
	if err != nil {
		return nil, err
	}
	tree, err := durability.NewTreeReader(reader, collection.Id)
	if err != nil {
		return nil, err
	}
	last, err := find(tree, path, snapshots)
	return last, errors.Join(err, tree.Close())
}

// describeLastCopy tells where a path that the selected tree lacks can be restored from, or returns "".
func (s *server) describeLastCopy(resolved *resolution, path []byte) (string, error) {
	last, err := s.findSnapshot(resolved.Collection, path, (*durability.TreeReader).FindRestorableSnapshot)
	if err != nil {
		return "", err
	}
	if last != nil {
		return fmt.Sprintf("the last snapshot that has it is %d, of %s: restore it with fetch --snapshot %[1]d",
			last.Id, time.Unix(0, last.TimeNs).UTC().Format(time.RFC3339)), nil
	}
	copies, err := s.readPage(resolved, &query{path: path, recursive: true, snapshotID: new(uint64), maxPathCount: 1})
	if err != nil || len(copies.entries) == 0 {
		return "", err
	}
	return "it has durable copies outside snapshots: list them with ls --versions, and restore them with " +
		"fetch --snapshot 0 or fetch --at", nil
}

// snapshotCursor reads the tree of one snapshot. It implements versionCursor.
type snapshotCursor struct {
	tree *durability.TreeReader
	// base is nil if the tree has only entries.
	base       *durability.BaseReader
	collection *pb.Collection
	// snapshot is nil for the copies outside snapshots.
	snapshot *pb.Snapshot
	// scopeEnd, if not nil, follows the subtree of the query.
	scopeEnd            []byte
	keepsEmptiedParents bool
	// isEmptied is set if file was recorded as a parent directory, and so needs no copy.
	isEmptied bool
	// file is the version that Seek found. isFromBase is set if the snapshot has no entry for it.
	file                  *pb.FileVersion
	isFromBase, isMissing bool
	err                   error
}

func newSnapshotCursor(reader kv.Reader, collection *pb.Collection, q *query) (*snapshotCursor, error) {
	tree, err := durability.NewTreeReader(reader, collection.Id)
	if err != nil {
		return nil, err
	}
	c := &snapshotCursor{tree: tree, collection: collection, keepsEmptiedParents: q.keepsEmptiedParents}
	if len(q.path) > 0 {
		c.scopeEnd = names.AppendSubtreeEnd(nil, q.path)
	}
	if id := *q.snapshotID; id != 0 {
		// Read after the iterators were opened, it shows that no sweep has taken its entries from them.
		if c.snapshot, err = durability.GetSnapshot(reader, collection.Id, id); err == nil && c.snapshot == nil {
			err = errcode.New(errcode.NotFound, "collection %q has no snapshot %d: see snapshot list",
				collection.Name, id)
		}
	}
	if err == nil && (c.snapshot == nil || tree.State.HasBase) {
		c.base, err = durability.NewBaseReader(reader, tree, c.snapshot, cmp.Or(q.atNanos, math.MaxInt64))
	}
	if err != nil {
		return nil, errors.Join(err, tree.Close())
	}
	return c, nil
}

// Close returns the error, if any, that ended the iteration.
func (c *snapshotCursor) Close() error { return errors.Join(c.err, c.tree.Close(), c.base.Close()) }

// Seek implements names.PathCursor. A protect of a deleted path may leave a parent directory without entries, which is
// then an empty directory of the snapshot.
func (c *snapshotCursor) Seek(target []byte) ([]byte, bool) {
	path, found := c.seekEntry(target, c.scopeEnd)
	c.isEmptied = found && len(path) > 0 && !c.keepsEmptiedParents && c.IsParent() && !c.hasEntryBeneath(path)
	if c.isEmptied {
		c.file.Type = pb.EntryType_ENTRY_TYPE_DIRECTORY
	}
	return path, found && c.err == nil
}

// hasEntryBeneath keeps the result of the last seekEntry.
func (c *snapshotCursor) hasEntryBeneath(directory []byte) bool {
	probe := *c
	_, found := probe.seekEntry(append(bytes.Clone(directory), '/'), names.AppendSubtreeEnd(nil, directory))
	c.err = probe.err
	return found
}

// seekEntry finds the least path of the snapshot in [target, end). A nil end is unbounded.
func (c *snapshotCursor) seekEntry(target, end []byte) ([]byte, bool) {
	for c.err == nil {
		path, found := c.tree.SeekPath(target, false)
		if c.base != nil {
			path, found = c.base.SeekPath(target)
		}
		if !found || end != nil && bytes.Compare(path, end) >= 0 {
			break
		}
		path = append([]byte{}, path...)
		if c.file, c.err = c.readPath(path); c.file != nil && c.err == nil {
			return path, true
		}
		target = names.AppendSuccessor(nil, path)
	}
	return nil, false
}

// readPath returns nil if the tree lacks path.
func (c *snapshotCursor) readPath(path []byte) (*pb.FileVersion, error) {
	entry, stageID, err := c.tree.FindEntry(path, c.snapshot.GetStageId())
	c.isFromBase, c.isMissing = stageID == 0, entry.IsMissing()
	if err == nil && c.isFromBase && c.base != nil {
		return c.base.FindFile(path, c.snapshot.GetStageId())
	}
	if err != nil || entry.IsDeletion() {
		return nil, err
	}
	file := &pb.FileVersion{CollectionId: c.collection.Id, Path: path}
	if _, err = slices.Clone(entry).Decode(file); c.isMissing && isParent(file) {
		file.Type = pb.EntryType_ENTRY_TYPE_DIRECTORY
	}
	return file, err
}

func (c *snapshotCursor) IsParent() bool { return isParent(c.file) }

func (c *snapshotCursor) GetFile() (*pb.FileVersion, error) { return c.file, nil }

// appendSnapshotEntry is appendEntries for a snapshot.
func (j *joinCursor) appendSnapshotEntry(entries []*pb.Entry, currentHash []byte) (_ []*pb.Entry, err error) {
	c := j.snapshot
	file := c.file
	if isParent(file) {
		return append(entries, &pb.Entry{File: file}), nil
	}
	var durableCopy *pb.DurableCopy
	if !c.isMissing {
		if durableCopy, err = c.tree.FindCopy(file); err != nil {
			return nil, err
		}
	}
	if entries, err = j.appendEntry(entries, file, currentHash, durableCopy); err != nil {
		return nil, err
	}
	entry := entries[len(entries)-1]
	entry.IsFromBase = c.isFromBase
	if c.isMissing {
		entry.Failure = newRefusal(errcode.Corrupt, "snapshot %d is incomplete: this entry could not be saved", c.snapshot.Id)
	} else if durableCopy == nil && !c.isEmptied {
		entry.Failure = newRefusal(errcode.NotFound, "its copy in snapshot %d was released with unprotect, and has been deleted", c.snapshot.Id)
	} else if c.isFromBase && c.snapshot != nil {
		var isUncertain bool
		if isUncertain, err = c.base.IsUncertain(file); isUncertain {
			entry.Failure = newRefusal(errcode.Corrupt, "snapshot %d may have had a later version, which federation version 2 "+
				"deleted without a record: read the remaining version with --snapshot 0", c.snapshot.Id)
		}
	}
	return entries, err
}

// scanDurableVersions visits the subtree at path in the snapshot of the request, or else what the collection does
// not exclude of it in the last snapshot that has it.
func (s *itemSource) scanDurableVersions(ctx context.Context, path []byte, visit func(*pb.FileVersion) error) error {
	r, message := s.request, s.message
	source, err := r.resolveName(ctx, s.collection.Name)
	if err != nil {
		return err
	}
	if err := r.confirmGroups(ctx, raftgroup.Durability); err != nil {
		return err
	}
	// An emptied directory has no copy that a project could pin.
	versions := &query{
		path: path, recursive: true, includeParents: true, keepsEmptiedParents: true,
		atNanos: message.AtNs, snapshotID: message.SnapshotId, version: &pb.ListingVersion{},
	}
	var exclusions []names.Exclusion
	if !versions.selectsSnapshot() {
		for _, text := range source.Collection.Excludes {
			exclusion, err := names.ParseExclusion(string(source.Collection.Root), text)
			if err != nil {
				return err
			}
			exclusions = append(exclusions, exclusion)
		}
		last, err := r.findSnapshot(source.Collection, path, (*durability.TreeReader).FindLastSnapshot)
		if err != nil {
			return err
		}
		versions.snapshotID = new(last.GetId())
	}
	if err := r.pinSnapshot(source, versions); err != nil {
		return err
	}
	for isFull := true; isFull; {
		result, err := r.readPage(source, versions)
		if err != nil {
			return err
		}
		for _, entry := range result.entries {
			if names.IsUnlinkedFile(string(entry.Path)) || slices.ContainsFunc(exclusions, func(exclusion names.Exclusion) bool {
				return exclusion.CoversEntry(entry.Path, entry.File.Type.IsDirectory())
			}) {
				continue
			}
			if refusal := getPinRefusal(entry); refusal != nil {
				return fmt.Errorf("%q: %w", source.Name+":"+string(entry.Path), errcode.FromFailure(refusal))
			}
			if err := visit(entry.File); err != nil {
				return err
			}
		}
		versions.startAfter, isFull = result.resumeAfter, result.isFull
	}
	return nil
}
