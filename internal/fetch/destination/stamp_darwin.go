package destination

import (
	"io/fs"
	"syscall"
)

// getStamp returns a value that every write to a file changes.
func getStamp(info fs.FileInfo) uint64 {
	stat := info.Sys().(*syscall.Stat_t)
	return hashAttributes(info, stat.Ino, stat.Ctimespec.Nano())
}
