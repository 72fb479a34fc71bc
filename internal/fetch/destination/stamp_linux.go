package destination

import (
	"io/fs"
	"syscall"
)

// getStamp returns a value that every write to a file changes.
func getStamp(info fs.FileInfo) uint64 {
	return hashAttributes(info, info.Sys().(*syscall.Stat_t).Ino, getCtimeNanos(info))
}

func getCtimeNanos(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }
