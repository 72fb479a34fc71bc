package federation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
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

	store, failed := sites[0].Stores[0], &pb.StorageDisk{Failed: true, UsedBytes: 1}
	store.Down, store.Disks = false, []*pb.StorageDisk{failed, {}}
	require.Empty(t, listUnrepairedSites(sites, sites[1]), "local parity covers one disk")
	store.Disks = append(store.Disks, failed)
	require.Equal(t, []string{"down"}, listUnrepairedSites(sites, sites[1]))
}

func TestSiteTableOfABookingNeedsTheLeaderOfDurability(t *testing.T) {
	replica, err := consensus.Open(consensus.Config{
		Site: "site02", SiteID: 2, Directories: []string{t.TempDir()}, Machines: make([]kv.ApplyFunc, 2),
	})
	require.NoError(t, err)
	defer replica.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = (&service{replica: replica}).getCurrentSiteTable(ctx)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}
