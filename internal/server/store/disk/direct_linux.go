package disk

import (
	"io/fs"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// directAlignment is the multiple of offsets and sizes, in bytes, for which direct I/O is tried.
	directAlignment = 4096
	// openDirect is the flag that bypasses the page cache.
	openDirect = unix.O_DIRECT
	// commandWriteVector is IOCB_CMD_PWRITEV.
	commandWriteVector = 8
)

// controlBlock is struct iocb of linux/aio_abi.h.
type controlBlock struct {
	_                            [2]uint64
	command                      uint16
	_                            int16
	descriptor                   uint32
	vectors, vectorCount, offset uint64
	_                            [2]uint64
}

// completionEvent is struct io_event.
type completionEvent struct {
	_      [2]uint64
	result int64 // bytes written, or a negated errno
	_      int64
}

// idleContexts holds AIO contexts for one write each. Destroying one takes milliseconds.
var idleContexts = make(chan uintptr, 1024)

func acquireContext() (aioContext uintptr, isAvailable bool) {
	select {
	case aioContext = <-idleContexts:
		return aioContext, true
	default:
		_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&aioContext)), 0)
		return aioContext, errno == 0
	}
}

func releaseContext(aioContext uintptr) {
	select {
	case idleContexts <- aioContext:
	default:
		destroyContext(aioContext)
	}
}

// destroyContext returns after the context's write has ended.
func destroyContext(aioContext uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0)
}

// startDirectWrite submits the leading aligned cells with O_DIRECT. Asynchronous I/O needs no thread
// for each disk. wait returns the number of cells written. If the kernel or the file system refuses
// the request, wait is nil or returns 0.
func (f osFile) startDirectWrite(cells [][]byte, offset int64) (wait func() (cellCount int, err error)) {
	var vectors []unix.Iovec
	size := 0
	for _, cell := range cells {
		if len(cell)%directAlignment != 0 || offset%directAlignment != 0 {
			break
		}
		vectors, size = append(vectors, unix.Iovec{Base: &cell[0]}), size+len(cell)
		vectors[len(vectors)-1].SetLen(len(cell))
	}
	if size == 0 {
		return nil
	}
	aioContext, isAvailable := acquireContext()
	if !isAvailable {
		return nil
	}
	var pinner runtime.Pinner
	block := &controlBlock{command: commandWriteVector, descriptor: uint32(f.Fd()), vectorCount: uint64(len(vectors)), offset: uint64(offset)}
	pinner.Pin(block)
	pinner.Pin(&vectors[0])
	block.vectors = uint64(uintptr(unsafe.Pointer(&vectors[0])))
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	if err == nil {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
			err = errno
		}
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0) // if the flag stays, an unaligned write fails
	}
	pinner.Unpin()
	if err != nil {
		releaseContext(aioContext)
		return nil
	}
	return func() (int, error) {
		defer runtime.KeepAlive(cells) // the kernel reads them until the write has ended
		result := waitForCompletion(aioContext)
		switch {
		case result == int64(size):
			return len(vectors), nil
		case result >= 0 || syscall.Errno(-result) == unix.EINVAL:
			return 0, nil // writing the cells again reports the cause of a short write
		}
		return 0, &fs.PathError{Op: "write", Path: f.Name(), Err: syscall.Errno(-result)}
	}
}

// waitForCompletion returns the result of the context's write, and gives up the context.
func waitForCompletion(aioContext uintptr) int64 {
	for {
		var event completionEvent
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, aioContext, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		if errno == 0 && count == 1 {
			releaseContext(aioContext)
			return event.result
		}
		if errno != 0 && errno != unix.EINTR {
			destroyContext(aioContext)
			return -int64(errno)
		}
	}
}

func (f osFile) Preallocate(size int64) {
	_ = unix.Fallocate(int(f.Fd()), 0, 0, size) // the writes report a lack of space
}
