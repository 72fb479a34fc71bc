package collections

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

const (
	site           = "site01"
	collectionName = "data"
)

var agentPrincipal = principal.Principal{Site: site, Role: principal.RoleAgent, Name: "lab"}

func TestMergedRegistrationIsAsStrictAsBoth(t *testing.T) {
	isInside := func(inner, outer string) bool { return inner == outer || outer == "valley" }
	early := &pb.Collection{Region: "valley", Excludes: []string{"*.tmp"}}
	later := &pb.Collection{Region: "north", Excludes: []string{"secret"}}
	for _, pair := range [][2]*pb.Collection{{early, later}, {later, early}} {
		merged := mergeRegistrations(pair[0], pair[1], isInside)
		require.Equal(t, "north", merged.Region)
		require.ElementsMatch(t, []string{"*.tmp", "secret"}, merged.Excludes)
		require.False(t, merged.Unpublished)
	}
	unpublished := &pb.Collection{Unpublished: true, Incarnation: 1}
	require.True(t, mergeRegistrations(early, unpublished, isInside).Unpublished)
	require.True(t, mergeRegistrations(unpublished, early, isInside).Unpublished)
	require.False(t, mergeRegistrations(unpublished, &pb.Collection{Incarnation: 1}, isInside).Unpublished)
}

