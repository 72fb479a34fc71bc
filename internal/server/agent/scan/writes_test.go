//go:build linux

package scan

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/dev/disktest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// startStalledWrite begins one write call that replaces the first page of path with zeros. The call has set the
// ctime, and waits for a userfaultfd to supply its buffer until finish is called.
func startStalledWrite(t *testing.T, path string) (finish func()) {
	const apiVersion, ioctlAPI, ioctlRegister, modeMissing = 0xaa, 0xc018aa3f, 0xc020aa00, 1
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		t.Skipf("userfaultfd is not permitted: %v", errno)
	}
	faults := os.NewFile(descriptor, "userfaultfd")
	buffer, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	callIoctl := func(request uintptr, fields ...uint64) {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, request, uintptr(unsafe.Pointer(&fields[0])))
		require.Zero(t, errno)
	}
	callIoctl(ioctlAPI, apiVersion, 0, 0)
	callIoctl(ioctlRegister, uint64(uintptr(unsafe.Pointer(&buffer[0]))), uint64(len(buffer)), modeMissing, 0)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		_, err := file.WriteAt(buffer, 0)
		result <- errors.Join(err, file.Close(), unix.Munmap(buffer))
	}()
	_, err = faults.Read(make([]byte, 32))
	require.NoError(t, err)
	return sync.OnceFunc(func() { assert.NoError(t, errors.Join(faults.Close(), <-result)) })
}

func TestWriteCallThatOverlapsAScanIsFound(t *testing.T) {
	f := newFixture(t, "permanent")
	f.writeFile("matrix", 1, os.Getpagesize())
	finishWrite := startStalledWrite(t, f.getPath("matrix"))
	defer time.AfterFunc(time.Second, finishWrite).Stop() // The scan may wait for the write.
	require.NoError(t, f.runScan(Job{}))
	finishWrite()
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

// Direct and asynchronous writes hold no lock for which a scan could wait.
func TestFileIsHashedAgainAfterItsWriterHasClosedIt(t *testing.T) {
	f := newTreeFixture(t)
	f.writeFile("open", 1, 10)
	writer, err := os.OpenFile(f.getPath("open"), os.O_WRONLY, 0)
	require.NoError(t, err)
	f.requireScan(Job{}, 10)
	require.NoError(t, writer.Close())
	f.requireScan(Job{}, 10)
	f.requireScan(Job{}, 0)
}

func TestFileRewrittenToAGreaterLengthIsIndexedWhole(t *testing.T) {
	f := newFixture(t, "large", "state")
	require.NoError(t, os.Truncate(f.getPath("large"), maxSmallFileSize+1))
	f.writeFile("state", 1, 10)
	// The large file is submitted between the stat and the read of the other.
	f.observeSubmission = sync.OnceFunc(func() { f.writeFile("state", 2, 20) })
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

func TestLastAttemptHashesARewrittenFileAtItsNewLength(t *testing.T) {
	f := newFixture(t, "state")
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	descriptor, err := root.OpenFile("state")
	require.NoError(t, err)
	defer descriptor.Close()
	stat, err := descriptor.GetStat()
	require.NoError(t, err)
	f.writeFile("state", 2, 20)
	file := &stableFile{File: descriptor, stat: stat, allowsGrowth: true}
	hash, err := file.hashContent(t.Context(), content.HashOptions{})
	require.NoError(t, err)
	require.Equal(t, content.Sum(bytes.Repeat([]byte{2}, 20)), hash)
}

func TestWriteThroughALaterMappingOnTmpfsIsFound(t *testing.T) {
	f := newFixture(t, "permanent")
	mountFileSystem(t, "none", f.getPath("memory"), "tmpfs", 0)
	f.writeFile("memory/mapped", 1, 10)
	require.NoError(t, f.runScan(Job{}))
	file, err := os.OpenFile(f.getPath("memory/mapped"), os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 10, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	require.EqualValues(t, 1, mapping[0])
	mapping[0] = 2
	require.NoError(t, syscall.Munmap(mapping))
	f.requireScan(Job{IsBackground: true}, 0)
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

func TestWriteOnAFileSystemWithoutCtimeIsFound(t *testing.T) {
	f := newFixture(t)
	// As on sshfs, the ctime is the mtime, which the writer has set back.
	attributes := fuse.Attr{Mode: 0o644, Mtime: 1, Mtimensec: 1, Ctime: 1, Ctimensec: 1}
	root, file := &fs.Inode{}, &fs.MemRegularFile{Data: []byte("old"), Attr: attributes}
	server, err := fs.Mount(f.root, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("file", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		disktest.SkipOutsideCI(t, "FUSE is unavailable: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, server.Unmount()) })
	require.NoError(t, f.runScan(Job{}))
	require.NoError(t, os.WriteFile(f.getPath("file"), []byte("new"), 0o644))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

func TestSecondWriteThroughAMappingOnOverlayfsIsFound(t *testing.T) {
	f := newFixture(t)
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), t.TempDir(), t.TempDir())
	if err := syscall.Mount("overlay", f.root, "overlay", 0, options); err != nil {
		disktest.SkipOutsideCI(t, "mounting is not permitted: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(f.root, syscall.MNT_DETACH) })
	f.writeFile("mapped", 1, 10)
	file, err := os.OpenFile(f.getPath("mapped"), os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 10, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	defer func() { assert.NoError(t, syscall.Munmap(mapping)) }()
	for _, value := range []byte("abc") {
		mapping[0] = value
		require.NoError(t, f.runScan(Job{}))
		require.Equal(t, f.listExpectedEntries(), f.index)
	}
}

func TestScanWaitsForALeaseToBeReleased(t *testing.T) {
	f := newFixture(t, "permanent")
	f.writeFile("leased", 1, 10)
	holder, err := os.OpenFile(f.getPath("leased"), os.O_RDWR, 0)
	require.NoError(t, err)
	breakRequested, stop := signal.NotifyContext(t.Context(), syscall.SIGIO)
	defer stop()
	_, err = unix.FcntlInt(holder.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	context.AfterFunc(breakRequested, func() { _ = holder.Close() })
	if err != nil {
		disktest.SkipOutsideCI(t, "leases are unavailable: %v", err)
	}
	require.NoError(t, f.runScan(Job{}))
	require.Empty(t, f.failures)
	require.Equal(t, f.listExpectedEntries(), f.index)
}
