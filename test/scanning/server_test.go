//go:build linux

package scanning

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// fileServer models a network file system with FUSE. Its client caches attributes and names for an hour,
// and no notification reports a write to the server's directory.
type fileServer struct {
	directory string
	// hasCoarseClock gives timestamps of whole seconds from a clock that is a minute behind.
	hasCoarseClock bool
	// hasConstantTimes hides every write that keeps the size, yet passes as a server with a ctime.
	hasConstantTimes atomic.Bool
	// While isOnTape is set, files have no blocks, and opening one is instant but a read waits for recalled.
	isOnTape    atomic.Bool
	recalled    chan struct{}
	endRecall   func()
	recallCount atomic.Int64
}

func mountFileServer(t *testing.T, mountPoint string, hasCoarseClock bool) *fileServer {
	server := &fileServer{directory: t.TempDir(), hasCoarseClock: hasCoarseClock, recalled: make(chan struct{})}
	server.endRecall = sync.OnceFunc(func() { close(server.recalled) })
	root := &serverNode{LoopbackNode: &fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: server.directory}}, server: server}
	root.RootData.RootNode = root
	timeout := time.Hour
	mounted, err := fs.Mount(mountPoint, root, &fs.Options{
		AttrTimeout: &timeout, EntryTimeout: &timeout,
		// READDIRPLUS would refresh the attributes in every listing.
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableReadDirPlus: true},
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		server.endRecall()
		_ = syscall.Unmount(mountPoint, syscall.MNT_DETACH)
		_ = mounted.Unmount()
	})
	return server
}

func (s *fileServer) writeFile(t *testing.T, name string, data []byte) {
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, name), data, 0o644))
}

func (s *fileServer) convertAttributes(attributes *fuse.Attr) {
	if s.hasCoarseClock {
		attributes.Ctime, attributes.Ctimensec = attributes.Ctime-60, 0
		attributes.Mtime, attributes.Mtimensec = attributes.Mtime-60, 0
	}
	if s.hasConstantTimes.Load() {
		attributes.Mtime, attributes.Mtimensec, attributes.Ctime, attributes.Ctimensec = 1, 1, 2, 1
	}
	if s.isOnTape.Load() {
		attributes.Blocks, attributes.Blksize = 0, 4096
	}
}

type serverNode struct {
	*fs.LoopbackNode
	server *fileServer
}

func (n *serverNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &serverNode{LoopbackNode: child.(*fs.LoopbackNode), server: n.server}
}

func (n *serverNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer n.server.convertAttributes(&out.Attr)
	return n.LoopbackNode.Lookup(ctx, name, out)
}

func (n *serverNode) Getattr(ctx context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	defer n.server.convertAttributes(&out.Attr)
	return n.LoopbackNode.Getattr(ctx, nil, out)
}

// Statx makes the kernel use Getattr.
func (*serverNode) Statx(context.Context, fs.FileHandle, uint32, uint32, *fuse.StatxOut) syscall.Errno {
	return syscall.ENOSYS
}

func (*serverNode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (n *serverNode) Read(
	_ context.Context, _ fs.FileHandle, buffer []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	if n.server.isOnTape.Load() {
		n.server.recallCount.Add(1)
		<-n.server.recalled
	}
	data, err := os.ReadFile(filepath.Join(n.server.directory, n.Path(nil)))
	data = data[min(int(offset), len(data)):]
	return fuse.ReadResultData(buffer[:copy(buffer, data)]), fs.ToErrno(err)
}
