package destination

import (
	"io"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pipeCapacity is the default of /proc/sys/fs/pipe-max-size, in bytes.
	pipeCapacity = 1 << 20
	hugePageSize = 2 << 20
	// minSpliceOffset is the number of bytes written before splicing starts, so that a small read does not
	// pay for a huge page.
	minSpliceOffset = hugePageSize
)

// pipeWriter passes pages to a pipe with vmsplice. With write, the kernel copies into and out of a pipe
// under one mutex, so the writer and the reader alternate (journal/decisions/ordered-reads.md).
//
// The reader may splice the pages elsewhere and hold them for any time. A spliced byte is therefore
// never overwritten: when the region is full, its pages are replaced.
type pipeWriter struct {
	pipe *os.File
	// mapping is nil until splicing starts. region is its aligned huge page, and unused a suffix of that.
	mapping, region, unused []byte
	writtenSize             int64
	hasSpliceFailed         bool
}

// NewStreamWriter returns an unbuffered writer to output that is faster if output is a pipe. release
// frees its memory, and does not close output.
func NewStreamWriter(output io.Writer) (_ io.Writer, release func()) {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().Type() == fs.ModeNamedPipe {
			writer := &pipeWriter{pipe: file}
			return writer, func() { _ = unix.Munmap(writer.mapping) }
		}
	}
	return output, func() {}
}

// Write leaves every error of vmsplice to os.File, which waits for a non-blocking pipe and raises SIGPIPE.
func (w *pipeWriter) Write(data []byte) (int, error) {
	splicedSize := 0
	for w.writtenSize >= minSpliceOffset && !w.hasSpliceFailed && splicedSize < len(data) {
		size, err := w.splicePrefix(data[splicedSize:])
		splicedSize, w.hasSpliceFailed = splicedSize+size, err != nil
	}
	if splicedSize == len(data) {
		return splicedSize, nil
	}
	size, err := w.pipe.Write(data[splicedSize:])
	w.writtenSize += int64(size)
	return splicedSize + size, err
}

// splicePrefix returns the number of bytes of data that are now in the pipe.
func (w *pipeWriter) splicePrefix(data []byte) (splicedSize int, err error) {
	if len(w.unused) == 0 {
		if err := w.replacePages(); err != nil {
			return 0, err
		}
	}
	pending := w.unused[:copy(w.unused, data)]
	w.unused = w.unused[len(pending):]
	for splicedSize < len(pending) {
		vector := unix.Iovec{Base: &pending[splicedSize]}
		vector.SetLen(len(pending) - splicedSize)
		size, err := unix.Vmsplice(int(w.pipe.Fd()), []unix.Iovec{vector}, 0)
		if err != nil {
			return splicedSize, err
		}
		splicedSize += size
	}
	return splicedSize, nil
}

// replacePages makes the next write to each byte of w.region fault in a new page.
func (w *pipeWriter) replacePages() (err error) {
	if w.mapping == nil {
		// Splicing gains nothing at the default capacity of 64 KiB.
		if capacity, _ := unix.FcntlInt(w.pipe.Fd(), unix.F_GETPIPE_SZ, 0); capacity < pipeCapacity {
			if _, err := unix.FcntlInt(w.pipe.Fd(), unix.F_SETPIPE_SZ, pipeCapacity); err != nil {
				return err
			}
		}
		if w.mapping, err = unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return err
		}
		w.region = w.mapping[-uintptr(unsafe.Pointer(&w.mapping[0]))%hugePageSize:][:hugePageSize]
		_ = unix.Madvise(w.region, unix.MADV_HUGEPAGE) // With ordinary pages, the rate is that of write.
	}
	w.unused = w.region
	return unix.Madvise(w.region, unix.MADV_DONTNEED)
}
