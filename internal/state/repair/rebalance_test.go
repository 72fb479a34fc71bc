package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/repair"
)

const (
	localMethod = pb.RepairMethod_REPAIR_METHOD_LOCAL
	// smallDiskBytes holds about 250 fragments.
	smallDiskBytes = 4 << 30
)

// newHalfFullFixture has siteCount sites whose disks are about half full.
func newHalfFullFixture(t *testing.T, siteCount int) *timedFixture {
	f := newFullSizeFixture(t, siteCount, smallDiskBytes)
	f.saveRuns(2*siteCount, 14, siteCount)
	return f
}

// runUntilIdle finishes tasks and deletions, two seconds apart, until there has been none for five minutes.
func (f *timedFixture) runUntilIdle() (finished []task, duration time.Duration) {
	start, lastTime := f.now, f.now
	for step := 2 * time.Second; f.now-lastTime < 5*time.Minute; step = min(2*step, time.Minute) {
		require.Less(f.t, f.now-start, 24*time.Hour, "the scheduler does not terminate")
		tasks := f.runPass(step)
		if len(tasks) == 0 {
			continue
		}
		f.finishTasks(tasks, true)
		for _, site := range f.Registry.Sites {
			_, err := f.ConfirmDeletions(site.Name)
			require.NoError(f.t, err)
		}
		finished, lastTime, step = append(finished, tasks...), f.now, time.Second
	}
	return finished, lastTime - start
}

func (f *timedFixture) getDiskFillRange(site string) float64 {
	var fills []float64
	for _, disk := range f.loadTable().GetStore(site, durabilitytest.StoreName).Disks {
		fills = append(fills, float64(disk.UsedBytes)/float64(disk.CapacityBytes))
	}
	return slices.Max(fills) - slices.Min(fills)
}

func TestAddedDisksAreFilledFromTheirStore(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.runUntilIdle()
	f.addDisks("site03", 2, smallDiskBytes)
	require.Positive(t, f.loadTable().CountUnbalancedBytes())
	require.Empty(t, f.runPass(time.Second), "further disks may follow")
	tasks, _ := f.runUntilIdle()
	require.Equal(t, map[pb.RepairMethod]int{localMethod: len(tasks)}, countMethods(tasks))
	require.Less(t, f.getDiskFillRange("site03"), 0.05)
	require.Zero(t, f.loadTable().CountUnbalancedBytes())

	disks := f.loadTable().GetStore("site03", durabilitytest.StoreName).Disks
	require.InDelta(t, disks[20].UsedBytes+disks[21].UsedBytes, len(tasks)*fullGroupBytes/8, 0.01*smallDiskBytes, "no fragment moves twice")
	f.requireRepaired()
}

func TestJoinedSiteIsFilledWithinItsRateLimit(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.runUntilIdle()
	f.addFullSizeSite(smallDiskBytes)
	f.settings["site15"] = &pb.MaintenanceSettings{RebalancingPauseEndNs: int64(f.now + time.Hour)}
	tasks, _ := f.runUntilIdle()
	require.Empty(t, tasks)

	f.now += time.Hour
	_, duration := f.runUntilIdle()
	table := f.loadTable()
	joined := table.GetSite("site15")
	for _, site := range table.Sites {
		require.InDelta(t, joined.UsedBytes, site.UsedBytes, 0.05*float64(site.PledgeBytes), site.Name)
	}
	require.Less(t, float64(joined.UsedBytes)/duration.Seconds(), float64(repair.DefaultRebalancingBytesPerSecond))
	require.Less(t, f.getDiskFillRange("site15"), 0.05)
	f.requireRepaired()
}

func TestRebalancingWaitsForRepairAndConfirmation(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.addFullSizeSite(smallDiskBytes)
	f.isSuspended = true
	tasks, _ := f.runUntilIdle()
	require.Empty(t, tasks)

	f.isSuspended = false
	f.setState(14, lost)
	for f.countStripes().Degraded > 0 {
		tasks := f.runPass(time.Minute)
		for _, pending := range tasks {
			require.Equal(t, "site14", pending.sourceSite)
		}
		f.finishTasks(tasks, true)
	}
}

func TestRebalancingResumesBesideStripesThatCannotBeRepaired(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.isPublished = false
	for siteID := 12; siteID <= 14; siteID++ { // No repair is possible for a stripe that has lost three groups.
		f.setState(siteID, lost)
	}
	f.runUntilIdle()
	f.addDisks("site03", 2, smallDiskBytes)
	tasks, _ := f.runUntilIdle()
	require.Zero(t, len(tasks))
	unreadableCount := f.countStripes().Unreadable
	require.Positive(t, unreadableCount)

	f.runPass(time.Hour)
	tasks, _ = f.runUntilIdle()
	require.Positive(t, countMethods(tasks)[localMethod])
	require.Equal(t, unreadableCount, f.countStripes().Unreadable)
}

func TestRebalancingKeepsToTheRegion(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.addFullSizeSite(smallDiskBytes)
	f.Registry.Sites[14].Regions = []string{"elsewhere"}
	require.NoError(t, f.SyncSites())
	f.runUntilIdle()
	require.Zero(t, f.loadTable().GetSite("site15").UsedBytes)
}

