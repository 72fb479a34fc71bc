package protectjob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
)

const (
	// maxStageAttemptCount bounds the scans of one protect. Only an unprotect or a restore aborts those from
	// firstExclusiveAttempt on.
	maxStageAttemptCount  = 11
	firstExclusiveAttempt = 5
	// maxExclusiveUploadBytes is the upload for which other protects wait before that attempt: about 1 s at 50 Mbit/s.
	maxExclusiveUploadBytes = 4 << 20
	// stageTimeout bounds the silence of a core. It is below a command's default timeout, so that the
	// user sees the core's reason.
	stageTimeout = 45 * time.Second
)

var errCommitInterrupted = errcode.New(errcode.Unavailable,
	"a core failed during the commit, and the snapshot has missing entries")

var errStageAborted = errcode.New(errcode.Unavailable,
	"other commands kept changing the collection's snapshots, or its new copies kept losing sites or disks")

// snapshotWriter takes one protect of a collection through its stages.
type snapshotWriter struct {
	*protectJob
	target    *protectTarget
	policy    *regions.Policy
	snapshots pb.SnapshotsClient
	backlog   protect.Backlog
	// firstStageID is the log index from which the protect leaves out what is released.
	firstStageID uint64
	// releasedLinkTargets are the released paths that overlap a scanned link target.
	releasedLinkTargets map[string]bool
	// isTargetAbsent is set if the last scan found nothing at the path of target.
	isTargetAbsent bool
	// captureAttemptCount is the number of stages that were given up for files that had changed.
	captureAttemptCount int
	// unleased is nil before federation version 4.
	unleased *unleasedPaths
}

// saveSnapshot scans target, saves the content that has no copy, and commits a snapshot. If another command
// aborts its stage, it finishes its uploads and scans again.
func (j *protectJob) saveSnapshot(ctx context.Context, target *protectTarget, policy *regions.Policy) (err error) {
	w := &snapshotWriter{
		protectJob: j, target: target, policy: policy, firstStageID: j.attempt.LogIndex,
		snapshots: pb.NewSnapshotsClient(j.service.runtime.Core), backlog: j.getBacklog(), releasedLinkTargets: map[string]bool{},
	}
	if j.service.isVersionActive(version.V4) {
		w.unleased = &unleasedPaths{paths: map[string]bool{}}
	}
	target.links = policy.NewLinkRegions()
	err = w.runStage(ctx, 1)
	for attempt := 2; isSuperseded(err) && attempt <= maxStageAttemptCount; attempt++ {
		err = w.runStage(ctx, attempt)
	}
	err = target.links.FinishRules(ctx, err)
	if err == nil && w.isTargetAbsent && !j.service.indexer.GetUpdater(target.Collection.Name).NewArchiveCheck(ctx, target.Collection.Id)(string(target.Path)) {
		return errcode.New(errcode.NotFound, "%w; the new snapshot records its removal", newAbsenceError(w.request.Name, w.target.Path))
	}
	return err
}

// runStage opens and writes one stage. Other protects wait for a repeated attempt, so that it does not starve, but
// before firstExclusiveAttempt not for a long upload.
func (w *snapshotWriter) runStage(ctx context.Context, attempt int) error {
	stageLock := w.service.getLocks(w.target.Collection.Name).stageLock
	if err := stageLock.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseLock := sync.OnceFunc(func() { stageLock.Release(1) })
	defer releaseLock()
	stage, err := w.openStage(ctx)
	if err != nil {
		return err
	}
	if attempt == 1 {
		releaseLock()
	}
	var uploadBytes uint64
	return w.writeStage(ctx, stage, func(file *pb.FileVersion) {
		uploadBytes += file.Size + uint64(proto.Size(file))
		if uploadBytes > maxExclusiveUploadBytes && attempt < firstExclusiveAttempt {
			releaseLock()
		}
	})
}

func isSuperseded(err error) bool {
	return errors.Is(err, errStageAborted) || errors.Is(err, errCommitInterrupted) || errors.Is(err, errEpochEnded) ||
		errors.Is(err, errFilesChanged)
}

