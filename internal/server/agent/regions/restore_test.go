package regions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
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
	policy := &Policy{
		service: newTestService(&collections.Registry{Runtime: runtime}), core: restoredRegionsClient{}, refusals: &regionRefusals{},
		bounds:     newRegionBounds(),
		collection: &pb.Collection{Name: collectionName, Region: transporttest.Region},
	}
	record := &pb.AgentNarrowings{}
	require.NoError(t, policy.service.registry.UpdateRecord(policy.getNarrowingsFileName(), record, func() {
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
	for file, err := range policy.OmitRefusedFiles(files, reportFailure) {
		require.NoError(t, err)
		codeByPath[string(file.Path)] = errcode.OK
	}
	expected := map[string]errcode.Code{"e/a": errcode.OK, "g/a": errcode.Placement, "general": errcode.OK}
	require.Equal(t, expected, codeByPath)
}

func TestRestoreRepeatsARuleWhoseRegionHasEqualSites(t *testing.T) {
	const laterRegion = "north"
	federation := transporttest.NewFederation(t, site)
	federation.UpdateSite(site, func(member *pb.Site) { member.Regions = append(member.Regions, laterRegion) })
	registry := &collections.Registry{Runtime: federation.NewServer(agentPrincipal).Runtime}
	restored := &pb.Collection{Name: collectionName, Region: transporttest.Region}
	record := &pb.AgentNarrowings{}
	require.NoError(t, registry.UpdateRecord(collections.GetNarrowingsFileName(restored), record, func() {
		record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: laterRegion, Paths: [][]byte{[]byte("a")}}}
	}))
	core := &recordingRegionsClient{}
	policy := &Policy{service: newTestService(registry), core: core, collection: restored}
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
	registry := &collections.Registry{Runtime: federation.NewServer(agentPrincipal).Runtime}
	for name, test := range map[string]struct {
		collectionRegion, rootRegion string
		expected                     [][]byte
	}{
		"replaced":        {"north", transporttest.Region, [][]byte{[]byte("a")}},
		"kept":            {"north", "north", [][]byte{{}, []byte("a")}},
		"lost-in-restore": {transporttest.Region, transporttest.Region, [][]byte{{}, []byte("a")}},
	} {
		policy := &Policy{
			service: newTestService(registry), core: &recordingRegionsClient{regions: []string{test.rootRegion}}, name: name,
			collection: &pb.Collection{Name: name, Region: test.collectionRegion}, rules: &pb.ResolveRegionsResponse{},
			requestedRegion: transporttest.Region, isForPublish: true, loadRules: func() error { return nil },
		}
		record := &pb.AgentNarrowings{}
		require.NoError(t, registry.UpdateRecord(policy.getNarrowingsFileName(), record, func() {
			record.Narrowings = []*pb.AgentNarrowings_Narrowing{{Region: "north", Paths: [][]byte{nil, []byte("a")}}}
		}))
		require.NoError(t, policy.ConfirmRegions(t.Context()), name)
		require.NoError(t, registry.ReadRecord(policy.getNarrowingsFileName(), record))
		require.Equal(t, test.expected, record.Narrowings[0].Paths, name)
	}
}
