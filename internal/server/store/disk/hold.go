package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/blockdevice"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// diskHold is the store's exclusive lock on the disk that is mounted at one path.
type diskHold struct {
	mutex sync.Mutex
	// lock is nil unless it is held. Then info identifies its directory, and devices are beneath it.
	lock     *os.File
	info     fs.FileInfo
	devices  []string
	isClosed bool
	// isNew is set whenever the lock is taken.
	isNew atomic.Bool
}

// AcquireLock locks the disk that is at path now, unless it already has, and returns its devices.
func (h *diskHold) acquireLock(path string) (devices []string, err error) {
	info, err := os.Stat(filepath.Join(path, FragmentDirectoryName))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.isClosed:
		return nil, errcode.New(errcode.Unavailable, "disk %q is detached", path)
	case err != nil || h.lock != nil && os.SameFile(info, h.info):
		return h.devices, err
	}
	_ = h.lock.Close() // It may be nil.
	h.lock, h.info = nil, info
	if h.devices, err = blockdevice.List(path); err == nil {
		h.lock, err = lockDisk(path)
		h.isNew.Store(true)
	}
	return h.devices, err
}

// confirmLock fails unless directory is the one that is locked.
func (h *diskHold) confirmLock(directory string) error {
	info, err := os.Stat(directory)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil && (h.lock == nil || !os.SameFile(info, h.info)) {
		return fmt.Errorf("the store does not hold the disk of %q: %w", directory, fs.ErrNotExist)
	}
	return err
}

// isUnmounted reports whether the disk that was last seen at path is no longer there.
func (h *diskHold) isUnmounted(path string) bool {
	info, err := os.Stat(filepath.Join(path, FragmentDirectoryName))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.info == nil {
		h.info = info
		return false
	}
	return errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, h.info)
}

// releaseLock lets the disk be unmounted, or taken by another store.
func (h *diskHold) releaseLock() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_ = h.lock.Close() // It may be nil.
	h.lock = nil
}

// Close releases the lock for good.
func (h *diskHold) Close() {
	h.mutex.Lock()
	h.isClosed = true
	h.mutex.Unlock()
	h.releaseLock()
}

// heldFileSystem changes only the directories of disks that the store holds at that moment, since another
// disk can be mounted at a path between two checks.
type heldFileSystem struct {
	FileSystem
	disks *Set
}

func (f heldFileSystem) runIfHeld(path string, change func() error) error {
	for _, target := range f.disks.ListAll() {
		directory := filepath.Join(target.Path, FragmentDirectoryName)
		if strings.HasPrefix(path, directory+string(filepath.Separator)) ||
			filepath.Dir(path) == filepath.Dir(directory) || filepath.Dir(path) == target.getManifestDirectory() {
			if err := target.hold.confirmLock(directory); err != nil {
				return err
			}
			return change()
		}
	}
	return fmt.Errorf("%q is on no disk of the store: %w", path, fs.ErrNotExist)
}

func (f heldFileSystem) openIfHeld(path string, open func(string) (File, error)) (opened File, err error) {
	err = f.runIfHeld(path, func() (err error) {
		opened, err = open(path)
		return err
	})
	return opened, err
}

func (f heldFileSystem) Create(path string) (File, error) {
	return f.openIfHeld(path, f.FileSystem.Create)
}

func (f heldFileSystem) OpenForUpdate(path string) (File, error) {
	return f.openIfHeld(path, f.FileSystem.OpenForUpdate)
}

func (f heldFileSystem) Remove(path string) error {
	return f.runIfHeld(path, func() error { return f.FileSystem.Remove(path) })
}

func (f heldFileSystem) Rename(oldPath, newPath string) error {
	return f.runIfHeld(newPath, func() error { return f.FileSystem.Rename(oldPath, newPath) })
}

func (f heldFileSystem) Link(oldPath, newPath string) error {
	return f.runIfHeld(newPath, func() error { return f.FileSystem.Link(oldPath, newPath) })
}

func (f heldFileSystem) MakeDirectory(path string) error {
	return f.runIfHeld(path, func() error { return f.FileSystem.MakeDirectory(path) })
}
