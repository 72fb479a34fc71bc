package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// LimitFileSize makes every write of a process fail beyond sizeBytes of a file, as on full disks but
// without using any space. The error is EFBIG instead of ENOSPC. A restart ends the limit.
func (f *Federation) LimitFileSize(process string, sizeBytes uint64) error {
	return f.setResourceLimit(process, unix.RLIMIT_FSIZE, sizeBytes)
}

// LimitDescriptors lowers a process's limit on open descriptors until it restarts.
func (f *Federation) LimitDescriptors(process string, count uint64) error {
	return f.setResourceLimit(process, unix.RLIMIT_NOFILE, count)
}

func (f *Federation) setResourceLimit(process string, resource int, value uint64) error {
	pid, _ := f.findProcess(process)
	if pid == 0 {
		return nil
	}
	var limit unix.Rlimit
	err := unix.Prlimit(pid, resource, nil, &limit)
	if err == nil {
		limit.Cur = min(value, limit.Max)
		err = unix.Prlimit(pid, resource, &limit, nil)
	}
	if err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("set resource limit %d of %s to %d: %w", resource, process, value, err)
	}
	return nil
}

// SuspendSite pauses a site and returns once no thread of it runs, so that its disks no longer change.
func (f *Federation) SuspendSite(ctx context.Context, site string) error {
	if err := f.PauseTarget(ctx, site); err != nil {
		return err
	}
	return RetryUntilSuccess(ctx, func() error {
		for _, role := range nodeRoles {
			pid, _ := f.findProcess(getProcessName(site, role))
			paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
			for _, path := range paths {
				if text, err := os.ReadFile(path); err == nil && !strings.Contains(string(text), ") T ") {
					return fmt.Errorf("a thread of %s has not stopped", getProcessName(site, role))
				}
			}
		}
		return nil
	})
}
