package repair_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

const (
	gracePeriod = 24 * time.Hour
	lost        = pb.SiteState_SITE_STATE_LOST
	regenerate  = pb.RepairMethod_REPAIR_METHOD_REGENERATE
	decode      = pb.RepairMethod_REPAIR_METHOD_DECODE
)

// fixture is 14 sites with stripes of 1 GiB that site01 owns.
type fixture struct {
	*durabilitytest.Driver
	t           testing.TB
	scheduler   *repair.Scheduler
	now         time.Duration
	isPublished bool
	isSuspended bool
	settings    map[string]*pb.MaintenanceSettings
	// ownerSites has the owner of each collection, if that is not site01.
	ownerSites map[uint64]string
	lastPlan   repair.Plan
}

func newFixture(t *testing.T, stripeCount int) *fixture {
	f := &fixture{Driver: durabilitytest.NewMemoryDriver(kv.NewMemory()), t: t, scheduler: repair.NewScheduler(rand.New(rand.NewPCG(1, 2))), isPublished: true}
	f.Registry.RepairGracePeriodNs, f.now = int64(gracePeriod), 100*gracePeriod
	require.NoError(t, f.AddSites(14, 10))
	for i := range stripeCount {
		_, err := f.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: fmt.Append(nil, i), Hash: make([]byte, 32), Size: 1020 << 20})
		require.NoError(t, err)
	}
	return f
}

func (f *fixture) setState(siteNumber int, state pb.SiteState) {
	site := f.Registry.Sites[siteNumber-1]
	site.State, site.StateSinceNs = state, int64(f.now)
	require.NoError(f.t, f.SyncSites())
}

func (f *fixture) loadTable() *keyspace.SiteTable {
	table, err := keyspace.LoadSiteTable(f.Reader)
	require.NoError(f.t, err)
	return table
}

func (f *fixture) countStripes() *pb.StripeCounts {
	counts, err := stripestate.CountStripes(f.Reader, f.loadTable())
	require.NoError(f.t, err)
	return counts
}

// task is a pending group, with the number of unreadable groups of its stripe.
type task struct {
	*pb.GroupPlacement
	stripeID        uint64
	sourceSite      string
	unreadableCount int
}

// runPass advances the time, applies one pass, and returns all pending groups.
func (f *fixture) runPass(elapsed time.Duration) (tasks []task) {
	f.now += elapsed
	plan, err := f.scheduler.PlanPass(repair.Input{
		Reader: f.Reader, NowNanos: int64(f.now), LeaderSite: "site02",
		GetOwnerSite: func(id uint64) (string, bool) { return cmp.Or(f.ownerSites[id], "site01"), f.isPublished },
		GetSettings:  func(site string) *pb.MaintenanceSettings { return f.settings[site] },
		IsSuspended:  func(uint64) bool { return f.isSuspended },
	})
	require.NoError(f.t, err)
	f.lastPlan = plan
	for _, command := range plan.Commands {
		result, err := f.Execute(command)
		require.NoError(f.t, err)
		require.Len(f.t, command.GetReserveRepairs().GetProposals(), int(result.AcceptedCount), "a plan from a current view is legal")
	}
	table := f.loadTable()
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			_, err := stripestate.ScanRepairs(f.Reader, store, nil, func(stripe *pb.Stripe, pending *pb.GroupPlacement) error {
				unreadableCount := len(slices.DeleteFunc(slices.Clone(stripe.Groups), table.IsReadable))
				tasks = append(tasks, task{pending, stripe.Id, stripe.Groups[pending.GroupIndex].Site, unreadableCount})
				return nil
			})
			require.NoError(f.t, err)
		}
	}
	return tasks
}

func (f *fixture) finishTasks(tasks []task, succeeds bool) {
	command := &pb.FinishRepairsCommand{}
	slices.SortStableFunc(tasks, func(a, b task) int { return int(a.stripeID) - int(b.stripeID) })
	for _, task := range tasks {
		outcome := &pb.RepairResult{StripeId: task.stripeID, GroupIndex: task.GroupIndex, LogIndex: task.LogIndex}
		if succeeds {
			outcome.AcknowledgementDigest = stripestate.DigestAcknowledgement(durabilitytest.NewAcknowledgement(task.stripeID, int(task.GroupIndex), task.Group))
		}
		command.Outcomes = append(command.Outcomes, outcome)
	}
	_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_FinishRepairs{FinishRepairs: command}})
	require.NoError(f.t, err)
}

