package store

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/reconcile"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// runConfirmation has the core request the confirmation of every disk, and returns the disks' answers to it.
func (f *maintenanceFixture) runConfirmation(logIndex uint64) (areConfirmed []bool) {
	f.core.Update(func(state *storetest.State) {
		state.UnconfirmedLogIndexes = map[uint64]uint64{}
		for _, disk := range state.Reports[testSite].Disks {
			state.UnconfirmedLogIndexes[disk.Id] = logIndex
		}
	})
	disk.NotifyChannel(f.server.disks.Changed)
	f.waitUntil(func(state *storetest.State) bool {
		return f.server.disks.ListConfirmationRequests()[state.Reports[testSite].Disks[0].Id] == logIndex
	})
	require.NoError(f, f.reconcileDisks())
	for _, report := range f.server.disks.GetReports() {
		areConfirmed = append(areConfirmed, report.ReconciledLogIndex == logIndex)
	}
	return areConfirmed
}

func TestDiskIsConfirmedOnlyWithoutAnUnrecordedFault(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 1)))
	require.NotContains(t, f.runConfirmation(1), false, "local parity rebuilds one fragment")
	require.Len(t, f.listFragments(stripe), 4)

	// The fixture's core drops the report of the damage.
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 1)))
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 2)))
	require.Equal(t, []bool{true, false, false, true, true}, f.runConfirmation(2))

	f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) { stripe.Groups[0].Damaged = true })
	require.NotContains(t, f.runConfirmation(3), false)
}

func TestImageThatIsMountedBetweenTwoChecksGetsANewAttachment(t *testing.T) {
	f := newMaintenanceFixture(t)
	disks := f.server.disks
	before := disks.GetReports()
	directory := filepath.Join(f.diskPaths[0], disk.FragmentDirectoryName)
	require.NoError(t, os.Rename(directory, directory+".old"))
	require.NoError(t, os.Mkdir(directory, disk.DirectoryMode))
	for _, target := range disks.ListAll() {
		require.NoError(t, disks.CheckDisk(target))
	}
	for i, after := range disks.GetReports() {
		require.Equal(t, i != 0, before[i].AttachmentId == after.AttachmentId, "disk %d", i)
	}
}

func TestDiskIsMarkedWhileItIsRemoved(t *testing.T) {
	f := newFixture(t)
	for _, removedIDs := range [][]uint64{{f.server.disks.GetReports()[0].Id}, nil} {
		f.waitUntil(func(state *storetest.State) bool {
			state.RemovedDiskIDs = removedIDs
			return disklabel.IsRemoved(f.diskPaths[0]) == (removedIDs != nil)
		})
		require.False(t, disklabel.IsRemoved(f.diskPaths[1]))
	}
}

func TestDiskLosesItsConfirmationWhileAFragmentCannotBeChecked(t *testing.T) {
	f := newMaintenanceFixture(t)
	for diskIndex, checkStripe := range []func(*pb.Stripe) error{
		func(*pb.Stripe) error { return f.reconcileDisks() },
		func(stripe *pb.Stripe) error {
			return f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.CorrectAll)
		},
	} {
		stripe, before := f.commitStripe(5000, false), f.server.disks.GetReports()
		f.system.startRecording(func(call operation) error {
			if call.kind == "open" && call.path == f.getFragmentPath(stripe, diskIndex) {
				return &fs.PathError{Op: call.kind, Path: call.path, Err: syscall.ENOMEM}
			}
			return nil
		})
		require.Error(t, checkStripe(stripe))
		for i, after := range f.server.disks.GetReports() {
			require.Equal(t, i != diskIndex, before[i].AttachmentId == after.AttachmentId, "disk %d in case %d", i, diskIndex)
		}
	}
	f.system.startRecording(nil)
}

func (f *maintenanceFixture) countWithdrawnDisks(before []*pb.DiskReport) (diskCount int) {
	for i, after := range f.server.disks.GetReports() {
		if after.AttachmentId != before[i].AttachmentId {
			diskCount++
		}
	}
	return diskCount
}

