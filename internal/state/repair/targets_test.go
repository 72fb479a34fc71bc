package repair_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

const (
	up          = pb.SiteState_SITE_STATE_UP
	away        = pb.SiteState_SITE_STATE_AWAY
	unreachable = pb.SiteState_SITE_STATE_UNREACHABLE
)

// timedFixture is a fixture whose log has the scheduler's time and a federation version.
type timedFixture struct {
	*fixture
	state      kv.Writer
	entry      kv.LogEntry
	lastDiskID uint64
	// isFailing, if set, selects the targets at which repairs fail.
	isFailing func(*pb.Group) bool
}

// newTimedFixture has a site with a pledge of 32 MiB for each element of diskCounts.
func newTimedFixture(t testing.TB, federationVersion uint32, diskCounts ...int) *timedFixture {
	f := &timedFixture{state: kv.NewMemory(), entry: kv.LogEntry{Version: federationVersion}}
	f.fixture = &fixture{t: t, scheduler: repair.NewScheduler(rand.New(rand.NewPCG(1, 2))), now: 100 * gracePeriod}
	f.Driver = durabilitytest.NewDriver(f.state, func(command []byte) ([]byte, error) {
		f.entry.Index++
		f.entry.TimeNanos, f.entry.Command = int64(f.now), command
		return durabilitytest.Apply(f.state, f.entry)
	})
	f.Registry.RepairGracePeriodNs = int64(gracePeriod)
	for i, diskCount := range diskCounts {
		name := fmt.Sprintf("site%02d", i+1)
		f.Registry.Sites = append(f.Registry.Sites,
			&pb.Site{Id: uint32(i + 1), Name: name, Regions: []string{durabilitytest.Region}, PledgeBytes: 32 << 20})
		require.NoError(t, f.SyncSites())
		f.addStore(name, durabilitytest.StoreName, diskCount)
	}
	return f
}

func (f *timedFixture) addStore(site, name string, diskCount int) {
	store := &pb.StorageStore{Name: name, Address: site + ".invalid:7402"}
	for range diskCount {
		f.lastDiskID++
		store.Disks = append(store.Disks, &pb.StorageDisk{Id: f.lastDiskID, CapacityBytes: 1 << 40})
	}
	require.NoError(f.t, f.UpdateStore(site, store))
}

func (f *timedFixture) setStoreDown(site string, isDown bool) {
	store := f.loadTable().GetStore(site, durabilitytest.StoreName)
	store.Down = isDown
	require.NoError(f.t, f.UpdateStore(site, store))
}

func (f *timedFixture) declareStoreLost(site string) {
	f.setStoreDown(site, true)
	require.NoError(f.t, f.UpdateStore(site, &pb.StorageStore{Name: durabilitytest.StoreName}))
}

// addNarrowRegion puts the first siteCount sites in durabilitytest.NarrowRegion.
func (f *timedFixture) addNarrowRegion(siteCount int) {
	for _, site := range f.Registry.Sites[:siteCount] {
		site.Regions = append(site.Regions, durabilitytest.NarrowRegion)
	}
	require.NoError(f.t, f.SyncSites())
}

// saveStripes saves stripes of 1 MiB in region until one is refused or there are maxCount, and returns their number.
func (f *timedFixture) saveStripes(region string, maxCount int) int {
	for count := range maxCount {
		file := &pb.FileVersion{CollectionId: 1, Path: fmt.Append(nil, f.entry.Index), Hash: make([]byte, 32), Size: 1 << 20}
		items, payloadSize := durabilitytest.NewItems(file)
		stripe := &pb.Stripe{FormatVersion: 1, CollectionId: 1, Region: region, PayloadSize: payloadSize}
		err := (&placement.Planner{Table: f.loadTable(), Random: f.Random}).PlanStripe(stripe)
		if errcode.Get(err) == errcode.Placement {
			return count
		}
		require.NoError(f.t, err)
		sessionID, reservation := f.entry.Index, &pb.ReserveStripesCommand{Stripes: []*pb.Stripe{stripe}}
		result, err := f.Execute(&pb.DurabilityCommand{
			SessionId: sessionID, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: reservation},
		})
		require.NoError(f.t, err)
		_, err = f.Execute(durabilitytest.NewCommitCommand(result.Stripes[0], items))
		require.NoError(f.t, err)
	}
	return maxCount
}