// repairAll finishes the tasks of each pass until a pass has none, and returns them in that order.
func (f *fixture) repairAll() (finished []task) {
	for tasks := f.runPass(time.Minute); len(tasks) > 0; tasks = f.runPass(time.Minute) {
		f.finishTasks(tasks, true)
		finished = append(finished, tasks...)
	}
	return finished
}

func countMethods(tasks []task) map[pb.RepairMethod]int {
	counts := map[pb.RepairMethod]int{}
	for _, task := range tasks {
		counts[task.Method]++
	}
	return counts
}

func TestShortRepairUsesOnlyRegeneration(t *testing.T) {
	f := newFixture(t, 100)
	f.setState(14, lost)
	degradedCount := int(f.countStripes().Degraded)
	require.Len(t, f.runPass(0), 3, "10 s of the owner's budget are 2.3 groups")
	require.Equal(t, map[pb.RepairMethod]int{regenerate: degradedCount}, countMethods(f.repairAll()))
	require.Zero(t, f.countStripes().Degraded)
}

func TestLongRepairAlsoDecodesOnIdleLinks(t *testing.T) {
	f := newFixture(t, 1200) // the lost site holds 120 GiB, over an hour of one default budget
	f.setState(14, lost)
	counts := countMethods(f.runPass(0))
	require.Equal(t, 3, counts[regenerate])
	require.Greater(t, counts[decode], 5)
	require.LessOrEqual(t, counts[decode], 13)
}

func TestLeastMarginGoesFirstAndOneReadRebuildsBothGroups(t *testing.T) {
	f := newFixture(t, 300)
	f.isPublished = false
	f.setState(13, lost)
	f.setState(14, lost)
	counts := f.countStripes()
	first := f.runPass(0)
	require.NotEmpty(t, first)
	tasks := f.repairAll()
	require.Equal(t, map[pb.RepairMethod]int{decode: int(counts.Degraded), pb.RepairMethod_REPAIR_METHOD_SUPPLIED: int(counts.ByMargin[0])}, countMethods(tasks))
	// A stripe with margin takes only a window that no waiting stripe without margin can use.
	early := slices.DeleteFunc(tasks[:2*counts.ByMargin[0]], func(task task) bool { return task.unreadableCount == 2 })
	require.Less(t, len(early), int(counts.ByMargin[1])/4)
	require.Equal(t, []uint64{0, 0, 300}, f.countStripes().ByMargin)
}

func TestAbsenceMovesNothingUntilNoMarginIsLeft(t *testing.T) {
	f := newFixture(t, 50)
	f.setState(13, pb.SiteState_SITE_STATE_AWAY)
	require.Empty(t, f.runPass(3*gracePeriod))
	f.setState(14, pb.SiteState_SITE_STATE_UNREACHABLE)
	urgentCount := int(f.countStripes().ByMargin[0])
	require.Empty(t, f.runPass(14*time.Minute))
	tasks := f.repairAll()
	require.Len(t, tasks, urgentCount)
	for _, task := range tasks {
		require.Equal(t, "site14", task.sourceSite)
	}
	require.Zero(t, f.countStripes().ByMargin[0])
	require.Positive(t, f.countStripes().ByMargin[1])
}

func TestFailedDiskIsRebuiltLocallyOrAfterTheGracePeriodElsewhere(t *testing.T) {
	f := newFixture(t, 20)
	f.now = 1000 * time.Second // near the time of the driver's log
	failDisk := func(position int) {
		store := f.loadTable().GetStore("site05", durabilitytest.StoreName)
		store.Disks[position].Failed = true
		require.NoError(t, f.UpdateStore("site05", store))
	}
	failDisk(0)
	require.Equal(t, map[pb.RepairMethod]int{pb.RepairMethod_REPAIR_METHOD_LOCAL: int(f.countStripes().Degraded)}, countMethods(f.repairAll()))
	failDisk(1)
	degradedCount := int(f.countStripes().Degraded)
	require.Empty(t, f.runPass(time.Hour), "the store has no spare disk")
	f.now += gracePeriod
	require.Equal(t, map[pb.RepairMethod]int{pb.RepairMethod_REPAIR_METHOD_COPY: degradedCount}, countMethods(f.repairAll()))
	require.Zero(t, f.countStripes().Degraded)
}

func TestFailedAndOrphanedRepairsAreScheduledAgain(t *testing.T) {
	f := newFixture(t, 30)
	f.setState(14, lost)
	f.finishTasks(f.runPass(0), false)
	stranded := f.runPass(time.Minute)[0]
	f.setState(slices.IndexFunc(f.Registry.Sites, func(site *pb.Site) bool { return site.Name == stranded.Group.Site })+1, pb.SiteState_SITE_STATE_AWAY)
	f.scheduler = repair.NewScheduler(rand.New(rand.NewPCG(3, 4))) // a new leader
	for _, task := range f.runPass(0) {
		require.NotEqual(t, stranded.Group.Site, task.Group.Site)
	}
	f.repairAll()
	require.Zero(t, f.loadTable().GetSite("site14").UsedBytes)
}

