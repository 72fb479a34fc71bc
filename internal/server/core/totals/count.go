package totals

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// Counts are the fields of pb.Totals that add up over paths.
type Counts struct {
	FileCount, TotalBytes            uint64
	DurableFileCount, DurableBytes   uint64
	ArchivedFileCount, ArchivedBytes uint64
	HistoryBytes, LostFileCount      uint64
	Digest                           uint64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.FileCount, c.TotalBytes = c.FileCount+other.FileCount, c.TotalBytes+other.TotalBytes
	c.DurableFileCount, c.DurableBytes = c.DurableFileCount+other.DurableFileCount, c.DurableBytes+other.DurableBytes
	c.ArchivedFileCount, c.ArchivedBytes = c.ArchivedFileCount+other.ArchivedFileCount, c.ArchivedBytes+other.ArchivedBytes
	c.HistoryBytes, c.LostFileCount = c.HistoryBytes+other.HistoryBytes, c.LostFileCount+other.LostFileCount
	c.Digest += other.Digest
}

// rangeCount is the result of countRange.
type rangeCount struct {
	Counts
	// start and end are those of the range.
	start, end []byte
	readAt     positions
	// readCount is the number of versions and copies that were read.
	readCount int
	// awaitsStage is set if the commit of a stage after lastStageID can make a file durable, without a write of its copy.
	awaitsStage bool
	lastStageID uint64
	// pruneKey is that of the pass. hasPrunedCopy is set if only pruned snapshots have the copy of a file, whose state
	// then changes with projects, holds and stages, without a write of that copy.
	pruneKey      string
	hasPrunedCopy bool
}

// isBefore takes a nil end as unbounded.
func isBefore(path, end []byte) bool { return end == nil || bytes.Compare(path, end) < 0 }

// rangeReader is the merge join of a source's versions and the copies of its collection. Its ranges must ascend.
type rangeReader struct {
	*pass
	// versions and copies are nil until openCursors.
	versions VersionCursor
	copies   *contentstate.CopyCursor
	losses   *contentstate.LossDetector
	// references and lifetimes are nil without a pruneKey.
	references *contentstate.ReferenceReader
	lifetimes  LifetimeResolver
	// hasCopy is the result of the last move of copies, if hasSoughtCopy is set.
	hasSoughtCopy, hasCopy bool
	// peekedFile holds the result of peekFile.
	peekedFile pb.FileVersion
}

// openCursors does nothing if they are open.
func (r *rangeReader) openCursors() error {
	if r.copies != nil {
		return nil
	}
	if r.lossTable != nil {
		r.losses = &contentstate.LossDetector{Reader: r.durability, Table: r.lossTable}
	}
	copies, err := contentstate.NewCopyCursor(r.durability, r.source.Collection.Id)
	if err != nil {
		return err
	}
	if r.versions, err = r.source.OpenVersions(r.shard, r.durability); err != nil {
		return errors.Join(err, copies.Close())
	}
	r.copies = copies
	if r.pruneKey != "" {
		r.references, r.lifetimes = contentstate.NewReferenceReader(r.durability, r.source.Collection.Id), r.source.OpenLifetimes()
	}
	return nil
}

// Close returns the error, if any, that has ended a cursor.
func (r *rangeReader) Close() error {
	if r.copies == nil {
		return nil
	}
	err := errors.Join(r.versions.Close(), r.copies.Close())
	if r.references != nil {
		err = errors.Join(err, r.references.Close(), r.lifetimes.Close())
	}
	return err
}

// seekAnyPath returns a path in [start, end) that would be counted.
func (r *rangeReader) seekAnyPath(start, end []byte) ([]byte, bool) {
	if r.source.IsCurrentTree && r.copies.Seek(start) && isBefore(r.getCopyPath(), end) {
		return r.getCopyPath(), true
	}
	return r.seekVersion(start, end)
}

// seekVersion returns the first version in [start, end).
func (r *rangeReader) seekVersion(start, end []byte) (path []byte, found bool) {
	if current, isCurrent := r.versions.(*archived.Cursor); isCurrent {
		path, found = current.SeekBefore(start, end)
	} else {
		path, found = r.versions.Seek(start)
	}
	return path, found && isBefore(path, end)
}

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

// skipCopies moves to the first copy at or after path.
func (r *rangeReader) skipCopies(path []byte) {
	if !r.hasSoughtCopy || r.hasCopy && bytes.Compare(r.getCopyPath(), path) < 0 {
		r.hasSoughtCopy, r.hasCopy = true, r.copies.Seek(path)
	}
}

