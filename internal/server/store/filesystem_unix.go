//go:build linux || darwin

package store

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func (osFileSystem) GetUsage(path string) (deviceUsage, error) {
	var status unix.Stat_t
	var usage unix.Statfs_t
	if err := unix.Stat(path, &status); err != nil {
		return deviceUsage{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if err := unix.Statfs(path, &usage); err != nil {
		return deviceUsage{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockSize := uint64(usage.Bsize)
	deviceID := uint64(status.Dev) //nolint:unconvert // the field's type depends on the platform
	return deviceUsage{deviceID, usage.Blocks * blockSize, usage.Bavail * blockSize}, nil
}
