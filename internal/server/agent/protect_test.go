package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// stallingCore aborts stage 1, finds a large file unsaved in stage 2, and never lets an upload begin.
type stallingCore struct {
	pb.UnimplementedSnapshotsServer
	pb.UnimplementedRegionsServer
	pb.UnimplementedBlobsServer
	lastStageID atomic.Uint64
}

func (c *stallingCore) OpenStage(context.Context, *pb.OpenStageRequest) (*pb.OpenStageResponse, error) {
	return &pb.OpenStageResponse{StageId: c.lastStageID.Add(1)}, nil
}

func (c *stallingCore) StageScan(request *pb.StageScanRequest, stream pb.Snapshots_StageScanServer) error {
	if request.StageId != 2 {
		return nil
	}
	file := &pb.FileVersion{CollectionId: request.CollectionId, Path: []byte("raw"), Hash: make([]byte, 32), Size: 50e6}
	return stream.Send(&pb.StageScanProgress{PathCount: 1, UnsavedFiles: []*pb.FileVersion{file}})
}

func (c *stallingCore) CommitSnapshot(_ *pb.CommitSnapshotRequest, stream pb.Snapshots_CommitSnapshotServer) error {
	return stream.Send(&pb.CommitSnapshotProgress{IsAborted: true})
}

func (c *stallingCore) ResolveRegions(context.Context, *pb.ResolveRegionsRequest) (*pb.ResolveRegionsResponse, error) {
	return &pb.ResolveRegionsResponse{SupportsRules: true, UniformRegion: "valley"}, nil
}

func (c *stallingCore) PlanBlobs(ctx context.Context, _ *pb.PlanBlobsRequest) (*pb.PlanBlobsResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestProtectDoesNotWaitForTheUploadOfARepeatedStage(t *testing.T) {
	t.Parallel()
	core := &stallingCore{}
	f := newFixture(t, func(server grpc.ServiceRegistrar) {
		pb.RegisterSnapshotsServer(server, core)
		pb.RegisterRegionsServer(server, core)
		pb.RegisterBlobsServer(server, core)
	})
	f.activateVersion()
	f.requirePublish()
	connection, err := f.alice.Dialer.GetConnection(f.agent.Target, "")
	require.NoError(t, err)
	for _, expectedStageID := range []uint64{2, 3} {
		_, err = pb.NewAgentClient(connection).Protect(t.Context(), &pb.ProtectRequest{Name: collectionName})
		require.NoError(t, err)
		require.Eventually(t, func() bool { return core.lastStageID.Load() >= expectedStageID },
			30*time.Second, 10*time.Millisecond, "stage %d", expectedStageID)
	}
}

func (f *fixture) activateVersion() {
	t := f.t
	stored, err := membership.GetRegistry(f.replica.GetReader(raftgroup.Access))
	require.NoError(t, err)
	require.NoError(t, f.replica.Activate(t.Context(), &pb.AccessCommand{Command: &pb.AccessCommand_ActivateVersion{
		ActivateVersion: &pb.ActivateVersionCommand{ExpectedRegistryVersion: stored.Version},
	}}))
	registry := proto.CloneOf(f.federation.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+1, version.Supported
	f.federation.Trust.Update(registry)
}
