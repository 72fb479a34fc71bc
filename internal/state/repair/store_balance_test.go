package repair_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func (f *timedFixture) addSmallStore(site, name string, diskCount int) {
	store := &pb.StorageStore{Name: name, Address: name + "." + site + ".invalid:7402"}
	for range diskCount {
		f.lastDiskID++
		store.Disks = append(store.Disks, &pb.StorageDisk{Id: f.lastDiskID, CapacityBytes: smallDiskBytes})
	}
	require.NoError(f.t, f.UpdateStore(site, store))
}

func TestAddedStoresAreFilledFromTheirSite(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.runUntilIdle()
	usedBytes := f.loadTable().GetSite("site03").UsedBytes
	f.addSmallStore("site03", "second", 20)
	f.addSmallStore("site03", "third", 12)
	f.addSmallStore("site03", "without-spare-disk", 9)
	require.Positive(t, f.loadTable().CountUnbalancedBytes())
	tasks, _ := f.runUntilIdle()

	table := f.loadTable()
	var fills []float64
	var movedBytes uint64
	for _, name := range []string{durabilitytest.StoreName, "second", "third"} {
		fill := placement.GetStoreFill(table.GetStore("site03", name))
		fills = append(fills, float64(fill.UsedBytes)/float64(fill.CapacityBytes))
		if name != durabilitytest.StoreName {
			movedBytes += fill.UsedBytes
		}
	}
	require.Less(t, slices.Max(fills)-slices.Min(fills), 0.05, fills)
	require.Zero(t, placement.GetStoreFill(table.GetStore("site03", "without-spare-disk")).UsedBytes)
	require.InEpsilon(t, usedBytes, table.GetSite("site03").UsedBytes, 0.1)
	copies := slices.DeleteFunc(tasks, func(moved task) bool { return moved.Method != copyMethod || moved.Group.Site != "site03" })
	require.InEpsilon(t, movedBytes, len(copies)*fullGroupBytes*9/8, 0.05, "no group moves twice")
	f.requireRepaired()
}

func TestEmptyStoreGetsAtMostTwiceTheWritesOfItsPeers(t *testing.T) {
	t.Parallel()
	const peerCount = 3
	f := newFullSizeFixture(t, 12, smallDiskBytes)
	for _, site := range f.Registry.Sites {
		for number := 1; number < peerCount; number++ {
			f.addSmallStore(site.Name, fmt.Sprint("store", number), fullDiskCount)
		}
	}
	f.saveRuns(24, 15, 12)
	for _, site := range f.Registry.Sites {
		f.addSmallStore(site.Name, "added", fullDiskCount)
	}
	counts := map[bool]float64{}
	for _, stripe := range f.saveFullStripes("site01", 40) {
		for _, group := range stripe.Groups {
			counts[group.Store == "added"]++
		}
	}
	require.InDelta(t, 1.6, counts[true]/(counts[false]/peerCount), 0.4)
}
