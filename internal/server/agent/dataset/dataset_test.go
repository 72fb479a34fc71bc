//go:build linux

package dataset

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

func TestBothOpenMethodsRefuseLinksAndEscapes(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(path, "root/directory"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(path, "root/directory/file"), nil, 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(path, "outside"), nil, 0o644))
	require.NoError(t, os.Symlink("directory", filepath.Join(path, "root/link")))
	require.NoError(t, os.Symlink("file", filepath.Join(path, "root/directory/link")))
	root, err := openAbsolute(filepath.Join(path, "root"))
	require.NoError(t, err)
	defer root.Close()
	for _, openPath := range []func(int, string, int) (int, error){openBeneath, openByComponent} {
		descriptor, err := openPath(root.descriptor, "directory/file", unix.O_NOFOLLOW)
		require.NoError(t, err)
		require.NoError(t, unix.Close(descriptor))
		for _, absentPath := range []string{"link/file", "directory/link", "directory/file/child", "absent"} {
			_, err := openPath(root.descriptor, absentPath, unix.O_NOFOLLOW)
			require.True(t, IsAbsent(err), "%s: %v", absentPath, err)
		}
		for _, escapingPath := range []string{"../outside", filepath.Join(path, "outside")} {
			_, err := openPath(root.descriptor, escapingPath, unix.O_NOFOLLOW)
			require.ErrorIs(t, err, unix.EXDEV)
		}
	}
}

func TestPathLongerThanPathMax(t *testing.T) {
	path := t.TempDir()
	writableRoot, err := os.OpenRoot(path)
	require.NoError(t, err)
	defer writableRoot.Close()
	longPath := strings.Repeat(strings.Repeat("d", 250)+"/", 20) + "last"
	require.NoError(t, writableRoot.MkdirAll(longPath, 0o755))
	root, err := openAbsolute(path)
	require.NoError(t, err)
	defer root.Close()
	directory, err := root.OpenDirectory(longPath)
	require.NoError(t, err)
	directory.Close()
}

// The kernel assigns the lowest free descriptor, so a result of at least depth shows that every ancestor was open.
func TestDeepPathHoldsNoDescriptorForEachAncestor(t *testing.T) {
	const depth = 200
	path := t.TempDir()
	writableRoot, err := os.OpenRoot(path)
	require.NoError(t, err)
	defer writableRoot.Close()
	deepPath := strings.Repeat(strings.Repeat("d", 39)+"/", depth) + "last"
	require.NoError(t, writableRoot.MkdirAll(deepPath, 0o755))
	root, err := openAbsolute(path)
	require.NoError(t, err)
	defer root.Close()
	for _, openPath := range []func(int, string, int) (int, error){openBeneath, openByComponent} {
		descriptor, err := openPath(root.descriptor, deepPath, directoryFlags)
		require.NoError(t, err)
		require.NoError(t, unix.Close(descriptor))
		require.Less(t, descriptor, depth)
	}
}

func TestMountPointDetection(t *testing.T) {
	for path, expected := range map[string]bool{"/proc": true, t.TempDir(): false} {
		directory, err := openAbsolute(path)
		require.NoError(t, err)
		actual, err := directory.IsMountPoint()
		directory.Close()
		require.NoError(t, err)
		require.Equal(t, expected, actual, path)
	}
}

func TestPublishRootIsNotAPrefixOfSiblings(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(path, "data"), 0o755))
	require.NoError(t, os.Mkdir(filepath.Join(path, "data2"), 0o755))
	_, err := ResolveRoot([]string{filepath.Join(path, "data")}, filepath.Join(path, "data2"))
	require.Equal(t, errcode.Denied, errcode.Get(err))
}

func TestFilter(t *testing.T) {
	filter, err := NewFilter("/home/data", []string{"*.tmp", "cache/", "/top", "runs/**/log"}, []string{"state"})
	require.NoError(t, err)
	for path, expected := range map[string]bool{
		"a/b.tmp": true, "\xff.tmp": true, "a.tmpx": false, "cache": false, "top": true, "a/top": false,
		"runs/1/2/log": true, "a/runs/log": false, "state": true, "a/state": false,
	} {
		require.Equal(t, expected, filter.IsExcluded(path, false), path)
	}
	require.True(t, filter.IsSubtreeExcluded("a/cache/b"))
	_, err = NewFilter("/", []string{"[a"}, nil)
	require.Equal(t, errcode.Invalid, errcode.Get(err))
}

func TestHungPublishRootDelaysNoOther(t *testing.T) {
	released := make(chan struct{})
	defer close(released)
	resolve := func(path string) (string, error) {
		if path == "/hung" {
			<-released
		}
		return strings.Replace(path, "/link", "/target", 1), nil
	}
	for root, expected := range map[string]string{"/data/a": "/data", "/target/a": "/target"} {
		publishRoot, path, err := findPublishRoot([]string{"/hung", "/data", "/link"}, root, resolve)
		require.NoError(t, err)
		require.Equal(t, []string{expected, "a"}, []string{publishRoot, path})
	}
}
