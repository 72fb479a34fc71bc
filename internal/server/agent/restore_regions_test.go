package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

// restoredRegionsClient is a core that lacks region "gone", and whose paths share a blob.
type restoredRegionsClient struct{ pb.RegionsClient }

func (restoredRegionsClient) NarrowRegion(
	_ context.Context, request *pb.NarrowRegionRequest, _ ...grpc.CallOption,
) (*pb.NarrowRegionResponse, error) {
	if request.Region == "gone" || !request.CanSaveSharedFiles {
		return nil, errcode.New(errcode.Placement, "region %q is refused", request.Region)
	}
	return &pb.NarrowRegionResponse{}, nil
}

func (restoredRegionsClient) ResolveRegions(
	context.Context, *pb.ResolveRegionsRequest, ...grpc.CallOption,
) (*pb.ResolveRegionsResponse, error) {
	return &pb.ResolveRegionsResponse{SupportsRules: true, LogIndex: 1 << 40}, nil
}

func TestRefusedRepetitionFailsOnlyItsOwnFiles(t *testing.T) {
	runtime := transporttest.NewFederation(t, site).NewServer(agentPrincipal).Runtime
	policy := &regionPolicy{
		agent: &agent{runtime: runtime}, core: restoredRegionsClient{}, refusals: &regionRefusals{},
		collection: &pb.Collection{Name: collectionName, Region: transporttest.Region},
	}
	record := &pb.AgentNarrowings{}
	require.NoError(t, policy.agent.updateRecord(policy.getNarrowingsFileName(), record, func() {
		record.Narrowings = []*pb.AgentNarrowings_Narrowing{
			{Region: "gone", Paths: [][]byte{[]byte("g")}}, {Region: "east", Paths: [][]byte{[]byte("e")}},
		}
	}))
	_, err := policy.requestRegions(t.Context(), nil, 0)
	require.NoError(t, err)
	policy.loadRules = func() error { return policy.repeatNarrowings(t.Context()) }

	files := func(yield func(*pb.FileVersion, error) bool) {
		for _, path := range []string{"e/a", "g/a", "general"} {
			if !yield(&pb.FileVersion{Path: []byte(path), Type: pb.EntryType_ENTRY_TYPE_FILE}, nil) {
				return
			}
		}
	}
	codeByPath := map[string]errcode.Code{}
	reportFailure := func(path string, err error) { codeByPath[path] = errcode.Get(err) }
	for file, err := range policy.omitRefusedFiles(files, reportFailure) {
		require.NoError(t, err)
		codeByPath[string(file.Path)] = errcode.OK
	}
	expected := map[string]errcode.Code{"e/a": errcode.OK, "g/a": errcode.Placement, "general": errcode.OK}
	require.Equal(t, expected, codeByPath)
}

func TestNoRegenerationOfARestoredStripeThatWasNarrowed(t *testing.T) {
	const narrowRegion, restoreIndex = "north", 1 << 40
	federation := transporttest.NewFederation(t, site, "outside")
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, narrowRegion) })
	a := &agent{runtime: federation.NewServer(agentPrincipal).Runtime}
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
		require.NoError(t, a.updateRecord(getNarrowingsFileName(collection), record, func() {
			if test.narrowingIndex != 0 {
				record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: narrowRegion, LogIndex: test.narrowingIndex}}
			}
		}))
		err := a.checkRestoredStripeRegion(collection, &pb.Stripe{Id: test.stripeID, Region: test.stripeRegion}, restoreIndex+100)
		require.Equal(t, test.expected, errcode.Get(err), name)
	}
}

func TestRestoreKeepsTheLaterOfTwoRegionsWithEqualSites(t *testing.T) {
	const laterRegion, recordIndex = "north", 9
	federation := transporttest.NewFederation(t, site)
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, laterRegion) })
	a := &agent{runtime: federation.NewServer(agentPrincipal).Runtime, updaters: map[string]*updater{}}
	restored := &pb.Collection{Name: collectionName, Region: transporttest.Region}
	for restoredIndex, expected := range map[uint64]string{recordIndex - 1: laterRegion, recordIndex + 1: restored.Region} {
		core := &restoredPublishingClient{collection: restored}
		a.publishing = core
		a.recordRegistrations(recordIndex, &pb.Collection{Name: collectionName, Region: laterRegion})
		_, err := a.repeatRegistrations(t.Context(), &pb.BeginEpochResponse{
			Collections: []*pb.Collection{restored}, AccessIndex: 1 << 40,
			RegistrationIndexes: map[string]uint64{collectionName: restoredIndex},
		})
		require.NoError(t, err)
		require.Equal(t, expected, core.collection.Region)
	}

	record := &pb.AgentNarrowings{}
	require.NoError(t, a.updateRecord(getNarrowingsFileName(restored), record, func() {
		record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: laterRegion, Paths: [][]byte{[]byte("a")}}}
	}))
	core := &recordingRegionsClient{}
	policy := &regionPolicy{agent: a, core: core, collection: restored}
	_, err := policy.requestRegions(t.Context(), nil, 0)
	require.NoError(t, err)
	require.NoError(t, policy.repeatNarrowings(t.Context()))
	require.Equal(t, []string{laterRegion}, core.regions)
}

// recordingRegionsClient accepts each narrowing.
type recordingRegionsClient struct {
	restoredRegionsClient
	regions []string
}

func (c *recordingRegionsClient) NarrowRegion(
	_ context.Context, request *pb.NarrowRegionRequest, _ ...grpc.CallOption,
) (*pb.NarrowRegionResponse, error) {
	c.regions = append(c.regions, request.Region)
	return &pb.NarrowRegionResponse{}, nil
}

func (c *recordingRegionsClient) ListRegionRules(
	context.Context, *pb.ListRegionRulesRequest, ...grpc.CallOption,
) (*pb.ListRegionRulesResponse, error) {
	root := &pb.ListRegionRulesResponse_PathRule{Rule: &pb.RegionRule{Region: c.regions[0]}}
	return &pb.ListRegionRulesResponse{Rules: []*pb.ListRegionRulesResponse_PathRule{root}}, nil
}

func TestPublishDeletesOnlyTheRecordOfTheRuleThatItReplaces(t *testing.T) {
	federation := transporttest.NewFederation(t, site, "outside")
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, "north") })
	a := &agent{runtime: federation.NewServer(agentPrincipal).Runtime, updaters: map[string]*updater{}}
	for name, test := range map[string]struct {
		collectionRegion, rootRegion string
		expected                     [][]byte
	}{
		"replaced":        {"north", transporttest.Region, [][]byte{[]byte("a")}},
		"kept":            {"north", "north", [][]byte{{}, []byte("a")}},
		"lost-in-restore": {transporttest.Region, transporttest.Region, [][]byte{{}, []byte("a")}},
	} {
		policy := &regionPolicy{
			agent: a, core: &recordingRegionsClient{regions: []string{test.rootRegion}}, name: name,
			collection: &pb.Collection{Name: name, Region: test.collectionRegion}, rules: &pb.ResolveRegionsResponse{},
			requestedRegion: transporttest.Region, isForPublish: true, loadRules: func() error { return nil },
		}
		record := &pb.AgentNarrowings{}
		require.NoError(t, a.updateRecord(policy.getNarrowingsFileName(), record, func() {
			record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: "north", Paths: [][]byte{nil, []byte("a")}}}
		}))
		require.NoError(t, policy.confirmRegions(t.Context()), name)
		require.NoError(t, a.readRecord(policy.getNarrowingsFileName(), record))
		require.Equal(t, test.expected, record.Narrowings[0].Paths, name)
	}
}
