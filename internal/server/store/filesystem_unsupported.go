//go:build !linux && !darwin

package store

import (
	"fmt"
	"io/fs"
	"runtime"
)

func (osFileSystem) GetUsage(path string) (deviceUsage, error) {
	return deviceUsage{}, fmt.Errorf("get usage of disk %q: a store does not run on %s", path, runtime.GOOS)
}

func getFileVersion(fs.FileInfo) (inode uint64, changeNanos int64) { return 0, 0 }
