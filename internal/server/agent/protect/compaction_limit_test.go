package protect

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestRefusedPlansShrinkUntilTheirRegionIsLeftOut(t *testing.T) {
	request, sources := &pb.PlanCompactionRequest{}, []*pb.Stripe{{Region: "north"}, {}, {}}
	require.True(t, halveSourceCount(request, &pb.CompactionPlan{Sources: sources}))
	require.False(t, halveSourceCount(request, &pb.CompactionPlan{Sources: sources}), "the core ignores the limit")
	require.True(t, halveSourceCount(request, &pb.CompactionPlan{Sources: sources[:1]}))
	require.Equal(t, map[string]uint32{"north": 0}, request.MaxSourceCounts)
}

func TestCompactionKeepsToTheLowestBudgetOfItsSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budgetBySite := map[string]uint64{"fast": 1000, "slow": 100}
		pacer := &partnerPacer{getBudget: func(site string) uint64 { return budgetBySite[site] }}
		stripe := &pb.Stripe{Groups: []*pb.Group{{Site: "fast"}, {Site: "slow"}, {Site: "fast"}, {Site: "fast"}}}
		start := time.Now()
		for range 3 {
			require.NoError(t, pacer.waitForTransfer(t.Context(), stripe, 1000))
		}
		require.Equal(t, 10*time.Second, time.Since(start))
	})
}

func TestCompactionDrawsOnTheBudgetOfEachSiteThatItUses(t *testing.T) {
	stripe := &pb.Stripe{Groups: []*pb.Group{{Site: "a"}, {Site: "b"}, {Site: "c"}, {Site: "d", Unavailable: true}}}
	for isReading, expected := range map[bool][]string{true: {"a", "b"}, false: {"a", "b", "c"}} {
		sites := make(chan string, len(stripe.Groups))
		pacer := &partnerPacer{isReading: isReading, getBudget: func(string) uint64 { return 1 << 30 }}
		pacer.waitForShare = func(_ context.Context, site string, byteCount uint64) error {
			if byteCount == 500 {
				sites <- site
			}
			return nil
		}
		require.NoError(t, pacer.waitForTransfer(t.Context(), stripe, 1000))
		close(sites)
		var actual []string
		for site := range sites {
			actual = append(actual, site)
		}
		require.ElementsMatch(t, expected, actual)
	}
}
