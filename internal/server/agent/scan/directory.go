package scan

import (
	"errors"
	"io/fs"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// examineDirectory handles a directory in the first pass, unless the second will list it. It returns only errors
// of the cache.
func (e *examiner) examineDirectory(path string, stat dataset.Stat, old *statcache.Record) error {
	if e.targets[path]&ScopeSubtree != 0 || e.isBeneathTarget(path) || e.reportMissingMount(path) {
		return nil
	}
	directory, err := e.Root.OpenDirectory(path)
	isEmpty := true
	if err == nil {
		defer directory.Close()
		if err := e.recordMountPoint(path, directory); err != nil {
			return err
		}
		err = directory.ListEntries(func(entries []dataset.Entry) bool {
			isEmpty = !e.hasIndexedEntry(path, entries)
			return isEmpty
		})
		// A command scans a directory without its subtree only to reach other paths, which needs no listing.
		if errors.Is(err, fs.ErrPermission) && !e.IsBackground && old != nil &&
			old.Type == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY && isSearchable(directory) {
			return nil
		}
	}
	if err == nil {
		e.addDirectory(path, directory, stat, isEmpty, old)
	} else if !dataset.IsAbsent(err) {
		e.reportDirectory(path, wrapReadError("list directory", err))
	}
	return nil
}

// addDirectory reads the attributes in every scan, so it needs no trusted ctime.
func (e *examiner) addDirectory(
	path string, directory *dataset.Directory, stat dataset.Stat, isEmpty bool, old *statcache.Record,
) {
	if !isEmpty || path == "" || e.hasWithheldDescendant(path) {
		stat.Type = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
		if !e.IndexesParents {
			e.addResult(path, old, nil)
			return
		}
	}
	attributes, err := directory.GetAttributes()
	if err != nil {
		if !dataset.IsAbsent(err) {
			e.ReportFailure(path, wrapReadError("read extended attributes", err))
		}
		return
	}
	record := &statcache.Record{Stat: stat, Hash: emptyHash}
	record.AddAttributes(attributes)
	e.countOmissions(path, record.Omissions)
	if old == nil || !old.IsExamined() || !old.IsSameVersion(record) || e.Mode == ModeIndex && !old.HasSameStat(stat) {
		e.addResult(path, old, record)
	}
}

var emptyHash = content.Sum(nil)

// refreshAncestors has a network file system revalidate the names that lead to path, which the first
// pass uses before any directory is listed. previousPath has been refreshed, unless it is empty.
func (s *scanner) refreshAncestors(path, previousPath string) {
	directoryPath, _ := dataset.SplitPath(path)
	if previousPath != "" && (directoryPath == "" || dataset.IsBeneath(previousPath, directoryPath)) {
		return
	}
	if directoryPath != "" {
		s.refreshAncestors(directoryPath, previousPath)
	}
	if s.Filter.IsSubtreeExcluded(directoryPath) {
		return
	}
	defer s.FileCalls.BeginCall(directoryPath).End()
	if directory, err := s.Root.OpenDirectory(directoryPath); err == nil {
		_, _ = directory.GetFreshStat("") // The examination of path reports any error.
		directory.Close()
	}
}
