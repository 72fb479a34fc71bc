package listing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// SelectsSnapshot reports whether q reads durable copies instead of the index.
func (q *Query) SelectsSnapshot() bool { return q.AtNanos != 0 || q.SnapshotID != nil }

// PinSnapshot sets q.snapshotID, and with it the version of the later pages.
func PinSnapshot(core *view.Core, resolved *view.Resolution, q *Query) error {
	if !q.SelectsSnapshot() {
		return nil
	}
	if q.IncludeVersions {
		return errcode.New(errcode.Invalid, "a listing has either all versions or one snapshot")
	}
	q.isSelectedByTime = q.isSelectedByTime || q.SnapshotID == nil
	if q.SnapshotID = cmp.Or(q.SnapshotID, q.Version.SnapshotId); q.SnapshotID == nil {
		id, err := contentstate.FindSnapshotAt(core.Replica.GetReader(raftgroup.Durability), resolved.Collection.Id, q.AtNanos)
		if err != nil {
			return err
		}
		q.SnapshotID = &id
	}
	q.Version.SnapshotId = q.SnapshotID
	return nil
}

// FindSnapshot returns the snapshot of collection that find selects for path, or nil.
func FindSnapshot(
	core *view.Core, collection *pb.Collection, path []byte,
	find func(*contentstate.TreeReader, []byte, []*pb.Snapshot) (*pb.Snapshot, error),
) (*pb.Snapshot, error) {
	reader := core.Replica.GetReader(raftgroup.Durability)
	snapshots, err := contentstate.ListSnapshots(reader, collection.Id)
	if err != nil {
		return nil, err
	}
	tree, err := contentstate.NewTreeReader(reader, collection.Id)
	if err != nil {
		return nil, err
	}
	last, err := find(tree, path, snapshots)
	return last, errors.Join(err, tree.Close())
}

// describeLastCopy tells where a path that the selected tree lacks can be restored from, or returns "".
func describeLastCopy(core *view.Core, resolved *view.Resolution, path []byte) (string, error) {
	last, err := FindSnapshot(core, resolved.Collection, path, (*contentstate.TreeReader).FindRestorableSnapshot)
	if err != nil {
		return "", err
	}
	if last != nil {
		return fmt.Sprintf("the last snapshot that has it is %d, of %s: restore it with fetch --snapshot %[1]d",
			last.Id, time.Unix(0, last.TimeNs).UTC().Format(time.RFC3339)), nil
	}
	copies, err := ReadPage(core, resolved, &Query{Path: path, Recursive: true, SnapshotID: new(uint64), MaxPathCount: 1})
	if err != nil || len(copies.Entries) == 0 {
		return "", err
	}
	return "it has durable copies outside snapshots: list them with ls --versions, and restore them with " +
		"fetch --snapshot 0, and --at for an earlier version", nil
}

// SnapshotCursor reads the tree of one snapshot. It implements VersionCursor.
type SnapshotCursor struct {
	tree *contentstate.TreeReader
	// base is nil if the tree has only entries.
	base       *contentstate.BaseReader
	collection *pb.Collection
	// snapshot is nil for the copies outside snapshots.
	snapshot *pb.Snapshot
	// scopeEnd, if not nil, follows the subtree of the query.
	scopeEnd            []byte
	keepsEmptiedParents bool
	// omitsPath, if set, selects the paths that Seek returns without reading them, even if only other snapshots have them.
	omitsPath func(path []byte) bool
	// isEmptied is set if file was recorded as a parent directory, and so needs no copy.
	isEmptied bool
	// file is the version that Seek found. isFromBase is set if the snapshot has no entry for it.
	file                              *pb.FileVersion
	isFromBase, isMissing, isUnstable bool
	err                               error
}

func NewSnapshotCursor(reader kv.Reader, collection *pb.Collection, q *Query) (*SnapshotCursor, error) {
	tree, err := contentstate.NewTreeReader(reader, collection.Id)
	if err != nil {
		return nil, err
	}
	c := &SnapshotCursor{tree: tree, collection: collection, keepsEmptiedParents: q.KeepsEmptiedParents}
	if len(q.Path) > 0 {
		c.scopeEnd = names.AppendSubtreeEnd(nil, q.Path)
	}
	if id := *q.SnapshotID; id != 0 {
		// Read after the iterators were opened, it shows that no sweep has taken its entries from them.
		if c.snapshot, err = contentstate.GetSnapshot(reader, collection.Id, id); err == nil && c.snapshot == nil {
			err = errcode.New(errcode.NotFound, "collection %q has no snapshot %d: see snapshot list",
				collection.Name, id)
		}
	}
	if err == nil && (c.snapshot == nil || tree.State.HasBase) {
		c.base, err = contentstate.NewBaseReader(reader, tree, c.snapshot, cmp.Or(q.AtNanos, math.MaxInt64))
	}
	if err != nil {
		return nil, errors.Join(err, tree.Close())
	}
	if c.snapshot == nil && !q.isSelectedByTime {
		c.base.IncludeOutlivingCopies()
	}
	return c, nil
}

