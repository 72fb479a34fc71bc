package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// damageCell overwrites more of a cell than its checksum can correct.
func (f *maintenanceFixture) damageCell(stripe *pb.Stripe, fragmentIndex, rowIndex int) {
	path := f.getFragmentPath(stripe, fragmentIndex)
	data, err := os.ReadFile(path)
	require.NoError(f, err)
	start := erasure.SectorSize + rowIndex*erasure.MaxCellSize
	require.NoError(f, os.WriteFile(path, []byte(randomizeRange(string(data), start, start+4*erasure.SectorSize)), 0o600))
}

// correctStripe returns the row mask of the report of damage, and false if the correction has sent none.
func (f *maintenanceFixture) correctStripe(stripe *pb.Stripe) (rowMask uint64, isReported bool) {
	_ = f.server.corrector.CorrectStripe(f.Context(), stripe.Id, correction.CorrectAll)
	return f.damage.lastRowMask.Load(), f.damage.reportCount.Swap(0) > 0
}

// startWithFourRows commits a stripe whose rows have bits 0, 16, 32 and 48 of a row mask. Its files have no trailers,
// because a futile correction with them takes seconds.
func startWithFourRows(t *testing.T, federationVersion uint32) (*maintenanceFixture, *pb.Stripe) {
	f := startMaintenanceFixture(t, version.V3)
	stripe := f.commitStripe(4*2*3*erasure.MaxCellSize, false)
	f.activateVersion(federationVersion)
	return f, stripe
}

func TestReportOfDamageNamesItsRowsAndStaysCurrent(t *testing.T) {
	f, stripe := startWithFourRows(t, version.V5)
	requireReport := func(expected uint64) {
		rowMask, isReported := f.correctStripe(stripe)
		require.True(t, isReported)
		require.Equal(t, expected, rowMask)
		f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
			stripe.Groups[0].Damaged, stripe.Groups[0].DamagedRowMask = true, rowMask
		})
		_, isReported = f.correctStripe(stripe)
		require.False(t, isReported)
	}
	f.damageCell(stripe, 0, 1)
	require.NoError(t, os.Rename(f.diskPaths[1], f.diskPaths[1]+"-detached"))
	requireReport(1 << 16)
	f.damageCell(stripe, 3, 3)
	requireReport(1<<16 | 1<<48)
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 2)))
	requireReport(0)
}

func TestReportOfDamageIncludesTheRowsThatNeedLocalParity(t *testing.T) {
	for federationVersion, expected := range map[uint32]uint64{version.V4: 0, version.V5: 1 | 1<<32} {
		t.Run("", func(t *testing.T) {
			f, stripe := startWithFourRows(t, federationVersion)
			f.damageCell(stripe, 0, 0)
			f.damageCell(stripe, 1, 0)
			f.damageCell(stripe, 2, 2)
			rowMask, isReported := f.correctStripe(stripe)
			require.True(t, isReported)
			require.Equal(t, expected, rowMask)
		})
	}
}

func TestReportOfDamageNamesItsRowsBesideALostFragment(t *testing.T) {
	for name, loseFragment := range map[string]func(*maintenanceFixture, *pb.Stripe){
		"missing file": func(f *maintenanceFixture, stripe *pb.Stripe) {
			require.NoError(f, os.Remove(f.getFragmentPath(stripe, 1)))
		},
		"damage in every row": func(f *maintenanceFixture, stripe *pb.Stripe) {
			for rowIndex := range 4 {
				f.damageCell(stripe, 1, rowIndex)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, stripe := startWithFourRows(t, version.V5)
			f.damageCell(stripe, 0, 1)
			loseFragment(f, stripe)
			rowMask, isReported := f.correctStripe(stripe)
			require.True(t, isReported)
			require.Equal(t, uint64(1<<16|placement.LostFragmentBit), rowMask)
		})
	}
}

func (f *maintenanceFixture) setDamagedRowMask(stripe *pb.Stripe, rowMask uint64) {
	f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
		stripe.Groups[0].Damaged, stripe.Groups[0].DamagedRowMask = true, rowMask
	})
}

func TestDiskIsConfirmedOnlyIfTheRowMaskCoversItsFault(t *testing.T) {
	f, stripe := startWithFourRows(t, version.V5)
	f.damageCell(stripe, 0, 1)
	f.setDamagedRowMask(stripe, 1<<16|placement.LostFragmentBit)
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 1)))
	require.NotContains(t, f.runConfirmation(1), false, "the mask covers one missing fragment")

	// The lock stands for a running repair, which prevents the update of the mask.
	release, err := f.server.disks.Locks.AcquireLock(t.Context(), stripe.Id, &disk.StripeLock{Cancel: func(error) {}})
	require.NoError(t, err)
	defer release()
	require.NoError(t, os.Remove(f.getFragmentPath(stripe, 2)))
	require.Equal(t, []bool{true, false, false, true, true}, f.runConfirmation(2))

	f.setDamagedRowMask(stripe, 0)
	require.NotContains(t, f.runConfirmation(3), false, "the log counts on no row")
}

func TestAbsentRecentGroupWithARowMaskWithdrawsConfirmations(t *testing.T) {
	f := newMaintenanceFixture(t)
	require.NoError(t, f.reconcileDisks())
	stripe, before := f.commitStripe(5000, false), f.server.disks.GetReports()
	for fragmentIndex := range stripe.Groups[0].Fragments {
		require.NoError(t, os.Remove(f.getFragmentPath(stripe, fragmentIndex)))
	}
	f.setDamagedRowMask(stripe, 0)
	require.NoError(t, f.server.reconciler.CheckRecentGroups(t.Context()))
	require.Zero(t, f.countWithdrawnDisks(before))

	f.setDamagedRowMask(stripe, 1<<16)
	require.NoError(t, f.server.reconciler.CheckRecentGroups(t.Context()))
	require.Equal(t, len(before), f.countWithdrawnDisks(before))
}

// This asserts a limit: further damage on confirmed disks is reported only once the stripe's lock is free.
func TestRowMaskIsUpdatedOnlyAfterARunningRepair(t *testing.T) {
	f, stripe := startWithFourRows(t, version.V5)
	f.damageCell(stripe, 0, 1)
	f.setDamagedRowMask(stripe, 1<<16)
	release, err := f.server.disks.Locks.AcquireLock(t.Context(), stripe.Id, &disk.StripeLock{Cancel: func(error) {}})
	require.NoError(t, err)
	f.damageCell(stripe, 2, 3)
	_, isReported := f.correctStripe(stripe)
	release()
	require.False(t, isReported)
	require.Contains(t, f.server.corrector.GetPending(), stripe.Id)
	rowMask, isReported := f.correctStripe(stripe)
	require.True(t, isReported)
	require.Equal(t, uint64(1<<16|1<<48), rowMask)
}
