package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

func TestComparisonCostDoesNotGrowWithTheWaiterCount(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const waiterCount, comparisonCount = 1000, 100
		n := &Node{comparison: comparison{peers: map[string]*peerComparison{}, demands: map[demandKey][]*demand{}}}
		var agreedIndex uint64
		var failure error
		checkCount, results := 0, make([]chan error, waiterCount+1)
		firstCtx, cancelFirst := context.WithCancel(t.Context())
		defer cancelFirst()
		for _, offset := range rand.Perm(waiterCount) {
			d, ctx := &demand{kind: fullDemand, group: raftgroup.Durability, index: uint64(offset + 1), sites: []string{"site02"}}, t.Context()
			if d.index == 1 {
				ctx = firstCtx
			}
			results[d.index] = make(chan error, 1)
			go func() {
				results[d.index] <- n.waitAgreement(ctx, d, func() (bool, error) {
					checkCount++
					return agreedIndex >= d.index, failure
				})
			}()
		}
		runComparison := func(change func()) {
			synctest.Wait()
			n.updateComparison(change)
			synctest.Wait()
		}
		for range comparisonCount {
			runComparison(func() {})
		}
		require.Equal(t, waiterCount+comparisonCount, checkCount)

		cancelFirst()
		require.Equal(t, errcode.Unavailable, errcode.Get(<-results[1]))
		runComparison(func() { agreedIndex = waiterCount / 2 })
		for index := 2; index <= waiterCount/2; index++ {
			require.NoError(t, <-results[index])
		}
		require.Equal(t, []raftgroup.ID{raftgroup.Durability}, n.comparison.listAwaitedGroups("site02"))
		require.Empty(t, n.comparison.listAwaitedGroups("site03"))

		runComparison(func() { failure = errors.New("replicas differ") })
		for index := waiterCount/2 + 1; index <= waiterCount; index++ {
			require.ErrorIs(t, <-results[index], failure)
		}
		require.Empty(t, n.comparison.demands)
	})
}
