package store

import (
	"context"
	"maps"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestUncorrectedDamageGivesNoMarginAndSurvivesARestart(t *testing.T) {
	f := newMaintenanceFixture(t)
	s, stripe := f.server, f.commitStripe(5000, false)
	expected, path, before := f.takeImage(), f.getFragmentPath(stripe, 1), s.disks.getReports()
	require.NoError(t, os.WriteFile(path, []byte(flipLastBit(expected[path])), fileMode))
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
		s.runScrubs(ctx)
	}()
	f.waitUntil(func(*storetest.State) bool { return s.getMaintenanceTimes().ScrubEndNs > 0 })
	cancel()
	<-stopped
	for i, after := range s.disks.getReports() {
		require.Equal(t, i != 1, before[i].AttachmentId == after.AttachmentId, "confirmation of disk %d", i)
	}

	s.corrections.retries, s.corrections.faultyDiskIDs = nil, nil
	require.NoError(t, s.loadCorrections())
	f.system.startRecording(nil)
	require.Contains(t, f.listWarningKinds(time.Now()), "correction_failed")
	require.Equal(t, []bool{true, false, true, true, true}, f.runConfirmation(1))
	stripeID, _ := s.corrections.pickRetry()
	require.NoError(t, os.Rename(f.diskPaths[1], f.diskPaths[1]+".absent"))
	for range 2 { // The first attempt finds the disk absent, and the second knows that.
		require.Error(t, s.correctStripe(t.Context(), stripeID, correctAll))
		require.True(t, s.corrections.isDiskFaulty(before[1].Id))
	}
	require.NoError(t, os.Rename(f.diskPaths[1]+".absent", f.diskPaths[1]))
	require.NoError(t, s.disks.checkDisk(s.disks.listAll()[1]))
	require.NoError(t, s.correctStripe(t.Context(), stripeID, correctAll))
	require.True(t, maps.Equal(expected, f.takeImage()))
	require.NotContains(t, f.runConfirmation(2), false)
}

func TestFragmentThatMayNotBeReadGivesNoMargin(t *testing.T) {
	f := newMaintenanceFixture(t)
	path, before := f.getFragmentPath(f.commitStripe(5000, false), 2), f.server.disks.getReports()
	f.system.startRecording(func(current operation) error {
		if current.path == path {
			return syscall.EACCES
		}
		return nil
	})
	require.ErrorIs(t, f.reconcileDisks(), syscall.EACCES)
	for i, after := range f.server.disks.getReports() {
		require.Equal(t, i != 2, before[i].AttachmentId == after.AttachmentId, "confirmation of disk %d", i)
	}
}

func TestProbeQueuesTheDamageThatItFinds(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	for diskIndex := range stripe.Groups[0].Fragments {
		require.NoError(t, os.Truncate(f.getFragmentPath(stripe, diskIndex), 0))
	}
	require.Error(t, f.server.readRandomCell(t.Context(), stripe.Id))
	require.Contains(t, f.server.corrections.getPending(), stripe.Id)

	before := f.server.disks.getReports()[0].AttachmentId
	require.ErrorIs(t, f.server.correctStripe(t.Context(), stripe.Id, correctAll), errDamageReported)
	require.Equal(t, before, f.server.disks.getReports()[0].AttachmentId, "the disk's other groups keep their margin")
}
