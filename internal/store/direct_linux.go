package store

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// directAlignment is the multiple of offsets and sizes, in bytes, for which direct I/O is tried.
const directAlignment = 4096

// writeDirectly writes the leading aligned cells with O_DIRECT, and returns their number. That is 0
// if the file system refuses direct I/O.
func (f osFile) writeDirectly(cells [][]byte, offset int64) (cellCount int, err error) {
	size := 0
	for ; cellCount < len(cells) && len(cells[cellCount])%directAlignment == 0; cellCount++ {
		size += len(cells[cellCount])
	}
	if size == 0 || offset%directAlignment != 0 {
		return 0, nil
	}
	descriptor := f.Fd()
	if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 0, nil //nolint:nilerr // The caller writes through the page cache.
	}
	writtenSize, err := unix.Pwritev(int(descriptor), cells[:cellCount], offset)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
		err = nil
	}
	if _, flagError := unix.FcntlInt(descriptor, unix.F_SETFL, 0); err == nil {
		err = flagError
	}
	if err != nil {
		return 0, &fs.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	if writtenSize < size {
		return 0, nil // writing the cells again reports the cause
	}
	return cellCount, nil
}

func (f osFile) Preallocate(size int64) {
	_ = unix.Fallocate(int(f.Fd()), 0, 0, size) // the writes report a lack of space
}
