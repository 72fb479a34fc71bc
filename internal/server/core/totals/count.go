package totals

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// Counts are the fields of pb.Totals that add up over paths.
type Counts struct {
	FileCount, TotalBytes            uint64
	DurableFileCount, DurableBytes   uint64
	ArchivedFileCount, ArchivedBytes uint64
	HistoryBytes                     uint64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.FileCount, c.TotalBytes = c.FileCount+other.FileCount, c.TotalBytes+other.TotalBytes
	c.DurableFileCount, c.DurableBytes = c.DurableFileCount+other.DurableFileCount, c.DurableBytes+other.DurableBytes
	c.ArchivedFileCount, c.ArchivedBytes = c.ArchivedFileCount+other.ArchivedFileCount, c.ArchivedBytes+other.ArchivedBytes
	c.HistoryBytes += other.HistoryBytes
}

// rangeCount is the result of countRange.
type rangeCount struct {
	Counts
	readAt positions
	// readCount is the number of versions and copies that were read.
	readCount int
	// awaitsStage is set if the commit of a stage after lastStageID can make a file durable, without a write of its copy.
	awaitsStage bool
	lastStageID uint64
}

// isBefore takes a nil end as unbounded.
func isBefore(path, end []byte) bool { return end == nil || bytes.Compare(path, end) < 0 }

// rangeReader is the merge join of a source's versions and the copies of its collection.
type rangeReader struct {
	*pass
	versions VersionCursor
	copies   *contentstate.CopyCursor
	hasCopy  bool
	losses   *contentstate.LossDetector
	// peekedFile holds the result of peekFile.
	peekedFile pb.FileVersion
}

func (p *pass) openRangeReader(start []byte) (r *rangeReader, err error) {
	r = &rangeReader{pass: p}
	if p.lossTable != nil {
		r.losses = &contentstate.LossDetector{Reader: p.durability, Table: p.lossTable}
	}
	if r.copies, err = contentstate.NewCopyCursor(p.durability, p.source.Collection.Id); err != nil {
		return nil, err
	}
	if r.versions, err = p.source.OpenVersions(p.shard, p.durability); err != nil {
		return nil, errors.Join(err, r.copies.Close())
	}
	r.hasCopy = r.copies.Seek(start)
	return r, nil
}

func (r *rangeReader) Close() error { return errors.Join(r.versions.Close(), r.copies.Close()) }

func (r *rangeReader) getCopyPath() []byte {
	path, _ := r.copies.GetVersion()
	return path
}

// peekFile returns the version that Seek has found at path. It is valid until that cursor moves.
func (r *rangeReader) peekFile(path []byte) (*pb.FileVersion, error) {
	if current, isCurrent := r.versions.(*archived.Cursor); isCurrent && current.IsIndexed() {
		r.peekedFile.Path = path
		return &r.peekedFile, index.DecodeVersion(current.GetValue(), &r.peekedFile)
	}
	return r.versions.GetFile()
}

// countRange counts the paths in [start, end).
func (p *pass) countRange(start, end []byte) (_ *rangeCount, err error) {
	r, err := p.openRangeReader(start)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	count := &rangeCount{readAt: p.readAt, lastStageID: p.state.LastStageId}
	var next []byte
	for path, found := r.versions.Seek(start); found && isBefore(path, end); path, found = r.versions.Seek(next) {
		count.readCount++
		if next = names.AppendSuccessor(next[:0], path); r.versions.IsParent() {
			continue
		}
		file, err := r.peekFile(path)
		if err != nil {
			return nil, err
		}
		if file.Type.IsDirectory() {
			continue
		}
		count.FileCount, count.TotalBytes = count.FileCount+1, count.TotalBytes+file.Size
		if !p.source.IsCurrentTree && r.hasCopy && bytes.Compare(r.getCopyPath(), file.Path) < 0 {
			r.hasCopy = r.copies.Seek(file.Path)
		}
		if err := r.countCopies(count, file, next); err != nil {
			return nil, err
		}
	}
	if p.source.IsCurrentTree {
		err = r.countCopies(count, nil, end)
	}
	return count, err
}

// countCopies consumes the copies before end. One of them may be that of file, which may be nil.
func (r *rangeReader) countCopies(count *rangeCount, file *pb.FileVersion, end []byte) error {
	for ; r.hasCopy && isBefore(r.getCopyPath(), end); r.hasCopy = r.copies.Next() {
		durableCopy, err := r.copies.PeekCopy()
		if err != nil {
			return err
		}
		count.readCount++
		saved := durableCopy.File
		isDurable := file != nil && bytes.Equal(saved.Path, file.Path) && bytes.Equal(saved.Hash, file.Hash)
		if isDurable {
			count.awaitsStage = count.awaitsStage || !contentstate.IsReferenced(r.state, durableCopy)
			isDurable = contentstate.IsKept(r.state, durableCopy)
		}
		if isDurable && r.losses != nil {
			isLost, err := r.losses.IsCopyLost(durableCopy)
			if err != nil {
				return err
			}
			isDurable = !isLost
		}
		switch {
		case isDurable && durableCopy.IsArchived:
			count.ArchivedFileCount, count.ArchivedBytes = count.ArchivedFileCount+1, count.ArchivedBytes+file.Size
			fallthrough
		case isDurable:
			count.DurableFileCount, count.DurableBytes = count.DurableFileCount+1, count.DurableBytes+file.Size
		case r.source.IsCurrentTree:
			count.HistoryBytes += saved.Size
		}
	}
	return nil
}
