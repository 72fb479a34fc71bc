package recovery

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/backup"
)

func TestDeletedStripeDiffersFromAMovedOne(t *testing.T) {
	stripe := &pb.Stripe{Id: 9, Layout: &pb.Layout{DataGroupCount: 2}}
	for _, site := range []string{"a", "b", "c", "d"} {
		stripe.Groups = append(stripe.Groups, &pb.Group{Site: site, Store: "s", Fragments: []*pb.Fragment{{DiskId: 1}}})
	}
	holding := &pb.StoredStripes{StripeIds: []uint64{8, 9}, DiskIds: []uint64{1}}
	lacking, failed := &pb.StoredStripes{StripeIds: []uint64{8}, DiskIds: []uint64{1}}, &pb.StoredStripes{}

	require.Empty(t, storeInventories{"s@a": failed}.listDeletingStores(stripe))
	require.Equal(t, []string{"s@a"}, storeInventories{"s@a": lacking}.listDeletingStores(stripe))
	inventories := storeInventories{"s@a": lacking, "s@b": lacking, "s@c": lacking, "s@d": holding}
	require.Equal(t, []string{"s@a", "s@b", "s@c"}, inventories.listDeletingStores(stripe))
	inventories["s@e"] = holding
	require.Empty(t, inventories.listDeletingStores(stripe))

	require.True(t, inventories.mayBeDeleted(stripe), "two holders may have one fragment each")
	require.False(t, inventories.isTargetBetter(stripe, 2))
	require.True(t, storeInventories{"s@a": holding, "s@b": holding}.isTargetBetter(stripe, 3))
	require.False(t, storeInventories{"s@a": holding}.isTargetBetter(stripe, 2))
	inventories["s@b"], inventories["s@c"] = holding, holding
	require.False(t, inventories.mayBeDeleted(stripe), "a repair has moved one group")

	require.Equal(t, stripe.Groups, storeInventories{}.listSilentGroups(stripe))
	require.Equal(t, stripe.Groups[2:], storeInventories{"s@a": holding, "s@b": lacking}.listSilentGroups(stripe))
	require.Empty(t, storeInventories{"s@a": holding, "s@b": holding}.listSilentGroups(stripe))
}

func newReplicaWitness(site string) *witness {
	directory := &pb.Directory{Sites: []*pb.Site{
		{Name: "up", State: pb.SiteState_SITE_STATE_UP}, {Name: "away", State: pb.SiteState_SITE_STATE_AWAY},
	}, Voters: []string{"up"}}
	state := &replica{extracts: [2]*backup.Extract{{Index: 7}, {Index: 9}}}
	return &witness{site: site, directory: directory, directoryVersion: 5, replica: state}
}

func TestReplicaThatMayLackAnEntryIsNotCurrent(t *testing.T) {
	isCurrent := func(site, gatewaySite string, committed backup.Indexes) bool {
		return hasCurrentReplica([]*witness{newReplicaWitness(site), {site: gatewaySite, committedIndexes: committed}})
	}
	require.True(t, isCurrent("up", "up", backup.Indexes{7, 9}))
	require.False(t, isCurrent("up", "up", backup.Indexes{8, 9}))
	require.False(t, isCurrent("up", "up", backup.Indexes{7, 10}))
	require.True(t, isCurrent("away", "up", backup.Indexes{7, 9}))
	require.False(t, isCurrent("away", "away", backup.Indexes{7, 9}))
	require.False(t, isCurrent("away", "up", backup.Indexes{}))
}

func TestReplicaThatMissedADirectoryIsNotCurrent(t *testing.T) {
	replica := newReplicaWitness("up")
	require.True(t, hasCurrentReplica([]*witness{replica, {directoryVersion: 5}}))
	require.False(t, hasCurrentReplica([]*witness{replica, {directoryVersion: 6}}))
	require.False(t, hasCurrentReplica([]*witness{{directoryVersion: 5}}))
}

func TestLaterOwnBackupOfACoreIsNamed(t *testing.T) {
	newest := &pb.ArchivedBackup{Path: []byte("/backups/2"), AccessIndex: 5, DurabilityIndex: 8}
	witnesses := []*witness{{site: "a"}, {site: "b", newestBackup: newest}}
	require.Empty(t, listBetterSources(witnesses, backup.Indexes{5, 8}))
	require.Equal(t, []string{`the backup "/backups/2" of the core of b`},
		listBetterSources(witnesses, backup.Indexes{5, 7}))
}

