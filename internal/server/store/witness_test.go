package store

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

func TestStoredStripesOmitOneWithOnlyUnfinishedFragments(t *testing.T) {
	f := newMaintenanceFixture(t)
	f.server.reconciler.RecordPass(time.Now(), time.Hour)
	damaged, deleted := f.commitStripe(5000, false), f.commitStripe(5000, false)
	f.damage.blockedReports = make(chan struct{})
	for stripe, deletedCount := range map[*pb.Stripe]int{damaged: 2, deleted: 4} {
		for diskIndex := range deletedCount {
			require.NoError(t, os.Remove(f.getFragmentPath(stripe, diskIndex)))
		}
		go func() { _ = f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.CorrectAll) }()
		<-f.damage.blockedReports
		t.Cleanup(func() { f.waitUntilUnlocked(stripe) })
		require.FileExists(t, f.getFragmentPath(stripe, 0)+disk.ReplacementSuffix)
	}

	require.Equal(t, []uint64{damaged.Id}, listStoredStripeIDs(t, f, damaged.Groups[0]))
}

func TestStoredStripesOmitUnfinishedFragmentsFromBeforeARestart(t *testing.T) {
	f := newMaintenanceFixture(t)
	intact, deleted := f.commitStripe(5000, false), f.commitStripe(5000, false)
	f.damage.blockedReports = make(chan struct{})
	for diskIndex := range 4 {
		require.NoError(t, os.Remove(f.getFragmentPath(deleted, diskIndex)))
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _ = f.server.corrector.CorrectStripe(ctx, deleted.Id, correction.CorrectAll) }()
	<-f.damage.blockedReports
	unfinished, err := os.ReadFile(f.getFragmentPath(deleted, 0) + disk.ReplacementSuffix)
	cancel()
	require.NoError(t, err)
	f.waitUntilUnlocked(deleted)
	require.NoError(t, os.WriteFile(f.getFragmentPath(deleted, 0), unfinished, 0o600))
	f.server.reconciler.RecordPass(time.Time{}, time.Hour)

	require.Equal(t, []uint64{intact.Id}, listStoredStripeIDs(t, f, intact.Groups[0]))
}

func listStoredStripeIDs(t *testing.T, f *maintenanceFixture, group *pb.Group) []uint64 {
	dialer := f.federation.NewDialer(principal.Principal{Site: testSite, Role: principal.RoleCore, Name: "core"})
	connection, err := dialer.GetConnection(transport.GetStoreTarget(group), "")
	require.NoError(t, err)
	stream, err := pb.NewStripeWitnessClient(connection).ListStoredStripes(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	stored, err := stream.Recv()
	require.NoError(t, err)
	return stored.StripeIds
}
