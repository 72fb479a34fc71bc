package client

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// UnprotectOptions configure Unprotect.
type UnprotectOptions struct {
	// Undo keeps the copies that were released and have not been deleted yet.
	Undo bool
	// Archived also releases the versions that an archive holds. Undo archives them again.
	Archived bool
	// ReportFailure, if set, is called for the versions that are retained, archived or in a frozen project, once for each path
	// and reason.
	ReportFailure func(FileFailure)
}

// UnprotectResult counts file versions.
type UnprotectResult struct {
	FileCount, TotalBytes, FailedCount uint64
	// DeleteAfter is when the last released copy stops being recoverable. It is zero if none was released.
	DeleteAfter time.Time
}

// Unprotect releases the durable copies of every version within target, which names a collection of
// the user. They are deleted after the federation's retention period. Failures of single versions are
// handled as by Fetch.
func (c *Client) Unprotect(ctx context.Context, target Target, options UnprotectOptions) (UnprotectResult, error) {
	if err := target.validateFields(); err != nil {
		return UnprotectResult{}, err
	}
	request := &pb.UpdateCopiesRequest{Collection: target.Name, Path: []byte(target.Path), Action: pb.CopyAction_COPY_ACTION_RELEASE}
	request.EndsArchive = options.Archived && !options.Undo
	if options.Undo {
		request.Action = pb.CopyAction_COPY_ACTION_RESTORE
	}
	ctx = commandorder.BeginCommand(ctx)
	var result UnprotectResult
	var failures *failureSummary
	reportFailure := deduplicateFailures(options.ReportFailure)
	var restarts watchdog.RestartTracker
	open := func(ctx context.Context) (pb.StorageMaintenance_UpdateCopiesClient, error) {
		// Each attempt covers every version, so its failures replace the earlier ones.
		failures = &failureSummary{report: reportFailure}
		return pb.NewStorageMaintenanceClient(c.profile.Core).UpdateCopies(ctx, request)
	}
	err := watchdog.ReadStream(ctx, c.options.Timeout, open, func(progress *pb.UpdateCopiesProgress) error {
		if progress.GetIsFirst() {
			restarts.BeginAttempt()
			failures = &failureSummary{report: reportFailure}
		}
		for _, failure := range progress.GetFailures() {
			failures.addFailure(failure.GetPath(), errcode.FromFailure(failure.GetFailure()))
		}
		result = UnprotectResult{
			FileCount: progress.GetFileCount(), TotalBytes: progress.GetTotalBytes(), FailedCount: failures.count, DeleteAfter: fromNanos(progress.GetDeleteAfterNs()),
		}
		if restarts.RecordPosition(result.FileCount+result.FailedCount) > c.options.Timeout {
			return errcode.New(errcode.Unavailable, "no progress for %s: protects of the same files, or failing cores, "+
				"kept restarting the command, which took effect in part", c.options.Timeout)
		}
		return c.positions.recordPositions([]*pb.Position{progress.GetPosition()})
	})
	return result, failures.getError(err)
}