func TestRemovedExclusionIsDroppedOrReported(t *testing.T) {
	const laterHistory = 1 << 40
	for name, test := range map[string]struct {
		restoredIndex, knownIndex uint64
		// expected is nil for a refusal.
		known, expected []string
	}{
		"removed":                  {5, 9, nil, []string{names.NoExclusion}},
		"replaced":                 {5, 9, []string{"secret"}, []string{"secret"}},
		"added in another history": {5, laterHistory, []string{"raw", "secret"}, []string{"raw", "secret"}},
		"outdated record":          {9, 5, nil, []string{"raw"}},
		"outdated exclusion":       {9, 5, []string{"secret"}, nil},
		"lost in another history":  {5, laterHistory, nil, nil},
		"unknown index":            {0, 9, nil, nil},
	} {
		restored, known := &pb.Collection{Excludes: []string{"raw"}}, &pb.Collection{Excludes: test.known}
		merged := mergeRegistrations(restored, known, func(_, _ string) bool { return true })
		err := dropRemovedExclusions(merged, restored, test.restoredIndex,
			&pb.AgentRegistrations_Registration{Collection: known, LogIndex: test.knownIndex})
		if test.expected == nil {
			require.ErrorContains(t, err, "--remove-exclude", name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, test.expected, merged.Excludes, name)
	}
}

// restoredPublishingClient is a core with one collection.
type restoredPublishingClient struct {
	pb.PublishingClient
	collection                     *pb.Collection
	registrationIndex, accessIndex uint64
}

func (c *restoredPublishingClient) RegisterCollection(
	_ context.Context, request *pb.RegisterCollectionRequest, _ ...grpc.CallOption,
) (*pb.RegisterCollectionResponse, error) {
	c.collection, c.registrationIndex = &pb.Collection{Name: request.Name, Excludes: request.Excludes}, c.accessIndex
	c.collection.Region = request.Region
	return &pb.RegisterCollectionResponse{Collection: c.collection}, nil
}

func TestAmbiguousRemovalKeepsAddedExclusions(t *testing.T) {
	runtime := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime
	core := &restoredPublishingClient{
		collection: &pb.Collection{Name: collectionName, Excludes: []string{"raw"}}, registrationIndex: 5, accessIndex: 2 << 40,
	}
	(&Registry{Runtime: runtime}).recordRegistrations(1<<40, &pb.Collection{Name: collectionName, Excludes: []string{"secret"}})
	for range 2 { // The refusal survives a restart.
		r := &Registry{Runtime: runtime, Publishing: core}
		response := &pb.BeginEpochResponse{
			Collections: []*pb.Collection{core.collection}, AccessIndex: core.accessIndex,
			RegistrationIndexes: map[string]uint64{collectionName: core.registrationIndex},
		}
		_, err := r.repeatRegistrations(t.Context(), response)
		require.NoError(t, err)
		require.Equal(t, []string{"raw", "secret"}, core.collection.Excludes)
		require.Len(t, response.Collections, 1)
		require.Equal(t, core.collection.Excludes, response.Collections[0].Excludes)
		require.False(t, response.Collections[0].Unpublished)
		refusal := r.GetState(collectionName).registrationError.Load()
		require.NotNil(t, refusal)
		require.ErrorContains(t, *refusal, `["raw"] may have been removed`)
	}
}

func TestLostCollectionIsRegisteredAgainUnlessTheRegistryListsALaterChange(t *testing.T) {
	const owner, collectionID = "owner@site01", 7
	for name, test := range map[string]struct {
		change       *pb.NameChange
		isRegistered bool
	}{
		"unpublished":        {&pb.NameChange{NameId: collectionID, Incarnation: 2}, false},
		"transferred":        {&pb.NameChange{NameId: collectionID, NewOwner: "other@site01"}, false},
		"published again":    {&pb.NameChange{NameId: collectionID, Incarnation: 1}, true},
		"transferred back":   {&pb.NameChange{NameId: collectionID, NewOwner: owner}, true},
		"another collection": {&pb.NameChange{NameId: collectionID + 1, Incarnation: 2}, true},
	} {
		runtime, core := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime, &restoredPublishingClient{}
		r := &Registry{Runtime: runtime, Publishing: core}
		r.recordRegistrations(9, &pb.Collection{Id: collectionID, Name: collectionName, Owner: owner, Incarnation: 1})
		// The agent's record outlasts the registry's entry.
		for i, changes := range [][]*pb.NameChange{{test.change}, nil} {
			registry := proto.CloneOf(runtime.Trust.GetRegistry())
			registry.Version, registry.NameChanges = 1<<40+uint64(i), changes
			runtime.Trust.Update(registry)
			_, err := r.repeatRegistrations(t.Context(),
				&pb.BeginEpochResponse{Publisher: &pb.Publisher{Owner: owner}, AccessIndex: registry.Version})
			require.NoError(t, err, name)
			require.Equal(t, test.isRegistered, core.collection != nil, name)
		}
	}
}

// refusingPublishingClient records a registration and refuses it.
type refusingPublishingClient struct {
	pb.PublishingClient
	request *pb.RegisterCollectionRequest
}

func (c *refusingPublishingClient) RegisterCollection(
	_ context.Context, request *pb.RegisterCollectionRequest, _ ...grpc.CallOption,
) (*pb.RegisterCollectionResponse, error) {
	c.request = request
	return nil, context.Canceled
}

func TestPublishKeepsTheOptionsOfALostUnpublishedCollection(t *testing.T) {
	lost := &pb.Collection{Id: 7, Name: collectionName, Unpublished: true, Region: "north", Excludes: []string{"secret"}}
	for _, inMemory := range []map[uint64]*pb.Collection{nil, {lost.Id: lost}} {
		runtime, core := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime, &refusingPublishingClient{}
		r := &Registry{Runtime: runtime, Publishing: core, collections: inMemory}
		r.recordRegistrations(9, lost)
		registry := proto.CloneOf(runtime.Trust.GetRegistry())
		registry.Version = 1 << 40
		runtime.Trust.Update(registry)
		_, err := r.repeatRegistrations(t.Context(), &pb.BeginEpochResponse{AccessIndex: 1 << 40})
		require.NoError(t, err)
		_, _, err = r.RegisterCollection(t.Context(), &pb.PublishRequest{Name: collectionName}, "/data", nil)
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, lost.Excludes, core.request.Excludes)
		require.Equal(t, lost.Region, core.request.Region)
	}
}

