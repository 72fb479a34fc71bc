package scan

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// getDeviceID returns 0 for the file system of the root, whose device number may change at each mount.
func (s *scanner) getDeviceID(stat dataset.Stat) uint64 {
	if stat.Device == s.rootDevice {
		return 0
	}
	return stat.Device
}

// findInode returns the entry of the inode index for a regular file, or nil if it has none or must be read anyway.
func (s *scanner) findInode(path string, stat dataset.Stat) (*statcache.PathRecord, error) {
	if !s.hasRecords || s.Mode == ModeCount || stat.Type != pb.EntryType_ENTRY_TYPE_FILE || s.mustHash(path) {
		return nil, nil
	}
	return s.snapshot.FindInode(s.getDeviceID(stat), stat.Inode)
}

// canReuseHash reports whether entry proves the content of the file at path, in the entered directory. A file
// system that numbers its inodes anew at each mount could give the number to a file with the same size and times.
func (e *examiner) canReuseHash(path string, stat dataset.Stat, entry *statcache.PathRecord) bool {
	return entry != nil && entry.IsInspected && entry.IsCurrent(stat) &&
		(entry.Path == path || e.directory.HasPersistentInodes())
}

// reuseHash indexes path without reading it.
func (e *examiner) reuseHash(path string, old *statcache.Record, stat dataset.Stat, entry *statcache.PathRecord) error {
	record := entry.Record
	record.Stat = entry.CompleteStat(stat)
	e.addResult(path, old, &record)
	e.countOmissions(path, record.Omissions)
	if entry.Path == path {
		return nil
	}
	return e.snapshot.CopyTree(entry, path)
}
