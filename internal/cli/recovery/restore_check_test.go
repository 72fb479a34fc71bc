package recovery

import (
	"path/filepath"
	"strings"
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
	afterRestore := &pb.SiteRegistry{
		Version: restoreIndex, SkippedIndexes: []*pb.SkippedIndexes{{KnownIndex: 50, RestoreIndex: restoreIndex}},
	}
	for _, registry := range []*pb.SiteRegistry{{Version: 50}, afterRestore} {
		state := &pb.RaftAppliedState{Index: 60}
		r := &restoration{reports: []*survivorReport{{site: "a"}}, chosen: &source{states: []*pb.RaftAppliedState{state}}}
		require.NoError(t, r.checkHistory(registry))
		state.Index = undoneIndex + 5
		require.ErrorContains(t, r.checkHistory(registry), "no surviving node follows")
		r.reports[0].abandonedIndex = undoneIndex
		require.ErrorContains(t, r.checkHistory(registry), "was undone")
		r.options.allowsDataLoss = true
		require.NoError(t, r.checkHistory(registry), "it may be the only backup of a confirmed copy")
	}
}

func TestSiteThatWasAdmittedAgainCannotRestoreItsEarlierAdmission(t *testing.T) {
	r := &restoration{registry: &pb.SiteRegistry{Sites: []*pb.Site{{Name: "site01", Id: 1}, {Name: "site08", Id: 8}}}}
	r.core.replica.Site, r.core.replica.SiteID = "site08", 8
	require.NoError(t, r.checkSiteID())
	r.core.replica.SiteID = 1008
	require.ErrorContains(t, r.checkSiteID(), "restore the backup at another site")
}

func TestRefusalAsksToUpgradeARunningStoreOfAnEarlierRelease(t *testing.T) {
	reasons := checkUnlistedStores([]string{"s@a", "s@b"}, []string{"s@a"})
	require.Len(t, reasons, 2)
	require.Contains(t, reasons[0], "start s@b,")
	require.Contains(t, reasons[1], "upgrade s@a,")
}

func newReplicaReport(site string) *survivorReport {
	return &survivorReport{site: site, registryVersion: 5, isCore: true, replica: &replica{}}
}

// getRefusal returns why survivors, and a replica of site a, refuse a state with the indexes 7 and 9.
func getRefusal(voters []string, reports ...*survivorReport) string {
	registry := &pb.SiteRegistry{Version: 5, Voters: voters}
	for _, name := range voters {
		registry.Sites = append(registry.Sites, &pb.Site{Name: name})
	}
	r := &restoration{reports: append(reports, newReplicaReport("a"))}
	return strings.Join(r.checkSurvivorReports(backup.Indexes{7, 9}, registry), "; ")
}

func TestStateThatLacksAnEntryWhichANodeHasSeenIsRefused(t *testing.T) {
	voters := []string{"a"}
	require.Empty(t, getRefusal(voters, &survivorReport{site: "b", registryVersion: 5, committedIndexes: backup.Indexes{7, 9}}))
	require.Empty(t, getRefusal(voters, &survivorReport{site: "b", committedIndexes: backup.Indexes{1 << 40}}), "an undone restore")
	for _, gateway := range []*survivorReport{
		{site: "b", committedIndexes: backup.Indexes{8, 9}},
		{site: "b", committedIndexes: backup.Indexes{7, 10}, wasPaused: true},
		{site: "b", registryVersion: 8},
	} {
		require.Contains(t, getRefusal(voters, gateway), "later metadata was seen at b,")
	}
}

func TestLaterSourceThatIsNotSelectedIsNamed(t *testing.T) {
	later := &source{description: "the running core of b", states: []*pb.RaftAppliedState{{Index: 7}, {Index: 9}}}
	require.Empty(t, getRefusal(nil, &survivorReport{sources: []*source{later}}))
	later.states[1].Index++
	require.Contains(t, getRefusal(nil, &survivorReport{sources: []*source{later}}), "later metadata is in the running core of b:")
}

func TestCoreOfAnEarlierReleaseMustBeUpgraded(t *testing.T) {
	require.Contains(t, getRefusal([]string{"a", "b"}, &survivorReport{site: "b", isCore: true, failure: errEarlierRelease}), "upgrade it")
}

func TestGatewaysAnswerForStoppedCoresOnlyIfEveryMajorityHasAWitness(t *testing.T) {
	voters, current := []string{"a", "b", "c", "d", "e"}, backup.Indexes{7, 9}
	for other, isAccepted := range map[*survivorReport]bool{
		{site: "a", committedIndexes: current}:                  false,
		{site: "learner", committedIndexes: current}:            false,
		{site: "c", committedIndexes: current, wasPaused: true}: false,
		{site: "c", committedIndexes: current}:                  true,
		newReplicaReport("c"):                                   true,
	} {
		// The gateways without indexes have restarted.
		refusal := getRefusal(voters, other, &survivorReport{site: "b", committedIndexes: current},
			&survivorReport{site: "c"}, &survivorReport{site: "d"}, &survivorReport{site: "e"})
		require.Equal(t, isAccepted, refusal == "", "%+v: %s", other, refusal)
	}
	require.Contains(t, getRefusal(voters[:3], newReplicaReport("b")), "--without-site c ")
}
