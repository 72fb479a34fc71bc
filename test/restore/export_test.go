package restore_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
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
}
