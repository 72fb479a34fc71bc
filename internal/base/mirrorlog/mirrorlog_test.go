package mirrorlog

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestLog(t *testing.T) *Log { return New([]string{t.TempDir(), t.TempDir()}, "log") }

func createFile(t *testing.T, log *Log, name, content string) *Writer {
	writer, err := log.CreateFile(name, []byte(content[:1]))
	require.NoError(t, err)
	t.Cleanup(writer.Close)
	require.NoError(t, writer.Append([]byte(content[1:])))
	return writer
}

// requireCopies requires the copies of name to be expected, by disk.
func requireCopies(t *testing.T, log *Log, name string, expected ...string) {
	for diskIndex, directory := range log.directories {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected[diskIndex], string(actual))
	}
}

func TestWriterNeverReturnsToAFailedDisk(t *testing.T) {
	log := newTestLog(t)
	writer := createFile(t, log, "file", "ab")
	require.False(t, writer.IsDegraded())
	unmounted := log.directories[0] + ".unmounted"
	require.NoError(t, os.Rename(log.directories[0], unmounted))
	require.ErrorIs(t, writer.Append([]byte("c")), fs.ErrNotExist)
	require.NoError(t, os.Rename(unmounted, log.directories[0]))
	require.NoError(t, writer.Append([]byte("d")))
	require.True(t, writer.IsDegraded())
	require.Equal(t, 1, writer.GetCopyCount())
	requireCopies(t, log, "file", "abc", "abcd")
}

func TestCreateFileKeepsAnExistingFile(t *testing.T) {
	log := newTestLog(t)
	createFile(t, log, "file", "ab")
	writer, err := log.CreateFile("file", []byte("c"))
	require.ErrorIs(t, err, fs.ErrExist)
	require.Zero(t, writer.GetCopyCount())
	requireCopies(t, log, "file", "ab", "ab")
}

func TestExtendCopiesFillsEachReplacedDiskBesideAWriter(t *testing.T) {
	log := newTestLog(t)
	createFile(t, log, "0", "ab").Close()
	for diskIndex, name := range []string{"1", "2"} {
		require.NoError(t, os.RemoveAll(log.directories[diskIndex]))
		closedFiles := log.ListFiles()
		writer := createFile(t, log, name, "cd")
		require.NoError(t, log.ExtendCopies(closedFiles))
		require.NoError(t, writer.Append([]byte("e")))
	}
	requireCopies(t, log, "0", "ab", "ab")
	requireCopies(t, log, "1", "cde", "cde")
	requireCopies(t, log, "2", "cde", "cde")
}

func TestExtendCopiesKeepsExistingBytes(t *testing.T) {
	log := newTestLog(t)
	createFile(t, log, "file", "abcd").Close()
	require.NoError(t, os.WriteFile(filepath.Join(log.directories[0], "file"), []byte("AB"), 0o600))
	require.NoError(t, log.ExtendCopies(log.ListFiles()))
	requireCopies(t, log, "file", "ABcd", "abcd")
}

func TestAppendToCopyCreatesOnlyWhatItsModeAllows(t *testing.T) {
	root := t.TempDir()
	_, err := AppendToCopy(filepath.Join(root, "unmounted", "log", "file"), OpenOrCreate, nil)
	require.ErrorIs(t, err, fs.ErrNotExist)
	path := filepath.Join(root, "log", "file")
	_, err = AppendToCopy(path, OpenExisting, nil)
	require.ErrorIs(t, err, fs.ErrNotExist)
	for index, mode := range []OpenMode{OpenOrCreate, OpenOrCreate, OpenExisting} {
		info, err := AppendToCopy(path, mode, []byte("a"))
		require.NoError(t, err)
		require.EqualValues(t, index+1, info.Size())
	}
}

func TestRemoveFilesBeforeKeepsTheNamedFile(t *testing.T) {
	log := newTestLog(t)
	for _, name := range []string{"1", "2"} {
		createFile(t, log, name, "ab").Close()
	}
	require.NoError(t, log.RemoveFilesBefore("2"))
	require.Len(t, log.ListFiles(), 1)
	requireCopies(t, log, "2", "ab", "ab")
}
