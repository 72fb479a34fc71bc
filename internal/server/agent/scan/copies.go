package scan

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// The root or a mount point may be an incomplete copy of what was indexed: after a move, after it was refused as empty, and
// if its recorded files are there only as what may be copies, or not yet. So may a directory that was created again, or filled again. An entry that no scan has found in it is deleted only with
// Job.ConfirmDeletions, until a scan of the whole tree finds every entry.

// maxArchiveCheckCount bounds the absent paths of one scan for which a core is asked whether they are archived.
const maxArchiveCheckCount = 1024

// minRefilledFileCount copies show the restore of a directory that was kept. Fewer may come from a "cp -p" of single files.
const minRefilledFileCount = 3

var errAbsentFromCopy = errcode.New(errcode.Other, "the directory lacks this path, and may be an incomplete copy or restore: "+
	"nothing was deleted from the index; copy or fetch it there, or publish with --confirm-deletions")

// incompleteCopies is the state of one scan. It is safe for concurrent use.
type incompleteCopies struct {
	mutex sync.Mutex
	// ctimeLimits is the result of statcache.Collection.GetCtimeLimits, with this scan's additions.
	ctimeLimits map[string]int64
	// directoryChecks has a func() by path, which calls markIfCopied once.
	directoryChecks sync.Map
	// refillChecks has the same for markIfRefilled.
	refillChecks      sync.Map
	archiveCheckCount atomic.Int64
}

// markAsCopy withholds the deletion of all present records beneath path.
func (s *scanner) markAsCopy(path string) error {
	var limitNanos int64
	for cached, err := range s.snapshot.ListRecords(dataset.JoinPath(path, "")) {
		if err != nil {
			return err
		}
		limitNanos = max(limitNanos, cached.CtimeNanos)
	}
	s.copies.mutex.Lock()
	s.copies.ctimeLimits[path] = limitNanos
	s.copies.mutex.Unlock()
	if s.Mode == ModeCount {
		return nil
	}
	return s.Cache.SetCtimeLimit(path, limitNanos)
}

// isOriginal reports whether the file is certainly the one that was indexed. A record from the index has no ctime, but a copy
// is born after the mtime that it gets.
func (p *probedFile) isOriginal(isNewMount bool) bool {
	switch {
	case p.err != nil:
		return false
	case !p.IsExamined():
		// Some file servers move the birth time back with the mtime.
		return p.seemsUnchanged() && p.isLocal && !p.birthTime.IsZero() &&
			p.birthTime.UnixNano() <= p.MtimeNanos && p.MtimeNanos <= p.stat.CtimeNanos
	case p.stat.CtimeNanos == p.CtimeNanos:
		return true
	}
	// A file system may give the inode number of a deleted file to its copy. DistrustRecords clears the ctime.
	return !isNewMount && p.stat.Inode == p.Inode && (p.CtimeNanos == 0 || !p.birthTime.After(time.Unix(0, p.CtimeNanos)))
}

// mtimeResolutions are those of archives and file systems.
var mtimeResolutions = []time.Duration{time.Nanosecond, time.Millisecond, 10 * time.Millisecond, time.Second}

// hasMtimeOfLastWrite reports whether no program has set the mtime. A copy is born after the mtime that it gets, which changes its ctime.
func (p *probedFile) hasMtimeOfLastWrite() bool {
	return p.isLocal && p.stat.CtimeNanos == p.stat.MtimeNanos && !p.birthTime.IsZero() && p.birthTime.UnixNano() <= p.stat.MtimeNanos
}

// seemsCopied is seemsUnchanged, except that the mtime may have lost precision, as in a tar archive.
func (p *probedFile) seemsCopied() bool {
	return p.err == nil && p.stat.Size == p.Size && !p.hasMtimeOfLastWrite() && slices.ContainsFunc(mtimeResolutions, func(resolution time.Duration) bool {
		// A number of seconds in floating point, as in Python's tarfile, is exact to about 240 ns.
		return time.Unix(0, p.MtimeNanos).Truncate(resolution).Sub(time.Unix(0, p.stat.MtimeNanos)).Abs() < time.Microsecond
	})
}

