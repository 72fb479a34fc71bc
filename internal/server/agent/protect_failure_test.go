//go:build linux

package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// markCounter counts the paths that protects claim.
type markCounter struct {
	pb.UnimplementedDurabilityServer
	pathCount atomic.Int64
}

func (c *markCounter) MarkProtectedPaths(_ context.Context, request *pb.MarkProtectedPathsRequest) (*pb.Empty, error) {
	c.pathCount.Add(int64(len(request.Paths)))
	return &pb.Empty{}, nil
}

type discardingProtectStream struct{ pb.Agent_ProtectServer }

func (discardingProtectStream) Send(*pb.ProtectProgress) error { return nil }

func TestProjectPathIsClaimedBeforeItsLinksAreRead(t *testing.T) {
	marks := &markCounter{}
	f := newFixture(t, func(server grpc.ServiceRegistrar) { pb.RegisterDurabilityServer(server, marks) })
	f.writeFile("d/table", []byte("table"))
	require.NoError(t, os.Symlink("table", filepath.Join(f.root, "d", "link")))
	f.requirePublish()
	catalog := pb.NewCatalogClient(f.alice.Core)
	_, err := catalog.CreateProject(t.Context(), &pb.ProjectRequest{Project: "study", RequestId: []byte("the first request")})
	require.NoError(t, err)
	_, err = catalog.AddItems(t.Context(), &pb.ProjectRequest{
		Project: "study", Paths: []*pb.ProjectPath{{Collection: collectionName}}, RequestId: []byte("the second request"),
	})
	require.NoError(t, err)
	closedCache, err := statcache.Open([]string{t.TempDir()}, slog.Default())
	require.NoError(t, err)
	closedCache.Close()
	job := &protectJob{
		agent:   &agent{runtime: f.agent.Runtime, cache: closedCache, bulkCatalog: catalog, updaters: map[string]*updater{}},
		request: &pb.ProtectRequest{Name: "study"}, reporter: newProtectReporter(discardingProtectStream{}),
	}
	target := &protectTarget{collection: &pb.Collection{Name: collectionName}, path: []byte(collectionName + "/d")}
	require.ErrorContains(t, job.saveProject(t.Context(), []*protectTarget{target}), "the stat cache is closed")
	require.EqualValues(t, 2, marks.pathCount.Load())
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
	policy.agent.runtime, policy.core = newFixture(t).agent.Runtime, unmovedRegionsClient{} // The core plans no compaction.
	for requestedRegion, expected := range map[string]errcode.Code{"": errcode.Other, "north": errcode.OK} {
		policy.requestedRegion = requestedRegion
		err := (&linkRegions{policy: policy}).newPolicy("north").runStep(t.Context(), pb.NarrowingStep_NARROWING_STEP_BEGIN)
		require.Equal(t, expected, errcode.Get(err), requestedRegion)
	}
}
