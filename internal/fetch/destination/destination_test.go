package destination

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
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

// testTree is one listing. Its Root stays open until closeTree.
type testTree struct {
	*Tree
	mutex     sync.Mutex
	failures  []error
	leftovers []string
}

func openTree(t testing.TB, directory string, options Options) *testTree {
	options.Progress, options.LockTimeout = &watchdog.Clock{}, cmp.Or(options.LockTimeout, time.Minute)
	root, err := Open(directory, options)
	require.NoError(t, err)
	return startTree(t, root)
}

func startTree(t testing.TB, root *Root) *testTree {
	tree := &testTree{}
	tree.Tree = root.NewTree(t.Context(), TreeOptions{
		ReportFailure: func(_ []byte, err error) {
			tree.mutex.Lock()
			defer tree.mutex.Unlock()
			tree.failures = append(tree.failures, err)
		},
		ReportLeftover: func(path []byte) { tree.leftovers = append(tree.leftovers, string(path)) },
	})
	return tree
}

// writeEntries completes the listing with entries, and returns the number that had to be written.
func (tree *testTree) writeEntries(t testing.TB, entries ...testEntry) (writtenCount int, err error) {
	for _, entry := range entries {
		isWritten, entryErr := entry.writeEntry(t, tree)
		err = errors.Join(err, entryErr)
		if isWritten {
			writtenCount++
		}
	}
	tree.EndListing()
	tree.Close()
	return writtenCount, errors.Join(append(tree.failures, err)...)
}

// fetchEntries is a whole fetch.
func fetchEntries(t testing.TB, directory string, options Options, entries ...testEntry) (writtenCount int, _ error) {
	tree := openTree(t, directory, options)
	writtenCount, err := tree.writeEntries(t, entries...)
	return writtenCount, errors.Join(err, tree.Root.Close())
}

func (e testEntry) getVersion() *pb.FileVersion {
	hash := content.Sum(e.data)
	return &pb.FileVersion{Hash: hash[:], Size: uint64(len(e.data)), Type: e.entryType, Mode: e.mode, MtimeNs: modificationTime.UnixNano()}
}

func (e testEntry) prepareIn(t testing.TB, parent *Directory) (file *File, present []uint64, err error) {
	file, err = parent.Prepare(t.Context(), Request{
		Path: []byte(e.path), Version: e.getVersion(), ReportDurable: func(*File) {},
		ReportPresent: func(blockIndex uint64) { present = append(present, blockIndex) },
	})
	return file, present, err
}

func (e testEntry) prepareFile(t testing.TB, tree *testTree) (file *File, present []uint64) {
	parent, err := tree.AddEntry([]byte(e.path), e.getVersion())
	require.NoError(t, err)
	file, present, err = e.prepareIn(t, parent)
	require.NoError(t, err)
	return file, present
}

func (e testEntry) writeBlock(file *File, blockIndex uint64) error {
	return file.WriteBlock(blockIndex, e.data[blockIndex*content.BlockSize:][:content.GetBlockSize(uint64(len(e.data)), blockIndex)])
}

// completeFile writes the blocks that are not present, and commits.
func (e testEntry) completeFile(t testing.TB, file *File, present ...uint64) error {
	for blockIndex := range content.GetBlockCount(uint64(len(e.data))) {
		if !slices.Contains(present, blockIndex) {
			if err := e.writeBlock(file, blockIndex); err != nil {
				return err
			}
		}
	}
	if err := file.Commit(t.Context()); err != nil {
		return err
	}
	return file.Wait()
}

// writeEntry returns whether the entry is a file that had to be written.
func (e testEntry) writeEntry(t testing.TB, tree *testTree) (bool, error) {
	parent, err := tree.AddEntry([]byte(e.path), e.getVersion())
	if err != nil {
		return false, err
	}
	defer parent.Release()
	if IsDirectory(e.getVersion()) {
		return false, nil
	}
	file, present, err := e.prepareIn(t, parent)
	if err != nil {
		parent.RecordFailure([]byte(e.path), e.getVersion())
		return false, err
	}
	if file.IsPresent {
		return false, file.Wait()
	}
	return true, e.completeFile(t, file, present...)
}

func (e testEntry) requireWritten(t *testing.T, directory string, options Options) {
	t.Helper()
	_, err := fetchEntries(t, directory, options, e)
	require.NoError(t, err)
	e.requirePresent(t, directory)
}

