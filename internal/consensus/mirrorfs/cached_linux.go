package mirrorfs

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readFromPageCache reports whether it has filled buffer. It never waits for the disk, so it needs
// no guard, whose goroutine would double the time of a lookup that misses the block cache.
func readFromPageCache(file vfs.File, buffer []byte, offset int64) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	count, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && count == len(buffer)
}
