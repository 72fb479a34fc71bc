package jobrunner

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// maxFindingBytes bounds the failures, and as much the warnings, that the log keeps of a run.
	maxFindingBytes = 24 << 10
	maxErrorBytes   = 4 << 10
)

// runResult adds the progress of one attempt to what the earlier attempts of its run have saved. Each attempt tries every
// unsaved file, so its failures replace theirs. It is safe for concurrent use.
type runResult struct {
	earlier *pb.ProtectProgress

	mutex                      sync.Mutex
	result                     *pb.JobResult
	failureBytes, warningBytes int
	// positions has the highest log index of each group.
	positions map[uint32]uint64
}

// newRunResult takes the last report of the run, or nil.
func newRunResult(earlier *pb.JobResult) *runResult {
	r := &runResult{earlier: earlier.GetProgress(), result: &pb.JobResult{Progress: &pb.ProtectProgress{}}, positions: map[uint32]uint64{}}
	_ = r.Send(&pb.ProtectProgress{})
	return r
}

// Send implements protectjob.ProgressSink.
func (r *runResult) Send(progress *pb.ProtectProgress) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals, earlier := r.result.Progress, r.earlier
	// An attempt reuses what earlier ones saved, whether or not the log has their counts.
	savedBytes := max(earlier.GetTotalBytes(), progress.ReusedBytes)
	totals.FileCount, totals.TotalBytes = max(earlier.GetFileCount(), progress.ReusedFileCount)+progress.FileCount, savedBytes+progress.TotalBytes
	totals.StripeCount, totals.StoredBytes = earlier.GetStripeCount()+progress.StripeCount, earlier.GetStoredBytes()+progress.StoredBytes
	totals.SentBytes = savedBytes + progress.SentBytes
	totals.PlannedBytes = savedBytes + max(progress.PlannedBytes, progress.UnsavedBytes)
	totals.SnapshotId, totals.WorkCount, totals.StallReason = progress.SnapshotId, progress.WorkCount, truncateText(progress.StallReason)
	r.result.UnresolvedLinkCount += uint64(len(progress.Warnings))
	r.addFindings(progress.Failures, slices.Concat(progress.Warnings, progress.Omissions), progress.Positions)
	return nil
}

// addUpdate takes a message of the update of a project.
func (r *runResult) addUpdate(response *pb.ProjectResponse) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Progress.WorkCount++
	r.addFindings(response.Failures, response.Warnings, response.Positions)
}

// addFindings requires r.mutex.
func (r *runResult) addFindings(failures, warnings []*pb.FileFailure, positions []*pb.Position) {
	totals := r.result.Progress
	for _, failure := range failures {
		code, common := errcode.FromFailure(failure.Failure), errcode.New(errcode.Code(r.result.FailureCode), "")
		if r.result.FailureCount++; r.result.FailureCount == 1 {
			r.result.FailureCode = failure.Failure.GetCode()
		} else if errcode.GetExitCode(code) != errcode.GetExitCode(common) {
			r.result.FailureCode = uint32(errcode.Other)
		}
		if r.failureBytes += proto.Size(failure) + 4; r.failureBytes <= maxFindingBytes {
			totals.Failures = append(totals.Failures, failure)
		}
	}
	for _, warning := range warnings {
		if r.warningBytes += proto.Size(warning) + 4; r.warningBytes <= maxFindingBytes {
			totals.Warnings = append(totals.Warnings, warning)
		}
	}
	for _, position := range positions {
		r.positions[position.GetGroup()] = max(r.positions[position.GetGroup()], position.GetIndex())
	}
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], "")
}

// hasSavedData reports whether this attempt has committed a stripe.
func (r *runResult) hasSavedData() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.result.Progress.StripeCount > r.earlier.GetStripeCount()
}

// getResult returns a copy with err, which may be nil.
func (r *runResult) getResult(err error) *pb.JobResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := proto.CloneOf(r.result)
	for _, group := range slices.Sorted(maps.Keys(r.positions)) {
		result.Progress.Positions = append(result.Progress.Positions, &pb.Position{Group: group, Index: r.positions[group]})
	}
	if err != nil {
		result.Error = errcode.ToFailure(err)
		result.Error.Message = truncateText(result.Error.Message)
	}
	return result
}
