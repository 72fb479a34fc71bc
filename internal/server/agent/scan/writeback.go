package scan

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// A scan hashes the page cache. A power loss or a disconnected disk can discard dirty pages, yet keep the file's new
// ctime. No scan waits for the writeback. Instead, the files that may still have been dirty when their mount
// ended are hashed again. Those are the files that changed since maxWritebackDelay before the last scan of the whole tree,
// because scans write back each older file once.

// maxWritebackDelay is the time for which a scan leaves the writeback of a file to Linux, which starts it after 30 s by default.
var maxWritebackDelay = 10 * time.Minute

// DistrustUnsyncedFiles precedes each scan with job, while Cache has no other writer of records.
func DistrustUnsyncedFiles(ctx context.Context, job Job) error {
	return visitMountSessions(job, func(path string, recorded, current statcache.MountSession) error {
		if recorded.ID == current.ID {
			return nil
		}
		if recorded.ID != "" {
			minCtime := recorded.LastScanTime.Add(-maxWritebackDelay)
			if err := job.Cache.DistrustRecords(ctx, minCtime, func() { job.WorkCount.Add(1) }); err != nil {
				return err
			}
		}
		return job.Cache.SetMountSession(path, current)
	})
}

// visitMountSessions visits the root, the local mount points, and those of FUSE that are on local file systems.
func visitMountSessions(job Job, visit func(path string, recorded, current statcache.MountSession) error) error {
	mountPoints, err := job.Cache.ListMountPoints()
	if err != nil {
		return err
	}
	slices.Sort(mountPoints)
	var remotePaths []string
	for _, path := range append(slices.DeleteFunc(mountPoints, func(path string) bool { return path == "" }), "") {
		mount, err := job.Cache.GetMount(path)
		if err != nil {
			return err
		}
		// A network file system may hang, and need not be part of this scan. The root's session covers a reboot.
		openedPath, name := path, ""
		if path != "" && !mount.IsLocal() {
			isNested := slices.ContainsFunc(remotePaths, func(outer string) bool { return names.IsWithin([]byte(path), []byte(outer)) })
			if remotePaths = append(remotePaths, path); isNested || !mount.IsFUSE() {
				continue
			}
			openedPath, name = dataset.SplitPath(path)
		}
		call := job.FileCalls.BeginCall(cmp.Or(path, "."))
		var current statcache.MountSession
		if directory, err := job.Root.OpenDirectory(openedPath); err == nil {
			current = observeMountSession(directory, name)
			directory.Close()
		}
		call.End()
		recorded, err := job.Cache.GetMountSession(path)
		if err == nil && current.ID != "" {
			err = visit(path, recorded, current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writebackWindow has the ctimes of the files that a scan of the whole tree writes back. It excludes its start.
type writebackWindow struct {
	startNanos, endNanos int64
	scanTime             time.Time
	hasFailed            atomic.Bool
}

func newWritebackWindow(job Job) (*writebackWindow, error) {
	w := &writebackWindow{scanTime: time.Now()}
	w.endNanos = w.scanTime.Add(-maxWritebackDelay).UnixNano()
	w.startNanos = w.endNanos
	return w, visitMountSessions(job, func(_ string, recorded, _ statcache.MountSession) error {
		w.startNanos = min(w.startNanos, recorded.LastScanTime.Add(-maxWritebackDelay).UnixNano())
		return nil
	})
}

// writeBackIfDue takes the stat of name in the entered directory. WaitForWrites covers the files of other file systems.
func (e *examiner) writeBackIfDue(name string, stat dataset.Stat) {
	w := e.writeback
	if w == nil || stat.CtimeNanos <= w.startNanos || stat.CtimeNanos > w.endNanos ||
		stat.Type != pb.EntryType_ENTRY_TYPE_FILE || !e.directory.IsLocal() {
		return
	}
	// A file that cannot be opened has no new hash either.
	if descriptor, err := e.directory.OpenFile(name); err == nil {
		defer descriptor.Close()
		if e.directory.WriteBack(descriptor) != nil {
			w.hasFailed.Store(true)
		}
	}
}

// writeBackIfOld precedes the hashing of a file of the entered directory, and reports false if no later scan would cover it.
func (e *examiner) writeBackIfOld(descriptor dataset.File, stat dataset.Stat) bool {
	return time.Since(time.Unix(0, stat.CtimeNanos)) < maxWritebackDelay || !e.directory.IsLocal() || e.directory.WriteBack(descriptor) == nil
}

// advanceSessions follows the scan of w.
func (w *writebackWindow) advanceSessions(job Job) error {
	return visitMountSessions(job, func(path string, recorded, current statcache.MountSession) error {
		if w.hasFailed.Load() || recorded.ID != current.ID || recorded.LastScanTime.After(w.scanTime) {
			return nil
		}
		return job.Cache.SetMountSession(path, statcache.MountSession{ID: recorded.ID, LastScanTime: w.scanTime})
	})
}

// beginMountSession records the first session of a mount point that the scan has found.
func (s *scanner) beginMountSession(path string, directory *dataset.Directory) error {
	if recorded, err := s.Cache.GetMountSession(path); err != nil || recorded.ID != "" {
		return err
	}
	return s.Cache.SetMountSession(path, observeMountSession(directory, ""))
}

func observeMountSession(directory *dataset.Directory, name string) statcache.MountSession {
	return statcache.MountSession{LastScanTime: time.Now(), ID: directory.GetMountSessionID(name)}
}
