//go:build unix

package setup

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// getDeviceID identifies the file system that holds a file.
func getDeviceID(info fs.FileInfo) (id uint64, isKnown bool) {
	status, isKnown := info.Sys().(*syscall.Stat_t)
	if !isKnown {
		return 0, false
	}
	return uint64(status.Dev), true //nolint:unconvert // The type differs between systems.
}

func checkWriteAccess(path string) error { return unix.Access(path, unix.W_OK) }
