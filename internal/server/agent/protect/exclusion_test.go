package protect

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// narrowingCore drops one group from the layout once site05 is excluded.
type narrowingCore struct {
	pb.DurabilityClient
	core *storetest.Core
}

func (c narrowingCore) ReserveStripes(
	ctx context.Context, request *pb.ReserveStripesRequest, options ...grpc.CallOption,
) (*pb.ReserveStripesResponse, error) {
	if slices.Equal(request.ExcludeSites, []string{"site05"}) {
		c.core.Update(func(state *storetest.State) { state.Layout = &pb.Layout{DataGroupCount: 2, DataFragmentCount: 2} })
	}
	return c.DurabilityClient.ReserveStripes(ctx, request, options...)
}

func TestUnreachableStoreWithoutSubstituteNarrowsTheLayout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 5, 3, 2)
	f.addFiles(1 << 20)
	f.stores["site05"].Stop()
	core := narrowingCore{pb.NewDurabilityClient(f.runtime.Core), f.core}
	progress, err := f.runPipeline(t.Context(), core, func(*jobPipeline) {})
	require.NoError(t, err)
	require.Empty(t, progress.Failures)
	require.Equal(t, 1, storetest.Query(f.core, func(state *storetest.State) int { return len(state.Items) }))
	f.requireSiteUnused("site05")
}
