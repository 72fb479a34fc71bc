package listing

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// treeFile is what a difference compares of one path. The zero value stands for no file.
type treeFile struct {
	*pb.FileVersion
	isMissing bool
}

// newTreeFile drops a directory that was read, since a tree has one only while it is empty.
func newTreeFile(file *pb.FileVersion, isMissing bool) treeFile {
	if file.GetType().IsDirectory() && !isMissing {
		return treeFile{}
	}
	return treeFile{file, isMissing}
}

func getChange(older, newer treeFile) pb.Change {
	switch {
	case older.FileVersion == nil && newer.FileVersion == nil:
		return pb.Change_CHANGE_NONE
	case older.FileVersion == nil:
		return pb.Change_CHANGE_ADDED
	case newer.FileVersion == nil:
		return pb.Change_CHANGE_REMOVED
	case older.Type == newer.Type && bytes.Equal(older.Hash, newer.Hash) && older.Mode == newer.Mode &&
		older.MtimeNs == newer.MtimeNs && older.isMissing == newer.isMissing:
		return pb.Change_CHANGE_NONE
	}
	return pb.Change_CHANGE_CHANGED
}

// readDifferences is ReadPage for a query with a baseline. It reads no copy.
func readDifferences(core *view.Core, resolved *view.Resolution, query *Query) (_ *Page, err error) {
	if resolved.Project != nil || len(query.Path) > 0 {
		return nil, errcode.New(errcode.Invalid, "a baseline snapshot needs the root of a collection")
	}
	if err := resolved.RequireSnapshots(); err != nil {
		return nil, err
	}
	collection := resolved.Collection
	baseline, err := NewSnapshotCursor(core.Replica.GetReader(raftgroup.Durability), collection, &Query{SnapshotID: query.baselineID})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, baseline.Close()) }()
	join, err := openJoin(core, resolved, collection, query)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, join.Close()) }()
	if baseline.base != nil || join.snapshot != nil && join.snapshot.base != nil {
		return nil, errComparesInClient
	}
	page := &Page{ResumeAfter: query.StartAfter}
	target := names.AppendSuccessor(nil, query.StartAfter)
	for !page.IsFull {
		oldPath, hasOld := baseline.Seek(target)
		path, hasNew := join.Seek(target)
		if !hasOld && !hasNew {
			break
		}
		if hasOld && (!hasNew || bytes.Compare(oldPath, path) < 0) {
			path, hasNew = oldPath, false
		}
		var older, newer treeFile
		if hasOld && bytes.Equal(oldPath, path) {
			older = newTreeFile(baseline.file, baseline.isMissing)
		}
		if hasNew && join.snapshot != nil {
			newer = newTreeFile(join.snapshot.file, join.snapshot.isMissing)
		} else if hasNew {
			file, err := join.entries.GetFile()
			if err != nil {
				return nil, err
			}
			newer = newTreeFile(file, false)
		}
		if change := getChange(older, newer); change == pb.Change_CHANGE_NONE {
			page.omitPath(func() []byte { return bytes.Clone(path) })
		} else {
			entry := &pb.Entry{Path: bytes.Clone(path), File: &pb.FileVersion{}, Change: change}
			page.Entries = append(page.Entries, entry)
			page.finishPath(query, entry.Path, page.Entries[len(page.Entries)-1:])
		}
		target = names.AppendSuccessor(target[:0], path)
	}
	return page, nil
}

// errComparesInClient is for the copies outside snapshots, whose entries depend on their copies.
var errComparesInClient = errors.New("the trees have copies outside snapshots")
