package sim

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// HangOpens blocks every open of a file of the disk until ctx ends, or for the kernel's limit of 45 s.
// It changes no content. A file that a process holds open is affected only once that has closed it.
func (d Disk) HangOpens(ctx context.Context) error {
	// A forked process shares the descriptors until its exec, so closing them would not end the leases.
	descriptorsByInode := map[uint64]int{}
	defer func() {
		for _, descriptor := range descriptorsByInode {
			_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK)
			_ = unix.Close(descriptor)
		}
	}()
	var lastError error
	for range timing.Repeat(ctx, 10*pollInterval, timing.Immediately) {
		_ = filepath.WalkDir(d.Path, func(path string, entry fs.DirEntry, err error) error {
			var status unix.Stat_t
			if err != nil || !entry.Type().IsRegular() || unix.Stat(path, &status) != nil {
				return nil //nolint:nilerr // A node has removed the file.
			}
			if _, isLeased := descriptorsByInode[status.Ino]; !isLeased {
				if descriptor, err := leaseFile(path); err != nil {
					lastError = err
				} else {
					descriptorsByInode[status.Ino] = descriptor
				}
			}
			return nil
		})
	}
	if len(descriptorsByInode) == 0 && lastError != nil {
		return fmt.Errorf("lease the files of disk %q: %w", d.Path, lastError)
	}
	return nil
}

func leaseFile(path string) (descriptor int, err error) {
	descriptor, err = unix.Open(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	if _, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		_ = unix.Close(descriptor)
	}
	return descriptor, err
}
