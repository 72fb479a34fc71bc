//go:build linux || darwin

package diskspace

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// GetSpace measures the file system that holds path.
func GetSpace(path string) (Space, error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(path, &usage); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockSize := uint64(usage.Bsize)
	return Space{usage.Blocks * blockSize, usage.Bavail * blockSize}, nil
}