// markIfCopied calls markAsCopy if, among the first recorded files beneath path, a device has copies and no original, or if
// all of them have neither and isRestoreStarting. A file whose record is from the index counts as a copy only on a mount that is
// new to the cache.
func (s *scanner) markIfCopied(path string, isNewMount bool) error {
	hasOriginal, fileCount := map[uint64]bool{}, 0 // By device.
	var lastCtimeNanos int64
	// Another mount says nothing about this one, and may hang.
	isSkipped := func(filePath string) bool { return s.isBeneathOtherMount(filePath, path) }
	isRestoreStarting := sync.OnceValue(func() bool { return s.isRestoreStarting(path, time.Unix(0, lastCtimeNanos)) })
	err := s.probeFiles(path, isSkipped, func(probed probedFile) bool {
		isOriginal := probed.isOriginal(isNewMount)
		if isOriginal || probed.seemsCopied() && (isNewMount || probed.IsExamined()) {
			hasOriginal[probed.stat.Device] = hasOriginal[probed.stat.Device] || isOriginal
		}
		fileCount, lastCtimeNanos = fileCount+1, max(lastCtimeNanos, probed.CtimeNanos)
		// A cache that has examined the file also has the mount points, so no other device follows.
		return (!isOriginal || !probed.IsExamined()) &&
			(fileCount < maxProbedFileCount || len(hasOriginal) == 0 && (isNewMount || isRestoreStarting()))
	})
	if err == nil && (slices.Contains(slices.Collect(maps.Values(hasOriginal)), false) ||
		fileCount > 0 && len(hasOriginal) == 0 && isRestoreStarting()) {
		return s.markAsCopy(path)
	}
	return err
}

// markIfRefilled calls markAsCopy if the recorded files beneath path, or the first maxProbedFileCount, have minRefilledFileCount
// copies and no original. Hidden originals do not count, since "rm *" leaves them.
func (s *scanner) markIfRefilled(path string) error {
	hasOriginal, hasHiddenOriginal, copyCount, fileCount := false, false, 0, 0
	isHidden := func(filePath string) bool { return strings.Contains("/"+filePath[len(path):], "/.") }
	isSkipped := func(filePath string) bool {
		return hasHiddenOriginal && isHidden(filePath) || s.isBeneathOtherMount(filePath, path)
	}
	err := s.probeFiles(path, isSkipped, func(probed probedFile) bool {
		// Without a record of the examination, nothing tells an original from a copy.
		switch isOriginal := probed.isOriginal(false) || !probed.IsExamined(); {
		case isOriginal && isHidden(probed.path):
			hasHiddenOriginal = true
		case isOriginal:
			hasOriginal = true
		case probed.seemsCopied() && probed.isLocal:
			copyCount++
		}
		fileCount++
		return !hasOriginal && (fileCount != maxProbedFileCount || copyCount < minRefilledFileCount)
	})
	if err != nil || hasOriginal || copyCount < minRefilledFileCount {
		return err
	}
	return s.markAsCopy(path)
}

// checkRefilledAncestors calls markIfRefilled once for the root and each present directory above path.
func (s *scanner) checkRefilledAncestors(path string, old *statcache.Record) {
	for i := range len(path) {
		if i > 0 && path[i] != '/' {
			continue
		}
		check, _ := s.copies.refillChecks.LoadOrStore(path[:i], sync.OnceValue(func() (isPresent bool) {
			if isPresent = i == 0 || !s.isDirectoryAbsent(path[:i]); isPresent && !s.isUnconfirmed(path, old) {
				_ = s.markIfRefilled(path[:i]) // A failed cache also refuses the deletion.
			}
			return isPresent
		}))
		if !check.(func() bool)() {
			return
		}
	}
}

// isRestoreStarting reports whether the first entries beneath path include a temporary file of a fetch, or whether path is
// the root and has only directories, none of which existed at recordTime, and one of which has the path of a recorded one.
func (s *scanner) isRestoreStarting(path string, recordTime time.Time) bool {
	hasTemporaryFile, hasRecordedDirectory, isNewSkeleton, entryCount := false, false, path == "", 0
	for queue := []string{path}; len(queue) > 0 && !hasTemporaryFile && entryCount < maxTrackedPathCount; queue = queue[1:] {
		directory, _, err := s.openDirectory(queue[0])
		if err != nil {
			continue // The second pass reports it.
		}
		_ = directory.ListEntries(func(entries []dataset.Entry) bool {
			for _, entry := range entries {
				entryPath, isDirectory := dataset.JoinPath(queue[0], entry.Name), entry.Type.IsDirectory()
				switch _, isTemporary := names.ParseTemporaryName(entry.Name); {
				case isTemporary:
					hasTemporaryFile = true
				case entry.Name == "lost+found", s.Filter.IsExcluded(entryPath, isDirectory), slices.Contains(s.mountPoints, entryPath):
				case isDirectory:
					queue = append(queue, entryPath)
					hasRecordedDirectory = hasRecordedDirectory || isNewSkeleton && s.hasRecordWithin(entryPath)
					isNewSkeleton = isNewSkeleton && s.isRecreated(directory, entryPath, recordTime)
				default:
					isNewSkeleton = false
				}
			}
			entryCount += len(entries)
			return entryCount < maxTrackedPathCount
		})
		directory.Close()
	}
	return hasTemporaryFile || isNewSkeleton && hasRecordedDirectory && !s.isArchived(path)
}

