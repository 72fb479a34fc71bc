package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// fixedRegionsClient answers each step of a narrowing with err.
type fixedRegionsClient struct {
	pb.RegionsClient
	err error
}

func (c fixedRegionsClient) NarrowRegion(
	context.Context, *pb.NarrowRegionRequest, ...grpc.CallOption,
) (*pb.NarrowRegionResponse, error) {
	return &pb.NarrowRegionResponse{}, c.err
}

func newFixedPolicy(stepErr error) *regionPolicy {
	return &regionPolicy{
		agent: &agent{updaters: map[string]*updater{}}, core: fixedRegionsClient{err: stepErr},
		collection: &pb.Collection{}, requestedRegion: "north",
	}
}

func TestRefusalIsFinalOnlyOnceItsRuleIsCancelled(t *testing.T) {
	refusal := errcode.New(errcode.Placement, "too few sites")
	require.Equal(t, refusal, newFixedPolicy(nil).cancelIfRefused(t.Context(), refusal))
	err := newFixedPolicy(errcode.New(errcode.Unavailable, "no leader")).cancelIfRefused(t.Context(), refusal)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.ErrorContains(t, err, "too few sites")
}

func TestEachBatchOfRulesCountsAsWork(t *testing.T) {
	policy := newFixedPolicy(nil)
	require.NoError(t, policy.runStep(t.Context(), pb.NarrowingStep_NARROWING_STEP_BEGIN))
	require.EqualValues(t, 1, policy.agent.getUpdater("").workCount.Load())
}
