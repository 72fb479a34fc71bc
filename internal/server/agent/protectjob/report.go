package protectjob

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// maxHeldFindingCount bounds the failures and warnings that wait for the end of an attempt.
const maxHeldFindingCount = 1 << 14

// maxFindingBatchCount failures and as many warnings keep a message with the longest paths under 4 MiB.
const maxFindingBatchCount = 128

// protectReporter turns the progress of a protect into messages. It holds back the failures of an attempt,
// since a later scan may save those files. It is safe for concurrent use.
type protectReporter struct {
	stream                  ProgressSink
	workCount, unsavedBytes atomic.Uint64
	// stallReason holds the string for pb.ProtectProgress.
	stallReason atomic.Value

	mutex sync.Mutex
	// state is that of the current collection. pathPrefix precedes its paths in a project.
	state      *collections.State
	pathPrefix string
	// totals has the counts of all uploads so far, and the positions that have not been sent.
	totals             *pb.ProtectProgress
	failures, warnings []*pb.FileFailure
	// failedPaths holds the first paths that have failed in this attempt.
	failedPaths  map[string]bool
	failureCount int
	lastMessage  *pb.ProtectProgress
	// reusedFileCount and reusedBytes are for pb.ProtectProgress.
	reusedFileCount, reusedBytes uint64
}

func newProtectReporter(stream ProgressSink) *protectReporter {
	return &protectReporter{stream: stream, totals: &pb.ProtectProgress{}, failedPaths: map[string]bool{}}
}

// beginCollection reports progress until the returned function is called, which sends what is held.
func (r *protectReporter) beginCollection(state *collections.State, isProject bool) (end func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state != nil {
		r.workCount.Add(r.state.WorkCount.Load())
	}
	if r.state, r.pathPrefix = state, ""; isProject {
		r.pathPrefix = state.Name + "/"
	}
	stopReports := timing.RepeatInBackground(progressInterval, func() { r.sendProgress(false) })
	return func() {
		stopReports()
		r.sendProgress(true)
	}
}

// beginUploads returns the protect.Job.Report of the next uploads.
func (r *protectReporter) beginUploads() func(*pb.ProtectProgress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	earlier := r.totals
	return func(progress *pb.ProtectProgress) {
		for _, failure := range progress.Failures {
			r.addFailure(string(failure.Path), errcode.FromFailure(failure.Failure))
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		// A protect that waits for this one must see progress too.
		r.state.WorkCount.Add(1)
		progress.Failures, progress.Positions = nil, append(r.totals.Positions, progress.Positions...)
		r.totals = protect.AddCounts(progress, earlier)
	}
}

// beginStage returns the function that counts what the next stage reuses, beyond the uploads of earlier stages.
func (r *protectReporter) beginStage() func(*pb.StageScanProgress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	earlier := r.totals
	var fileCount, byteCount uint64
	return func(progress *pb.StageScanProgress) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		fileCount, byteCount = fileCount+progress.ReusedFileCount, byteCount+progress.ReusedBytes
		r.reusedFileCount = max(r.reusedFileCount, fileCount-min(fileCount, earlier.FileCount))
		r.reusedBytes = max(r.reusedBytes, byteCount-min(byteCount, earlier.TotalBytes))
	}
}

// addUnsavedFiles counts files that the plan has passed to the uploads.
func (r *protectReporter) addUnsavedFiles(files []*pb.FileVersion) {
	for _, file := range files {
		r.unsavedBytes.Add(file.Size)
	}
}

func (r *protectReporter) getSavedCounts() (fileCount, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.totals.FileCount, r.totals.TotalBytes
}

// sendCommittingCounts precedes a commit that may publish a snapshot before the uploads have reported their last files.
func (r *protectReporter) sendCommittingCounts(fileCount, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sendLocked(false)
	message := proto.CloneOf(r.lastMessage)
	message.CommittingFileCount, message.CommittingBytes = fileCount, byteCount
	_ = r.stream.Send(message) // A broken stream cancels the job's context.
}

// addPosition passes position, which may be nil, to the client, so that its lookups show the write.
func (r *protectReporter) addPosition(position *pb.Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if position != nil {
		r.totals.Positions = append(r.totals.Positions, position)
	}
}

// addExistingCopy reports a listed version that is saved without an upload or a link.
func (r *protectReporter) addExistingCopy(entry *pb.Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if entry.PinKind == pb.PinKind_PIN_KIND_DEGRADED {
		r.addFailureLocked(string(entry.File.Path), errcode.New(errcode.Unavailable,
			"its durable copy is kept, but lacks a site or a disk, and the origin no longer has this version: "+
				"run protect again when the copy is fully redundant"))
	} else if entry.IsUnstable {
		r.addFailureLocked(string(entry.File.Path), errKeptUnstable)
	} else if (!entry.Durable || entry.IsUnverified && !entry.IsPinned) && !entry.File.Type.IsDirectory() {
		r.reusedFileCount, r.reusedBytes = r.reusedFileCount+1, r.reusedBytes+entry.File.Size
	}
}

