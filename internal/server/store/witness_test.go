package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func TestStoredStripesOmitOneWithOnlyUnfinishedFragments(t *testing.T) {
	f := newMaintenanceFixture(t)
	dialer := f.federation.NewDialer(principal.Principal{Site: testSite, Role: principal.RoleCore, Name: "core"})
	damaged, deleted := f.commitStripe(5000, false), f.commitStripe(5000, false)
	f.damage.blockedReports = make(chan struct{})
	for stripe, deletedCount := range map[*pb.Stripe]int{damaged: 2, deleted: 4} {
		for diskIndex := range deletedCount {
			require.NoError(t, os.Remove(f.getFragmentPath(stripe, diskIndex)))
		}
		go func() { _ = f.server.correctStripe(t.Context(), stripe.Id, correctAll) }()
		<-f.damage.blockedReports
		t.Cleanup(func() { f.waitUntilUnlocked(stripe) })
		require.FileExists(t, f.getFragmentPath(stripe, 0))
	}

	connection, err := dialer.GetConnection(transport.GetStoreTarget(damaged.Groups[0]), "")
	require.NoError(t, err)
	stream, err := pb.NewStripeWitnessClient(connection).ListStoredStripes(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	stored, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, []uint64{damaged.Id}, stored.StripeIds)
}
