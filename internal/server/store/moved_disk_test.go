package store

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/reconcile"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestGroupOfAnotherStoreIsExaminedAgainBeforeThePeriodicPass(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	f.updateStripe(stripe.Id, func(state *storetest.State, stripe *pb.Stripe) {
		stripe.Groups[0].Site, state.StripeReadCounts[stripe.Id] = "former", 0
	})
	var reconciling sync.WaitGroup
	t.Cleanup(reconciling.Wait)
	reconciling.Go(func() { f.server.reconciler.RunReconciliations(t.Context()) })
	f.waitUntil(func(*storetest.State) bool { return !f.server.reconciler.GetLastEnd().IsZero() })
	getReadCount := func(state *storetest.State) int { return state.StripeReadCounts[stripe.Id] }
	firstCount := storetest.Query(f.core, getReadCount)
	require.Eventually(t, func() bool { return storetest.Query(f.core, getReadCount) > firstCount },
		reconcile.MinInterval/2, 10*time.Millisecond)
}
