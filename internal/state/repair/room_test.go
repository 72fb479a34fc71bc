package repair_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

const copyMethod = pb.RepairMethod_REPAIR_METHOD_COPY

var (
	equalPledges   = slices.Repeat([]uint64{320}, 14)
	fallingPledges = []uint64{640, 512, 400, 320, 256, 200, 160, 128, 100, 80, 64, 50, 40, 32}
)

func getFixedSize() uint64 { return 4 << 20 }

// fillRegion saves stripes on sites with pledges in MiB, until one is refused or there are maxCount.
func fillRegion(t *testing.T, pledges []uint64, maxCount int, getSize func() uint64) (f *fixture, count int) {
	f = newFixture(t, 0)
	for i, site := range f.Registry.Sites {
		site.PledgeBytes = pledges[i] << 20
	}
	require.NoError(t, f.SyncSites())
	for ; count < maxCount; count++ {
		file := &pb.FileVersion{CollectionId: 1, Path: fmt.Append(nil, count), Hash: make([]byte, 32), Size: getSize()}
		_, err := f.SaveFiles(file)
		if errcode.Get(err) == errcode.Placement {
			break
		}
		require.NoError(t, err)
	}
	return f, count
}

// repairUntilIdle finishes tasks until several scans in a row have none, and returns them. Every pass must
// keep the pledges, and copy or move only groups of healthy stripes.
func (f *fixture) repairUntilIdle() (finished []task) {
	for passCount, idleCount := 0, 0; idleCount < 4; passCount++ {
		require.Less(f.t, passCount, 300, "the scheduler does not terminate")
		tasks := f.runPass(2 * time.Minute)
		for _, site := range f.loadTable().Sites {
			require.LessOrEqual(f.t, site.UsedBytes, site.PledgeBytes, site.Name)
			if site.State != lost && idleCount == 0 {
				f.confirmDeletions(site.Name)
			}
		}
		for _, task := range tasks {
			require.Equal(f.t, task.Method == copyMethod || task.Method == pb.RepairMethod_REPAIR_METHOD_LOCAL, task.unreadableCount == 0)
		}
		if idleCount++; len(tasks) > 0 {
			f.finishTasks(tasks, true)
			finished, idleCount = append(finished, tasks...), 0
		}
	}
	return finished
}

// countMissingGroups returns the number of unreadable groups, and a lower bound on it for any placement:
// a site holds at most one group of each stripe, which limits both its groups and its bytes.
func (f *fixture) countMissingGroups() (missingCount, lowerBound int) {
	table := f.loadTable()
	var groupSizes []uint64
	var unplacedBytes uint64
	for stripeID := range f.countStripes().Total {
		stripe, err := stripestate.GetStripeWithoutHashes(f.Reader, stripeID+1)
		require.NoError(f.t, err)
		fragmentBytes, err := placement.GetFragmentBytes(stripe)
		require.NoError(f.t, err)
		groupSizes = append(groupSizes, placement.GetGroupBytes(stripe.Groups[0], fragmentBytes))
		lowerBound += len(stripe.Groups)
		unplacedBytes += uint64(len(stripe.Groups)) * groupSizes[stripeID]
		missingCount += len(slices.DeleteFunc(stripe.Groups, table.IsReadable))
	}
	slices.Sort(groupSizes)
	for _, site := range table.Sites {
		if site.State == lost {
			continue
		}
		var usedBytes uint64
		for _, groupBytes := range groupSizes {
			if usedBytes += groupBytes; usedBytes <= site.PledgeBytes {
				lowerBound--
			}
		}
		unplacedBytes -= min(unplacedBytes, usedBytes, site.PledgeBytes)
	}
	largestBytes := slices.Max(groupSizes)
	return missingCount, max(lowerBound, int((unplacedBytes+largestBytes-1)/largestBytes))
}

// Each region is filled to a share of what it accepts, and then loses its largest sites.
func TestUnevenPledgesStayRepairable(t *testing.T) {
	for name, pledges := range map[string][]uint64{
		"equal":             equalPledges,
		"six large":         slices.Concat(slices.Repeat([]uint64{320}, 6), slices.Repeat([]uint64{16}, 8)),
		"ten large":         slices.Concat(slices.Repeat([]uint64{320}, 10), slices.Repeat([]uint64{16}, 4)),
		"one very large":    slices.Concat([]uint64{3200}, slices.Repeat([]uint64{160}, 13)),
		"gradually smaller": fallingPledges,
	} {
		for _, filledPercent := range []int{25, 75, 100} {
			t.Run(fmt.Sprint(name, "/", filledPercent), func(t *testing.T) {
				t.Parallel()
				_, fullCount := fillRegion(t, pledges, math.MaxInt, getFixedSize)
				for _, lostCount := range []int{1, 2} {
					f, count := fillRegion(t, pledges, fullCount*filledPercent/100, getFixedSize)
					require.Empty(t, f.repairUntilIdle(), "a healthy region moves nothing")
					for siteNumber := 1; siteNumber <= lostCount; siteNumber++ {
						f.setState(siteNumber, lost)
					}
					tasks := f.repairUntilIdle()
					missingCount, _ := f.countMissingGroups()
					t.Logf("%d sites lost: %d of %d stripes stay degraded, %d groups are missing, %d were evicted",
						lostCount, f.countStripes().Degraded, count, missingCount, countMethods(tasks)[copyMethod])
					require.Zero(t, missingCount, "missing groups after the loss of %d sites", lostCount)
				}
			})
		}
	}
}

