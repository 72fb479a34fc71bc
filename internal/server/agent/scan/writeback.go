package scan

import (
	"cmp"
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// A scan hashes the page cache. A power loss or a disconnected disk can discard dirty pages, yet keep the file's new
// ctime. No scan waits for the writeback. Instead, the files that may still have been dirty when their mount
// ended are hashed again.

// maxWritebackDelay is assumed between a write and the end of its writeback, which Linux starts after 30 s by default.
const maxWritebackDelay = 10 * time.Minute

// DistrustUnsyncedFiles precedes each scan with job, while Cache has no other writer of records.
func DistrustUnsyncedFiles(ctx context.Context, job Job) error {
	mountPoints, err := job.Cache.ListMountPoints()
	if err != nil {
		return err
	}
	for _, path := range mountPoints {
		// A network file system may hang, and need not be part of this scan. The root's session covers a reboot.
		mount, err := job.Cache.GetMount(path)
		if err == nil && mount.IsLocal() {
			err = renewMountSession(ctx, job, path)
		}
		if err != nil {
			return err
		}
	}
	return renewMountSession(ctx, job, "")
}

func renewMountSession(ctx context.Context, job Job, path string) error {
	call := job.FileCalls.BeginCall(cmp.Or(path, "."))
	var current statcache.MountSession
	if directory, err := job.Root.OpenDirectory(path); err == nil {
		current = observeMountSession(directory)
		directory.Close()
	}
	call.End()
	recorded, err := job.Cache.GetMountSession(path)
	if err != nil || current.ID == "" {
		return err
	}
	if recorded.ID != "" && recorded.ID != current.ID {
		minCtime := recorded.LastScanTime.Add(-maxWritebackDelay)
		if err := job.Cache.DistrustRecords(ctx, minCtime, func() { job.WorkCount.Add(1) }); err != nil {
			return err
		}
	}
	return job.Cache.SetMountSession(path, current)
}

// beginMountSession records the first session of a mount point that the scan has found.
func (s *scanner) beginMountSession(path string, directory *dataset.Directory) error {
	if recorded, err := s.Cache.GetMountSession(path); err != nil || recorded.ID != "" {
		return err
	}
	return s.Cache.SetMountSession(path, observeMountSession(directory))
}

func observeMountSession(directory *dataset.Directory) statcache.MountSession {
	return statcache.MountSession{LastScanTime: time.Now(), ID: directory.GetMountSessionID()}
}
