package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestHungDiskStopsNeitherDeletionsNorCorrections(t *testing.T) {
	f := newMaintenanceFixture(t)
	stuck, corrected, later := f.commitStripe(5000, false), f.commitStripe(5000, false), f.commitStripe(5000, true)
	hung, release := f.server.disks.listAll()[0], make(chan struct{})
	defer close(release)
	var blockedCount atomic.Int32
	f.system.startRecording(func(current operation) error {
		if strings.HasPrefix(current.path, hung.path+"/") {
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
	go func() { correctionResult <- f.server.correctStripe(t.Context(), corrected.Id, correctAll) }()
	f.waitUntil(func(*storetest.State) bool { return blockedCount.Load() > 1 })
	f.server.disks.mutex.Lock()
	hung.checkStart = time.Now().Add(-2 * diskCheckTimeout)
	f.server.disks.mutex.Unlock()
	require.ErrorContains(t, <-correctionResult, "has stopped responding")
	require.Eventually(t, func() bool { return f.server.locks.getHolder(corrected.Id) == nil },
		waitTimeout, 5*time.Millisecond, "a correction that has only read releases its lock")

	retireStripe(later)
	f.waitUntil(func(state *storetest.State) bool {
		return len(state.Deletions[testSite]) == len(stuck.Groups[0].Fragments)
	})
	require.Empty(t, f.listFragments(later))
	// An expected failure: see journal/hung_call_keeps_stripe_lock.md.
	require.NotNil(t, f.server.locks.getHolder(stuck.Id), "the blocked deletion keeps its lock")
}
