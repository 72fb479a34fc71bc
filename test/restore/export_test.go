package restore_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// discardBackup receives a whole backup without storing it, like a command whose disk is full.
func (f *federation) discardBackup() {
	administrator, err := profile.Open(f.GetAdminProfile(owner))
	require.NoError(f.t, err)
	defer administrator.Close()
	connection, err := administrator.Dialer.GetConnection(transport.GetCoreTarget(administrator.Trust.GetSite(owner)), "")
	require.NoError(f.t, err)
	stream, err := pb.NewReplicaAdministrationClient(connection).BackUp(f.t.Context(), &pb.BackUpRequest{})
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorIs(f.t, err, io.EOF)
}

func TestOnlyAStoredBackupEndsTheRetentionForThePreviousOne(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, 2)
	f.saveCollection("data")
	f.WriteFiles(t, "data", map[string][]byte{"second": []byte("second")})
	f.RunAsUser(t, owner, "protect", "data:")
	sourcePaths := f.listFragments()
	// A regular file in place of the directory keeps the stores from saving copies of the target's manifest.
	fragmentRoots, err := filepath.Glob(filepath.Join(f.Directory, "sites", "*", "*", "fragments"))
	require.NoError(t, err)
	for _, root := range fragmentRoots {
		require.NoError(t, os.WriteFile(filepath.Join(root, "..", "manifests"), nil, 0o600))
	}
	f.takeBackup()
	for range 2 {
		simtest.WaitUntil(t, func() error {
			_, err := f.RunCommand(t.Context(), f.GetUserProfile(owner), "compact", "data", "--timeout", "3s")
			require.Error(t, err)
			if strings.Contains(err.Error(), "needs the replaced stripes") {
				return nil
			}
			return err
		})
		require.Subset(t, f.listFragments(), sourcePaths)
		f.discardBackup()
	}
	f.takeBackup()
	f.RunAsUser(t, owner, "compact", "data")
	require.NoFileExists(t, sourcePaths[0])

	// With the copies, no compaction waits, and the backup still restores its files.
	for _, root := range fragmentRoots {
		require.NoError(t, os.Remove(filepath.Join(root, "..", "manifests")))
	}
	backup := f.takeBackup()
	for _, name := range []string{"third", "fourth"} {
		f.WriteFiles(t, "data", map[string][]byte{name: []byte(name)})
		f.RunAsUser(t, owner, "protect", "data:")
		f.RunAsUser(t, owner, "compact", "data")
	}
	manifestPaths, err := filepath.Glob(filepath.Join(f.Directory, "sites", "*", "*", "manifests", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, manifestPaths)
	for i, path := range manifestPaths {
		require.Equal(t, filepath.Base(f.listFragments()[0]), filepath.Base(path), "a deleted stripe has left its manifest")
		if i > 0 {
			require.NoError(t, os.Truncate(path, 100))
		}
	}
	f.restoreBackup(owner, backup, restoretest.CauseLaterMetadata)
	f.waitUntilReadable("data")
	f.waitUntilHealthy(1, nil)
	f.releaseRestore()
	simtest.WaitUntil(t, func() error { return f.RunJSON(t.Context(), f.GetUserProfile(owner), &struct{}{}, "compact", "data") })
	require.NoFileExists(t, manifestPaths[0], "the later files are garbage")
	f.waitUntilReadable("data")
}
