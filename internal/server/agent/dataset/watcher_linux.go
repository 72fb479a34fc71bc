package dataset

import (
	"bytes"
	"encoding/binary"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxWatchCount bounds the directories of one Watcher. Each costs about 1 KiB in the kernel.
	maxWatchCount = 1 << 17
	watchMask     = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ATTRIB |
		unix.IN_MOVE_SELF | unix.IN_ONLYDIR | unix.IN_EXCL_UNLINK
	eventBufferSize = 64 << 10
	// coalescingDelay lets the kernel merge the events of a file that is being written.
	coalescingDelay = 20 * time.Millisecond
)

// Watcher reports changes in some directories through inotify. It is incomplete: it misses changes
// made on other machines or through other hard links, and directories past its own or the kernel's
// limit. It takes open directories, so it follows no link and tracks a directory that is renamed.
type Watcher struct {
	file *os.File

	mutex sync.Mutex
	// paths holds the directories by watch descriptor.
	paths map[int32]string
}

// NewWatcher returns a Watcher of no directories.
func NewWatcher() (*Watcher, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, err
	}
	return &Watcher{file: os.NewFile(uintptr(descriptor), "inotify"), paths: map[int32]string{}}, nil
}

// Close ends ReadEvents.
func (w *Watcher) Close() { _ = w.file.Close() }

// AddDirectory watches directory, if it can, and from now on names it path.
func (w *Watcher) AddDirectory(directory *Directory, path string) {
	connection, err := w.file.SyscallConn()
	if err != nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = connection.Control(func(descriptor uintptr) {
		watch, err := unix.InotifyAddWatch(int(descriptor), "/proc/self/fd/"+strconv.Itoa(directory.descriptor), watchMask)
		if _, isKnown := w.paths[int32(watch)]; err == nil && (isKnown || len(w.paths) < maxWatchCount) {
			w.paths[int32(watch)] = path
		} else if err == nil {
			_, _ = unix.InotifyRmWatch(int(descriptor), uint32(watch))
		}
	})
}

// ReadEvents calls visit for each event until Close.
func (w *Watcher) ReadEvents(visit func(Event)) error {
	buffer, order := make([]byte, eventBufferSize), binary.NativeEndian
	for {
		size, err := w.file.Read(buffer)
		if err != nil {
			return err
		}
		// Each record is a watch descriptor, a mask, a cookie and a name size, then the padded name.
		for records := buffer[:size]; len(records) > 0; {
			end := unix.SizeofInotifyEvent + order.Uint32(records[12:])
			name := bytes.TrimRight(records[unix.SizeofInotifyEvent:end], "\x00")
			if event, ok := w.decodeEvent(int32(order.Uint32(records)), order.Uint32(records[4:]), string(name)); ok {
				visit(event)
			}
			records = records[end:]
		}
		if size < eventBufferSize/2 {
			time.Sleep(coalescingDelay)
		}
	}
}

func (w *Watcher) decodeEvent(watch int32, mask uint32, name string) (Event, bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	directory, isKnown := w.paths[watch]
	if mask&unix.IN_IGNORED != 0 {
		delete(w.paths, watch)
	}
	if mask&unix.IN_Q_OVERFLOW != 0 || isKnown && directory == "" && mask&(unix.IN_IGNORED|unix.IN_MOVE_SELF) != 0 {
		return Event{IsSubtree: true}, true
	}
	return Event{
		Path:      JoinPath(directory, name),
		IsSubtree: mask&unix.IN_ISDIR != 0 && mask&(unix.IN_CREATE|unix.IN_DELETE|unix.IN_MOVE) != 0,
		IsRemoval: mask&unix.IN_DELETE != 0,
	}, isKnown && (name != "" || directory == "" && mask&unix.IN_ATTRIB != 0)
}
