package jobs

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/server/node"
)

// TestCallsOfAnAgent uses real processes, because it runs a program and then takes the place of the agent.
func TestCallsOfAnAgent(t *testing.T) {
	t.Parallel()
	f := &fixture{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, files: newSmallFiles()}
	f.root = f.WriteFiles(t, "data", f.files)
	f.runCommand(0, "publish", f.root, "--name", "data")
	configuration, err := config.LoadNode(filepath.Join(f.Directory, "sites", ownerSite, "config", "agent.toml"))
	require.NoError(t, err)
	noticePath := filepath.Join(t.TempDir(), "notice")
	configuration.JobFailureCommand = []string{"/bin/sh", "-c", `echo "$FEDSTORE_JOB_ID $FEDSTORE_JOB_TARGET $FEDSTORE_JOB_ERROR" >>"$0"`, noticePath}
	f.killTarget(ownerAgent)
	require.NoError(t, configuration.Save(configuration.Path))
	f.startTarget(ownerAgent)
	for _, project := range []string{"updated", "other"} {
		f.runCommand(0, "project", "create", project)
	}
	scheduleID, err := strconv.ParseUint(f.startJob("data:", "--every", "1h", "--update-project", "updated"), 10, 64)
	require.NoError(t, err)

	failedID := f.startFailingJob("$(absent)")
	expectedNotice := failedID + ` data:$(absent) "data:$(absent)" does not exist, or is excluded` + "\n"
	simtest.WaitUntil(t, func() error {
		if notice, _ := os.ReadFile(noticePath); string(notice) != expectedNotice {
			return fmt.Errorf("job_failure_command has written %q, expected %q", notice, expectedNotice)
		}
		return nil
	})

	f.writeFile("unsaved", []byte("unsaved"))
	f.runCommand(0, "publish", f.root, "--name", "data")
	f.writeFile("raw/slow", simtest.GenerateBytes(1, 20e6))
	runningID, err := strconv.ParseUint(f.startJob("data:raw", "--every", "1h", "--update-project", "updated", "--detach", "--limit-mbit=1"), 10, 64)
	require.NoError(t, err)
	f.killTarget(ownerAgent)
	ctx, cancel := context.WithTimeout(t.Context(), simtest.Timeout)
	defer cancel()
	agent := serveIdleAgent(ctx, t, configuration)
	catalog, snapshots := pb.NewCatalogClient(agent.Core), pb.NewSnapshotsClient(agent.Core)
	info, err := catalog.GetName(ctx, &pb.GetNameRequest{Name: "data"})
	require.NoError(t, err)
	collectionID := info.Collections[0].Id

	for _, request := range []*pb.ProjectRequest{
		{Project: "updated"}, {Project: "updated", JobId: scheduleID}, {Project: "other", JobId: runningID}, {Project: "updated", JobId: 1},
	} {
		request.JobCollectionId, request.RequestId = collectionID, []byte("the ID of a request")
		stream, err := catalog.StreamUpdateItems(ctx, request)
		if err == nil {
			_, err = stream.Recv()
		}
		require.Equal(t, errcode.Denied, errcode.Get(err), "only a running schedule updates its project: %v: %v", request, err)
	}

	stage, err := snapshots.OpenStage(ctx, &pb.OpenStageRequest{CollectionId: collectionID, RequestId: []byte("request")})
	require.NoError(t, err)
	listUnsavedFiles := func() (paths []string) {
		stream, err := snapshots.StageScan(ctx,
			&pb.StageScanRequest{CollectionId: collectionID, StageId: stage.StageId, Paths: [][]byte{nil}, IsRetry: true})
		for err == nil {
			var progress *pb.StageScanProgress
			progress, err = stream.Recv()
			for _, file := range progress.GetUnsavedFiles() {
				paths = append(paths, string(file.Path))
			}
		}
		require.ErrorIs(t, err, io.EOF)
		return paths
	}
	require.Contains(t, listUnsavedFiles(), "unsaved")
	// Stripe 1 is committed, and lacks the pending entry.
	stream, err := snapshots.CommitSnapshot(ctx,
		&pb.CommitSnapshotRequest{CollectionId: collectionID, StageId: stage.StageId, CommittingStripeIds: []uint64{1}})
	if err == nil {
		_, err = stream.Recv()
	}
	require.Equal(t, errcode.Conflict, errcode.Get(err), err)
	require.Equal(t, 1, f.countSnapshots(), "a commit behind stripes publishes only a stage that they have completed")

	attempt, err := pb.NewJobsClient(agent.Core).BeginJobAttempt(ctx, &pb.JobKey{CollectionId: collectionID, JobId: runningID})
	require.NoError(t, err)
	narrowRegion := func() error {
		_, err := pb.NewRegionsClient(agent.Core).NarrowRegion(commandorder.BeginJobAttempt(ctx, attempt, func(error) {}),
			&pb.NarrowRegionRequest{Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, CollectionId: collectionID, Region: "valley"})
		return err
	}
	require.NoError(t, narrowRegion())
	f.runCommand(0, "job", "cancel", fmt.Sprint(runningID))
	require.Equal(t, errcode.Conflict, errcode.Get(narrowRegion()), "a cancelled job narrows no region")
}

// serveIdleAgent starts the node of a stopped agent without its handlers and loops, until ctx ends.
func serveIdleAgent(ctx context.Context, t *testing.T, configuration *config.Node) *node.Runtime {
	runtime, err := node.Open(configuration, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	started, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		err = runtime.Serve(ctx, func(*node.Runtime) (node.Service, error) {
			return func(ctx context.Context) error {
				close(started)
				<-ctx.Done()
				return nil
			}, nil
		})
	}()
	t.Cleanup(func() {
		<-stopped
		_ = runtime.Close()
	})
	select {
	case <-started:
	case <-stopped:
		require.Fail(t, "the node has not started", err)
	}
	return runtime
}
