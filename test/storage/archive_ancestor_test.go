package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUndoKeepsTheDirectoriesOfAFileWhoseSiblingHasBeenDeleted(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.writeFile("private/first", []byte("first"))
		f.writeFile("private/second", []byte("second"))
		require.NoError(t, os.Chmod(filepath.Join(f.root, "private"), 0o700))
		f.runAsOwner("archive", "lab:private")
		f.removeOriginals("private")
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("unprotect", "lab:private/first", "--archived")
		time.Sleep(retentionPeriod - 3*time.Second)
		f.runAsOwner("unprotect", "lab:private/second", "--archived")
		time.Sleep(retentionPeriod - 3*time.Second)
		f.runAsOwner("unprotect", "lab:private", "--undo")
		require.Equal(t, []string{"private/second"}, f.listPaths("ls", "-r", "lab:private"))

		outputDirectory := t.TempDir()
		f.runAsOwner("fetch", "lab:", outputDirectory)
		info, err := os.Stat(filepath.Join(outputDirectory, "private"))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
	})
}
