package fragment

import (
	"io/fs"
	"syscall"
)

// getFileVersion returns the inode number and the ctime, which no program can set.
func getFileVersion(info fs.FileInfo) (inode uint64, changeNanos int64) {
	status := info.Sys().(*syscall.Stat_t)
	return status.Ino, status.Ctimespec.Nano()
}
