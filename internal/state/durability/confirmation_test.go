package durability_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// confirmationFixture is at federation version 2, with one saved stripe of 2+2 groups of 2+1 fragments.
type confirmationFixture struct {
	*fixture
	logIndex uint64
	stripe   *pb.Stripe
}

func newConfirmationFixture(t *testing.T) *confirmationFixture {
	f := &confirmationFixture{fixture: &fixture{t: t, state: kv.NewMemory()}}
	f.Driver = durabilitytest.NewDriver(f.state, func(command []byte) ([]byte, error) {
		return durabilitytest.Apply(f.state, f.getNextEntry(command))
	})
	require.NoError(t, f.AddSites(6, 4))
	for _, site := range f.Registry.Sites {
		f.reportStore(site.Name, restartStore)
	}
	var err error
	f.stripe, err = f.SaveFiles(newFile("file", 100))
	require.NoError(t, err)
	f.requireMargin(2)
	return f
}

func (f *confirmationFixture) getNextEntry(command []byte) kv.LogEntry {
	f.logIndex++
	return kv.LogEntry{Index: f.logIndex, TimeNanos: int64(f.logIndex), Version: version.V2, Command: command}
}

func restartStore(store *pb.StorageStore) {
	store.InstanceEpoch++
	for _, disk := range store.Disks {
		disk.AttachmentId++
	}
}

// reportStore sends the store's record with change applied. Unchanged, it confirms every disk.
func (f *confirmationFixture) reportStore(site string, change func(*pb.StorageStore)) {
	store := f.loadTable().GetStore(site, durabilitytest.StoreName)
	store.Down = false
	change(store)
	require.NoError(f.t, f.UpdateStore(site, store))
}

func (f *confirmationFixture) confirmDisks(site string) {
	f.reportStore(site, func(*pb.StorageStore) {})
}

// requireMargin checks the one stripe through the counters and through its copy.
func (f *confirmationFixture) requireMargin(expected int) {
	table := f.loadTable()
	counts, err := stripestate.CountStripes(f.state, table)
	require.NoError(f.t, err)
	require.Equal(f.t, max(expected, -1), slices.Index(counts.ByMargin, 1))
	require.Equal(f.t, expected < 2, counts.Unconfirmed == 1)
	health, err := (&contentstate.LossDetector{Reader: f.state}).GetHealth(
		&pb.DurableCopy{Extents: []*pb.Extent{{StripeId: f.stripe.Id}}})
	require.NoError(f.t, err)
	require.Equal(f.t, expected < 0, health == contentstate.CopyOffline)
	require.NotEqual(f.t, contentstate.CopyLost, health)
	require.Equal(f.t, expected < 0, contentstate.CanHaveUnreadableCopies(table))
	require.Empty(f.t, f.listViolations())
}

// listReturns has the ways in which the first disk of a group comes back.
func listReturns(f *confirmationFixture) map[string]func(*pb.Group) {
	changeDisk := func(group *pb.Group, change func(*pb.StorageDisk)) {
		f.reportStore(group.Site, func(s *pb.StorageStore) { change(placement.GetDisk(s, group.Fragments[0].DiskId)) })
	}
	return map[string]func(*pb.Group){
		"restart": func(group *pb.Group) { f.reportStore(group.Site, restartStore) },
		"remount": func(group *pb.Group) { changeDisk(group, func(disk *pb.StorageDisk) { disk.AttachmentId++ }) },
		"failed disk": func(group *pb.Group) {
			changeDisk(group, func(disk *pb.StorageDisk) { disk.Failed = true })
			changeDisk(group, func(disk *pb.StorageDisk) { disk.Failed = false })
		},
		"silent store": func(group *pb.Group) {
			f.reportStore(group.Site, func(store *pb.StorageStore) { store.Down = true })
			f.reportStore(group.Site, func(*pb.StorageStore) {})
		},
	}
}

func TestReturningDiskGivesNoMarginUntilItIsConfirmed(t *testing.T) {
	f := newConfirmationFixture(t)
	for _, returnDisk := range listReturns(f) {
		for i, group := range f.stripe.Groups {
			returnDisk(group)
			f.requireMargin(1 - i)
		}
		for i, group := range f.stripe.Groups {
			f.confirmDisks(group.Site)
			f.requireMargin(i - 1)
		}
	}
}

func TestReconciliationBeforeTheLastReturnConfirmsNothing(t *testing.T) {
	f := newConfirmationFixture(t)
	group := f.stripe.Groups[0]
	f.reportStore(group.Site, restartStore)
	delayed := f.loadTable().GetStore(group.Site, group.Store)
	listReturns(f)["silent store"](group)
	require.NoError(t, f.UpdateStore(group.Site, delayed))
	f.requireMargin(1)
}