func (w *snapshotWriter) openStage(ctx context.Context) (*pb.OpenStageResponse, error) {
	stage, err := protect.CallBehindBacklog(ctx, w.backlog, w.snapshots.OpenStage, &pb.OpenStageRequest{
		CollectionId: w.target.Collection.Id, RequestId: []byte(rand.Text()), Path: w.target.Path,
		RetainUntilNs: w.request.RetainUntilNs, FirstStageId: w.firstStageID,
	})
	w.isOwnerConfirmed = w.isOwnerConfirmed || err == nil
	w.confirmation = indexer.NewConfirmation(stage.GetConfirmedAccessIndex())
	// A later run leaves out what the collection's exclusions name. Unlike a release, one ends with its undo.
	if err == nil && w.attempt.IsRepetition {
		stage.ReleasedPaths = nil
	}
	w.firstStageID = cmp.Or(w.firstStageID, stage.GetStageId())
	return stage, err
}

// writeStage runs the stages scan, plan, upload and commit.
func (w *snapshotWriter) writeStage(
	ctx context.Context, stage *pb.OpenStageResponse, observeUnsaved func(*pb.FileVersion),
) error {
	changing := w.service.getLocks(w.target.Collection.Name).changingPaths.beginStage(w.source, w.unleased, w.service.captures)
	defer changing.captures.ReleaseContent()
	w.target.changing = changing
	w.source.ReportRewrite = func(file *pb.FileVersion) { changing.addPath(string(file.Path)) }
	mayRepeat := func() bool { return w.captureAttemptCount < maxCaptureAttemptCount && changing.needsAnotherStage() }
	uploads, planContext := w.startUploads(ctx, w.target, w.policy, protect.Job{
		Source: changing, Purpose: pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, RetainUntilNanos: w.request.RetainUntilNs,
		IsUnstable: changing.captures.IsUnstable,
	})
	confirmPlan, err := w.planStage(planContext, ctx, stage, uploads, observeUnsaved)
	uploads.endPlan(err)
	var earlyResult *pb.CommitSnapshotProgress
	if err == nil {
		if err = confirmPlan(); err == nil && !mayRepeat() {
			earlyResult = w.commitBehindStripes(planContext, stage.StageId, uploads)
		}
	}
	if err := uploads.waitForUploads(err); err != nil {
		return err
	}
	w.reportReleasedPaths(stage)
	if earlyResult != nil {
		return w.recordCommit(earlyResult)
	}
	if mayRepeat() {
		w.captureAttemptCount++
		return errFilesChanged
	}
	// After the commit, a repeated call would find nothing to count.
	w.reporter.sendProgress(false)
	return w.commitStage(ctx, stage.StageId)
}

// planStage scans the target until scanContext ends, stages its differences, and passes the unsaved files to uploads. The
// stage may be committed only if confirmPlan succeeds.
func (w *snapshotWriter) planStage(
	scanContext, ctx context.Context, stage *pb.OpenStageResponse, uploads *uploadStage, observeUnsaved func(*pb.FileVersion),
) (confirmPlan func() error, _ error) {
	countReused := w.reporter.beginStage()
	var offlinePath atomic.Pointer[[]byte]
	checkProgress := func(progress *pb.StageScanProgress) {
		for _, path := range progress.ExcludedPaths {
			// The first run of a schedule that has replaced another finds earlier exclusions too.
			w.reportLeftOutPath(path, w.attempt.IsScheduled)
		}
		if progress.OfflinePath != nil {
			offlinePath.Store(&progress.OfflinePath)
		}
	}
	compare := func(ctx context.Context, position *pb.Position, visit func([][]byte) error) error {
		return w.callStageScan(ctx, &pb.StageScanRequest{
			CollectionId: w.target.Collection.Id, StageId: stage.StageId, Paths: [][]byte{w.target.Path}, IsPreview: true,
			OmittedPaths: stage.ReleasedPaths, RetainUntilNs: w.request.RetainUntilNs, IndexPosition: position,
		}, func() {}, func(progress *pb.StageScanProgress) error {
			checkProgress(progress)
			return visit(progress.DifferingPaths)
		})
	}
	confirmScan, err := w.scanTarget(scanContext, w.target, compare, func(request *pb.StageScanRequest, endComparison func()) error {
		request.StageId, request.OmittedPaths, request.RetainUntilNs = stage.StageId, stage.ReleasedPaths, w.request.RetainUntilNs
		return w.stageScan(ctx, request, func(progress *pb.StageScanProgress) error {
			checkProgress(progress)
			countReused(progress)
			if progress.IsCompared {
				uploads.endFirstPart() // Its last stripe need not wait for the staging.
				endComparison()
			}
			for _, file := range progress.UnsavedFiles {
				observeUnsaved(file)
			}
			return uploads.addFiles(progress.UnsavedFiles)
		})
	})
	return func() error {
		if err := confirmScan(ctx); err != nil {
			return err
		}
		if path := offlinePath.Load(); path != nil {
			return newOfflineError(*path)
		}
		return nil
	}, err
}