// subtractFile takes back the count of a file whose copy has lost a site or a disk.
func (r *protectReporter) subtractFile(file *pb.FileVersion) {
	if !file.Type.IsDirectory() {
		r.addCommit(&pb.CommitSnapshotProgress{Degraded: &pb.TreeCounts{FileCount: 1, TotalBytes: int64(file.Size)}})
	}
}

// recordAttempt takes the result of one attempt of a call to a core.
func (r *protectReporter) recordAttempt(err error) {
	if err == nil {
		r.stallReason.Store("")
	} else if status.Code(err) == codes.Unavailable {
		r.stallReason.Store(strings.ToValidUTF8(transport.GetRPCMessage(err), "?"))
	}
}

func (r *protectReporter) addFailure(path string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addFailureLocked(path, err)
}

func (r *protectReporter) addFailureLocked(path string, err error) {
	if r.failureCount++; r.failureCount <= maxHeldFindingCount {
		r.failedPaths[r.pathPrefix+path] = true
	}
	r.addFinding(&r.failures, path, err)
}

func (r *protectReporter) hasFailures() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failureCount > 0
}

// hasFailed is true if path, in the current collection, is known to have a failure.
func (r *protectReporter) hasFailed(path []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failedPaths[r.pathPrefix+string(path)]
}

// mayHaveFailed is false if path, in the current collection, is known to have no failure.
func (r *protectReporter) mayHaveFailed(path []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.mayHaveFailedLocked(path)
}

func (r *protectReporter) mayHaveFailedLocked(path []byte) bool {
	return r.failedPaths[r.pathPrefix+string(path)] || r.failureCount > maxHeldFindingCount
}

func (r *protectReporter) addLinkWarning(path string, reason error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addFinding(&r.warnings, path, fmt.Errorf("only the link is saved: %w", reason))
}

// addOmission names an entry whose content is not saved in full, so that its owner does not delete it.
func (r *protectReporter) addOmission(path string, kind dataset.OmissionKind) {
	if kind.OmitsContent {
		r.sendOmission(path, errors.New(kind.Message))
	}
}

func (r *protectReporter) sendOmission(path string, reason error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	message := proto.CloneOf(r.lastMessage)
	if message == nil {
		message = &pb.ProtectProgress{}
	}
	message.Omissions = []*pb.FileFailure{{Path: []byte(r.pathPrefix + path), Failure: errcode.ToFailure(reason)}}
	_ = r.stream.Send(message) // A broken stream cancels the scan's context.
}

func (r *protectReporter) addFinding(findings *[]*pb.FileFailure, path string, err error) {
	*findings = append(*findings, &pb.FileFailure{Path: []byte(cmp.Or(r.pathPrefix+path, ".")), Failure: errcode.ToFailure(err)})
	if len(r.failures)+len(r.warnings) >= maxHeldFindingCount {
		r.sendLocked(true)
	}
}

// discardFindings forgets the held failures and warnings, before a scan that will find them again.
func (r *protectReporter) discardFindings() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures, r.warnings, r.failureCount = nil, nil, 0
	clear(r.failedPaths)
}

// addCommit also names each missing entry that no upload has reported.
func (r *protectReporter) addCommit(progress *pb.CommitSnapshotProgress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, path := range progress.MissingPaths {
		if !r.mayHaveFailedLocked(path) {
			r.addFailureLocked(string(path), errcode.New(errcode.Unavailable, "its content was not saved; run protect again"))
		}
	}
	// The next stage counts the degraded files again.
	r.totals.FileCount -= min(r.totals.FileCount, uint64(progress.GetDegraded().GetFileCount()))
	r.totals.TotalBytes -= min(r.totals.TotalBytes, uint64(progress.GetDegraded().GetTotalBytes()))
	if progress.Snapshot != nil {
		r.totals.SnapshotId, r.totals.Positions = progress.Snapshot.Id, append(r.totals.Positions, progress.Position)
	}
}

func (r *protectReporter) sendProgress(sendsFindings bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sendLocked(sendsFindings)
}

// sendLocked sends a message if anything has changed.
func (r *protectReporter) sendLocked(sendsFindings bool) {
	r.totals.ReusedFileCount, r.totals.ReusedBytes = r.reusedFileCount, r.reusedBytes
	r.totals.UnsavedBytes = r.unsavedBytes.Load()
	r.totals.StallReason, _ = r.stallReason.Load().(string)
	for {
		message := proto.CloneOf(r.totals)
		message.WorkCount = r.workCount.Load() + r.state.WorkCount.Load()
		if sendsFindings {
			failureCount, warningCount := min(len(r.failures), maxFindingBatchCount), min(len(r.warnings), maxFindingBatchCount)
			message.Failures, r.failures = r.failures[:failureCount], r.failures[failureCount:]
			message.Warnings, r.warnings = r.warnings[:warningCount], r.warnings[warningCount:]
		}
		if !proto.Equal(message, r.lastMessage) {
			_ = r.stream.Send(message) // A broken stream cancels the job's context.
		}
		r.totals.Positions = nil
		r.lastMessage = proto.CloneOf(r.totals)
		r.lastMessage.WorkCount = message.WorkCount
		if !sendsFindings || len(r.failures)+len(r.warnings) == 0 {
			return
		}
	}
}
