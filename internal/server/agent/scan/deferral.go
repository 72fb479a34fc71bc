package scan

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// A file with its recorded size and mtime but another ctime or inode has most likely met chown, a new hard
// link or a remount. Only its content tells that from a write whose mtime was set back, so it is deferred:
// hashed, but after every other file.

// A scan that holds the index hashes no larger file, because the collection's other changes would wait. A background
// round reads 400 MB/s. A command is faster, but must scan again afterwards. The first scan of a collection delays nothing.
const (
	maxRoundFileSize   = 128 << 20
	maxCommandFileSize = 2 << 30
)

// canDefer reports whether the file at path, which its record old does not prove unchanged, probably is, or whether
// it is too large for a background round.
// entry is that of its inode. Both may be nil.
func (s *scanner) canDefer(path string, old *statcache.Record, stat dataset.Stat, entry *statcache.PathRecord) bool {
	if !s.isDeferring || stat.Type != pb.EntryType_ENTRY_TYPE_FILE || s.targets[path]&ScopeVerified != 0 ||
		s.mustHash(path) || s.needsOnlyInspection(path, old, stat) {
		return false
	}
	if old == nil && entry != nil && stat.Omissions&dataset.OmitsHardLinks != 0 {
		old = &entry.Record
	}
	return seemsUnchanged(old, stat) || s.ReportDeferral != nil && s.hasRecords && stat.Size > maxRoundFileSize
}

// seemsUnchanged takes a record that may be nil.
func seemsUnchanged(old *statcache.Record, stat dataset.Stat) bool {
	return old != nil && old.Type == stat.Type && old.Size == stat.Size && old.MtimeNanos == stat.MtimeNanos
}

// postponeLargeFile reports whether the caller hashes the file at path, while it does not hold the index.
func (s *scanner) postponeLargeFile(path string, stat dataset.Stat) bool {
	if s.PostponeFile == nil || !s.hasRecords || stat.Type != pb.EntryType_ENTRY_TYPE_FILE || stat.Size <= maxCommandFileSize || s.mustHash(path) {
		return false
	}
	s.PostponeFile(path)
	return true
}

// isRenamed reports whether entry, that of its inode or nil, describes the file at path under another path. A new file may have
// the inode of a deleted one. path is in the entered directory.
func (e *examiner) isRenamed(path string, stat dataset.Stat, entry *statcache.PathRecord) bool {
	if entry == nil || entry.Path == path {
		return false
	}
	_, name := dataset.SplitPath(path)
	birthTime := e.directory.GetBirthTime(name)
	return seemsUnchanged(&entry.Record, stat) || !birthTime.IsZero() && birthTime.UnixNano() <= entry.CtimeNanos
}

func (s *scanner) addDeferredPaths(paths, renamedPaths []string) error {
	if len(paths) == 0 {
		return nil
	}
	if s.ReportDeferral != nil {
		defer s.ReportDeferral()
	} else if err := s.clearDeferredPaths(); err != nil {
		return err
	}
	s.hasDeferredPaths.Store(true)
	err := s.deferredPaths.AddPaths(paths)
	if len(renamedPaths) > 0 {
		s.ReportDeferredRenames(renamedPaths)
	}
	return err
}

// examineDeferredPaths is the third pass. It starts when the files of the others have been read.
func (s *scanner) examineDeferredPaths(ctx context.Context) error {
	if err := s.pendingSlots.Acquire(ctx, maxPendingPathCount); err != nil {
		return err
	}
	s.pendingSlots.Release(maxPendingPathCount)
	s.isDeferring = false
	for firstPath := ""; s.hasDeferredPaths.Load() && ctx.Err() == nil; {
		paths, err := s.deferredPaths.TakePaths(firstPath, chunkPathCount)
		if err != nil || len(paths) == 0 {
			return err
		}
		firstPath = paths[len(paths)-1]
		chunk := make([]knownPath, len(paths))
		for i, path := range paths {
			chunk[i].path = path
			if chunk[i].record, err = s.snapshot.GetRecord(path); err != nil {
				return err
			}
		}
		s.workers.Go(func() error { return s.examineChunk(ctx, chunk) })
	}
	return ctx.Err()
}