func TestOutdatedRepairCommandsChangeNothing(t *testing.T) {
	f := newFixture(t, 1)
	stripe, err := stripestate.GetStripe(f.Reader, 1)
	require.NoError(t, err)
	f.setState(slices.IndexFunc(f.Registry.Sites, func(site *pb.Site) bool { return site.Name == stripe.Groups[0].Site })+1, lost)
	tasks := f.runPass(0)
	forged := []task{tasks[0]}
	forged[0].GroupPlacement = &pb.GroupPlacement{LogIndex: tasks[0].LogIndex, Group: stripe.Groups[0]}
	f.finishTasks(forged, true) // acknowledges other disks, so it aborts the repair
	f.finishTasks(tasks, true)
	require.EqualValues(t, 1, f.countStripes().Degraded)

	require.Len(t, f.repairAll(), 1)
	planner := placement.Planner{Table: f.loadTable(), Random: f.Random}
	current, err := stripestate.GetStripe(f.Reader, 1)
	require.NoError(t, err)
	target := planner.ListReplacements(current, 0, 1)[0]
	target.Generation = stripe.Groups[0].Generation
	result, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReserveRepairs{ReserveRepairs: &pb.ReserveRepairsCommand{
		Proposals: []*pb.RepairProposal{{StripeId: 1, Placements: []*pb.GroupPlacement{{Group: target}}}},
	}}})
	require.NoError(t, err)
	require.Zero(t, result.AcceptedCount)
	require.Equal(t, stripe.Groups[0].Fragments[8].Hash, current.Groups[0].Fragments[8].Hash)
}

func TestRepeatedProposalInOneBatchIsReservedOnce(t *testing.T) {
	f := newFixture(t, 20)
	f.setState(2, lost)
	plan, err := f.scheduler.PlanPass(repair.Input{Reader: f.Reader, NowNanos: int64(f.now), GetOwnerSite: func(uint64) (string, bool) { return "site01", true }})
	require.NoError(t, err)
	command := plan.Commands[0].GetReserveRepairs()
	expectedCount := len(command.Proposals)
	command.Proposals = slices.Repeat(command.Proposals, 2)
	result, err := f.Execute(plan.Commands[0])
	require.NoError(t, err)
	require.EqualValues(t, expectedCount, result.AcceptedCount)
}

func TestOnePassGivesNoTargetMoreThanItsShare(t *testing.T) {
	for lostSiteNumber := 2; lostSiteNumber <= 14; lostSiteNumber++ {
		f := newFixture(t, 0)
		for i := range 88 {
			_, err := f.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: fmt.Append(nil, i), Hash: make([]byte, 32), Size: 1 << 20})
			require.NoError(t, err)
		}
		f.setState(lostSiteNumber, lost)
		tasks, countBySite := f.runPass(0), map[string]int{}
		require.Len(t, tasks, int(f.countStripes().Degraded))
		for _, task := range tasks {
			countBySite[task.Group.Site]++
		}
		for site, count := range countBySite {
			require.LessOrEqual(t, count, (len(tasks)+11)/12, "%s after the loss of site %d", site, lostSiteNumber)
		}
	}
}

func TestBudgetOfTheLeaderPacesOnlyLocalRepairs(t *testing.T) {
	const local = pb.RepairMethod_REPAIR_METHOD_LOCAL
	f := newFixture(t, 200)
	f.Registry.Sites[1].RepairBytesPerSecond = 1000
	f.setFirstDiskFailed(f.getGroup(0), true)
	f.setHolderState(f.getGroup(1), lost)
	tasks := f.runPass(0)
	require.Less(t, f.lastPlan.GetDelay(), time.Second)
	command, err := proto.Marshal(f.lastPlan.Commands[len(f.lastPlan.Commands)-1])
	require.NoError(t, err)
	replicationTime := time.Duration(13*(len(command)+48*countMethods(tasks)[local])) * time.Millisecond

	f.finishTasks(tasks, true)
	counts := countMethods(f.runPass(replicationTime * 97 / 100))
	require.Zero(t, counts[local])
	require.Positive(t, counts[regenerate])
	require.Positive(t, countMethods(f.runPass(replicationTime * 4 / 100))[local])
}
