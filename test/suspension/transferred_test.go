package suspension

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/fetch"
)

func TestFormerAgentServesItsRecordOnlyToTheNewOwnerBeforeTheConfirmation(t *testing.T) {
	t.Parallel()
	const newOwnerSite = "site04"
	f, ctx := startFederation(t), t.Context()
	backup := f.takeBackup()
	f.runAs(ownerSite, "protect", "data:file", "--region", "narrow")
	f.runAs(ownerSite, "transfer", "data", sim.GetUser(newOwnerSite))
	f.restoreBackup(backup)
	f.confirmSites(allSites...)
	statuses, err := pb.NewSuspensionClient(f.openProfile(f.GetUserProfile(newOwnerSite)).Core).
		GetRestoreStatus(ctx, &pb.RestoreStatusRequest{})
	require.NoError(t, err)
	first, err := statuses.Recv()
	require.NoError(t, err)
	second, err := statuses.Recv()
	require.NoError(t, err)
	collection := second.Collection.Collection
	readRecord := func(site string) error {
		user := f.openProfile(f.GetUserProfile(site))
		require.NoError(t, user.Core.RefreshRegistry(ctx))
		target, err := fetch.GetAgentTarget(ctx, user.Trust, collection.AgentSite, collection.AgentName, 0)
		require.NoError(t, err)
		connection, err := user.Dialer.GetConnection(target, "")
		require.NoError(t, err)
		pages, err := pb.NewRestoreRecordsClient(connection).ApplyRestoreRecord(ctx, &pb.RestoreRecordRequest{
			Collection: "data", FirstIndex: first.History.FirstIndex, TransferredRegion: collection.Region,
		})
		if err == nil {
			_, err = pages.Recv()
		}
		return err
	}

	require.Empty(t, f.runRestoreCommand(newOwnerSite, "status")[0].AgentError)
	require.NoError(t, readRecord(newOwnerSite))
	require.Equal(t, errcode.Denied, errcode.Get(readRecord(readerSite)))
	f.runRestoreCommand(newOwnerSite, "confirm")
	require.Equal(t, errcode.Denied, errcode.Get(readRecord(newOwnerSite)))
}