// runRepairs runs passCount passes, two minutes apart, with stores that finish their tasks and deletions.
func (f *timedFixture) runRepairs(passCount int) {
	for range passCount {
		tasks := f.runPass(2 * time.Minute)
		isFailing := func(pending task) bool { return f.isFailing != nil && f.isFailing(pending.Group) }
		f.finishTasks(slices.DeleteFunc(slices.Clone(tasks), func(pending task) bool { return !isFailing(pending) }), false)
		f.finishTasks(slices.DeleteFunc(tasks, isFailing), true)
		for _, site := range f.loadTable().Sites {
			for _, store := range site.Stores {
				deletions, err := stripestate.ListDeletions(f.Reader, store, stripestate.MaxDeletionBatchSize)
				require.NoError(f.t, err)
				if len(deletions) > 0 && placement.IsStoreOnline(site, store) {
					_, err = f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ConfirmDeletions{
						ConfirmDeletions: &pb.ConfirmDeletionsCommand{Site: site.Name, Store: store.Name, Deletions: deletions},
					}})
					require.NoError(f.t, err)
				}
			}
		}
	}
}

func (f *timedFixture) requireRepaired() {
	f.t.Helper()
	for passCount := 0; passCount < 200 && f.countStripes().Degraded > 0; passCount++ {
		f.runRepairs(1)
	}
	counts := f.countStripes()
	require.Positive(f.t, counts.Total)
	require.Zero(f.t, counts.Degraded+counts.Unreadable, "%v", f.scheduler.ListWarnings())
	checker := durability.Checker{Reader: f.Reader, ReportViolation: func(problem string) { f.t.Error(problem) }}
	require.NoError(f.t, checker.Run())
}

// newFourSiteFixture returns one stripe in a region without a spare site, and its first group.
func newFourSiteFixture(t *testing.T, diskCount int) (*timedFixture, *pb.Group) {
	f := newTimedFixture(t, version.V3, slices.Repeat([]int{diskCount}, 5)...)
	f.addNarrowRegion(4)
	require.Equal(t, 1, f.saveStripes(durabilitytest.NarrowRegion, 1))
	return f, f.getGroup(0)
}

// newOneStripeFixture returns one stripe with two spare sites, and its first group.
func newOneStripeFixture(t *testing.T) (*timedFixture, *pb.Group) {
	f := newTimedFixture(t, version.V3, slices.Repeat([]int{4}, 7)...)
	require.Equal(t, 1, f.saveStripes(durabilitytest.Region, 1))
	return f, f.getGroup(0)
}

func TestUnequalDiskCountsLeaveTargets(t *testing.T) {
	f := newTimedFixture(t, version.V3, 10, 10, 10, 10, 4, 4, 4)
	f.saveStripes(durabilitytest.Region, 5)
	f.setState(1, lost)
	f.setState(2, lost)
	f.requireRepaired()
}

func TestFailedRepairGoesToAnotherTarget(t *testing.T) {
	f, group := newOneStripeFixture(t)
	f.setHolderState(group, lost)
	failingSite := f.runPass(0)[0].Group.Site
	f.Registry.Sites[f.loadTable().GetSite(failingSite).Id-1].PledgeBytes = 1 << 40
	require.NoError(t, f.SyncSites())
	f.isFailing = func(target *pb.Group) bool { return target.Site == failingSite }
	f.requireRepaired()
}

