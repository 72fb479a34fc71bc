// Package mirrorlogtest compares a log's disks with those that a released version wrote.
package mirrorlogtest

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// CreateDisks returns a temporary root with two state directories. Unless vectorDirectory is empty, the
// root begins as a copy of it.
func CreateDisks(t *testing.T, vectorDirectory string) (root string, stateDirectories []string) {
	root = t.TempDir()
	if vectorDirectory != "" {
		require.NoError(t, os.CopyFS(root, os.DirFS(vectorDirectory)))
	}
	for _, name := range []string{"disk0", "disk1"} {
		stateDirectories = append(stateDirectories, filepath.Join(root, name))
		require.NoError(t, os.MkdirAll(filepath.Join(root, name), 0o700))
	}
	return root, stateDirectories
}

// RequireEqualFiles requires the same paths and bytes under both directories.
func RequireEqualFiles(t *testing.T, expectedDirectory, actualDirectory string) {
	require.Equal(t, readFiles(t, os.DirFS(expectedDirectory)), readFiles(t, os.DirFS(actualDirectory)))
}

func readFiles(t *testing.T, root fs.FS) map[string][]byte {
	contents := map[string][]byte{}
	require.NoError(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = fs.ReadFile(root, path)
		}
		return err
	}))
	require.NotEmpty(t, contents)
	return contents
}
