package mirrorfs

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
)

// readAheadSize bounds what a scan or a compaction reads at once. The kernel's own read-ahead is up to twice the disk's
// read_ahead_kb, which can be 16 MiB. Every lookup would wait for such a read, and it evicts as much of the page cache.
const readAheadSize = 256 << 10

// sequentialTable buffers the reads of one scan of a table. It is not safe for concurrent use.
type sequentialTable struct {
	vfs.File
	// buffer has the content from bufferOffset on.
	buffer       []byte
	bufferOffset int64
	// readOffset is that of the next Read.
	readOffset int64
}

func (t *sequentialTable) Read(destination []byte) (int, error) {
	count, err := t.ReadAt(destination, t.readOffset)
	t.readOffset += int64(count)
	return count, err
}

func (t *sequentialTable) ReadAt(destination []byte, offset int64) (int, error) {
	isBuffered := func() bool {
		return offset >= t.bufferOffset && offset+int64(len(destination)) <= t.bufferOffset+int64(len(t.buffer))
	}
	// A scan that skips more than the buffer is no longer sequential, until its next read follows this one.
	isSequential := t.buffer == nil || offset >= t.bufferOffset && offset <= t.bufferOffset+int64(len(t.buffer))+readAheadSize
	if !isBuffered() && len(destination) < readAheadSize {
		if t.buffer == nil {
			t.buffer = bufferpool.Get(readAheadSize)
		}
		t.buffer, t.bufferOffset = t.buffer[:0], offset
		if isSequential {
			if count, err := t.File.ReadAt(t.buffer[:readAheadSize], offset); err == nil || errors.Is(err, io.EOF) {
				t.buffer = t.buffer[:count]
			}
		}
	}
	if !isBuffered() {
		return t.File.ReadAt(destination, offset)
	}
	return copy(destination, t.buffer[offset-t.bufferOffset:]), nil
}

func (t *sequentialTable) Close() error {
	bufferpool.Put(t.buffer)
	t.buffer = nil
	return t.File.Close()
}
