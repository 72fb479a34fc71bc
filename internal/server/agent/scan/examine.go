package scan

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// maxAttemptCount is how often a scan reads a file that changes meanwhile.
	maxAttemptCount = 2
	// maxSmallFileSize is the size in bytes up to which a file is cheap enough to read again at once.
	// A larger one is also submitted without waiting for the rest of its chunk.
	maxSmallFileSize = 16 << 20
)

var (
	errExcluded = errors.New("the directory is excluded")
	errDeferred = errors.New("the second pass examines the directory")
	errWithheld = errors.New("the directory has been reported")
)

// examiner compares paths with their records on one goroutine. Consecutive paths usually share a
// directory, which it keeps open.
type examiner struct {
	*scanner

	// Exactly one of directory and directoryErr is set after enterDirectory.
	directoryPath string
	directory     *dataset.Directory
	directoryErr  error

	// changes go to the index; refreshes only to the cache.
	changes, refreshes                  []statcache.Change
	fileCount, totalBytes, changedCount uint64
}

// examinePath handles path, whose record is old or nil. It returns only errors that end the scan.
func (e *examiner) examinePath(ctx context.Context, path string, old *statcache.Record) error {
	directoryPath, name := dataset.SplitPath(path)
	for attempt := 1; ; attempt++ {
		var stat dataset.Stat
		err := e.enterDirectory(directoryPath)
		if err == nil {
			stat, err = e.directory.GetStat(name)
		}
		if err != nil {
			e.handleStatError(path, old, err)
			return nil
		}
		record, err := e.buildRecord(ctx, path, stat, old)
		switch {
		case err == nil:
			e.addResult(path, old, record)
			if record != old && stat.Size > maxSmallFileSize {
				return e.flushResults(ctx)
			}
			return nil
		case errors.Is(err, errDeferred):
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, statcache.ErrFailed):
			return err
		case errors.Is(err, errWithheld):
		case !errors.Is(err, ErrUnstable) && !dataset.IsAbsent(err):
			e.ReportFailure(path, wrapReadError("read", err))
		case attempt < maxAttemptCount && (stat.Size <= maxSmallFileSize || dataset.IsAbsent(err)):
			continue
		default:
			e.Counts.SkippedCount.Add(1)
			e.ReportUnstable(path)
		}
		e.addResult(path, old, old)
		return nil
	}
}

func (e *examiner) enterDirectory(path string) error {
	if path == e.directoryPath && (e.directory != nil || e.directoryErr != nil) {
		return e.directoryErr
	}
	e.closeDirectory()
	e.directoryPath = path
	if e.Filter.IsSubtreeExcluded(path) {
		e.directoryErr = errExcluded
	} else if e.reportMissingMount(path) {
		e.directoryErr = errWithheld
	} else {
		e.directory, e.directoryErr = e.Root.OpenDirectory(path)
	}
	return e.directoryErr
}

func (e *examiner) closeDirectory() {
	if e.directory != nil {
		e.directory.Close()
	}
	e.directory, e.directoryErr = nil, nil
}

func (e *examiner) handleStatError(path string, old *statcache.Record, err error) {
	record := old
	switch {
	case errors.Is(err, errExcluded):
		record = nil
	case errors.Is(err, errWithheld):
	case dataset.IsAbsent(err):
		// The mount is checked again, because it may have gone since the directory was entered.
		if old != nil && !e.reportMissingMount(path) && (old.IsExamined() || !e.reportEmptyAncestor(path)) {
			record = nil
		}
	case e.directoryErr != nil || errors.Is(err, fs.ErrPermission):
		e.reportDirectory(e.directoryPath, wrapReadError("search directory", err))
	default:
		e.ReportFailure(path, wrapReadError("read metadata", err))
	}
	e.addResult(path, old, record)
}