func TestUndoneRestoreEndsItsRefusal(t *testing.T) {
	const owner = "owner@site01"
	runtime := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime
	r := &Registry{Runtime: runtime, Publishing: &refusingPublishingClient{}}
	moved := &pb.Collection{Id: 7, Name: collectionName, Owner: owner}
	r.recordRegistrations(9, moved)
	// The first restore has lost the move to this agent, and the second has it.
	for index, collections := range [][]*pb.Collection{nil, {moved}} {
		registry := proto.CloneOf(runtime.Trust.GetRegistry())
		registry.Version = uint64(index+1) << 40
		runtime.Trust.Update(registry)
		_, err := r.repeatRegistrations(t.Context(),
			&pb.BeginEpochResponse{Publisher: &pb.Publisher{Owner: owner}, Collections: collections, AccessIndex: registry.Version})
		require.NoError(t, err)
		require.Equal(t, collections == nil, r.GetState(collectionName).GetRegistrationError() != nil, "restore %d", index)
	}
}

func TestOptionsOutliveAnUnpublicationThatTheAgentMissed(t *testing.T) {
	runtime := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime
	r := &Registry{Runtime: runtime}
	r.recordRegistrations(9, &pb.Collection{Id: 7, Name: collectionName, Excludes: []string{"secret"}})
	response := &pb.BeginEpochResponse{
		Collections: []*pb.Collection{{Id: 7, Name: collectionName, Unpublished: true, Incarnation: 1}},
		AccessIndex: 1 << 40, RegistrationIndexes: map[string]uint64{collectionName: 5},
	}
	_, err := r.repeatRegistrations(t.Context(), response)
	require.NoError(t, err)
	require.Equal(t, []string{"secret"}, response.Collections[0].Excludes)
	require.True(t, response.Collections[0].Unpublished)
}

func TestNoRegenerationOfARestoredStripeThatWasNarrowed(t *testing.T) {
	const narrowRegion, restoreIndex = "north", 1 << 40
	federation := transporttest.NewFederation(t, site, "outside")
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, narrowRegion) })
	r := &Registry{Runtime: federation.NewServer(agentPrincipal).Runtime}
	for name, test := range map[string]struct {
		collectionRegion, stripeRegion string
		stripeID, narrowingIndex       uint64
		expected                       errcode.Code
	}{
		"collection":         {narrowRegion, transporttest.Region, 1, 0, errcode.Corrupt},
		"path":               {transporttest.Region, transporttest.Region, 1, 100, errcode.Corrupt},
		"no-narrowing":       {transporttest.Region, transporttest.Region, 1, 0, errcode.OK},
		"narrow-stripe":      {narrowRegion, narrowRegion, 1, 100, errcode.OK},
		"later-stripe":       {transporttest.Region, transporttest.Region, restoreIndex + 1, 100, errcode.OK},
		"later-confirmation": {transporttest.Region, transporttest.Region, 1, restoreIndex + 1, errcode.OK},
	} {
		collection, record := &pb.Collection{Name: name, Region: test.collectionRegion}, &pb.AgentNarrowings{}
		require.NoError(t, r.UpdateRecord(GetNarrowingsFileName(collection), record, func() {
			if test.narrowingIndex != 0 {
				record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: narrowRegion, LogIndex: test.narrowingIndex}}
			}
		}))
		err := r.CheckRestoredStripeRegion(collection, &pb.Stripe{Id: test.stripeID, Region: test.stripeRegion}, restoreIndex+100)
		require.Equal(t, test.expected, errcode.Get(err), name)
	}
}

func TestRestoreKeepsTheLaterOfTwoRegionsWithEqualSites(t *testing.T) {
	const laterRegion, recordIndex = "north", 9
	federation := transporttest.NewFederation(t, site)
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, laterRegion) })
	r := &Registry{Runtime: federation.NewServer(agentPrincipal).Runtime}
	restored := &pb.Collection{Name: collectionName, Region: transporttest.Region}
	for restoredIndex, expected := range map[uint64]string{recordIndex - 1: laterRegion, recordIndex + 1: restored.Region} {
		core := &restoredPublishingClient{collection: restored}
		r.Publishing = core
		r.recordRegistrations(recordIndex, &pb.Collection{Name: collectionName, Region: laterRegion})
		_, err := r.repeatRegistrations(t.Context(), &pb.BeginEpochResponse{
			Collections: []*pb.Collection{restored}, AccessIndex: 1 << 40,
			RegistrationIndexes: map[string]uint64{collectionName: restoredIndex},
		})
		require.NoError(t, err)
		require.Equal(t, expected, core.collection.Region)
	}
}
