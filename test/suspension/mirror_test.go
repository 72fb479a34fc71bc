package suspension

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredIndexAwaitsAScan(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, checkRestoredIndexAwaitsAScan)
}

func checkRestoredIndexAwaitsAScan(t *testing.T, f *federation) {
	backup, output := f.takeBackup(), t.TempDir()
	f.WriteFiles(t, "data", map[string][]byte{"later": []byte("later")})
	f.runAs(ownerSite, "publish", f.root, "--name", "data")
	f.runAs(ownerSite, "fetch", "data:", output, "--mirror")
	f.restoreBackup(backup)
	f.confirmSites(allSites...)

	refusal := f.RequireExit(t, 4, f.GetUserProfile(ownerSite), "fetch", "data:", output, "--mirror", "--timeout", "3s")
	require.Contains(t, string(refusal.Stderr), "has not been scanned since the metadata was restored")
	f.runAs(ownerSite, "fetch", "data:", t.TempDir())

	// The agent scans by itself after the confirmation.
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	f.runAs(ownerSite, "fetch", "data:", output, "--mirror")
	actual, err := os.ReadFile(filepath.Join(output, "later"))
	require.NoError(t, err)
	require.Equal(t, "later", string(actual))
}
