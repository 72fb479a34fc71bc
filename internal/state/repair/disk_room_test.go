package repair_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// newLatestVersionFixture is newFixture without stripes, under the latest federation version.
func newLatestVersionFixture(t *testing.T) *fixture {
	f, state, entry := newFixture(t, 0), kv.NewMemory(), kv.LogEntry{Version: version.Supported}
	f.Driver = durabilitytest.NewDriver(state, func(command []byte) ([]byte, error) {
		entry.Index, entry.TimeNanos, entry.Command = entry.Index+1, entry.TimeNanos+1e9, command
		return durabilitytest.Apply(state, entry)
	})
	require.NoError(t, f.AddSites(14, 10))
	return f
}

// fillDisks gives each site disks of capacities in MiB, and saves stripes until one is refused.
func (f *fixture) fillDisks(capacities []uint64) (refusal error) {
	for _, site := range f.loadTable().Sites {
		store := &pb.StorageStore{Name: durabilitytest.StoreName, Address: site.Stores[0].Address}
		for index, capacity := range capacities {
			disk := &pb.StorageDisk{Id: uint64(site.Id)<<8 | uint64(index), CapacityBytes: capacity << 20}
			if known := site.Stores[0].Disks; index < len(known) {
				disk.Id = known[index].Id
			}
			store.Disks = append(store.Disks, disk)
		}
		require.NoError(f.t, f.UpdateStore(site.Name, store))
	}
	for index := 0; refusal == nil; index++ {
		path := fmt.Append(nil, len(capacities), index)
		_, refusal = f.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: path, Hash: make([]byte, 32), Size: 16 << 20})
	}
	require.Equal(f.t, errcode.Placement, errcode.Get(refusal), "%v", refusal)
	return refusal
}

func TestFullStoresWithAddedDisksStayRepairable(t *testing.T) {
	repeatDisk := func(count int, capacity uint64) []uint64 { return slices.Repeat([]uint64{capacity}, count) }
	for name, disks := range map[string]struct{ initial, added []uint64 }{
		"two of equal size":      {repeatDisk(20, 8), repeatDisk(2, 8)},
		"two of twice the size":  {repeatDisk(20, 8), repeatDisk(2, 16)},
		"four of twice the size": {repeatDisk(20, 8), repeatDisk(4, 16)},
		"ten of equal size":      {repeatDisk(20, 8), repeatDisk(10, 8)},
		"ten small":              {repeatDisk(10, 16), repeatDisk(10, 2)},
		"uneven from the start":  {slices.Concat(repeatDisk(7, 24), repeatDisk(9, 4)), repeatDisk(9, 2)},
	} {
		for _, state := range []pb.SiteState{lost, pb.SiteState_SITE_STATE_DRAINING} {
			t.Run(fmt.Sprint(name, "/", state), func(t *testing.T) {
				t.Parallel()
				f := newLatestVersionFixture(t)
				_ = f.fillDisks(disks.initial)
				initialCount := f.countStripes().Total
				refusal := f.fillDisks(slices.Concat(disks.initial, disks.added))
				require.Greater(t, f.countStripes().Total, initialCount, "the added disks give no room")
				f.setState(1, state)
				f.setState(2, state)
				f.repairUntilIdle()
				t.Logf("%d stripes, then %d; %d stay degraded", initialCount, f.countStripes().Total, f.countStripes().Degraded)
				require.Zero(t, f.countStripes().Degraded)
				require.Zero(t, f.loadTable().Sites[0].UsedBytes+f.loadTable().Sites[1].UsedBytes)
				require.ErrorContains(t, refusal, "add disks")
			})
		}
	}
}