func (e testEntry) requirePresent(t *testing.T, directory string) {
	t.Helper()
	path := filepath.Join(directory, e.path)
	info, err := os.Lstat(path)
	require.NoError(t, err)
	switch e.entryType {
	case pb.EntryType_ENTRY_TYPE_SYMLINK:
		target, err := os.Readlink(path)
		require.NoError(t, err)
		require.Equal(t, string(e.data), target)
		return
	case pb.EntryType_ENTRY_TYPE_DIRECTORY, pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY:
		require.Equal(t, fs.ModeDir|fs.FileMode(e.mode), info.Mode(), e.path)
	default:
		require.Equal(t, fs.FileMode(e.mode&0o777), info.Mode())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(e.data, actual))
	}
	require.True(t, modificationTime.Equal(info.ModTime()), "mtime %s", info.ModTime())
}

func (e testEntry) getSharedName() string {
	return (&File{path: e.path, version: e.getVersion()}).getSharedName()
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
				writtenCount, err := fetchEntries(t, directory, Options{}, replacement)
				require.Zero(t, writtenCount)
				if oldName == newName {
					require.NoError(t, err)
					return
				}
				require.Equal(t, errcode.Conflict, errcode.Get(err))
				old.requirePresent(t, directory)
				replacement.requireWritten(t, directory, Options{Overwrite: true})
				require.Equal(t, []string{"entry"}, listNames(t, filepath.Join(directory, "a/b")))
			})
		}
	}
}

func TestSameSizeAndTimeDoNotMakeAFileCorrect(t *testing.T) {
	directory := t.TempDir()
	testEntry{path: "f", mode: 0o644, data: []byte("old")}.requireWritten(t, directory, Options{})
	_, err := fetchEntries(t, directory, Options{}, testEntry{path: "f", mode: 0o644, data: []byte("new")})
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
			for _, expected := range []bool{!IsDirectory(entry.getVersion()), false} {
				writtenCount, err := fetchEntries(t, directory, Options{}, entry)
				require.NoError(t, err)
				require.Equal(t, expected, writtenCount == 1)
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
	for _, entry := range entries {
		for _, entry.path = range []string{"to-outside/target", "to-outside/new/f", "to-inner/f"} {
			_, err := fetchEntries(t, directory, Options{}, entry)
			require.Error(t, err, entry.path)
		}
		for _, entry.path = range []string{"../f", "/f", "inner/../f", "."} {
			_, err := fetchEntries(t, directory, Options{Overwrite: true}, entry)
			require.Error(t, err, entry.path)
		}
	}

	// A link under the final name, the partial name or a parent's name is replaced, not followed.
	entry := entries["large"]
	for i, createLink := range []func(string, string) error{os.Symlink, os.Link} {
		entry.path = fmt.Sprint("f", i)
		require.NoError(t, createLink(outsidePath, filepath.Join(directory, entry.getSharedName())))
		require.NoError(t, createLink(outsidePath, filepath.Join(directory, entry.path)))
		entry.requireWritten(t, directory, Options{Overwrite: true})
	}
	for _, entry.path = range []string{"to-outside/target", "to-inner/f"} {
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
		tree := openTree(t, directory, Options{})
		require.NoError(t, os.WriteFile(filepath.Join(directory, "f"), []byte("mine"), 0o600))
		_, err := tree.writeEntries(t, entry)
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
		file, _ := entry.prepareFile(t, openTree(t, directory, Options{}))
		require.NoError(t, entry.writeBlock(file, 0))
		require.NoError(t, file.WriteBlock(1, entry.data[content.BlockSize:][:8192])) // cut short by a kill
		require.NoError(t, entry.writeBlock(file, 3))
		file.Suspend()
		require.Equal(t, []string{entry.getSharedName()}, listNames(t, directory))
		return directory, filepath.Join(directory, entry.getSharedName())
	}
	t.Run("intact", func(t *testing.T) {
		directory, _ := interrupt(t)
		_, present := entry.prepareFile(t, openTree(t, directory, Options{}))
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
		_, err = fetchEntries(t, directory, Options{}, entry)
		require.ErrorIs(t, err, ErrResumeMismatch)
		require.Empty(t, listNames(t, directory))
	})
}

func TestOpenDirectoriesAreBounded(t *testing.T) {
	tree := openTree(t, t.TempDir(), Options{})
	for i := range 3 * maxOpenDirectoryCount {
		_, err := testEntry{path: fmt.Sprintf("top/%03d", i), entryType: pb.EntryType_ENTRY_TYPE_DIRECTORY, mode: 0o755}.writeEntry(t, tree)
		require.NoError(t, err)
		require.LessOrEqual(t, len(tree.directories), maxOpenDirectoryCount)
		require.LessOrEqual(t, len(tree.stack), 3)
	}
	_, err := tree.writeEntries(t)
	require.NoError(t, err)
}
