package store

import (
	"context"
	"maps"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestUncorrectedDamageGivesNoMarginAndSurvivesARestart(t *testing.T) {
	f := newMaintenanceFixture(t)
	s, stripe := f.server, f.commitStripe(5000, false)
	expected, path, before := f.takeImage(), f.getFragmentPath(stripe, 1), s.disks.GetReports()
	require.NoError(t, os.WriteFile(path, []byte(flipLastBit(expected[path])), disk.FileMode))
	f.system.startRecording(func(current operation) error {
		if current.kind == "write" {
			return syscall.ENOSPC
		}
		return nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.scrubber.RunScrubs(ctx)
	}()
	f.waitUntil(func(*storetest.State) bool { return s.getMaintenanceTimes().ScrubEndNs > 0 })
	cancel()
	<-stopped
	for i, after := range s.disks.GetReports() {
		require.Equal(t, i != 1, before[i].AttachmentId == after.AttachmentId, "confirmation of disk %d", i)
	}

	f.removeRetries()
	require.NoError(t, s.corrector.LoadCorrections())
	f.system.startRecording(nil)
	require.Contains(t, f.listWarningKinds(time.Now()), "correction_failed")
	require.Equal(t, []bool{true, false, true, true, true}, f.runConfirmation(1))
	stripeID := stripe.Id
	require.Contains(t, s.corrector.GetPending(), stripeID)
	require.NoError(t, os.Rename(f.diskPaths[1], f.diskPaths[1]+".absent"))
	for range 2 { // The first attempt finds the disk absent, and the second knows that.
		require.Error(t, s.corrector.CorrectStripe(t.Context(), stripeID, correction.CorrectAll))
		require.True(t, s.corrector.IsDiskFaulty(before[1].Id))
	}
	require.NoError(t, os.Rename(f.diskPaths[1]+".absent", f.diskPaths[1]))
	require.NoError(t, s.disks.CheckDisk(s.disks.ListAll()[1]))
	require.NoError(t, s.corrector.CorrectStripe(t.Context(), stripeID, correction.CorrectAll))
	require.True(t, maps.Equal(expected, f.takeImage()))
	require.NotContains(t, f.runConfirmation(2), false)
}

func TestFragmentThatMayNotBeReadGivesNoMargin(t *testing.T) {
	f := newMaintenanceFixture(t)
	path, before := f.getFragmentPath(f.commitStripe(5000, false), 2), f.server.disks.GetReports()
	f.system.startRecording(func(current operation) error {
		if current.path == path {
			return syscall.EACCES
		}
		return nil
	})
	require.ErrorIs(t, f.reconcileDisks(), syscall.EACCES)
	for i, after := range f.server.disks.GetReports() {
		require.Equal(t, i != 2, before[i].AttachmentId == after.AttachmentId, "confirmation of disk %d", i)
	}
}

func TestProbeQueuesTheDamageThatItFinds(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	for diskIndex := range stripe.Groups[0].Fragments {
		require.NoError(t, os.Truncate(f.getFragmentPath(stripe, diskIndex), 0))
	}
	require.Error(t, f.server.groups.readRandomCell(t.Context(), stripe.Id))
	require.Contains(t, f.server.corrector.GetPending(), stripe.Id)

	before := f.server.disks.GetReports()[0].AttachmentId
	require.ErrorIs(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.CorrectAll), correction.ErrDamageReported)
	require.Equal(t, before, f.server.disks.GetReports()[0].AttachmentId, "the disk's other groups keep their margin")
}