func TestUnconfirmedDisksTakeNewStripesWithFullMargin(t *testing.T) {
	f := newConfirmationFixture(t)
	for _, site := range f.Registry.Sites {
		f.reportStore(site.Name, restartStore)
	}
	_, err := f.SaveFiles(newFile("new", 100))
	require.NoError(t, err)
	counts, err := stripestate.CountStripes(f.state, f.loadTable())
	require.NoError(t, err)
	require.Equal(t, []uint64{0, 0, 1}, counts.ByMargin)
	require.EqualValues(t, 1, counts.Unconfirmed)
}

// The group is then written again on the same disks, as it is if no other site can take it.
func TestCommitRefusesAcknowledgementBeforeAReturn(t *testing.T) {
	f := newConfirmationFixture(t)
	for name, returnDisk := range listReturns(f) {
		stripe, commit := f.reserveFiles(newFile(name, 1))
		returnDisk(stripe.Groups[1])
		require.Equal(t, []uint32{1}, f.requireApplied(commit).StaleGroupIndexes, name)

		stripe = f.requireApplied(&pb.DurabilityCommand{
			SessionId: sessionID, Command: &pb.DurabilityCommand_ReassignGroups{ReassignGroups: &pb.ReassignGroupsCommand{
				StripeId: stripe.Id, Placements: []*pb.GroupPlacement{{GroupIndex: 1, Group: stripe.Groups[1]}},
			}},
		}).Stripes[0]
		items, _ := durabilitytest.NewItems(newFile(name, 1))
		require.Empty(t, f.requireApplied(durabilitytest.NewCommitCommand(stripe, items)).StaleGroupIndexes, name)
	}
}

// A local repair keeps the generation of its group, which is older than the restart.
func TestLocalRepairCommitsUnlessItsStoreRestartsMeanwhile(t *testing.T) {
	f := newConfirmationFixture(t)
	group := f.stripe.Groups[0]
	f.setDiskFailed(group.Site, group.Fragments[0].DiskId, true)
	for _, expectedCount := range []uint32{0, 1} {
		planner := placement.Planner{Table: f.loadTable(), Random: f.Random}
		target := planner.PlanLocalMove(f.getStripe(f.stripe.Id), 0, 1)
		target.Generation = group.Generation
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReserveRepairs{
			ReserveRepairs: &pb.ReserveRepairsCommand{Proposals: []*pb.RepairProposal{{
				StripeId:   f.stripe.Id,
				Placements: []*pb.GroupPlacement{{Group: target, Method: pb.RepairMethod_REPAIR_METHOD_LOCAL}},
			}}},
		}})
		outcome := &pb.RepairResult{
			StripeId: f.stripe.Id, LogIndex: f.logIndex,
			AcknowledgementDigest: stripestate.DigestAcknowledgement(durabilitytest.NewAcknowledgement(f.stripe.Id, 0, target)),
		}
		if expectedCount == 0 {
			f.reportStore(group.Site, restartStore)
		}
		require.Equal(t, expectedCount, f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_FinishRepairs{
			FinishRepairs: &pb.FinishRepairsCommand{Outcomes: []*pb.RepairResult{outcome}},
		}}).AcceptedCount)
		f.requireApplied(newConfirmCommand(group.Site, f.listDeletions(group.Site)))
	}
}

func TestPartialAdoptionGivesNoMarginUntilItIsConfirmed(t *testing.T) {
	f := newConfirmationFixture(t)
	group := f.stripe.Groups[0]
	adoptGroup := func(diskIDs ...uint64) {
		request := &pb.AdoptGroupRequest{
			StripeId: f.stripe.Id, Generation: f.getStripe(f.stripe.Id).Groups[0].Generation, DiskIds: diskIDs,
		}
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
			AdoptGroup: &pb.AdoptGroupCommand{Site: group.Site, Store: group.Store, Group: request},
		}})
	}
	adoptGroup(group.Fragments[1].DiskId, group.Fragments[0].DiskId, group.Fragments[2].DiskId)
	f.requireMargin(2)
	adoptGroup(group.Fragments[0].DiskId, group.Fragments[1].DiskId, 0)
	f.requireMargin(1)
	f.confirmDisks(group.Site)
	f.requireMargin(2)
}

func (f *confirmationFixture) restoreBackup() (restoreLogIndex uint64) {
	backupIndex := f.logIndex
	f.logIndex += 1000
	require.NoError(f.t, recovery.PrepareRestore(f.state, f.getNextEntry(nil), backupIndex))
	return f.logIndex
}

func TestRestoredStripeIsOfflineUntilItsStoresConfirmIt(t *testing.T) {
	f := newConfirmationFixture(t)
	f.restoreBackup()
	for i, group := range f.stripe.Groups {
		f.requireMargin(i - 2)
		f.confirmDisks(group.Site)
	}
	f.requireMargin(2)
}

func TestUnconfirmedCopyIsReplacedByANewUpload(t *testing.T) {
	f := newConfirmationFixture(t)
	f.restoreBackup()
	stripe, commit := f.reserveFiles(newFile("file", 100))
	f.requireApplied(commit)
	require.Equal(t, stripe.Id, f.getCopy(newFile("file", 100)).Extents[0].StripeId)
}