// buildRecord returns the record that path should have: old if nothing changed, nil for none.
func (e *examiner) buildRecord(ctx context.Context, path string, stat dataset.Stat, old *statcache.Record) (*statcache.Record, error) {
	isDirectory := stat.Type == pb.EntryType_ENTRY_TYPE_DIRECTORY
	if stat.Type == dataset.TypeSpecial || e.Filter.IsExcluded(path, isDirectory) {
		return nil, nil
	}
	if isDirectory {
		if e.targets[path]&ScopeSubtree != 0 || e.isBeneathTarget(path) {
			return nil, errDeferred
		}
		isEmpty, err := e.isDirectoryEmpty(path)
		if err != nil {
			return nil, err
		}
		return e.buildDirectoryRecord(path, stat, isEmpty, old), nil
	}
	if old != nil && old.IsTrusted && old.Stat == stat && e.targets[path]&ScopeContent == 0 {
		return old, nil
	}
	record := &statcache.Record{Stat: stat}
	if e.Mode == ModeDetect || e.Mode == ModeCount && (old == nil || !old.HasSameMetadata(stat)) {
		return record, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if age := time.Since(time.Unix(0, stat.CtimeNanos)); age.Abs() < e.QuietPeriod {
		return nil, ErrUnstable
	}
	record.IsTrusted = waitForNextTimestamp(stat)
	_, name := dataset.SplitPath(path)
	var err error
	switch stat.Type {
	case pb.EntryType_ENTRY_TYPE_SYMLINK:
		var target []byte
		target, err = e.directory.ReadLink(name)
		record.Hash, record.Size = content.Sum(target), uint64(len(target))
	default:
		record.Hash, err = e.hashFile(ctx, path, name, stat)
	}
	return record, err
}

// examineListedDirectory handles a directory that the second pass has listed.
func (s *scanner) examineListedDirectory(ctx context.Context, path string, stat dataset.Stat, isEmpty bool) error {
	old, err := s.snapshot.GetRecord(path)
	if err != nil {
		return err
	}
	e := examiner{scanner: s}
	e.addResult(path, old, s.buildDirectoryRecord(path, stat, isEmpty, old))
	return e.flushResults(ctx)
}

func (s *scanner) buildDirectoryRecord(path string, stat dataset.Stat, isEmpty bool, old *statcache.Record) *statcache.Record {
	if !isEmpty || path == "" {
		if !s.IndexesParents {
			return nil
		}
		stat.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
	}
	if old != nil && old.Stat == stat {
		return old
	}
	return &statcache.Record{Stat: stat, Hash: content.Sum(nil)}
}

func (e *examiner) isDirectoryEmpty(path string) (bool, error) {
	if e.reportMissingMount(path) {
		return false, errWithheld
	}
	directory, err := e.Root.OpenDirectory(path)
	isEmpty := true
	if err == nil {
		defer directory.Close()
		err = directory.ListEntries(func(entries []dataset.Entry) bool {
			isEmpty = !e.hasIndexedEntry(path, entries)
			return isEmpty
		})
	}
	if err != nil && !dataset.IsAbsent(err) {
		e.reportDirectory(path, wrapReadError("list directory", err))
		return false, errWithheld
	}
	return isEmpty, err
}

func (e *examiner) hashFile(ctx context.Context, path, name string, stat dataset.Stat) (content.Hash, error) {
	file, err := e.directory.OpenFile(name)
	if err != nil {
		return content.Hash{}, err
	}
	defer file.Close()
	options := content.HashOptions{ReportProgress: func(byteCount int) {
		e.Counts.HashedBytes.Add(uint64(byteCount))
		e.WorkCount.Add(1)
		waitForTokens(ctx, e.ByteLimiter, byteCount)
	}}
	if e.Mode == ModeIndex {
		options.StorePage = func(id content.PageID, page []byte) error { return e.Cache.StorePage(path, id, page) }
	}
	return HashStableFile(ctx, file, stat, options)
}

// addResult notes that the record of path goes from old to record, either of which may be nil.
func (e *examiner) addResult(path string, old, record *statcache.Record) {
	if isCounted(record) {
		e.fileCount++
		e.totalBytes += record.Size
	}
	if old == record {
		return
	}
	change := statcache.Change{Path: path, Record: record}
	if old != nil {
		change.OldSize = old.Size
	}
	if old != nil && record != nil && old.IsSameVersion(record) {
		e.refreshes = append(e.refreshes, change)
		return
	}
	e.changes = append(e.changes, change)
	if isCounted(old) || isCounted(record) {
		e.changedCount++
	}
}

func isCounted(record *statcache.Record) bool {
	return record != nil && !record.Type.IsDirectory()
}

func (e *examiner) flushResults(ctx context.Context) error {
	e.WorkCount.Add(1)
	e.Counts.FileCount.Add(e.fileCount)
	e.Counts.TotalBytes.Add(e.totalBytes)
	e.Counts.ChangedCount.Add(e.changedCount)
	changes, refreshes := e.changes, e.refreshes
	e.fileCount, e.totalBytes, e.changedCount, e.changes, e.refreshes = 0, 0, 0, nil, nil
	if e.Mode == ModeCount {
		return nil
	}
	if len(refreshes) > 0 {
		if err := e.Cache.ApplyChanges(refreshes, nil); err != nil {
			return err
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return e.Submit(ctx, changes)
}