// Close returns the error, if any, that ended the iteration.
func (c *SnapshotCursor) Close() error { return errors.Join(c.err, c.tree.Close(), c.base.Close()) }

// Seek implements names.PathCursor. A protect of a deleted path may leave a parent directory without entries, which is
// then an empty directory of the snapshot.
func (c *SnapshotCursor) Seek(target []byte) ([]byte, bool) {
	path, found := c.seekEntry(target, c.scopeEnd)
	c.isEmptied = found && len(path) > 0 && !c.keepsEmptiedParents && c.IsParent() && !c.hasEntryBeneath(path)
	if c.isEmptied {
		c.file.Type = pb.EntryType_ENTRY_TYPE_DIRECTORY
	}
	return path, found && c.err == nil
}

// hasEntryBeneath keeps the result of the last seekEntry.
func (c *SnapshotCursor) hasEntryBeneath(directory []byte) bool {
	probe := *c
	probe.omitsPath = nil
	_, found := probe.seekEntry(append(bytes.Clone(directory), '/'), names.AppendSubtreeEnd(nil, directory))
	c.err = probe.err
	return found
}

// seekEntry finds the least path of the snapshot in [target, end). A nil end is unbounded.
func (c *SnapshotCursor) seekEntry(target, end []byte) ([]byte, bool) {
	for c.err == nil {
		path, found := c.tree.SeekPath(target, false)
		if c.base != nil {
			path, found = c.base.SeekPath(target)
		}
		if !found || end != nil && bytes.Compare(path, end) >= 0 {
			break
		}
		if c.omitsPath != nil && c.omitsPath(path) {
			c.file = nil
			return path, true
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
func (c *SnapshotCursor) readPath(path []byte) (*pb.FileVersion, error) {
	entry, stageID, err := c.tree.FindEntry(path, c.snapshot.GetStageId())
	c.isFromBase, c.isMissing, c.isUnstable = stageID == 0, entry.IsMissing(), entry.IsUnstable()
	if err == nil && c.isFromBase && c.base != nil {
		return c.base.FindFile(path, c.snapshot.GetStageId())
	}
	if err != nil || entry.IsDeletion() {
		return nil, err
	}
	file := &pb.FileVersion{CollectionId: c.collection.Id, Path: path}
	if _, err = slices.Clone(entry).Decode(file); c.isMissing && view.IsParent(file) {
		file.Type = pb.EntryType_ENTRY_TYPE_DIRECTORY
	}
	return file, err
}

func (c *SnapshotCursor) IsParent() bool { return view.IsParent(c.file) }

// GetEntryState implements totals.SnapshotCursor.
func (c *SnapshotCursor) GetEntryState() (isMissing, isUnstable bool) {
	return c.isMissing, c.isUnstable
}

func (c *SnapshotCursor) GetFile() (*pb.FileVersion, error) { return c.file, nil }

// appendSnapshotEntry is appendEntries for a snapshot.
func (j *joinCursor) appendSnapshotEntry(entries []*pb.Entry, currentHash []byte) (_ []*pb.Entry, err error) {
	c := j.snapshot
	file := c.file
	if view.IsParent(file) {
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
	if entry.IsFromBase = c.isFromBase; !c.isFromBase {
		entry.IsUnstable = c.isUnstable && durableCopy != nil
	}
	if c.isMissing {
		entry.Failure = view.NewRefusal(errcode.Corrupt, "snapshot %d is incomplete: this entry could not be saved", c.snapshot.Id)
	} else if durableCopy == nil && !c.isEmptied {
		entry.Failure = view.NewRefusal(errcode.NotFound, "its copy in snapshot %d was released with unprotect, and has been deleted", c.snapshot.Id)
	} else if c.isUnstable {
		entry.Failure = view.NewRefusal(errcode.Corrupt, "it is unstable in snapshot %d: it kept changing while it was saved, "+
			"so its content may mix several versions; only fetch writes it", c.snapshot.Id)
	} else if c.isFromBase && c.snapshot != nil {
		var isUncertain bool
		if isUncertain, err = c.base.IsUncertain(file); isUncertain {
			entry.Failure = view.NewRefusal(errcode.Corrupt, "snapshot %d may have had a later version, which federation version 2 "+
				"deleted without a record: read the remaining version with --snapshot 0", c.snapshot.Id)
		}
	}
	return entries, err
}

// newProjectTimeError refuses to select a version of project by time or snapshot, and names its tags.
func newProjectTimeError(core *view.Core, project *pb.Project) error {
	tags, err := sharing.ListTags(core.Replica.GetReader(raftgroup.Access), project.Id)
	if err != nil {
		return err
	}
	var tagNames []string
	for _, tag := range tags {
		tagNames = append(tagNames, tag.Name)
	}
	return errcode.New(errcode.Invalid, "%q is a project, whose earlier versions are read with --tag, not by time or "+
		"snapshot; its tags: %.2000s", project.Name, cmp.Or(strings.Join(tagNames, ", "), "none"))
}
