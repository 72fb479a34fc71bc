package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestHungDiskStopsNeitherDeletionsNorCorrections(t *testing.T) {
	f := newMaintenanceFixture(t)
	stuck, corrected, later := f.commitStripe(5000, false), f.commitStripe(5000, false), f.commitStripe(5000, true)
	hung, release := f.server.disks.ListAll()[0], make(chan struct{})
	defer close(release)
	var blockedCount atomic.Int32
	f.system.startRecording(func(current operation) error {
		if strings.HasPrefix(current.path, hung.Path+"/") {
			blockedCount.Add(1)
			<-release
		}
		return nil
	})
	retireStripe := func(stripe *pb.Stripe) {
		f.core.Update(func(state *storetest.State) {
			state.RetireGroup(stripe, 0)
			delete(state.Stripes, stripe.Id)
		})
	}
	retireStripe(stuck)
	f.waitUntil(func(*storetest.State) bool { return blockedCount.Load() == 1 })
	correctionResult := make(chan error, 1)
	go func() {
		correctionResult <- f.server.corrector.CorrectStripe(t.Context(), corrected.Id, correction.CorrectAll)
	}()
	f.waitUntil(func(*storetest.State) bool { return blockedCount.Load() > 1 })
	f.server.disks.InjectHang(hung)
	require.ErrorContains(t, <-correctionResult, "has stopped responding")
	require.Eventually(t, func() bool { return f.server.disks.Locks.GetHolder(corrected.Id) == nil },
		waitTimeout, 5*time.Millisecond, "a correction that has only read releases its lock")

	retireStripe(later)
	// Only the fragment on the hung disk stays, although the first deletion of its stripe is still blocked.
	f.waitUntil(func(state *storetest.State) bool { return len(state.Deletions[testSite]) == 1 })
	require.Empty(t, f.listFragments(later))
	require.Len(t, f.listFragments(stuck), 1)
}

// hangDisk blocks each operation of kind on the first disk until resume is called. It starts hold, and returns once
// that is blocked and the disk counts as hung.
func (f *maintenanceFixture) hangDisk(kind string, hold func()) (hung *disk.Disk, resume func()) {
	hung, resumed := f.server.disks.ListAll()[0], make(chan struct{})
	var isBlocked atomic.Bool
	f.system.startRecording(func(current operation) error {
		if current.kind == kind && strings.HasPrefix(current.path, hung.Path+"/") {
			isBlocked.Store(true)
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	f.Cleanup(resume)
	hold()
	f.waitUntil(func(*storetest.State) bool { return isBlocked.Load() })
	f.server.disks.InjectHang(hung)
	return hung, resume
}

func TestGroupIsWrittenWhileAnEarlierUploadHangs(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe, stream := f.reserveStripe(5000)
	firstResult := make(chan error, 1)
	_, resume := f.hangDisk("sync", func() {
		go func() {
			_, err := f.uploadGroup(stripe, 0, stream)
			firstResult <- err
		}()
	})
	moved := f.updateStripe(stripe.Id, func(state *storetest.State, stripe *pb.Stripe) {
		state.LogIndex++
		stripe.Groups[0].Generation = state.LogIndex
		stripe.Groups[0].Fragments[0].DiskId = state.Reports[testSite].Disks[4].Id
	})
	acknowledgement, err := f.uploadGroup(moved, 0, stream)
	require.NoError(t, err)

	resume()
	require.Error(t, <-firstResult)
	committed := f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
		stripe.State, stripe.Groups[0].Fragments = pb.StripeState_STRIPE_STATE_COMMITTED, acknowledgement.Fragments
	})
	for diskIndex := 1; diskIndex < len(f.diskPaths); diskIndex++ {
		require.FileExists(t, f.getFragmentPath(committed, diskIndex))
	}
	f.requireReadable(committed, stream)
}

func TestDiskIsUnusableUntilARevokedRemovalReturns(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	hung, resume := f.hangDisk("remove", func() {
		f.core.Update(func(state *storetest.State) {
			state.RetireGroup(stripe, 0)
			delete(state.Stripes, stripe.Id)
		})
	})
	diskID := stripe.Groups[0].Fragments[0].DiskId
	release, err := f.server.disks.Locks.AcquireLock(t.Context(), stripe.Id, &disk.StripeLock{LogIndex: 1})
	require.NoError(t, err)
	defer release()

	f.server.disks.RunTimed(hung, func() {})
	_, err = f.server.disks.GetReadable(diskID)
	require.Error(t, err, "the blocked removal can still delete a file that a later holder relies on")
	resume()
	require.Eventually(t, func() bool {
		_, err := f.server.disks.GetWritable(diskID)
		return err == nil
	}, waitTimeout, 5*time.Millisecond)
	require.FileExists(t, f.getFragmentPath(stripe, 1), "the revoked holder removes nothing more")
}
