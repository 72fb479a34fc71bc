package dataset

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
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
	visit func(Event)
	// hasReportedLimit is guarded by notifier.mutex.
	hasReportedLimit bool
	// paths holds the directories by watch descriptor, and is nil after Close. notifier.mutex guards it.
	paths map[int32]*watchedDirectory
	// renames is guarded by notifier.mutex.
	renames renameLog
	// deniedPaths has the arguments of MarkDenied that AddDirectory has not had since. notifier.mutex guards it.
	deniedPaths map[string]bool
}

// notifier is the one inotify instance of the process, since a user has only 128 by default.
var notifier struct {
	mutex sync.Mutex
	// descriptor is valid once watchers is not nil.
	descriptor int
	// watchers holds the users of each watch descriptor. Nested collections share directories.
	watchers map[int32][]*Watcher
	// readMutex guards buffer, keeps the events in order, and is locked before mutex.
	readMutex sync.Mutex
	buffer    [eventBufferSize]byte
}

// openNotifier requires notifier.mutex.
func openNotifier() (err error) {
	if notifier.watchers != nil {
		return nil
	}
	if notifier.descriptor, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK); err != nil {
		return err
	}
	notifier.watchers = map[int32][]*Watcher{}
	go readEvents(os.NewFile(uintptr(notifier.descriptor), "inotify"))
	return nil
}

// NewWatcher returns a Watcher of no directories, which calls visit for each event until Close. visit must not
// block. An error means that notifications are unavailable now; each AddDirectory tries again.
func NewWatcher(visit func(Event)) (*Watcher, error) {
	notifier.mutex.Lock()
	defer notifier.mutex.Unlock()
	return &Watcher{visit: visit, paths: map[int32]*watchedDirectory{}, deniedPaths: map[string]bool{}}, openNotifier()
}

// Close removes the watches that no other Watcher has.
func (w *Watcher) Close() {
	notifier.mutex.Lock()
	defer notifier.mutex.Unlock()
	for watch := range w.paths {
		notifier.watchers[watch] = slices.DeleteFunc(notifier.watchers[watch], func(other *Watcher) bool { return other == w })
		removeUnusedWatch(watch)
	}
	w.paths = nil
}

// removeUnusedWatch requires notifier.mutex.
func removeUnusedWatch(watch int32) {
	if len(notifier.watchers[watch]) == 0 {
		delete(notifier.watchers, watch)
		_, _ = unix.InotifyRmWatch(notifier.descriptor, uint32(watch))
	}
}

// AddDirectory watches directory, if it can, and from now on names it path.
func (w *Watcher) AddDirectory(directory *Directory, path string) {
	descriptorPath := "/proc/self/fd/" + strconv.Itoa(directory.descriptor)
	// Adding a watch checks this permission, so a hung mount blocks here, before the lock that all share.
	_ = unix.Access(descriptorPath, unix.R_OK)
	if w.visit != nil {
		FlushEvents() // A queued rename of an earlier directory at path must not apply to this one.
	}
	notifier.mutex.Lock()
	defer notifier.mutex.Unlock()
	if w.paths == nil || openNotifier() != nil {
		return
	}
	delete(w.deniedPaths, path)
	descriptor, err := unix.InotifyAddWatch(notifier.descriptor, descriptorPath, watchMask)
	watch := int32(descriptor)
	_, isKnown := w.paths[watch]
	watched := &watchedDirectory{path: path, renamedPath: path, renameCount: w.renames.totalCount}
	switch {
	case err == unix.ENOSPC: //nolint:errorlint // A bare Errno.
		w.reportLimit("fs.inotify.max_user_watches")
	case err != nil:
	case isKnown:
		w.paths[watch] = watched
	case len(w.paths) < maxWatchCount:
		w.paths[watch], notifier.watchers[watch] = watched, append(notifier.watchers[watch], w)
	default:
		removeUnusedWatch(watch)
		w.reportLimit(strconv.Itoa(maxWatchCount) + " directories of a collection")
	}
}

// MarkDenied notes that a scan lacks the permission to read the directory at path, whose entries therefore cause no events.
func (w *Watcher) MarkDenied(path string) {
	notifier.mutex.Lock()
	defer notifier.mutex.Unlock()
	if len(w.deniedPaths) == maxWatchCount {
		clear(w.deniedPaths) // It may have many deleted directories.
	}
	if w.paths != nil {
		w.deniedPaths[path] = true
	}
}

// IsDenied reports whether MarkDenied has had path after AddDirectory.
func (w *Watcher) IsDenied(path string) bool {
	notifier.mutex.Lock()
	defer notifier.mutex.Unlock()
	return w.deniedPaths[path]
}