func TestFailedLocalRepairGoesToAnotherDisk(t *testing.T) {
	f, group := newOneStripeFixture(t)
	const failingDiskID = 1000
	store := f.loadTable().GetStore(group.Site, group.Store)
	store.Disks = append(store.Disks, &pb.StorageDisk{Id: failingDiskID, CapacityBytes: 1 << 50})
	require.NoError(t, f.UpdateStore(group.Site, store))
	f.setFirstDiskFailed(group, true)
	f.isFailing = func(target *pb.Group) bool { return target.Fragments[0].DiskId == failingDiskID }
	f.requireRepaired()
}

func TestWarningsSayWhyAGroupIsNotRepaired(t *testing.T) {
	f, group := newFourSiteFixture(t, 4)
	f.declareStoreLost(group.Site)
	f.runRepairs(2)
	require.Len(t, f.scheduler.ListWarnings(), 1)
	require.Contains(t, f.scheduler.ListWarnings()[0].Message, group.Site+": has no running store with room on 3")

	f.addStore(group.Site, "store2", 4)
	f.isFailing = func(*pb.Group) bool { return true }
	f.runRepairs(5)
	require.Len(t, f.scheduler.ListWarnings(), 1)
	require.Contains(t, f.scheduler.ListWarnings()[0].Message, "last at store store2@"+group.Site)

	f.isFailing = nil
	f.runRepairs(2)
	require.Empty(t, f.scheduler.ListWarnings())
}

func TestGroupOfALostStoreIsRebuiltAtAnotherStoreOfItsSite(t *testing.T) {
	f, group := newFourSiteFixture(t, 4)
	f.declareStoreLost(group.Site)
	f.addStore(group.Site, "store2", 4)
	f.requireRepaired()
}

// emptyStore adds "store2" to the site of group, and evacuates every disk of its present store.
func (f *timedFixture) emptyStore(t *testing.T, group *pb.Group) {
	f.addStore(group.Site, "store2", 4)
	for _, disk := range f.loadTable().GetStore(group.Site, group.Store).Disks {
		_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{
			ChangeDisk: &pb.ChangeDiskCommand{Site: group.Site, DiskId: disk.Id, Action: pb.DiskAction_DISK_ACTION_EVACUATE},
		}})
		require.NoError(t, err)
	}
}

func TestGroupOfAnEmptiedStoreLeavesASiteWithoutFreePledge(t *testing.T) {
	f, group := newOneStripeFixture(t)
	site := f.loadTable().GetSite(group.Site)
	f.Registry.Sites[site.Id-1].PledgeBytes = site.UsedBytes
	f.setHolderState(group, up)
	f.emptyStore(t, group)
	f.runRepairs(2)
	require.NotEqual(t, group.Site, f.getGroup(0).Site)
	f.requireRepaired()
}

func TestGroupOfAnEmptiedStoreStaysAtItsSite(t *testing.T) {
	f, group := newOneStripeFixture(t)
	f.emptyStore(t, group)
	f.runRepairs(2)
	require.Equal(t, "store2", f.getGroup(0).Store)
	f.requireRepaired()
}

func TestRebuildInPlaceNeedsNoFreePledge(t *testing.T) {
	for _, state := range []pb.SiteState{up, pb.SiteState_SITE_STATE_DRAINING} {
		f, group := newFourSiteFixture(t, 4)
		site := f.loadTable().GetSite(group.Site)
		f.Registry.Sites[site.Id-1].PledgeBytes = site.UsedBytes
		f.setHolderState(group, state)
		f.addStore(group.Site, group.Store, 4) // replaces all disks
		f.requireRepaired()
	}
}

func TestSiteOutagesDoNotPostponeTheRepairOfADeadStore(t *testing.T) {
	f, group := newOneStripeFixture(t)
	f.setStoreDown(group.Site, true)
	f.now += gracePeriod - time.Hour
	f.setHolderState(group, unreachable)
	f.setHolderState(group, up)
	require.Empty(t, f.runPass(59*time.Minute))
	require.Len(t, f.runPass(time.Minute), 1)
}