// hasRecordWithin is also true for a failed cache.
func (s *scanner) hasRecordWithin(path string) bool {
	for cached, err := range s.snapshot.ListRecords(dataset.JoinPath(path, "")) {
		return cached.Path != "" || err != nil
	}
	record, err := s.snapshot.GetRecord(path)
	return record != nil || err != nil
}

// isRecreated reports whether path, a directory in parent, was born after recordTime. Without a birth time, it reports whether
// the directory has another inode than its record.
func (s *scanner) isRecreated(parent *dataset.Directory, path string, recordTime time.Time) bool {
	_, name := dataset.SplitPath(path)
	if birthTime := parent.GetBirthTime(name); !birthTime.IsZero() {
		return birthTime.After(recordTime)
	}
	stat, err := parent.GetStat(name)
	record, _ := s.snapshot.GetRecord(path) // A failed cache also refuses the deletion.
	return err == nil && (record == nil || record.Inode != stat.Inode)
}

// findRecreatedAncestor returns the outermost directory above path that has replaced the one in which old was examined, or
// else the root.
func (s *scanner) findRecreatedAncestor(path string, old *statcache.Record) string {
	for i := range len(path) {
		if path[i] != '/' || !old.IsExamined() || old.CtimeNanos == 0 {
			continue
		}
		parentPath, _ := dataset.SplitPath(path[:i])
		parent, err := s.Root.OpenDirectory(parentPath)
		if err != nil {
			break
		}
		isRecreated := s.isRecreated(parent, path[:i], time.Unix(0, old.CtimeNanos))
		parent.Close()
		if isRecreated {
			return path[:i]
		}
	}
	return ""
}

// isUnconfirmed reports whether record, that of path, describes a directory that a copy has replaced.
func (s *scanner) isUnconfirmed(path string, record *statcache.Record) bool {
	s.copies.mutex.Lock()
	defer s.copies.mutex.Unlock()
	for directory, limitNanos := range s.copies.ctimeLimits {
		if record.CtimeNanos <= limitNanos && names.IsWithin([]byte(path), []byte(directory)) {
			return !s.ConfirmDeletions
		}
	}
	return false
}

// withholdDeletion reports whether old, the record of a path that is absent, must stay. It then names the outermost
// absent directory, or path, as a failure.
func (s *scanner) withholdDeletion(path string, old *statcache.Record) bool {
	if s.ConfirmDeletions {
		return false
	}
	// The root or a directory may have been emptied and partly restored between two scans.
	for _, directory := range []string{"", s.findRecreatedAncestor(path, old)} {
		check, _ := s.copies.directoryChecks.LoadOrStore(directory, sync.OnceFunc(func() {
			if !s.isUnconfirmed(path, old) {
				_ = s.markIfCopied(directory, false) // A failed cache also refuses the deletion.
			}
		}))
		check.(func())()
	}
	s.checkRefilledAncestors(path, old)
	if !s.isUnconfirmed(path, old) {
		return false
	}
	for parent, _ := dataset.SplitPath(path); parent != "" && s.isDirectoryAbsent(parent); parent, _ = dataset.SplitPath(path) {
		path = parent
	}
	_, isChecked := s.archiveChecks.Load(path)
	if (isChecked || s.copies.archiveCheckCount.Add(1) <= maxArchiveCheckCount) && s.isArchived(path) {
		return false
	}
	s.reportDirectory(path, errAbsentFromCopy)
	return true
}

// hasWithheldDescendant reports whether withholdDeletion keeps a record beneath the empty directory at path, which the
// index must then not call empty.
func (s *scanner) hasWithheldDescendant(path string) bool {
	if !s.isUnconfirmed(path, &statcache.Record{}) {
		return false
	}
	for cached, err := range s.snapshot.ListRecords(dataset.JoinPath(path, "")) {
		if err != nil || s.isUnconfirmed(cached.Path, &cached.Record) && !s.Filter.CoversEntry(cached.Path, cached.Type.IsDirectory()) {
			return !s.isArchived(path)
		}
	}
	return false
}

// confirmCopies follows a scan of the whole tree that had no failure, or that confirmed deletions. ctimeLimits are those
// that it has applied. A concurrent scan may have set others.
func confirmCopies(ctx context.Context, job Job, ctimeLimits map[string]int64) error {
	current, err := job.Cache.GetCtimeLimits()
	if err != nil || len(current) == 0 || !maps.Equal(current, ctimeLimits) {
		return err
	}
	if job.Commit != nil {
		if err := job.Commit(ctx); err != nil {
			return err
		}
	}
	return job.Cache.DeleteCtimeLimits()
}

// isBeneathOtherMount reports whether a mount point beneath directory contains path.
func (s *scanner) isBeneathOtherMount(path, directory string) bool {
	return slices.ContainsFunc(s.mountPoints, func(mountPoint string) bool {
		return len(mountPoint) > len(directory) && dataset.IsBeneath(path, mountPoint)
	})
}