func (w *Watcher) reportLimit(limit string) {
	if !w.hasReportedLimit {
		w.hasReportedLimit = true
		w.visit(Event{ReachedLimit: limit})
	}
}

// readEvents runs until the process ends.
func readEvents(file *os.File) {
	connection, _ := file.SyscallConn() // It fails only for a nil file.
	for {
		var size int
		_ = connection.Read(func(descriptor uintptr) bool {
			size = dispatchQueuedEvents(int(descriptor))
			return size > 0
		})
		if size < eventBufferSize/2 {
			time.Sleep(coalescingDelay)
		}
	}
}

// FlushEvents returns once each Watcher has visited the events that the kernel had queued at the call.
func FlushEvents() {
	notifier.mutex.Lock()
	descriptor, isOpen := notifier.descriptor, notifier.watchers != nil
	notifier.mutex.Unlock()
	if !isOpen {
		return
	}
	queuedSize, _ := unix.IoctlGetUint32(descriptor, unix.TIOCINQ) // FIONREAD
	// Even for an empty queue, one call waits for a concurrent one.
	for remainingSize := int(queuedSize); ; {
		size := dispatchQueuedEvents(descriptor)
		if remainingSize -= size; size == 0 || remainingSize <= 0 {
			return
		}
	}
}

// dispatchQueuedEvents handles up to eventBufferSize bytes without waiting for any, and returns their number.
func dispatchQueuedEvents(descriptor int) (size int) {
	notifier.readMutex.Lock()
	defer notifier.readMutex.Unlock()
	size, err := unix.Read(descriptor, notifier.buffer[:])
	if err != nil {
		return 0 // The queue is empty.
	}
	// Each record is a watch descriptor, a mask, a cookie and a name size, then the padded name.
	for records, order := notifier.buffer[:size], binary.NativeEndian; len(records) > 0; {
		end := unix.SizeofInotifyEvent + order.Uint32(records[12:])
		name := bytes.TrimRight(records[unix.SizeofInotifyEvent:end], "\x00")
		dispatchEvent(int32(order.Uint32(records)), order.Uint32(records[4:]), order.Uint32(records[8:]), string(name))
		records = records[end:]
	}
	return size
}

func dispatchEvent(watch int32, mask, cookie uint32, name string) {
	notifier.mutex.Lock()
	defer notifier.mutex.Unlock()
	if mask&unix.IN_Q_OVERFLOW != 0 {
		// Each Watcher is told through its root.
		for watch, watchers := range notifier.watchers {
			for _, w := range watchers {
				w.reportEvent(watch, mask, 0, "")
			}
		}
	}
	for _, w := range notifier.watchers[watch] {
		w.reportEvent(watch, mask, cookie, name)
		if mask&unix.IN_IGNORED != 0 {
			delete(w.paths, watch)
			delete(notifier.watchers, watch)
		}
	}
}

func (w *Watcher) reportEvent(watch int32, mask, cookie uint32, name string) {
	switch directory := w.paths[watch].path; {
	case directory == "" && mask&(unix.IN_Q_OVERFLOW|unix.IN_IGNORED|unix.IN_MOVE_SELF) != 0:
		w.visit(Event{IsSubtree: true})
	case name != "" || directory == "" && mask&unix.IN_ATTRIB != 0:
		event := Event{
			Path:      JoinPath(directory, name),
			IsSubtree: mask&unix.IN_ISDIR != 0 && mask&(unix.IN_CREATE|unix.IN_DELETE|unix.IN_MOVE) != 0,
			IsRemoval: mask&unix.IN_DELETE != 0, IsRenameTarget: mask&unix.IN_MOVED_TO != 0,
			IsCreation: mask&unix.IN_CREATE != 0, RenameID: cookie,
		}
		if event.IsSubtree {
			event.RenamedPath = w.trackRenames(w.paths[watch], mask, cookie, name)
		}
		w.visit(event)
	}
}

// trackRenames takes an event of the subdirectory name of parent, and returns its RenamedPath.
func (w *Watcher) trackRenames(parent *watchedDirectory, mask, cookie uint32, name string) string {
	w.renames.applyRenames(parent)
	path := JoinPath(parent.renamedPath, name)
	if mask&unix.IN_MOVED_FROM != 0 {
		w.renames.addSource(cookie, path)
	} else if mask&unix.IN_MOVED_TO != 0 {
		w.renames.setTarget(cookie, path)
	}
	if parent.renamedPath == parent.path {
		return ""
	}
	return path
}
