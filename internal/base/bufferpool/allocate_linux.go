package bufferpool

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// minHugeCapacity selects the batches of direct I/O. Smaller buffers gained nothing, and a virtual
	// machine may first have to obtain each huge page from its host.
	minHugeCapacity = 8 << 20
)

// allocateBuffer asks for transparent huge pages for a large buffer. One fault then maps 2 MiB, and
// direct I/O pins and transfers a cell as one segment instead of sixteen.
func allocateBuffer(capacity int) []byte {
	if capacity < minHugeCapacity {
		return make([]byte, capacity)
	}
	padded := make([]byte, capacity+hugePageSize)
	offset := int(-uintptr(unsafe.Pointer(&padded[0])) % hugePageSize)
	buffer := padded[offset:][:capacity:capacity]
	_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) // without it, the buffer has ordinary pages
	return buffer
}
