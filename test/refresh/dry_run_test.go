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
