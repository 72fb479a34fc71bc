package federation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestUnrepairedSitesShareAStripeWithTheBookingSite(t *testing.T) {
	disks := []*pb.StorageDisk{{}}
	sites := []*pb.StorageSite{
		{Name: "down", Stores: []*pb.StorageStore{
			{Id: 0, Disks: disks, Down: true, SharedStripeCounts: []uint64{1, 0, 1}},
		}},
		{Name: "related", Stores: []*pb.StorageStore{
			{Id: 1, Disks: disks}, {Id: 2, Disks: disks, SharedStripeCounts: []uint64{1, 0, 2, 1}},
		}},
		{Name: "unrelated", Stores: []*pb.StorageStore{
			{Id: 3, Disks: disks, SharedStripeCounts: []uint64{0, 0, 1, 1}},
		}},
	}
	require.Equal(t, []string{"down"}, listUnrepairedSites(sites, sites[1]))
	require.Empty(t, listUnrepairedSites(sites, sites[2]))
	require.Empty(t, listUnrepairedSites(sites, nil))
}
