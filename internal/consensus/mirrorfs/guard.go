package mirrorfs

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/diskguard"
)

const probeName = "MIRROR.probe"

// disk is the guard of one root or spare.
type disk struct {
	*diskguard.Guard
	root string
	// canContinue reports whether the mirror works without this disk.
	canContinue func() bool
}

// guardedFS turns a call that blocks on one disk, while another works, into diskguard.ErrHung.
type guardedFS struct {
	vfs.FS
	// disks is replaced when a spare is added.
	disks atomic.Pointer[[]*disk]
}

func (g *guardedFS) listDisks() []*disk { return *g.disks.Load() }

// guardDisks replaces f.base.
func (f *FS) guardDisks() {
	f.guarded = &guardedFS{FS: f.base}
	f.guarded.disks.Store(new([]*disk))
	f.base = f.guarded
	for _, root := range slices.Concat(f.roots, f.spares) {
		f.addGuard(root)
	}
}

// addGuard must not run concurrently with itself.
func (f *FS) addGuard(root string) {
	added := &disk{diskguard.New(root), root, func() bool { return f.probeOtherDisks(root) }}
	f.guarded.disks.Store(new(append(slices.Clone(f.guarded.listDisks()), added)))
}

// probeOtherDisks reports whether a complete copy other than that in root has just synced a write.
func (f *FS) probeOtherDisks(root string) bool {
	isOpening := f.members.Load() == nil
	return slices.ContainsFunc(f.guarded.listDisks(), func(other *disk) bool {
		isCandidate := other.root != root && (isOpening || f.isMember(other.root))
		if !isCandidate || !other.IsResponding() || f.lacksLabel(other.root) {
			return false
		}
		probe, err := f.base.Create(f.base.PathJoin(other.root, probeName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return false
		}
		_, err = probe.Write([]byte{0})
		return errors.Join(err, probe.Sync(), probe.Close()) == nil && other.IsResponding()
	})
}

// findDisk returns the disk whose root holds path, or else the nearest one beneath path.
func (g *guardedFS) findDisk(path string) *disk {
	disks := g.listDisks()
	for _, d := range disks {
		if rest, found := strings.CutPrefix(path, d.root); found && (rest == "" || os.IsPathSeparator(rest[0])) {
			return d
		}
	}
	i := slices.IndexFunc(disks, func(d *disk) bool { return g.PathDir(d.root) == path })
	if i < 0 {
		i = slices.IndexFunc(disks, func(d *disk) bool { return g.PathDir(g.PathDir(d.root)) == path })
	}
	return disks[max(i, 0)]
}

func getFromDisk[T any](d *disk, call func() (T, error)) (T, error) {
	return diskguard.Call(d.Guard, d.canContinue, call, nil)
}

func (d *disk) runCall(call func() error) error {
	_, err := getFromDisk(d, func() (any, error) { return nil, call() })
	return err
}

func (g *guardedFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	d := g.findDisk(path)
	opened, err := diskguard.Call(d.Guard, d.canContinue, open, func(late vfs.File) { _ = late.Close() })
	if err != nil {
		return nil, err
	}
	return &guardedFile{opened, d}, nil
}

func (g *guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openFile(path, func() (vfs.File, error) { return g.FS.Create(path, category) })
}

func (g *guardedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openFile(path, func() (vfs.File, error) { return g.FS.Open(path, options...) })
}

func (g *guardedFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return g.openFile(path, func() (vfs.File, error) { return g.FS.OpenReadWrite(path, category, options...) })
}

func (g *guardedFS) OpenDir(path string) (vfs.File, error) {
	return g.openFile(path, func() (vfs.File, error) { return g.FS.OpenDir(path) })
}

func (g *guardedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openFile(newPath, func() (vfs.File, error) { return g.FS.ReuseForWrite(oldPath, newPath, category) })
}

func (g *guardedFS) Link(oldPath, newPath string) error {
	return g.findDisk(newPath).runCall(func() error { return g.FS.Link(oldPath, newPath) })
}

func (g *guardedFS) Rename(oldPath, newPath string) error {
	return g.findDisk(newPath).runCall(func() error { return g.FS.Rename(oldPath, newPath) })
}

func (g *guardedFS) Remove(path string) error {
	return g.findDisk(path).runCall(func() error { return g.FS.Remove(path) })
}

func (g *guardedFS) RemoveAll(path string) error {
	return g.findDisk(path).runCall(func() error { return g.FS.RemoveAll(path) })
}

func (g *guardedFS) MkdirAll(path string, mode os.FileMode) error {
	return g.findDisk(path).runCall(func() error { return g.FS.MkdirAll(path, mode) })
}

func (g *guardedFS) List(path string) ([]string, error) {
	return getFromDisk(g.findDisk(path), func() ([]string, error) { return g.FS.List(path) })
}

func (g *guardedFS) Stat(path string) (vfs.FileInfo, error) {
	return getFromDisk(g.findDisk(path), func() (vfs.FileInfo, error) { return g.FS.Stat(path) })
}

func (g *guardedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return getFromDisk(g.findDisk(path), func() (vfs.DiskUsage, error) { return g.FS.GetDiskUsage(path) })
}

func (g *guardedFS) Lock(path string) (io.Closer, error) {
	d := g.findDisk(path)
	acquire := func() (io.Closer, error) { return g.FS.Lock(path) }
	lock, err := diskguard.Call(d.Guard, d.canContinue, acquire, func(late io.Closer) { _ = late.Close() })
	return guardedLock{lock, d}, err
}

type guardedLock struct {
	lock io.Closer
	disk *disk
}

func (l guardedLock) Close() error {
	return diskguard.Release(l.disk.Guard, l.disk.canContinue, l.lock.Close)
}

// guardedFile gives each read and write a buffer of its own, which an abandoned call keeps.
type guardedFile struct {
	vfs.File
	disk *disk
}

func (f *guardedFile) readInto(buffer []byte, read func([]byte) (int, error)) (int, error) {
	private := bufferpool.Get(len(buffer))
	count, err := getFromDisk(f.disk, func() (int, error) { return read(private) })
	if !errors.Is(err, diskguard.ErrHung) {
		copy(buffer, private[:max(count, 0)])
		bufferpool.Put(private)
	}
	return count, err
}

func (f *guardedFile) writeFrom(data []byte, write func([]byte) (int, error)) (int, error) {
	private := bufferpool.Get(len(data))
	copy(private, data)
	return getFromDisk(f.disk, func() (int, error) {
		defer bufferpool.Put(private)
		return write(private)
	})
}

func (f *guardedFile) Read(buffer []byte) (int, error) { return f.readInto(buffer, f.File.Read) }
func (f *guardedFile) Write(data []byte) (int, error)  { return f.writeFrom(data, f.File.Write) }

func (f *guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if readFromPageCache(f.File, buffer, offset) {
		return len(buffer), nil
	}
	return f.readInto(buffer, func(private []byte) (int, error) { return f.File.ReadAt(private, offset) })
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeFrom(data, func(private []byte) (int, error) { return f.File.WriteAt(private, offset) })
}

func (f *guardedFile) SyncTo(length int64) (isFullSync bool, err error) {
	return getFromDisk(f.disk, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f *guardedFile) Stat() (vfs.FileInfo, error) { return getFromDisk(f.disk, f.File.Stat) }
func (f *guardedFile) Sync() error                 { return f.disk.runCall(f.File.Sync) }
func (f *guardedFile) SyncData() error             { return f.disk.runCall(f.File.SyncData) }

func (f *guardedFile) Close() error {
	return diskguard.Release(f.disk.Guard, f.disk.canContinue, f.File.Close)
}
