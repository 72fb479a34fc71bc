package fragment

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// pagedGroups lists a group for each of stripeIDs, which are ascending, two at a time.
type pagedGroups struct {
	pb.RepairClient
	stripeIDs []uint64
}

func (p pagedGroups) ListStoreGroups(_ context.Context, request *pb.ListStoreGroupsRequest, _ ...grpc.CallOption) (*pb.ListStoreGroupsResponse, error) {
	response := &pb.ListStoreGroupsResponse{}
	for _, id := range p.stripeIDs {
		if id > request.GetStartAfter() && len(response.Groups) < 2 {
			response.Groups = append(response.Groups, &pb.StoreGroup{
				Stripe: &pb.Stripe{Id: id, Layout: &pb.Layout{DataGroupCount: 2, DataFragmentCount: 1}, PayloadSize: 1},
				Group:  &pb.Group{Fragments: []*pb.Fragment{{}, {}}},
			})
		}
	}
	return response, nil
}

func TestInventoryJoinsManifestsAndFiles(t *testing.T) {
	root := t.TempDir()
	drawID := rapid.Custom(func(t *rapid.T) uint64 {
		return rapid.Uint64Range(0, 17).Draw(t, "directory")<<disk.DirectoryIDBitCount + rapid.Uint64Range(1, 2).Draw(t, "offset")
	})
	disks := disk.NewSet(disk.OSFileSystem{}, disklabel.Owner{Site: "site01"}, true, slog.New(slog.DiscardHandler))
	paths := []string{filepath.Join(root, "first"), filepath.Join(root, "second")}
	for _, path := range paths {
		_, err := disk.AssignDisk(path, disklabel.Owner{Site: "site01"}, nil)
		require.NoError(t, err)
	}
	require.NoError(t, disks.OpenDisks(paths))
	rapid.Check(t, func(t *rapid.T) {
		// expected has, by stripe ID, the number of files, plus 10 for a manifest.
		expected, startAfter := map[uint64]int{}, drawID.Draw(t, "startAfter")-1
		manifestIDs := rapid.SliceOfDistinct(drawID, rapid.ID).Draw(t, "manifests")
		slices.Sort(manifestIDs)
		for _, id := range manifestIDs {
			expected[id] += 10
		}
		for _, target := range disks.ListAll() {
			for _, id := range rapid.SliceOfDistinct(drawID, rapid.ID).Draw(t, "files") {
				path := target.GetFragmentPath(id)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), disk.DirectoryMode))
				require.NoError(t, os.WriteFile(path, nil, disk.FileMode))
				defer os.Remove(path)
				expected[id]++
			}
		}
		previousID, skip := startAfter, func(err error) { require.NoError(t, err) }
		for entry, err := range ListInventory(t.Context(), disks, &ViewSource{Trust: identity.NewTrust(nil), Repair: pagedGroups{stripeIDs: manifestIDs}}, startAfter, skip) {
			require.NoError(t, err)
			require.Greater(t, entry.StripeID, previousID)
			require.Equal(t, expected[entry.StripeID] >= 10, entry.Location != nil)
			require.Len(t, entry.DiskIDs, expected[entry.StripeID]%10)
			previousID = entry.StripeID
			delete(expected, entry.StripeID)
		}
		for id := range expected {
			require.LessOrEqual(t, id, startAfter, "stripe is not listed")
		}
	})
}
