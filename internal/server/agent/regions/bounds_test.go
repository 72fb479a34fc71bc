package regions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// cancellingRegionsClient is a core at which another request cancels each rule at once.
type cancellingRegionsClient struct{ fixedRegionsClient }

func (cancellingRegionsClient) ResolveRegions(
	_ context.Context, request *pb.ResolveRegionsRequest, _ ...grpc.CallOption,
) (*pb.ResolveRegionsResponse, error) {
	response := &pb.ResolveRegionsResponse{SupportsRules: true}
	for range request.Files {
		if request.Region == "" {
			response.Regions = append(response.Regions, "valley")
		} else {
			response.Regions = append(response.Regions, request.Region)
		}
	}
	return response, nil
}

func TestLinkTargetKeepsItsRegionAfterItsRuleIsCancelled(t *testing.T) {
	policy := newFixedPolicy(nil)
	policy.core, policy.requestedRegion, policy.collection.Region = cancellingRegionsClient{}, "", "valley"
	policy.bounds, policy.rules = newRegionBounds(), &pb.ResolveRegionsResponse{}
	_, err := policy.NewLinkRegions().beginRules(t.Context(), "north", []string{"raw"})
	require.NoError(t, err)
	files := []*pb.FileVersion{{Path: []byte("other")}, {Path: []byte("raw/scan")}}
	regions, _, err := policy.resolveRegions(t.Context(), files, false)
	require.NoError(t, err)
	policy.applyBounds(files, regions)
	require.Equal(t, []string{"valley", "north"}, regions)
}

func TestScheduleCancelsNoRule(t *testing.T) {
	refusal := errcode.New(errcode.Placement, "too few sites")
	policy := newFixedPolicy(errcode.New(errcode.Other, "a cancellation was requested"))
	policy.isScheduled = true
	require.Equal(t, refusal, policy.CancelIfRefused(t.Context(), refusal))
}
