package refresh

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunFailsForADirectoryThatHoldsAFileOfTheReader(t *testing.T) {
	runFixture(t, map[string][]byte{"added/a": []byte("a"), "edited/deep/b": []byte("b"), "unchanged/deep/c": []byte("c")}, func(f *fixture) {
		f.refreshCopy(0)
		for _, name := range []string{"added", "edited", "unchanged"} {
			require.NoError(f.t, os.RemoveAll(filepath.Join(f.source, name)))
			f.writeFile(f.source, name, []byte(name))
		}
		f.writeFile(f.copy, "added/notes", []byte("notes"))
		f.writeFile(f.copy, "edited/deep/b", []byte("edit"))
		f.RunAsUser(f.t, ownerSite, "project", "update", "study")
		require.Equal(f.t, 2, f.runMirror(1, "--dry-run").FailedCount)
		require.Equal(f.t, 2, f.runMirror(1, "--dry-run", "--overwrite").FailedCount)
		require.Equal(f.t, 2, f.runMirror(1, "--overwrite").FailedCount)
	})
}

func TestDryRunNamesAFileAtThePathOfADirectory(t *testing.T) {
	runFixture(t, map[string][]byte{"kept": []byte("kept")}, func(f *fixture) {
		f.refreshCopy(0)
		f.writeFile(f.copy, "empty", []byte("notes"))
		f.writeFile(f.copy, "filled", []byte("notes"))
		require.NoError(f.t, os.Mkdir(filepath.Join(f.source, "empty"), 0o755))
		f.RunAsUser(f.t, ownerSite, "project", "update", "study")
		require.Equal(f.t, 1, f.refreshCopy(1).FailedCount)
		f.writeFile(f.source, "filled/a", []byte("a"))
		f.writeFile(f.source, "filled/b", []byte("b"))
		f.RunAsUser(f.t, ownerSite, "project", "update", "study")
		require.Equal(f.t, 2, f.runMirror(0, "--dry-run", "--overwrite").DeletedCount)
		require.Equal(f.t, 2, f.runMirror(0, "--overwrite").DeletedCount)
	})
}