// newBlockedFixture returns a region in which some lost groups have no target, while other sites have room.
func newBlockedFixture(t *testing.T) *fixture {
	f, _ := fillRegion(t, fallingPledges, 217, getFixedSize)
	f.setState(1, lost)
	f.setState(2, lost)
	return f
}

// runPassAndFinishRebuilds returns the pending evictions.
func (f *fixture) runPassAndFinishRebuilds() (evictions []task) {
	var rebuilds []task
	for _, pending := range f.runPass(2 * time.Minute) {
		if pending.Method == copyMethod {
			evictions = append(evictions, pending)
		} else {
			rebuilds = append(rebuilds, pending)
		}
	}
	f.finishTasks(rebuilds, true)
	return evictions
}

func TestFailedEvictionsAreRetriedAfterALeaderChange(t *testing.T) {
	f, failedCount := newBlockedFixture(t), 0
	for range 100 {
		evictions := f.runPassAndFinishRebuilds()
		f.finishTasks(evictions, false)
		failedCount += len(evictions)
	}
	require.Positive(t, failedCount)
	require.Positive(t, f.countStripes().Degraded)
	f.scheduler = repair.NewScheduler(rand.New(rand.NewPCG(3, 4)))
	f.repairUntilIdle()
	require.Zero(t, f.countStripes().Degraded)
}

func TestUnfinishedEvictionsStartNoMore(t *testing.T) {
	f := newBlockedFixture(t)
	var evictions []task
	for range 20 {
		evictions = f.runPassAndFinishRebuilds()
	}
	require.NotEmpty(t, evictions)
	sourceSites := map[string]bool{}
	for _, eviction := range evictions {
		sourceSites[eviction.sourceSite] = true
	}
	require.Len(t, sourceSites, len(evictions), "one group of equal size makes enough room at a site")
}

// Groups of different sizes can leave a site without making enough room, which must not start a cycle.
func TestEvictionsOfMixedSizesTerminate(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pledges := [][]uint64{equalPledges, fallingPledges}[seed%2]
			f, count := fillRegion(t, pledges, math.MaxInt, func() uint64 { return 1 << (19 + random.IntN(8)) })
			// Admission leaves enough room, so the pledges fall afterwards.
			for i, site := range f.loadTable().Sites {
				f.Registry.Sites[i].PledgeBytes -= (site.PledgeBytes - site.UsedBytes) / 3
			}
			f.setState(1, lost)
			f.setState(2, lost)
			evictedCount := countMethods(f.repairUntilIdle())[copyMethod]
			missingCount, lowerBound := f.countMissingGroups()
			t.Logf("%d of %d stripes stay degraded, %d groups are missing (lower bound %d), %d were evicted",
				f.countStripes().Degraded, count, missingCount, lowerBound, evictedCount)
			require.Positive(t, evictedCount)
		})
	}
}

func TestEvictionsMakeRoomOnFullDisks(t *testing.T) {
	f := newBlockedFixture(t)
	for _, site := range f.loadTable().Sites {
		for _, disk := range site.Stores[0].Disks {
			disk.CapacityBytes = site.PledgeBytes / 10
		}
		require.NoError(t, f.UpdateStore(site.Name, site.Stores[0]))
		f.Registry.Sites[site.Id-1].PledgeBytes = 1 << 40
	}
	require.NoError(t, f.SyncSites())
	require.Positive(t, countMethods(f.repairUntilIdle())[copyMethod])
	require.Zero(t, f.countStripes().Degraded)
}

// Pledges differ by up to 8 times, and the region is full. Half of the cases lose its largest sites.
func TestFullRegionOfRandomPledgesIsRepairedAfterAnyTwoLosses(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, pledges := rand.New(rand.NewPCG(seed, 1)), make([]uint64, 14)
			for i := range 6 + random.IntN(9) {
				pledges[i] = uint64(24 * math.Exp2(3*random.Float64()))
			}
			if seed%2 == 0 {
				slices.Sort(pledges)
				slices.Reverse(pledges)
			}
			f, count := fillRegion(t, pledges, math.MaxInt, getFixedSize)
			require.Positive(t, count)
			f.setState(1, lost)
			f.setState(2, lost)
			f.repairUntilIdle()
			require.Zero(t, f.countStripes().Degraded, "%d stripes on pledges %d", count, pledges)
		})
	}
}

func TestDrainsMakeRoomByEvictions(t *testing.T) {
	f, _ := fillRegion(t, fallingPledges, math.MaxInt, getFixedSize)
	f.setState(1, pb.SiteState_SITE_STATE_DRAINING)
	f.setState(2, pb.SiteState_SITE_STATE_DRAINING)
	f.repairUntilIdle()
	for _, site := range f.loadTable().Sites[:2] {
		require.Zero(t, site.UsedBytes, site.Name)
	}
}