func (w *snapshotWriter) reportReleasedPaths(stage *pb.OpenStageResponse) {
	for _, path := range stage.ReleasedPaths {
		if w.isScanned(path) {
			if names.IsWithin(w.target.Path, path) {
				path = w.target.Path
			}
			w.reportLeftOutPath(path, w.attempt.IsRepetition)
		}
	}
}

// reportLeftOutPath takes a released path. That is no failure if isExpected, which states that the run is not meant to save it.
func (w *snapshotWriter) reportLeftOutPath(path []byte, isExpected bool) {
	switch {
	case isExpected:
		w.reporter.sendOmission(string(path), errors.New("left out, because unprotect released it; protect it, or undo that, to save it again"))
	case !w.reporter.hasFailed(path):
		w.reporter.addFailure(string(path), errcode.New(errcode.Conflict,
			"left out, because unprotect released it during this protect; run protect again to save it"))
	}
}

// commitBehindStripes lets the commit of a stage share its round trips with those of its last stripes. It returns nil
// unless that has ended the stage, and commitStage must then follow the uploads.
func (w *snapshotWriter) commitBehindStripes(ctx context.Context, stageID uint64, uploads *uploadStage) *pb.CommitSnapshotProgress {
	stripeIDs := uploads.waitForLastCommits()
	// An earlier core would record the files of those stripes as missing.
	if len(stripeIDs) == 0 || !w.service.isVersionActive(version.V4) {
		return nil
	}
	// After the commit, a repeated call would find nothing to count.
	w.reporter.sendCommittingCounts(uploads.expectedFileCount, uploads.expectedBytes)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	observeRefusal, extend := w.backlog.WatchStream()
	defer watchdog.StartTimer(ctx, cancel, stageTimeout, extend).Stop()
	stream, err := w.snapshots.CommitSnapshot(ctx, &pb.CommitSnapshotRequest{
		CollectionId: w.target.Collection.Id, StageId: stageID, CommittingStripeIds: stripeIDs,
	}, observeRefusal)
	if err != nil {
		return nil
	}
	result, _ := stream.Recv() // commitStage reports an error that persists.
	return result
}

func (w *snapshotWriter) recordCommit(progress *pb.CommitSnapshotProgress) error {
	w.reporter.workCount.Add(1)
	w.reporter.addCommit(progress)
	if progress.IsAborted {
		return errStageAborted
	}
	return nil
}

// isScanned reports whether the released subtree at path overlaps the target or one of its link targets.
func (w *snapshotWriter) isScanned(path []byte) bool {
	return w.releasedLinkTargets[string(path)] || areOverlapping(path, w.target.Path)
}

func areOverlapping(a, b []byte) bool { return names.IsWithin(a, b) || names.IsWithin(b, a) }

// recordReleasedLinkTargets takes the request for one batch of link targets.
func (w *snapshotWriter) recordReleasedLinkTargets(request *pb.StageScanRequest) {
	for _, released := range request.OmittedPaths {
		if slices.ContainsFunc(request.Paths, func(path []byte) bool { return areOverlapping(path, released) }) {
			w.releasedLinkTargets[string(released)] = true
		}
	}
}

func (w *snapshotWriter) hasScanMissedTarget(ctx context.Context) bool {
	record, isKnown := w.service.originals.FindIndexedRecord(w.target.Collection, string(w.target.Path))
	return record == nil && (isKnown || w.service.isCertainlyAbsent(ctx, w.target.Collection, w.target.Path))
}

