package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestRestoreKeepsLaterRemovalsOfDisksAndLossesOfStores(t *testing.T) {
	f := newFixture(t, 5, 4)
	site, otherSite := f.loadTable().Sites[0].Name, f.loadTable().Sites[1].Name
	disks := f.loadTable().GetStore(site, durabilitytest.StoreName).Disks
	changeDisk := func(diskID uint64, actions ...pb.DiskAction) {
		for _, action := range actions {
			change := &pb.ChangeDiskCommand{Site: site, DiskId: diskID, Action: action}
			f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{ChangeDisk: change}})
		}
	}
	const evacuate, remove = pb.DiskAction_DISK_ACTION_EVACUATE, pb.DiskAction_DISK_ACTION_REMOVE
	changeDisk(disks[2].Id, evacuate)
	backup := f.state.Clone()
	changeDisk(disks[0].Id, evacuate, remove)
	changeDisk(disks[1].Id, evacuate)
	changeDisk(disks[2].Id, pb.DiskAction_DISK_ACTION_CANCEL_EVACUATION)
	added := &pb.StorageStore{Name: "added", Address: "added:7402", Disks: []*pb.StorageDisk{{Id: 9001}, {Id: 9002}}}
	require.NoError(t, f.UpdateStore(site, added))
	changeDisk(9001, evacuate, remove)
	changeDisk(9002, evacuate)
	require.NoError(t, f.UpdateStore(otherSite, &pb.StorageStore{Name: durabilitytest.StoreName}))

	extract := kv.NewMemory()
	for _, prefix := range durability.ListExtractedKeyPrefixes() {
		require.NoError(t, kv.ScanPrefix(f.state, prefix, extract.Set))
	}
	entry, extractOfEarlierRelease := kv.LogEntry{Index: 1 << 40, Version: version.V3}, kv.NewMemory()
	for _, expectedCount := range []int{6, 0} {
		changes, err := durability.CarryOverStores(backup, entry, []kv.Reader{extract, extractOfEarlierRelease})
		require.NoError(t, err)
		require.Len(t, changes, expectedCount)
	}
	table, err := durability.LoadSiteTable(backup)
	require.NoError(t, err)
	for i, expected := range []bool{true, true, false, false} {
		require.Equal(t, expected, table.GetStore(site, durabilitytest.StoreName).Disks[i].Evacuating, i)
	}
	require.True(t, placement.IsDiskRemoved(table.GetStore(site, added.Name), 9001))
	evacuating := placement.GetDisk(table.GetStore(site, added.Name), 9002)
	require.True(t, evacuating.Evacuating && !evacuating.Failed)
	require.True(t, placement.IsStoreLost(table.GetStore(otherSite, durabilitytest.StoreName)))
}

func TestOnlyAHistoryThatHadARemovalOfADiskCancelsIt(t *testing.T) {
	f := newFixture(t, 5, 4)
	site := f.loadTable().Sites[0]
	withoutRemoval := f.state.Clone()
	change := &pb.ChangeDiskCommand{Site: site.Name, DiskId: site.Stores[0].Disks[0].Id, Action: pb.DiskAction_DISK_ACTION_EVACUATE}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{ChangeDisk: change}})
	const backupIndex = 100
	for firstBackupIndex, expected := range map[uint64]bool{backupIndex - 1: true, backupIndex: false} {
		later, backup, entry := withoutRemoval.Clone(), f.state.Clone(), kv.LogEntry{Index: 1 << 40, Version: version.V3}
		require.NoError(t, durability.PrepareRestore(later, entry, firstBackupIndex))
		entry.Index = 1 << 42
		require.NoError(t, durability.PrepareRestore(backup, entry, backupIndex))
		_, err := durability.CarryOverStores(backup, entry, []kv.Reader{later})
		require.NoError(t, err)
		table, err := durability.LoadSiteTable(backup)
		require.NoError(t, err)
		require.Equal(t, expected, table.Sites[0].Stores[0].Disks[0].Evacuating)
	}
}
