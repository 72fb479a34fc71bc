//go:build linux

package agent

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// restartingSnapshots fails the first call of each method, as a core does that is killed during it.
type restartingSnapshots struct {
	pb.UnimplementedSnapshotsServer
	scanCount, commitCount atomic.Int32
}

// silentStageID selects a first StageScan that fails before any reply.
const silentStageID = 7

// failingStageID selects a StageScan that always fails after the same reply.
const failingStageID = 8

var errCoreKilled = errcode.New(errcode.Unavailable, "the core was killed")

func (s *restartingSnapshots) StageScan(request *pb.StageScanRequest, stream pb.Snapshots_StageScanServer) error {
	if request.StageId == silentStageID && !request.IsRetry {
		if s.scanCount.Add(1) == 1 {
			return errCoreKilled
		}
		return nil // The first call has staged the entries.
	}
	err := stream.Send(&pb.StageScanProgress{PathCount: 2, UnsavedFiles: []*pb.FileVersion{{Path: []byte("z")}}})
	if s.scanCount.Add(1) == 1 || err != nil || request.StageId == failingStageID {
		return errCoreKilled
	}
	return stream.Send(&pb.StageScanProgress{PathCount: 2, UnsavedFiles: []*pb.FileVersion{{Path: []byte("copy")}}})
}

func (s *restartingSnapshots) CommitSnapshot(
	_ *pb.CommitSnapshotRequest, stream pb.Snapshots_CommitSnapshotServer,
) error {
	if s.commitCount.Add(1) == 1 {
		return errCoreKilled
	}
	return stream.Send(&pb.CommitSnapshotProgress{Snapshot: &pb.Snapshot{Counts: &pb.TreeCounts{MissingCount: 1}}})
}

func newWriterWithRestartingCore(t *testing.T) *snapshotWriter {
	federation := transporttest.NewFederation(t, site)
	core := federation.NewServer(principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"})
	pb.RegisterSnapshotsServer(core.Runtime.Server, &restartingSnapshots{})
	core.Start()
	return newWriter(federation)
}

func newWriter(federation *transporttest.Federation) *snapshotWriter {
	a := &agent{runtime: federation.NewServer(agentPrincipal).Runtime, updaters: map[string]*updater{}}
	return &snapshotWriter{
		protectJob: &protectJob{agent: a, reporter: newProtectReporter(nil)},
		target:     &protectTarget{collection: &pb.Collection{}}, snapshots: pb.NewSnapshotsClient(a.runtime.Core),
	}
}

func TestRepeatedStagingListsAFileThatWasFoundUnsavedLate(t *testing.T) {
	for _, stageID := range []uint64{1, silentStageID} {
		var paths []string
		request := &pb.StageScanRequest{StageId: stageID, Paths: [][]byte{nil}}
		err := newWriterWithRestartingCore(t).stageScan(t.Context(), request, func(progress *pb.StageScanProgress) error {
			for _, file := range progress.UnsavedFiles {
				paths = append(paths, string(file.Path))
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []string{"z", "copy"}, paths)
	}
}

func TestStagingThatKeepsFailingStopsCountingAsWork(t *testing.T) {
	w := newWriterWithRestartingCore(t)
	var workCounts []uint64
	request := &pb.StageScanRequest{StageId: failingStageID}
	err := w.callStageScan(t.Context(), request, func() {}, func(*pb.StageScanProgress) error {
		if workCounts = append(workCounts, w.getUpdater("").workCount.Load()); len(workCounts) == 6 {
			return context.Canceled
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, workCounts[4], workCounts[5])
}

// comparingSnapshots ends each StageScan with err after one reply.
type comparingSnapshots struct {
	pb.UnimplementedSnapshotsServer
	err error
}

func (s *comparingSnapshots) StageScan(_ *pb.StageScanRequest, stream pb.Snapshots_StageScanServer) error {
	return cmp.Or(stream.Send(&pb.StageScanProgress{PathCount: 1}), s.err)
}

func TestStagingFailsOverFromACoreThatRepliesBeforeItFails(t *testing.T) {
	federation := transporttest.NewFederation(t, site, "other")
	for coreSite, err := range map[string]error{site: errCoreKilled, "other": nil} {
		core := federation.NewServer(principal.Principal{Site: coreSite, Role: principal.RoleCore, Name: "core"})
		pb.RegisterSnapshotsServer(core.Runtime.Server, &comparingSnapshots{err: err})
		core.Start()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	visit := func(*pb.StageScanProgress) error { return nil }
	require.NoError(t, newWriter(federation).callStageScan(ctx, &pb.StageScanRequest{}, func() {}, visit))
}

func TestInterruptedCommitWithMissingEntriesRepeatsTheStage(t *testing.T) {
	w := newWriterWithRestartingCore(t)
	require.True(t, isSuperseded(w.commitStage(t.Context(), 1)))
	require.NoError(t, w.commitStage(t.Context(), 2), "an uninterrupted commit names its own missing entries")
}

// stallingCore aborts stage 1, finds a large file unsaved in stage 2, and never lets an upload begin.
type stallingCore struct {
	pb.UnimplementedSnapshotsServer
	pb.UnimplementedRegionsServer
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

func (c *stallingCore) ResolveRegions(
	ctx context.Context, _ *pb.ResolveRegionsRequest,
) (*pb.ResolveRegionsResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestProtectDoesNotWaitForTheUploadOfARepeatedStage(t *testing.T) {
	t.Parallel()
	core := &stallingCore{}
	f := newFixture(t, func(server grpc.ServiceRegistrar) {
		pb.RegisterSnapshotsServer(server, core)
		pb.RegisterRegionsServer(server, core)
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
	stored, err := membership.GetDirectory(f.replica.GetReader(raftgroup.Access))
	require.NoError(t, err)
	require.NoError(t, f.replica.Activate(t.Context(), &pb.AccessCommand{Command: &pb.AccessCommand_ActivateVersion{
		ActivateVersion: &pb.ActivateVersionCommand{ExpectedDirectoryVersion: stored.Version},
	}}))
	directory := proto.CloneOf(f.federation.Trust.GetDirectory())
	directory.Version, directory.FederationVersion = directory.Version+1, version.Supported
	f.federation.Trust.Update(directory)
}
