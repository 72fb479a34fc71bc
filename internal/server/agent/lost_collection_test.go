package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

// newNarrowedAgent returns an agent without monitors that has recorded the rule north for the root of collection, and
// a function that counts the recorded narrowings.
func newNarrowedAgent(t *testing.T, collection *pb.Collection) (_ *agent, countNarrowings func() int) {
	federation := transporttest.NewFederation(t, site, "outside")
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, "north") })
	federation.UpdateSite("outside", func(member *pb.Site) { member.Regions = append(member.Regions, "south") })
	lifetime, cancel := context.WithCancel(t.Context())
	cancel()
	a := &agent{
		runtime: federation.NewServer(agentPrincipal).Runtime, lifetime: lifetime,
		updaters: map[string]*updater{}, collections: map[uint64]*pb.Collection{},
	}
	record := &pb.AgentNarrowings{}
	require.NoError(t, a.updateRecord(getNarrowingsFileName(collection), record, func() {
		record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: "north", Paths: [][]byte{nil}}}
	}))
	return a, func() int {
		require.NoError(t, a.readRecord(getNarrowingsFileName(collection), record))
		return len(record.Narrowings)
	}
}

func TestPublishOfALostCollectionInAnotherRegionDeletesItsRecordedRule(t *testing.T) {
	const valley = transporttest.Region
	for regions, expectedCount := range map[struct{ lost, requested string }]int{
		{"north", valley}: 0, {valley, valley}: 1, {valley, "south"}: 0, {valley, "north"}: 1, {valley, ""}: 1,
	} {
		lost := &pb.Collection{Name: collectionName, Region: regions.lost}
		a, countNarrowings := newNarrowedAgent(t, lost)
		a.getUpdater(collectionName).lostCollection.Store(lost)
		runPublish := func(core pb.PublishingClient) error {
			a.publishing = core
			request := &pb.PublishRequest{Name: collectionName, Region: regions.requested}
			err := a.narrowCollection(t.Context(), request, "/data", nil)
			require.NoError(t, err)
			_, _, err = a.registerCollection(t.Context(), request, "/data", &publishReporter{})
			return err
		}
		require.Error(t, runPublish(&refusingPublishingClient{}))
		require.Equal(t, 1, countNarrowings(), regions)
		require.NoError(t, runPublish(&restoredPublishingClient{}))
		require.Equal(t, expectedCount, countNarrowings(), regions)
	}
}

func TestRepeatedPublishDeletesARecordedRuleOfAnUnrelatedRegion(t *testing.T) {
	for rootRegion, expectedCount := range map[string]int{"south": 0, "north": 1} {
		collection := &pb.Collection{Name: collectionName, Region: "south"}
		a, countNarrowings := newNarrowedAgent(t, collection)
		policy := &regionPolicy{
			agent: a, core: &recordingRegionsClient{regions: []string{rootRegion}}, collection: collection, requestedRegion: "south",
			rules: &pb.ResolveRegionsResponse{},
		}
		require.NoError(t, policy.deleteReplacedNarrowing(t.Context()))
		require.Equal(t, expectedCount, countNarrowings(), rootRegion)
	}
}