// countRange counts the paths in [start, end), but stops after the one with which it reaches maxReadCount. The result
// is valid only if Close succeeds.
func (r *rangeReader) countRange(start, end []byte, maxReadCount int) (*rangeCount, error) {
	if err := r.openCursors(); err != nil {
		return nil, err
	}
	count := &rangeCount{start: start, end: bytes.Clone(start), readAt: r.readAt, lastStageID: r.state.LastStageId, pruneKey: r.pruneKey}
	r.skipCopies(start)
	var copyEnd []byte
	for count.readCount < maxReadCount {
		// The next copy bounds the seek, because all later originals may have been deleted.
		limit, isAtCopy := end, r.source.IsCurrentTree && r.hasCopy && isBefore(r.getCopyPath(), end)
		if isAtCopy {
			copyEnd = names.AppendSuccessor(copyEnd[:0], r.getCopyPath())
			limit = copyEnd
		}
		var err error
		if path, found := r.seekVersion(count.end, limit); found {
			err = r.countVersion(count, path)
		} else if isAtCopy {
			count.end = append(count.end[:0], copyEnd...)
			err = r.countCopies(count, nil)
		} else {
			count.end = end
			break
		}
		if err != nil {
			return nil, err
		}
	}
	return count, nil
}

// countVersion extends count by the path that Seek has found.
func (r *rangeReader) countVersion(count *rangeCount, path []byte) (err error) {
	count.readCount++
	count.end = names.AppendSuccessor(count.end[:0], path)
	r.skipCopies(path)
	var file *pb.FileVersion
	if !r.versions.IsParent() {
		if file, err = r.peekFile(path); err != nil {
			return err
		}
	}
	if file == nil || file.Type.IsDirectory() {
		return r.countCopies(count, nil)
	}
	count.FileCount, count.TotalBytes = count.FileCount+1, count.TotalBytes+file.Size
	count.Digest += content.DigestEntry(file.Path, file.Hash)
	return r.countCopies(count, file)
}

// countCopies consumes the copies before count.end. One of them may be that of file, which may be nil.
func (r *rangeReader) countCopies(count *rangeCount, file *pb.FileVersion) error {
	for ; r.hasCopy && isBefore(r.getCopyPath(), count.end); r.hasCopy = r.copies.Next() {
		readCopy := r.copies.PeekCopyStatus
		if r.losses != nil || r.references != nil {
			readCopy = r.copies.GetCopy
		}
		durableCopy, err := readCopy()
		if err != nil {
			return err
		}
		count.readCount++
		saved := durableCopy.File
		state := copystate.Absent
		if file != nil && bytes.Equal(saved.Path, file.Path) && bytes.Equal(saved.Hash, file.Hash) {
			if state, err = r.classifyCopy(count, durableCopy); err != nil {
				return err
			}
		}
		if state == copystate.Lost {
			count.LostFileCount++
		}
		switch isDurable := state == copystate.Saved; {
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

// classifyCopy returns the state of the copy of the current version, and records in count what that depends on.
func (r *rangeReader) classifyCopy(count *rangeCount, durableCopy *pb.DurableCopy) (_ copystate.State, err error) {
	facts := copystate.Facts{
		IsReferenced: contentstate.IsReferenced(r.state, durableCopy), IsUnverified: contentstate.IsUnverified(r.state, durableCopy),
		IsUnstable: durableCopy.IsUnstable, DeleteAfterNanos: durableCopy.DeleteAfterNs,
	}
	count.awaitsStage = count.awaitsStage || !facts.IsReferenced || facts.IsUnverified
	if snapshot, isSnapshot := r.versions.(SnapshotCursor); isSnapshot {
		isMissing, isUnstable := snapshot.GetEntryState()
		if isMissing {
			return copystate.Absent, nil
		}
		facts.IsUnstable = facts.IsUnstable || isUnstable
	}
	if r.references != nil && facts.DeleteAfterNanos == 0 {
		lifetime, err := r.references.GetLifetime(durableCopy)
		if err == nil {
			facts.DeleteAfterNanos, err = r.lifetimes.GetDeletionTime(durableCopy, lifetime)
		}
		if err != nil {
			return copystate.Absent, err
		}
		count.hasPrunedCopy = count.hasPrunedCopy || lifetime.HasEnd()
	}
	if r.losses != nil {
		facts.IsLost, err = r.losses.IsCopyLost(durableCopy)
	}
	return copystate.Classify(facts), err
}