func TestOverdueReconciliationWithdrawsConfirmations(t *testing.T) {
	f := newMaintenanceFixture(t)
	f.commitStripe(5000, false)
	before, reconciler := f.server.disks.GetReports(), f.server.reconciler
	runChecks := func(checkCount int) {
		for range checkCount {
			reconciler.CheckProgress(t.Context())
		}
	}
	reconciler.RecordPass(time.Now(), time.Hour)
	runChecks(reconcile.MaxStalledCheckCount)
	require.Zero(t, f.countWithdrawnDisks(before), "no pass is due")

	reconciler.RecordPass(time.Now(), 0)
	f.core.Update(func(state *storetest.State) { state.ListsStoreGroups = false })
	runChecks(reconcile.MaxStalledCheckCount)
	require.Zero(t, f.countWithdrawnDisks(before), "the cores do not answer")

	f.core.Update(func(state *storetest.State) { state.ListsStoreGroups = true })
	runChecks(reconcile.MaxStalledCheckCount - 1)
	require.NoError(t, f.reconcileDisks())
	runChecks(reconcile.MaxStalledCheckCount)
	require.Zero(t, f.countWithdrawnDisks(before), "the first check has seen progress")

	runChecks(1)
	require.Equal(t, len(before), f.countWithdrawnDisks(before))
	require.NotContains(t, f.runConfirmation(1), false)
}

func TestOverdueReconciliationWithdrawsTheDisksOfAManifestThatItSkips(t *testing.T) {
	f := newMaintenanceFixture(t)
	f.updateStripe(f.commitStripe(5000, false).Id, func(_ *storetest.State, stripe *pb.Stripe) { stripe.Layout = &pb.Layout{} })
	before := f.server.disks.GetReports()
	f.server.reconciler.RecordPass(time.Now(), time.Hour)
	require.Error(t, f.reconcileDisks())
	require.Zero(t, f.countWithdrawnDisks(before))
	f.server.reconciler.RecordPass(time.Now(), 0)
	require.Error(t, f.reconcileDisks())
	require.Equal(t, len(before), f.countWithdrawnDisks(before))
}

func TestAcknowledgementRequestsAClaimAndAClaimGapAReconciliation(t *testing.T) {
	f := newMaintenanceFixture(t)
	require.Empty(t, f.runtime.ClaimRequests)
	f.commitStripe(5000, false)
	require.Len(t, f.runtime.ClaimRequests, 1)

	<-f.server.disks.Attached // from the store's start
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go f.server.reconcileAfterClaimGaps(ctx)
	f.runtime.ClaimGaps <- struct{}{}
	f.waitUntil(func(*storetest.State) bool { return len(f.runtime.ClaimGaps) == 0 && len(f.server.disks.Attached) == 1 })
}

func TestClaimGapWithdrawsTheConfirmationsOfAStoreThatLacksARecentGroup(t *testing.T) {
	f := newMaintenanceFixture(t)
	reconciled := f.commitStripe(5000, false)
	require.NoError(t, f.reconcileDisks())
	recent, before := f.commitStripe(5000, false), f.server.disks.GetReports()
	removeFragments := func(stripe *pb.Stripe, fragmentIndexes ...int) {
		for _, fragmentIndex := range fragmentIndexes {
			require.NoError(t, os.Remove(f.getFragmentPath(stripe, fragmentIndex)))
		}
	}
	removeFragments(recent, 0)
	require.NoError(t, f.server.reconciler.CheckRecentGroups(t.Context()))
	require.Zero(t, f.countWithdrawnDisks(before), "one missing fragment is no sign of a reversion")

	// The limit: only the pass finds a missing group of an earlier stripe, such as one that a repair has moved here.
	removeFragments(reconciled, 0, 1, 2, 3)
	require.NoError(t, f.server.reconciler.CheckRecentGroups(t.Context()))
	require.Zero(t, f.countWithdrawnDisks(before))

	removeFragments(recent, 1, 2, 3)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go f.server.reconcileAfterClaimGaps(ctx)
	f.runtime.ClaimGaps <- struct{}{}
	f.waitUntil(func(*storetest.State) bool { return f.countWithdrawnDisks(before) == len(before) })
	f.updateStripe(recent.Id, func(_ *storetest.State, stripe *pb.Stripe) { stripe.Groups[0].Damaged = true })
	f.updateStripe(reconciled.Id, func(_ *storetest.State, stripe *pb.Stripe) { stripe.Groups[0].Damaged = true })
	require.NotContains(t, f.runConfirmation(1), false)
}
