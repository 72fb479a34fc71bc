package output

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hanwen/go-fuse/v2/fuse/nodefs"
	"github.com/hanwen/go-fuse/v2/fuse/pathfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// followingFileSystem sets times through symbolic links, as an SFTP server does.
type followingFileSystem struct {
	pathfs.FileSystem
	directory string
}

func (f followingFileSystem) Utimens(path string, _, modification *time.Time, _ *fuse.Context) fuse.Status {
	return fuse.ToStatus(os.Chtimes(filepath.Join(f.directory, path), time.Time{}, *modification))
}

func TestNoTimeIsSetThroughALink(t *testing.T) {
	t.Parallel()
	directory, outside := t.TempDir(), t.TempDir()
	nodes := pathfs.NewPathNodeFs(followingFileSystem{pathfs.NewLoopbackFileSystem(directory), directory}, nil)
	mountPoint := mountFUSE(t, nodefs.NewFileSystemConnector(nodes.Root(), &nodefs.Options{}).RawFS())
	federation := simtest.Start(t, sim.NewTopology(1))
	root, expected := federation.WriteFiles(t, "data", map[string][]byte{"file": nil}), time.Unix(1_700_000_000, 0)
	require.NoError(t, os.Chtimes(outside, expected, expected))
	require.NoError(t, os.Symlink(outside, filepath.Join(root, "link")))
	require.NoError(t, os.Symlink("absent", filepath.Join(root, "dangling")))
	federation.RunAsUser(t, "site01", "publish", root, "--name", "data")
	federation.RunAsUser(t, "site01", "fetch", "data:", mountPoint)
	info, err := os.Stat(outside)
	require.NoError(t, err)
	require.Equal(t, expected, info.ModTime())
}
