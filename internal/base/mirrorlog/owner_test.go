package mirrorlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskOfAnotherOwnerIsNeitherReadNorWritten(t *testing.T) {
	errForeign := errors.New("foreign disk")
	directories, foreignDirectory := []string{t.TempDir(), t.TempDir()}, t.TempDir()
	createFile(t, New([]string{foreignDirectory}, "log"), "foreign", "xy")
	require.NoError(t, os.WriteFile(filepath.Join(foreignDirectory, "label"), nil, 0o600))
	log := New(directories, "log").WithOwnerCheck(func(directory string) error {
		if _, err := os.Stat(filepath.Join(directory, "label")); err == nil {
			return errForeign
		}
		return nil
	})
	createFile(t, log, "own", "ab")
	require.NoError(t, os.RemoveAll(directories[1]))
	require.NoError(t, os.Rename(foreignDirectory, directories[1]))

	files := log.ListFiles()
	require.Len(t, files, 1)
	require.ErrorIs(t, log.ExtendCopies(files), errForeign)
	writer, err := log.CreateFile("later", []byte("c"))
	require.ErrorIs(t, err, errForeign)
	writer.Close()
	successCount, err := log.ApplyToDisks(func(int, string) error { return nil })
	require.ErrorIs(t, err, errForeign)
	require.Equal(t, 1, successCount)
	require.NoError(t, log.RemoveFilesBefore("z"))
	foreignFiles := New(directories[1:], "log").ListFiles()
	require.Len(t, foreignFiles, 1)
	require.Equal(t, "foreign", foreignFiles[0].Name)
}