func TestBriefReturnsDoNotPostponeAStripeWithoutMargin(t *testing.T) {
	for _, isWholeSite := range []bool{false, true} {
		f, group := newOneStripeFixture(t)
		f.setHolderState(f.getGroup(1), away)
		// The durations alternate between down and up. The first outage has expired when the second begins.
		for i, minutes := range []int{1, 40, 10, 1, 4} {
			if isWholeSite {
				f.setHolderState(group, []pb.SiteState{unreachable, up}[i%2])
			} else {
				f.setStoreDown(group.Site, i%2 == 0)
			}
			require.Empty(t, f.runPass(time.Duration(minutes)*time.Minute))
		}
		require.Len(t, f.runPass(time.Minute), 1)
	}
}

func TestAnnouncedAbsenceDoesNotCountAsDowntimeOfAStore(t *testing.T) {
	for _, returnsDuringAbsence := range []bool{false, true} {
		f, group := newOneStripeFixture(t)
		f.setStoreDown(group.Site, true)
		f.now += time.Hour
		f.setHolderState(group, away)
		f.now += gracePeriod
		f.setStoreDown(group.Site, !returnsDuringAbsence)
		f.setHolderState(group, up)
		f.setStoreDown(group.Site, true)
		require.Empty(t, f.runPass(gracePeriod-61*time.Minute))
		require.Len(t, f.runPass(time.Minute), 1, "the hour before the absence counts")
	}
}

func TestLateDeclarationDoesNotLoseAStoreThatReportsAgain(t *testing.T) {
	f, group := newOneStripeFixture(t)
	require.Equal(t, errcode.Conflict, errcode.Get(f.UpdateStore(group.Site, &pb.StorageStore{Name: group.Store})))
	require.Zero(t, f.countStripes().Degraded)
}

func TestLostStoreIsNoRoomForRepair(t *testing.T) {
	f := newTimedFixture(t, version.V3, slices.Repeat([]int{4}, 8)...)
	f.declareStoreLost("site08")
	f.saveStripes(durabilitytest.Region, 1000)
	f.setState(1, lost)
	f.setState(2, lost)
	f.requireRepaired()
}

func TestWideRegionLeavesTheRoomOfARegionInsideIt(t *testing.T) {
	for _, firstVersion := range []uint32{version.V2, version.V3} {
		for _, siteCount := range []int{8, 14} {
			f := newTimedFixture(t, firstVersion, slices.Repeat([]int{4}, siteCount)...)
			f.addNarrowRegion(6)
			f.saveStripes(durabilitytest.NarrowRegion, 1000)
			f.entry.Version = version.V3
			_, err := durability.Apply(f.state, kv.LogEntry{Version: version.V3, IsActivation: true})
			require.NoError(t, err)
			wideCount := f.saveStripes(durabilitytest.Region, 1000)
			require.Equal(t, siteCount == 14, wideCount > 50, "%d stripes outside the narrow region", wideCount)
			f.setState(1, lost)
			f.setState(2, lost)
			f.requireRepaired()
		}
	}
}

func TestAdoptionGivesTheMissingFragmentADiskWithRoom(t *testing.T) {
	f, group := newOneStripeFixture(t)
	store := f.loadTable().GetStore(group.Site, group.Store)
	store.Disks = append(store.Disks, &pb.StorageDisk{Id: 1000, CapacityBytes: 1 << 40, Full: true})
	require.NoError(t, f.UpdateStore(group.Site, store))
	request := &pb.AdoptGroupRequest{
		StripeId: 1, Generation: group.Generation, DiskIds: []uint64{0, group.Fragments[1].DiskId, group.Fragments[2].DiskId},
	}
	_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
		AdoptGroup: &pb.AdoptGroupCommand{Site: group.Site, Store: group.Store, Group: request},
	}})
	require.NoError(t, err)
	require.False(t, placement.GetDisk(store, f.getGroup(0).Fragments[0].DiskId).Full)
}