func TestStoppedCoreIsSilentUnlessAnotherReplicaIsCurrent(t *testing.T) {
	directory := &pb.Directory{Sites: []*pb.Site{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
	core := &witness{site: "a", status: &pb.ReplicaStatus{}}
	witnesses := []*witness{core, {site: "b"}}
	require.Equal(t, []string{"b", "c"}, listSilentSites(directory, witnesses, restoreOptions{}))
	core.replica = newReplicaWitness("a").replica
	require.Equal(t, []string{"c"}, listSilentSites(directory, witnesses, restoreOptions{}))
}

func TestOfflineCommandsRefuseOnlyAHungDisk(t *testing.T) {
	t.Parallel()
	directories := []string{t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "absent")}
	require.NoError(t, requireResponsiveDisks(directories))
	hungDisk := diskguard.Directory{Path: directories[1], IsOptional: true}
	require.ErrorIs(t, hungDisk.RunCall(func() error { <-t.Context().Done(); return nil }), diskguard.ErrHung)
	require.ErrorIs(t, requireResponsiveDisks(directories), diskguard.ErrHung)
}

func TestBackupOfAnUndoneRestoreIsRefused(t *testing.T) {
	const undoneIndex, restoreIndex = 1 << 40, 1 << 42
	afterRestore := &pb.Directory{
		Version: restoreIndex, SkippedIndexes: []*pb.SkippedIndexes{{KnownIndex: 50, RestoreIndex: restoreIndex}},
	}
	for _, directory := range []*pb.Directory{{Version: 50}, afterRestore} {
		r := &restoration{witnesses: []*witness{{site: "a"}}, backupIndexes: backup.Indexes{60}}
		isUnknown, err := r.checkHistory(directory)
		require.NoError(t, err)
		require.False(t, isUnknown)

		r.backupIndexes, r.options.allowsDataLoss = backup.Indexes{undoneIndex + 5}, true
		_, err = r.checkHistory(directory)
		require.ErrorContains(t, err, "no surviving node follows")
		r.options.allowsUnknownRestrictions = true
		isUnknown, err = r.checkHistory(directory)
		require.NoError(t, err)
		require.True(t, isUnknown)

		r.witnesses[0].abandonedIndex = undoneIndex
		isUnknown, err = r.checkHistory(directory)
		require.NoError(t, err, "it may be the only backup of a confirmed copy")
		require.True(t, isUnknown)
		r.options.allowsUnknownRestrictions = false
		_, err = r.checkHistory(directory)
		require.ErrorContains(t, err, "was undone")
	}
}

func TestRefusalAsksToUpgradeARunningStoreOfAnEarlierRelease(t *testing.T) {
	reasons := checkUnlistedStores([]string{"s@a", "s@b"}, []string{"s@a"})
	require.Len(t, reasons, 2)
	require.Contains(t, reasons[0], "start s@b,")
	require.Contains(t, reasons[1], "upgrade s@a,")
}

func TestReplicaIsCurrentOnlyIfEveryMajorityHasAWitness(t *testing.T) {
	survivor := newReplicaWitness("a")
	survivor.directory.Voters = []string{"a", "b", "c", "d", "e"}
	survivor.directory.Sites = []*pb.Site{{Name: "a", State: pb.SiteState_SITE_STATE_UP}}
	witnesses := []*witness{survivor, {site: "b", committedIndexes: backup.Indexes{7, 9}}}
	require.False(t, hasCurrentReplica(witnesses))
	for site, expected := range map[string]bool{"a": false, "learner": false, "c": true} {
		require.Equal(t, expected, hasCurrentReplica(append(witnesses, &witness{site: site, committedIndexes: backup.Indexes{7, 9}})))
	}
	restartedGateway := &witness{site: "c", directoryVersion: 5}
	require.False(t, hasCurrentReplica(append(witnesses, restartedGateway)))
	require.True(t, hasCurrentReplica(append(witnesses, newReplicaWitness("c"))))
}

func TestPausedGatewayRefutesAReplicaButConfirmsNone(t *testing.T) {
	survivor := newReplicaWitness("a")
	survivor.directory.Voters = []string{"a", "b", "c"}
	paused := &witness{site: "b", committedIndexes: backup.Indexes{7, 9}, wasPaused: true}
	require.False(t, hasCurrentReplica([]*witness{survivor, paused}))
	witnesses := []*witness{survivor, paused, newReplicaWitness("c")}
	require.True(t, hasCurrentReplica(witnesses))
	paused.committedIndexes[0]++
	require.False(t, hasCurrentReplica(witnesses))
}
