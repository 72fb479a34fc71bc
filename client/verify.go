package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/fetch"
)

// VerifyOptions configure Verify.
type VerifyOptions struct {
	// SamplePercent, if set, is the probability with which each file is read. The first is read in any case, and
	// every file without a copy fails.
	SamplePercent float64
	// At and SnapshotID select a snapshot, as for Fetch.
	At         time.Time
	SnapshotID uint64
	// ReportProgress, if set, is called with the totals so far.
	ReportProgress func(VerifyResult)
	// ReportFailure, if set, is called for each entry that fails.
	ReportFailure func(FileFailure)

	// ignoresEntry, if set, leaves entries out.
	ignoresEntry func(*pb.Entry) bool
}

// VerifyResult counts files and symbolic links.
type VerifyResult struct {
	// CheckedCount copies, of CheckedBytes, were read and are correct.
	CheckedCount, CheckedBytes uint64
	FailedCount                uint64
	// ReadBytes and PlannedBytes measure progress.
	ReadBytes, PlannedBytes uint64
}

// Verify reads, decrypts and checks the durable copies of target, and writes no file. A file fails unless it has a
// saved copy that is not released. Failures of single entries are handled as by Fetch.
func (c *Client) Verify(ctx context.Context, target Target, options VerifyOptions) (VerifyResult, error) {
	if percent := options.SamplePercent; !(percent >= 0 && percent <= 100) {
		return VerifyResult{}, errcode.New(errcode.Invalid, "the sample is %v percent, expected at most 100", percent)
	}
	if err := c.checkReadTarget(ctx, target); err != nil {
		return VerifyResult{}, err
	}
	failures := &failureSummary{report: options.ReportFailure}
	result, err := c.verifyCopies(ctx, target, options, failures.addFailure)
	return result, failures.getError(err)
}

// verifyCopies is Verify, but passes the failures of single entries only to reportFailure, concurrently.
func (c *Client) verifyCopies(
	ctx context.Context, target Target, options VerifyOptions, reportFailure func(path []byte, err error),
) (VerifyResult, error) {
	counters := &fetch.Counters{}
	getResult := func() VerifyResult {
		return VerifyResult{
			CheckedCount: counters.FileCount.Load(), CheckedBytes: counters.TotalBytes.Load(), FailedCount: counters.FailedCount.Load(),
			ReadBytes: counters.DurableBytes.Load(), PlannedBytes: counters.PlannedBytes.Load(),
		}
	}
	if options.ReportProgress != nil {
		defer timing.RepeatInBackground(progressInterval, func() { options.ReportProgress(getResult()) })()
	}
	request := fetch.VerifyRequest{
		Query: newFetchQuery(target, options.At, options.SnapshotID), IgnoresEntry: options.ignoresEntry,
		Counters: counters, ReportFailure: reportFailure,
	}
	if options.SamplePercent != 0 {
		request.SelectsEntry = func(*pb.Entry) bool {
			return counters.PlannedFileCount.Load() == 0 || 100*rand.Float64() < options.SamplePercent
		}
	}
	err := c.engine.VerifyCopies(ctx, request)
	return getResult(), err
}
