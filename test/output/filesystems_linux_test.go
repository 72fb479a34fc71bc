package output

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hanwen/go-fuse/v2/fuse/nodefs"
	"github.com/hanwen/go-fuse/v2/fuse/pathfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/dev/disktest"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// Each function of this file skips its test if the user may not mount.

func mountFUSE(t *testing.T, fileSystem fuse.RawFileSystem) (mountPoint string) {
	mountPoint = t.TempDir()
	server, err := fuse.NewServer(fileSystem, mountPoint, &fuse.MountOptions{DirectMount: true, DisableXAttrs: true})
	if err != nil {
		disktest.SkipOutsideCI(t, "mount FUSE: %v", err)
	}
	go server.Serve()
	require.NoError(t, server.WaitMount())
	t.Cleanup(func() {
		// A child of a parallel test has this process's open files until its exec, which keeps the mount busy.
		ctx, cancel := context.WithTimeout(context.Background(), simtest.Timeout)
		defer cancel()
		require.NoError(t, sim.RetryUntilSuccess(ctx, server.Unmount))
	})
	return mountPoint
}

// mountLoopback returns another view of directory, without attribute caching.
func mountLoopback(t *testing.T, directory string) (mountPoint string) {
	root, err := fusefs.NewLoopbackRoot(directory)
	require.NoError(t, err)
	return mountFUSE(t, fusefs.NewNodeFS(root, &fusefs.Options{}))
}

func mountModel(t *testing.T, directory string, model *modelFileSystem) (mountPoint string) {
	model.FileSystem, model.directory = pathfs.NewLoopbackFileSystem(directory), directory
	return mountFUSE(t, nodefs.NewFileSystemConnector(pathfs.NewPathNodeFs(model, nil).Root(), &nodefs.Options{}).RawFS())
}

// modelFileSystem has no hard links, and can fold case or fail the fsync or close of files.
type modelFileSystem struct {
	pathfs.FileSystem
	directory                string
	foldsCase, preservesCase bool
	failingOperation         string
}

func (m *modelFileSystem) resolvePath(path string) (resolved string) {
	if !m.foldsCase {
		return path
	} else if !m.preservesCase {
		return strings.ToLower(path)
	}
	for name := range strings.SplitSeq(path, "/") {
		entries, _ := os.ReadDir(filepath.Join(m.directory, resolved))
		for _, entry := range entries {
			if strings.EqualFold(entry.Name(), name) {
				name = entry.Name()
			}
		}
		resolved = filepath.Join(resolved, name)
	}
	return resolved
}

func (m *modelFileSystem) GetAttr(path string, c *fuse.Context) (*fuse.Attr, fuse.Status) {
	return m.FileSystem.GetAttr(m.resolvePath(path), c)
}

func (m *modelFileSystem) Chmod(path string, mode uint32, c *fuse.Context) fuse.Status {
	return m.FileSystem.Chmod(m.resolvePath(path), mode, c)
}

func (m *modelFileSystem) Utimens(path string, access, modification *time.Time, c *fuse.Context) fuse.Status {
	return m.FileSystem.Utimens(m.resolvePath(path), access, modification, c)
}

func (m *modelFileSystem) Mkdir(path string, mode uint32, c *fuse.Context) fuse.Status {
	return m.FileSystem.Mkdir(m.resolvePath(path), mode, c)
}

func (m *modelFileSystem) Rename(oldPath, newPath string, c *fuse.Context) fuse.Status {
	return m.FileSystem.Rename(m.resolvePath(oldPath), m.resolvePath(newPath), c)
}

func (m *modelFileSystem) Unlink(path string, c *fuse.Context) fuse.Status {
	return m.FileSystem.Unlink(m.resolvePath(path), c)
}

func (*modelFileSystem) Link(string, string, *fuse.Context) fuse.Status { return fuse.EPERM }

func (m *modelFileSystem) OpenDir(path string, c *fuse.Context) ([]fuse.DirEntry, fuse.Status) {
	return m.FileSystem.OpenDir(m.resolvePath(path), c)
}

func (m *modelFileSystem) Open(path string, flags uint32, c *fuse.Context) (nodefs.File, fuse.Status) {
	return m.wrapFile(m.FileSystem.Open(m.resolvePath(path), flags, c))
}

func (m *modelFileSystem) Create(path string, flags, mode uint32, c *fuse.Context) (nodefs.File, fuse.Status) {
	return m.wrapFile(m.FileSystem.Create(m.resolvePath(path), flags, mode, c))
}

func (m *modelFileSystem) wrapFile(file nodefs.File, status fuse.Status) (nodefs.File, fuse.Status) {
	if !status.Ok() {
		return nil, status
	}
	return modelFile{file, m.failingOperation}, status
}

type modelFile struct {
	nodefs.File
	failingOperation string
}

func (f modelFile) Fsync(int) fuse.Status { return f.getStatus("fsync") }
func (f modelFile) Flush() fuse.Status    { return f.getStatus("close") }

func (f modelFile) getStatus(operation string) fuse.Status {
	if operation == f.failingOperation {
		return fuse.EIO
	}
	return fuse.OK
}

// loopDisk is an ext4 file system in a file.
type loopDisk struct {
	t                     *testing.T
	imagePath, mountPoint string
}

func mountDisk(t *testing.T) *loopDisk {
	d := &loopDisk{t: t, imagePath: filepath.Join(t.TempDir(), "image"), mountPoint: t.TempDir()}
	for _, command := range [][]string{{"mkfs.ext4", "-q", "-b", "4096", d.imagePath, "64M"}, d.getMountCommand()} {
		if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("%s: %v: %s", command[0], err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(d.mountPoint, unix.MNT_DETACH)) })
	return d
}

// getMountCommand disables the periodic commit of the journal.
func (d *loopDisk) getMountCommand() []string {
	return []string{"mount", "-o", "loop,commit=3600", d.imagePath, d.mountPoint}
}

// cutPower replaces the file system with a copy of what has reached its disk.
func (d *loopDisk) cutPower() {
	image, err := os.ReadFile(d.imagePath)
	require.NoError(d.t, err)
	require.NoError(d.t, unix.Unmount(d.mountPoint, unix.MNT_DETACH))
	require.NoError(d.t, os.Remove(d.imagePath))
	require.NoError(d.t, os.WriteFile(d.imagePath, image, 0o600))
	command := d.getMountCommand()
	output, err := exec.CommandContext(d.t.Context(), command[0], command[1:]...).CombinedOutput()
	require.NoError(d.t, err, "%s", output)
}

// eraseBytes zeroes the first occurrence of data on the disk, beneath the page cache.
func (d *loopDisk) eraseBytes(data []byte) {
	directory, err := os.Open(d.mountPoint)
	require.NoError(d.t, err)
	defer directory.Close()
	require.NoError(d.t, unix.Syncfs(int(directory.Fd())))
	image, err := os.ReadFile(d.imagePath)
	require.NoError(d.t, err)
	file, err := os.OpenFile(d.imagePath, os.O_WRONLY, 0)
	require.NoError(d.t, err)
	defer file.Close()
	_, err = file.WriteAt(make([]byte, len(data)), int64(bytes.Index(image, data)))
	require.NoError(d.t, err)
}
