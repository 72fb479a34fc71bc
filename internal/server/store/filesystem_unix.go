//go:build linux || darwin

package store

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func (osFileSystem) GetUsage(path string) (deviceUsage, error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(path, &usage); err != nil {
		return deviceUsage{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockSize := uint64(usage.Bsize)
	return deviceUsage{usage.Blocks * blockSize, usage.Bavail * blockSize}, nil
}