// stageScan passes each unsaved file to visit, once unless a core fails.
func (w *snapshotWriter) stageScan(ctx context.Context, request *pb.StageScanRequest, visit func(*pb.StageScanProgress) error) error {
	isTarget := len(request.Paths) > 0 && bytes.Equal(request.Paths[0], w.target.Path)
	if isTarget {
		w.isTargetAbsent = len(w.target.Path) > 0 && len(request.FailedPaths) == 0 && w.hasScanMissedTarget(ctx)
	} else {
		w.recordReleasedLinkTargets(request)
		marks := &pb.MarkProtectedPathsRequest{CollectionId: request.CollectionId, Paths: request.Paths}
		if !w.attempt.IsRepetition {
			marks.ManualStartIndex = cmp.Or(w.attempt.JobID, w.firstStageID)
		}
		if err := w.markProtectedPaths(ctx, marks); err != nil {
			return err
		}
	}
	var pathCount, callPathCount uint64
	// The comparison of an earlier call has listed its files up to listedPath.
	var listedPath, lastPath []byte
	beginCall := func() {
		callPathCount = 0
		if isTarget {
			listedPath = lastPath
		}
	}
	err := w.callStageScan(ctx, request, beginCall, func(progress *pb.StageScanProgress) error {
		// A message that compares no path has the files that staging found unsaved. They come late and in any order.
		if progress.PathCount == callPathCount {
			return visit(progress)
		}
		pathCount, callPathCount = max(pathCount, progress.PathCount), progress.PathCount
		progress.UnsavedFiles = slices.DeleteFunc(progress.UnsavedFiles, func(file *pb.FileVersion) bool {
			if bytes.Compare(file.Path, lastPath) > 0 {
				lastPath = file.Path
			}
			return bytes.Compare(file.Path, listedPath) <= 0
		})
		return visit(progress)
	})
	if err == nil && isTarget && pathCount == 0 && request.Candidates == nil && len(w.target.Path) > 0 {
		return newAbsenceError(w.request.Name, w.target.Path)
	}
	return err
}

// callStageScan repeats the call, after beginCall, while cores fail.
func (w *snapshotWriter) callStageScan(
	ctx context.Context, request *pb.StageScanRequest, beginCall func(), visit func(*pb.StageScanProgress) error,
) error {
	callCount := 0
	request.IsForJob = w.attempt.LogIndex != 0
	var isInterrupted atomic.Bool
	observeAttempt := grpc.OnFinish(func(err error) { isInterrupted.CompareAndSwap(false, err != nil) })
	// The attempts share a connection, because that remembers which cores have failed.
	snapshots := pb.NewSnapshotsClient(w.service.runtime.Core.WithLane(collections.BulkLane))
	observeRefusal, extend := w.backlog.WatchStream()
	var restarts watchdog.RestartTracker
	open := func(ctx context.Context) (pb.Snapshots_StageScanClient, error) {
		restarts.BeginAttempt()
		beginCall()
		request.IsRetry, callCount = callCount > 0, callCount+1
		return snapshots.StageScan(ctx, request, observeAttempt, observeRefusal)
	}
	for {
		err := watchdog.ReadExtendedStream(ctx, stageTimeout, extend, open, func(progress *pb.StageScanProgress) error {
			if restarts.RecordPosition(progress.PathCount) == 0 {
				w.service.registry.GetState(w.target.Collection.Name).WorkCount.Add(1)
			}
			return visit(progress)
		})
		// Before a first reply the connection repeats the call by itself, without is_retry.
		if err != nil || request.IsRetry || !isInterrupted.Load() {
			return err
		}
	}
}

func (w *snapshotWriter) commitStage(ctx context.Context, stageID uint64) error {
	// The option also sees the attempts that the connection repeats by itself.
	var isInterrupted atomic.Bool
	observeAttempt := grpc.OnFinish(func(err error) {
		isInterrupted.CompareAndSwap(false, err != nil)
		w.reporter.recordAttempt(err)
	})
	observeRefusal, extend := w.backlog.WatchStream()
	request := &pb.CommitSnapshotRequest{CollectionId: w.target.Collection.Id, StageId: stageID}
	open := func(ctx context.Context) (pb.Snapshots_CommitSnapshotClient, error) {
		return w.snapshots.CommitSnapshot(ctx, request, observeAttempt, observeRefusal)
	}
	return watchdog.ReadExtendedStream(ctx, stageTimeout, extend, open, func(progress *pb.CommitSnapshotProgress) error {
		if err := w.recordCommit(progress); err != nil {
			return err
		}
		// An interrupted call may have recorded missing entries without naming them. The next stage saves or names them.
		if isInterrupted.Load() && progress.Snapshot.GetCounts().GetMissingCount() > 0 {
			return errCommitInterrupted
		}
		return nil
	})
}
