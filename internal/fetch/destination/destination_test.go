package destination

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

var modificationTime = time.Unix(1_600_000_000, 123_456_789)

func newData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

type testEntry struct {
	path      string
	entryType pb.EntryType
	mode      uint32
	data      []byte
}

func openRoot(t testing.TB, directory string, options Options) *Root {
	root, err := Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(root.Close)
	return root
}

func (e testEntry) prepareFile(t testing.TB, root *Root) (file *File, present []uint64, err error) {
	hash := content.Sum(e.data)
	file, err = root.Prepare(t.Context(), Request{
		Path:           []byte(e.path),
		Version:        &pb.FileVersion{Hash: hash[:], Size: uint64(len(e.data)), Type: e.entryType, Mode: e.mode, MtimeNs: modificationTime.UnixNano()},
		ReportProgress: func() {}, ReportPresent: func(blockIndex uint64) { present = append(present, blockIndex) },
	})
	return file, present, err
}

func (e testEntry) writeBlock(file *File, blockIndex uint64) error {
	return file.WriteBlock(blockIndex, e.data[blockIndex*content.BlockSize:][:content.GetBlockSize(uint64(len(e.data)), blockIndex)])
}

// writeFile returns whether the entry had to be written.
func (e testEntry) writeFile(t testing.TB, root *Root) (bool, error) {
	file, present, err := e.prepareFile(t, root)
	if file == nil {
		return false, err
	}
	for blockIndex := range content.GetBlockCount(uint64(len(e.data))) {
		if !slices.Contains(present, blockIndex) {
			if err := e.writeBlock(file, blockIndex); err != nil {
				return true, err
			}
		}
	}
	return true, file.Commit(t.Context())
}

func (e testEntry) requireWritten(t *testing.T, directory string, options Options) {
	t.Helper()
	isWritten, err := e.writeFile(t, openRoot(t, directory, options))
	require.NoError(t, err)
	require.True(t, isWritten)
	path := filepath.Join(directory, e.path)
	info, err := os.Lstat(path)
	require.NoError(t, err)
	switch e.entryType {
	case pb.EntryType_ENTRY_TYPE_SYMLINK:
		target, err := os.Readlink(path)
		require.NoError(t, err)
		require.Equal(t, string(e.data), target)
		return
	case pb.EntryType_ENTRY_TYPE_DIRECTORY:
		require.Equal(t, fs.ModeDir|fs.FileMode(e.mode), info.Mode())
	default:
		require.Equal(t, fs.FileMode(e.mode&0o777), info.Mode())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(e.data, actual))
	}
	require.True(t, modificationTime.Equal(info.ModTime()), "mtime %s", info.ModTime())
}

func listNames(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

var entries = map[string]testEntry{
	"empty":     {path: "a/b/entry", mode: 0o400},
	"small":     {path: "a/b/entry", mode: 0o4777, data: newData(content.BlockSize)},
	"large":     {path: "a/b/entry", mode: 0o466, data: newData(2*content.BlockSize + 1)},
	"symlink":   {path: "a/b/entry", entryType: pb.EntryType_ENTRY_TYPE_SYMLINK, data: []byte("../../../outside")},
	"directory": {path: "a/b/entry", entryType: pb.EntryType_ENTRY_TYPE_DIRECTORY, mode: 0o750},
}

func TestWriteSkipAndOverwriteEveryPairOfTypes(t *testing.T) {
	for oldName, old := range entries {
		for newName, replacement := range entries {
			t.Run(oldName+" to "+newName, func(t *testing.T) {
				directory := t.TempDir()
				old.requireWritten(t, directory, Options{})
				isWritten, err := replacement.writeFile(t, openRoot(t, directory, Options{}))
				require.False(t, isWritten)
				if oldName == newName {
					require.NoError(t, err)
					return
				}
				require.Equal(t, errcode.Conflict, errcode.Get(err))
				if oldName == "directory" {
					_, err = replacement.writeFile(t, openRoot(t, directory, Options{Overwrite: true}))
					require.ErrorContains(t, err, "remove it first")
				} else {
					replacement.requireWritten(t, directory, Options{Overwrite: true})
				}
				require.Equal(t, []string{"entry"}, listNames(t, filepath.Join(directory, "a/b")))
			})
		}
	}
}

func TestSameSizeAndTimeDoNotMakeAFileCorrect(t *testing.T) {
	directory := t.TempDir()
	testEntry{path: "f", mode: 0o644, data: []byte("old")}.requireWritten(t, directory, Options{})
	_, err := testEntry{path: "f", mode: 0o644, data: []byte("new")}.writeFile(t, openRoot(t, directory, Options{}))
	require.ErrorContains(t, err, "--overwrite")
}

func TestUnusualNames(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems restrict names")
	}
	deepPath := strings.Repeat(strings.Repeat("d", 200)+"/", 30) + "f"
	for _, path := range []string{strings.Repeat("n", 255), "\xff\xfe/line\nfeed", `back\slash:`, deepPath} {
		for _, entry := range entries {
			directory := t.TempDir()
			entry.path = path
			for _, expected := range []bool{true, false} {
				isWritten, err := entry.writeFile(t, openRoot(t, directory, Options{}))
				require.NoError(t, err)
				require.Equal(t, expected, isWritten)
			}
		}
	}
}

