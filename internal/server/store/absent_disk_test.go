package store

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestAbsentDisksAreNotReportedAsDamage(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	location, err := fragment.NewLocation(stripe, 0, stripe.Groups[0])
	require.NoError(t, err)
	isBeyondParity := func() bool {
		reader := fragment.NewGroupReader(f.server.disks, location)
		defer reader.CloseFiles()
		_, err := reader.GetCell(0, 0)
		require.ErrorContains(t, err, "two unreadable cells")
		return reader.IsBeyondParity
	}
	require.NoError(t, os.Rename(f.diskPaths[0], f.diskPaths[0]+".absent"))
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 1)))
	require.True(t, isBeyondParity())
	require.NoError(t, os.Rename(f.diskPaths[1], f.diskPaths[1]+".absent"))
	require.False(t, isBeyondParity())
}

// adoptionRecorder accepts adoptions without applying them.
type adoptionRecorder struct {
	pb.RepairClient
	requests chan *pb.AdoptGroupRequest
}

func (r adoptionRecorder) AdoptGroup(
	_ context.Context, request *pb.AdoptGroupRequest, _ ...grpc.CallOption,
) (*pb.Empty, error) {
	r.requests <- request
	return &pb.Empty{}, nil
}

func TestReturningDiskEndsTheDamageThatItsAbsenceCaused(t *testing.T) {
	requests := make(chan *pb.AdoptGroupRequest, 1)
	f := &maintenanceFixture{fixture: startFixture(t, func(s *server) func(context.Context) error {
		s.views.Repair = adoptionRecorder{s.views.Repair, requests}
		s.views.Trust = identity.NewTrust(&pb.SiteRegistry{FederationVersion: 2})
		return s.runWithoutMaintenance
	})}
	f.core.Update(func(state *storetest.State) { state.ListsStoreGroups = true })
	stripe := f.commitStripe(5000, false)
	f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) { stripe.Groups[0].Damaged = true })
	f.runConfirmation(1)
	require.Len(t, requests, 1)
	for index, diskID := range (<-requests).DiskIds {
		require.Equal(t, stripe.Groups[0].Fragments[index].DiskId, diskID)
	}
}

func TestUnboundDiskIsKnownByItsQueuedDeletions(t *testing.T) {
	f := newMaintenanceFixture(t)
	const queuedDiskID, foreignDiskID = 1, 2
	f.core.Update(func(state *storetest.State) {
		state.Deletions[testSite] = []*pb.FragmentDeletion{{DiskId: queuedDiskID, StripeId: 7}}
	})
	for _, diskID := range []uint64{queuedDiskID, foreignDiskID} {
		isKnown, err := f.server.views.HasKnownFragment(t.Context(), diskID, nil)
		require.NoError(t, err)
		require.Equal(t, diskID == queuedDiskID, isKnown)
	}
}
