//go:build linux

package protectjob

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	site           = "site01"
	collectionName = "data"
)

var agentPrincipal = principal.Principal{Site: site, Role: principal.RoleAgent, Name: "lab"}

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
	runtime := federation.NewServer(agentPrincipal).Runtime
	service := &Service{runtime: runtime, registry: collections.NewRegistry(runtime, nil)}
	return &snapshotWriter{
		protectJob: &protectJob{service: service, reporter: newProtectReporter(nil)},
		target:     &protectTarget{Target: regions.Target{Collection: &pb.Collection{}}}, snapshots: pb.NewSnapshotsClient(runtime.Core),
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
		if workCounts = append(workCounts, w.service.registry.GetState("").WorkCount.Load()); len(workCounts) == 6 {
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

func TestOnlyOverlappingReleasesFailAProtectWithLinks(t *testing.T) {
	w := &snapshotWriter{target: &protectTarget{Target: regions.Target{Path: []byte("runs")}}, releasedLinkTargets: map[string]bool{}}
	expectedByPath := map[string]bool{
		"runs/1": true, "shared": true, "shared/calibration/a": true, "shared/other": false, "scratch": false,
	}
	request := &pb.StageScanRequest{Paths: bytes.Fields([]byte("notes shared/calibration"))}
	for path := range expectedByPath {
		request.OmittedPaths = append(request.OmittedPaths, []byte(path))
	}
	w.recordReleasedLinkTargets(request)
	for path, expected := range expectedByPath {
		require.Equal(t, expected, w.isScanned([]byte(path)), path)
	}
}

// An empty stat cache replaces one that has failed since the scan.
func TestOnlyAReconciledStatCacheShowsTheAbsenceOfATarget(t *testing.T) {
	w := newWriterWithRestartingCore(t)
	cache, err := statcache.Open([]string{t.TempDir()}, w.service.runtime.Logger)
	require.NoError(t, err)
	defer cache.Close()
	w.service.originals = originals.NewService(indexer.NewService(collections.NewRegistry(w.service.runtime, cache)))
	w.target.Path = []byte("run")
	isTargetAbsent := func() bool {
		request := &pb.StageScanRequest{StageId: 1, Paths: [][]byte{w.target.Path}}
		require.NoError(t, w.stageScan(t.Context(), request, func(*pb.StageScanProgress) error { return nil }))
		return w.isTargetAbsent
	}
	require.False(t, isTargetAbsent())

	database, err := cache.Acquire()
	require.NoError(t, err)
	defer database.Release()
	require.NoError(t, database.GetCollection(w.target.Collection.Id).MarkReconciled(w.target.Collection.Incarnation))
	require.True(t, isTargetAbsent())
}
