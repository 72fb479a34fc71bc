package regions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/compactor"
)

const (
	site           = "site01"
	collectionName = "data"
)

var agentPrincipal = principal.Principal{Site: site, Role: principal.RoleAgent, Name: "lab"}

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

func newFixedPolicy(stepErr error) *Policy {
	return &Policy{
		service: newTestService(&collections.Registry{}), core: fixedRegionsClient{err: stepErr},
		collection: &pb.Collection{}, requestedRegion: "north",
	}
}

func TestRefusalIsFinalOnlyOnceItsRuleIsCancelled(t *testing.T) {
	refusal := errcode.New(errcode.Placement, "too few sites")
	require.Equal(t, refusal, newFixedPolicy(nil).CancelIfRefused(t.Context(), refusal))
	err := newFixedPolicy(errcode.New(errcode.Unavailable, "no leader")).CancelIfRefused(t.Context(), refusal)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.ErrorContains(t, err, "too few sites")
}

func TestEachBatchOfRulesCountsAsWork(t *testing.T) {
	policy := newFixedPolicy(nil)
	require.NoError(t, policy.runStep(t.Context(), pb.NarrowingStep_NARROWING_STEP_BEGIN))
	require.EqualValues(t, 1, policy.service.registry.GetState("").WorkCount.Load())
}

// unmovedRegionsClient asks for a compaction at each step of a narrowing.
type unmovedRegionsClient struct{ pb.RegionsClient }

func (unmovedRegionsClient) NarrowRegion(
	context.Context, *pb.NarrowRegionRequest, ...grpc.CallOption,
) (*pb.NarrowRegionResponse, error) {
	return &pb.NarrowRegionResponse{NeedsCompaction: true}, nil
}

func TestFailedMoveOfALinkTargetFailsAProtectThatConfirmsNoRule(t *testing.T) {
	policy := newFixedPolicy(nil)
	federation := transporttest.NewFederation(t, site)
	federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"}).Start() // It plans no compaction.
	policy.service = newTestService(&collections.Registry{Runtime: federation.NewServer(agentPrincipal).Runtime})
	policy.core = unmovedRegionsClient{}
	for requestedRegion, expected := range map[string]errcode.Code{"": errcode.Other, "north": errcode.OK} {
		policy.requestedRegion = requestedRegion
		err := (&LinkRegions{policy: policy}).newPolicy("north").runStep(t.Context(), pb.NarrowingStep_NARROWING_STEP_BEGIN)
		require.Equal(t, expected, errcode.Get(err), requestedRegion)
	}
}

// newTestService returns a service that scans and reads no files.
func newTestService(registry *collections.Registry) *Service {
	return &Service{registry: registry, runtime: registry.Runtime, compactor: compactor.NewService(registry)}
}