func TestEmptyDiskAndSiteGetAtMostTwiceTheWritesOfTheirPeers(t *testing.T) {
	t.Parallel()
	f := newFullSizeFixture(t, 30, 8*smallDiskBytes)
	f.addDisks("site03", 40, 8*smallDiskBytes)
	f.saveRuns(60, 50, 1)
	f.addDisks("site03", 1, 8*smallDiskBytes)
	addedDiskID := f.lastDiskID
	f.addFullSizeSite(8 * smallDiskBytes)
	siteCounts, diskCounts := map[string]float64{}, map[uint64]float64{}
	for range 10 {
		for _, stripe := range f.saveFullStripes("site01", 30) {
			for _, group := range stripe.Groups {
				siteCounts[group.Site]++
				for _, fragment := range group.Fragments {
					diskCounts[fragment.DiskId]++
				}
			}
		}
	}
	sitePeerCount := (300*10 - siteCounts["site31"]) / 29 // The owner gets none.
	diskPeerCount := (9*siteCounts["site03"] - diskCounts[addedDiskID]) / 60
	t.Logf("writes: site %v, its peers %.0f; disk %v, its peers %.0f", siteCounts["site31"], sitePeerCount, diskCounts[addedDiskID], diskPeerCount)
	require.InDelta(t, 1.5, siteCounts["site31"]/sitePeerCount, 0.5)
	require.InDelta(t, 1.5, diskCounts[addedDiskID]/diskPeerCount, 0.5)
}

func TestPausedSiteTakesOnlyRepairsWithoutMargin(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	for _, site := range f.Registry.Sites {
		f.settings[site.Name] = &pb.MaintenanceSettings{RepairPauseEndNs: int64(f.now + 10*time.Hour)}
	}
	f.failDisks("site03", 1)
	f.setState(14, lost)
	tasks, _ := f.runUntilIdle()
	require.Empty(t, tasks)
	require.Equal(t, []string{"repair_paused"}, f.listWarningKinds())

	f.setState(13, lost)
	tasks, _ = f.runUntilIdle()
	require.NotEmpty(t, tasks)
	require.Zero(t, f.countStripes().ByMargin[0])
	require.Positive(t, f.countStripes().ByMargin[1])

	f.now += 10 * time.Hour
	f.requireRepaired()
}

func TestLimitOfLocalRepairDelaysNoOtherSite(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, duration = 1 << 20, 100 * time.Second
	f := newHalfFullFixture(t, 14)
	f.settings["site03"] = &pb.MaintenanceSettings{LocalRepairBytesPerSecond: bytesPerSecond}
	f.failDisks("site03", 1)
	f.failDisks("site04", 1)
	limitedCount := 0
	for range duration / time.Second {
		tasks := f.runPass(time.Second)
		f.finishTasks(tasks, true)
		limitedCount += len(slices.DeleteFunc(tasks, func(pending task) bool { return pending.sourceSite != "site03" }))
	}
	require.InDelta(t, bytesPerSecond*duration.Seconds()/(fullGroupBytes/8), limitedCount, 1)
	require.Zero(t, f.loadTable().GetStore("site04", durabilitytest.StoreName).Disks[0].UsedBytes)
}

func TestGroupOnTwoFailedDisksStaysInItsStore(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.failDisks("site03", 2)
	for f.countStripes().Degraded > 0 {
		tasks := f.runPass(time.Second)
		for _, pending := range tasks {
			require.Equal(t, "site03", pending.Group.Site)
		}
		f.finishTasks(tasks, true)
	}
}

func TestOwnersRegenerateOnlyDuringALongDrain(t *testing.T) {
	t.Parallel()
	for runCount, hasRegenerations := range map[int]bool{2: false, 30: true} {
		f := newFullSizeFixture(t, 14, smallDiskBytes)
		f.saveRuns(runCount, 14, 13)
		f.setState(14, pb.SiteState_SITE_STATE_DRAINING)
		counts := countMethods(f.runPass(time.Second))
		require.Positive(t, counts[copyMethod])
		require.Equal(t, hasRegenerations, counts[regenerate] > 0)
		f.runUntilIdle()
		require.Zero(t, f.loadTable().GetSite("site14").UsedBytes)
		f.requireRepaired()
	}
}

func TestRebalancingSkipsASiteWithoutASpareDisk(t *testing.T) {
	t.Parallel()
	f := newHalfFullFixture(t, 14)
	f.runUntilIdle()
	f.Registry.Sites = append(f.Registry.Sites, &pb.Site{
		Id: 15, Name: "site15", Regions: []string{durabilitytest.Region}, PledgeBytes: 9 * smallDiskBytes, LinkBytesPerSecond: linkBytesPerSecond,
	})
	require.NoError(t, f.SyncSites())
	f.addDisks("site15", 9, smallDiskBytes)
	f.runUntilIdle()
	require.Zero(t, f.loadTable().GetSite("site15").UsedBytes)

	f.addDisks("site15", 1, smallDiskBytes)
	f.runUntilIdle()
	require.Positive(t, f.loadTable().GetSite("site15").UsedBytes)
}
