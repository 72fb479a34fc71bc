package store

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// manifestSource answers GetRepairManifest for every stripe.
type manifestSource struct{ pb.RepairClient }

func (manifestSource) GetRepairManifest(
	_ context.Context, request *pb.GetRepairManifestRequest, _ ...grpc.CallOption,
) (*pb.ManifestCopy, error) {
	return &pb.ManifestCopy{Stripe: &pb.Stripe{Id: request.StripeId}}, nil
}

func TestRepairCopiesTheManifestToTheDisksOfTheNewGroup(t *testing.T) {
	f := newMaintenanceFixture(t)
	f.damage.RepairClient = manifestSource{f.damage.RepairClient}
	for flags, expectedCount := range map[*pb.Stripe]int{
		{}: 0, {IsCompacted: true}: disk.ManifestDiskCount, {SupersedesStripes: true}: disk.ManifestDiskCount,
	} {
		stripe := f.updateStripe(f.commitStripe(5000, false).Id, func(state *storetest.State, stripe *pb.Stripe) {
			proto.Merge(stripe, flags)
			target := proto.CloneOf(stripe.Groups[0])
			target.Fragments[0].DiskId = state.Reports[testSite].Disks[4].Id
			stripe.PendingGroups = []*pb.GroupPlacement{
				{Group: target, LogIndex: state.LogIndex, Method: pb.RepairMethod_REPAIR_METHOD_LOCAL},
			}
		})
		outcome := &pb.RepairOutcome{StripeId: stripe.Id, LogIndex: stripe.PendingGroups[0].LogIndex}
		require.NoError(t, f.server.executor.ExecuteRepair(t.Context(), nil, false, []*pb.RepairOutcome{outcome}))
		require.NotNil(t, outcome.Acknowledgement)

		copyCount := 0
		for diskID, source := range f.server.disks.ListWritable() {
			if _, err := disk.ReadManifestCopy(disk.OSFileSystem{}, source.GetManifestPath(stripe.Id)); err == nil {
				require.True(t, fragment.HasDisk(stripe.PendingGroups[0].Group, diskID), "the former disk has a copy")
				copyCount++
			}
		}
		require.Equal(t, expectedCount, copyCount, flags)
	}
}
