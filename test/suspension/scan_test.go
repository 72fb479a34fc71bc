package suspension

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func TestReadersOfAConfirmedCollectionAwaitItsScan(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, checkReadersAwaitTheScan)
}

func checkReadersAwaitTheScan(t *testing.T, f *federation) {
	goneRoot := f.WriteFiles(t, "gone", map[string][]byte{"file": []byte("saved")})
	f.runAs(ownerSite, "publish", goneRoot, "--name", "gone")
	f.runAs(ownerSite, "protect", "gone:")
	for _, name := range []string{"data", "gone"} {
		f.runAs(ownerSite, "grant", name, sim.GetUser(readerSite))
	}
	privateRoot := f.WriteFiles(t, "ungranted", map[string][]byte{"file": []byte("saved")})
	f.runAs(ownerSite, "publish", privateRoot, "--name", "ungranted")
	f.runAs(ownerSite, "protect", "ungranted:")
	backup := f.takeBackup()
	require.NoError(t, os.Remove(filepath.Join(f.root, "other")))
	f.runAs(ownerSite, "publish", f.root, "--name", "data")
	for _, root := range []string{f.root, goneRoot, privateRoot} { // No scan ends without its root.
		require.NoError(t, os.Rename(root, root+".away"))
	}
	f.restoreBackup(backup)
	f.confirmSites(allSites...)

	owner, reader := f.GetUserProfile(ownerSite), f.GetUserProfile(readerSite)
	result := f.RequireExit(t, exitUnavailable, owner, "restore", "confirm", "--keep-sharing", "--timeout", "5s")
	require.Contains(t, string(result.Stderr), "their readers wait")
	require.Empty(t, f.RequireExit(t, exitUnavailable, reader, "cat", "data:other", "--timeout", "3s").Stdout)

	f.RequireExit(t, exitUnavailable, owner, "restore", "confirm", "--timeout", "2s")
	require.Contains(t, string(f.runAs(ownerSite, "restore", "status").Stdout), "confirmed collection gone")
	f.runAs(ownerSite, "grant", "ungranted", sim.GetUser(readerSite))
	require.Empty(t, f.RequireExit(t, exitUnavailable, reader, "cat", "ungranted:file", "--timeout", "3s").Stdout)

	require.NoError(t, os.Rename(f.root+".away", f.root))
	f.runAs(ownerSite, "publish", f.root, "--name", "data")
	require.Equal(t, "shared", string(f.runAs(readerSite, "cat", "data:file").Stdout))
	f.RequireExit(t, exitDenied, reader, "cat", "data:other")

	f.runAs(ownerSite, "restore", "confirm", "gone", "--without-agent")
	require.Equal(t, "saved", string(f.runAs(readerSite, "cat", "gone:file").Stdout))
}
