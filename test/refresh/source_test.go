package refresh

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMirrorOfACollectionOutlastsAnUnpublication(t *testing.T) {
	runFixture(t, map[string][]byte{"a/file": []byte("file")}, func(f *fixture) {
		owner := f.GetUserProfile(ownerSite)
		f.RequireExit(f.t, 0, owner, "fetch", "data:", f.copy, "--mirror")
		f.RunAsUser(f.t, ownerSite, "unpublish", "data")
		f.RequireExit(f.t, 3, owner, "fetch", "data:", f.copy, "--mirror")
		require.FileExists(f.t, filepath.Join(f.copy, "a/file"))

		// An empty directory is a whole source.
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.source, "a")))
		f.RunAsUser(f.t, ownerSite, "publish", f.source, "--name", "data", "--confirm-deletions")
		f.RequireExit(f.t, 0, owner, "fetch", "data:", f.copy, "--mirror")
		require.NoDirExists(f.t, filepath.Join(f.copy, "a"))
	})
}
