package protect

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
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

// reservingCore records the exclusions of each reservation that it accepts. A stripe's ID is its index.
type reservingCore struct {
	pb.DurabilityClient
	refusesExclusions bool
	excludedSites     [][]string
}

func (c *reservingCore) ReserveStripes(
	_ context.Context, request *pb.ReserveStripesRequest, _ ...grpc.CallOption,
) (*pb.ReserveStripesResponse, error) {
	if c.refusesExclusions && len(request.ExcludeSites) > 0 {
		return nil, errcode.New(errcode.Placement, "too few pledged bytes")
	}
	c.excludedSites = append(c.excludedSites, request.ExcludeSites)
	return &pb.ReserveStripesResponse{Stripes: []*pb.Stripe{{Id: uint64(len(c.excludedSites) - 1)}}}, nil
}

func requireReservation(t *testing.T, s *session) (stripeID uint64) {
	t.Helper()
	response, err := s.reserveStripe(t.Context(), &stripePlan{}, 0)
	require.NoError(t, err)
	return response.Stripes[0].Id
}

func TestExclusionsAreDroppedIfTheNarrowLayoutDoesNotFit(t *testing.T) {
	s := newSession(&reservingCore{refusesExclusions: true}, Job{})
	s.avoidSite("site05", peerhealth.Failed)
	require.True(t, s.excludeFailedSites(requireReservation(t, s)))
	require.False(t, s.excludeFailedSites(requireReservation(t, s)), "a third reservation would equal the second")
}

func TestExclusionsExpireUnlessTheirStripeFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := &reservingCore{}
		s := newSession(core, Job{})
		for _, site := range []string{"site05", "site06"} {
			stripeID := requireReservation(t, s)
			time.Sleep(2 * avoidanceDuration)
			requireReservation(t, s)
			s.avoidSite(site, peerhealth.Failed)
			require.True(t, s.excludeFailedSites(stripeID))
		}
		requireReservation(t, s)
		require.Equal(t, [][]string{nil, nil, {"site05"}, nil, {"site05", "site06"}}, core.excludedSites)
	})
}
