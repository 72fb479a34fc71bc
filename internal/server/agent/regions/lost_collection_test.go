package regions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
)

// newNarrowedRegistry returns a registry that has recorded the rule north for the root of collection, and
// a function that counts the recorded narrowings.
func newNarrowedRegistry(t *testing.T, collection *pb.Collection) (_ *collections.Registry, countNarrowings func() int) {
	federation := transporttest.NewFederation(t, site, "outside")
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, "north") })
	federation.UpdateSite("outside", func(member *pb.Site) { member.Regions = append(member.Regions, "south") })
	registry := collections.NewRegistry(federation.NewServer(agentPrincipal).Runtime, nil)
	record := &pb.AgentNarrowings{}
	require.NoError(t, registry.UpdateRecord(collections.GetNarrowingsFileName(collection), record, func() {
		record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: "north", Paths: [][]byte{nil}}}
	}))
	return registry, func() int {
		require.NoError(t, registry.ReadRecord(collections.GetNarrowingsFileName(collection), record))
		return len(record.Narrowings)
	}
}

func TestPublishOfALostCollectionInAnotherRegionDeletesItsRecordedRule(t *testing.T) {
	const valley = transporttest.Region
	for regions, expectedCount := range map[struct{ lost, requested string }]int{
		{"north", valley}: 0, {valley, valley}: 1, {valley, "south"}: 0, {valley, "north"}: 1, {valley, ""}: 1,
	} {
		lost := &pb.Collection{Name: collectionName, Region: regions.lost}
		registry, countNarrowings := newNarrowedRegistry(t, lost)
		registry.GetState(collectionName).LostCollection.Store(lost)
		runPublish := func(core pb.PublishingClient) error {
			registry.Publishing = core
			request := &pb.PublishRequest{Name: collectionName, Region: regions.requested}
			err := newTestService(registry).NarrowCollection(t.Context(), request, "/data", nil)
			require.NoError(t, err)
			_, _, err = registry.RegisterCollection(t.Context(), request, "/data", func(*pb.Position, bool) {})
			return err
		}
		require.Error(t, runPublish(fixedPublishingClient{err: context.Canceled}))
		require.Equal(t, 1, countNarrowings(), regions)
		require.NoError(t, runPublish(fixedPublishingClient{}))
		require.Equal(t, expectedCount, countNarrowings(), regions)
	}
}

func TestRepeatedPublishDeletesARecordedRuleOfAnUnrelatedRegion(t *testing.T) {
	for rootRegion, expectedCount := range map[string]int{"south": 0, "north": 1} {
		collection := &pb.Collection{Name: collectionName, Region: "south"}
		registry, countNarrowings := newNarrowedRegistry(t, collection)
		policy := &Policy{
			service: newTestService(registry), core: &recordingRegionsClient{regions: []string{rootRegion}}, collection: collection, requestedRegion: "south",
			rules: &pb.ResolveRegionsResponse{},
		}
		require.NoError(t, policy.deleteReplacedNarrowing(t.Context()))
		require.Equal(t, expectedCount, countNarrowings(), rootRegion)
	}
}

// fixedPublishingClient answers each registration with err.
type fixedPublishingClient struct {
	pb.PublishingClient
	err error
}

func (c fixedPublishingClient) RegisterCollection(
	_ context.Context, request *pb.RegisterCollectionRequest, _ ...grpc.CallOption,
) (*pb.RegisterCollectionResponse, error) {
	return &pb.RegisterCollectionResponse{Collection: &pb.Collection{Name: request.Name, Region: request.Region}}, c.err
}
