package fragments

import (
	"encoding/binary"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/format/erasure"
)

// watchProbeWrites returns a function that counts the bytes which the store of site has written since then to
// probe its own disks. Each probe is one write of one cell.
func (f *federation) watchProbeWrites(site string) (countBytes func() int) {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, unix.Close(descriptor)) })
	paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", site, "*", "fedstore-probe"))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	for _, path := range paths {
		// The event of the close keeps the kernel from merging those of two writes.
		_, err := unix.InotifyAddWatch(descriptor, path, unix.IN_MODIFY|unix.IN_CLOSE_WRITE)
		require.NoError(f.t, err)
	}
	return func() (byteCount int) {
		events := make([]byte, 1<<20)
		size, _ := unix.Read(descriptor, events) // It is -1 without an event.
		for offset := 0; offset < size; offset += unix.SizeofInotifyEvent {
			if mask := binary.NativeEndian.Uint32(events[offset+4:]); mask == unix.IN_MODIFY {
				byteCount += erasure.MaxCellSize
			}
		}
		return byteCount
	}
}
