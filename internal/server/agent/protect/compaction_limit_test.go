package protect

import (
	"testing"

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