func TestNoWriteFollowsASymbolicLinkOrLeavesTheDirectory(t *testing.T) {
	directory, outside := t.TempDir(), t.TempDir()
	outsidePath := filepath.Join(outside, "target")
	require.NoError(t, os.WriteFile(outsidePath, []byte("intact"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "inner"), 0o700))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "to-outside")))
	require.NoError(t, os.Symlink("inner", filepath.Join(directory, "to-inner")))
	root := openRoot(t, directory, Options{Overwrite: true})
	for _, entry := range entries {
		for _, entry.path = range []string{"to-outside/target", "to-outside/new/f", "to-inner/f", "../f", "/f", "inner/../f", ""} {
			_, err := entry.writeFile(t, root)
			require.Error(t, err, entry.path)
		}
	}

	// A link under the final name or the partial name is replaced, not followed.
	for i, createLink := range []func(string, string) error{os.Symlink, os.Link} {
		entry := entries["large"]
		entry.path = fmt.Sprint("f", i)
		file, _, err := entry.prepareFile(t, root)
		require.NoError(t, err)
		require.NoError(t, createLink(outsidePath, filepath.Join(directory, file.getPartialName())))
		require.NoError(t, createLink(outsidePath, filepath.Join(directory, entry.path)))
		entry.requireWritten(t, directory, Options{Overwrite: true})
	}
	actual, err := os.ReadFile(outsidePath)
	require.NoError(t, err)
	require.Equal(t, "intact", string(actual))
	require.Equal(t, []string{"target"}, listNames(t, outside))
	require.Empty(t, listNames(t, filepath.Join(directory, "inner")))
}

func TestEntryThatAppearsDuringTheFetchIsKept(t *testing.T) {
	for _, name := range []string{"small", "large", "symlink"} {
		directory, entry := t.TempDir(), entries[name]
		entry.path = "f"
		root := openRoot(t, directory, Options{})
		require.NoError(t, os.WriteFile(filepath.Join(directory, "f"), []byte("mine"), 0o600))
		_, err := entry.writeFile(t, root)
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		actual, err := os.ReadFile(filepath.Join(directory, "f"))
		require.NoError(t, err)
		require.Equal(t, "mine", string(actual))
	}
}

func TestResume(t *testing.T) {
	entry := testEntry{path: "f", mode: 0o644, data: newData(4*content.BlockSize + 5)}
	interrupt := func(t *testing.T) (directory, partialPath string) {
		directory = t.TempDir()
		file, _, err := entry.prepareFile(t, openRoot(t, directory, Options{}))
		require.NoError(t, err)
		require.NoError(t, entry.writeBlock(file, 0))
		require.NoError(t, file.WriteBlock(1, entry.data[content.BlockSize:][:8192])) // cut short by a kill
		require.NoError(t, entry.writeBlock(file, 3))
		file.Suspend()
		require.Equal(t, []string{file.getPartialName()}, listNames(t, directory))
		return directory, filepath.Join(directory, file.getPartialName())
	}
	t.Run("intact", func(t *testing.T) {
		directory, _ := interrupt(t)
		_, present, err := entry.prepareFile(t, openRoot(t, directory, Options{}))
		require.NoError(t, err)
		require.Equal(t, []uint64{0, 3}, present)
		entry.requireWritten(t, directory, Options{})
		require.Equal(t, []string{"f"}, listNames(t, directory))
	})
	t.Run("damaged", func(t *testing.T) {
		directory, partialPath := interrupt(t)
		data, err := os.ReadFile(partialPath)
		require.NoError(t, err)
		data[7]++
		require.NoError(t, os.WriteFile(partialPath, data, 0o600))
		_, err = entry.writeFile(t, openRoot(t, directory, Options{}))
		require.ErrorIs(t, err, ErrResumeMismatch)
		require.Empty(t, listNames(t, directory))
	})
}

func TestConcurrentFetchOfOneFileIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("partial files are locked only on Linux")
	}
	directory, entry := t.TempDir(), entries["large"]
	first, _, err := entry.prepareFile(t, openRoot(t, directory, Options{}))
	require.NoError(t, err)
	require.NoError(t, entry.writeBlock(first, 0))
	second, _, err := entry.prepareFile(t, openRoot(t, directory, Options{}))
	require.NoError(t, err)
	require.ErrorContains(t, entry.writeBlock(second, 1), "another fetch")
	second.Discard()
	require.NoError(t, entry.writeBlock(first, 1))
	require.NoError(t, entry.writeBlock(first, 2))
	require.NoError(t, first.Commit(t.Context()))
}

func TestOpenDirectoriesAreBounded(t *testing.T) {
	root := openRoot(t, t.TempDir(), Options{})
	for i := range 3 * maxOpenDirectoryCount {
		_, err := testEntry{path: fmt.Sprintf("top/%d/f", i), mode: 0o644}.writeFile(t, root)
		require.NoError(t, err)
		require.LessOrEqual(t, len(root.directories), maxOpenDirectoryCount)
	}
}
