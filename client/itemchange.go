package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// itemChange is the state of one addition, update or removal.
type itemChange struct {
	client   *Client
	project  string
	options  ItemOptions
	isDryRun bool
	// mayScan is false for a removal.
	mayScan bool
	// requiresAllCollections is that of pb.MirroringOptions.
	requiresAllCollections bool

	result   ItemResult
	failures *failureSummary
	// isRefused is set once a failure of one path has kept a whole request from taking effect.
	isRefused bool
	// mayHaveCommitted is set once an attempt at the current request has ended without its outcome.
	mayHaveCommitted atomic.Bool
}

func (c *Client) newItemChange(project string, options ItemOptions) *itemChange {
	return &itemChange{client: c, project: project, options: options,
		failures: &failureSummary{report: options.ReportFailure}}
}

// sendPaths stops at the first request that fails or is refused as a whole, unless that request only matched nothing.
func (i *itemChange) sendPaths(ctx context.Context, call projectCall, paths []*pb.ProjectPath) (ItemResult, error) {
	for batch := range slices.Chunk(paths, maxRequestPathCount) {
		pathBytes := 0
		for _, path := range batch {
			pathBytes += len(path.GetPath())
		}
		if pathBytes > maxRequestPathSize {
			return i.result, errcode.New(errcode.Invalid, "nothing was changed, because %d operands that must "+
				"take effect together have %d bytes, expected at most %d: name their directories, or give fewer",
				len(batch), pathBytes, maxRequestPathSize)
		}
	}
	sentCount := 0
	for batch := range slices.Chunk(paths, maxRequestPathCount) {
		err := i.sendRequest(ctx, call, batch)
		if errcode.Get(err) == errcode.NotFound && len(batch) < len(paths) {
			i.failures.addFailure(fmt.Appendf(nil, "operands %d to %d", sentCount+1, sentCount+len(batch)), err)
		} else if err != nil || i.isRefused {
			err = i.failures.getError(err)
			if sentCount > 0 {
				err = fmt.Errorf("the first %d of %d operands have taken effect or were reported; for the others: %w",
					sentCount, len(paths), err)
			} else if len(batch) < len(paths) {
				err = fmt.Errorf("only the first %d of %d operands were tried: %w", len(batch), len(paths), err)
			}
			return i.result, err
		}
		sentCount += len(batch)
	}
	return i.result, i.failures.getError(nil)
}

func (i *itemChange) sendRequest(ctx context.Context, call projectCall, paths []*pb.ProjectPath) error {
	linkPolicy, isKnown := linkPolicies[cmp.Or(i.options.Links, LinksRefuse)]
	if !isKnown {
		return errcode.New(errcode.Invalid, "link policy %q is not %q, %q or %q",
			i.options.Links, LinksRefuse, LinksContent, LinksKeep)
	}
	callerRoots, err := i.listCallerRoots(ctx, paths)
	if err != nil {
		return err
	}
	var reviewedPaths []*pb.ReviewedPath
	for _, path := range paths {
		if digest, isReviewed := i.options.ReviewedDigests[Target{Name: path.Collection, Path: string(path.Path)}]; isReviewed {
			reviewedPaths = append(reviewedPaths, &pb.ReviewedPath{Collection: path.Collection, Path: path.Path, Digest: digest})
		}
	}
	i.mayHaveCommitted.Store(false)
	reply, err := i.client.callProject(ctx, call, &pb.ProjectRequest{
		Project: i.project, Paths: paths, AtNs: toNanos(i.options.At), SnapshotId: toSnapshotID(i.options.SnapshotID),
		Mirroring: &pb.MirroringOptions{
			DryRun: i.isDryRun || i.options.ConfirmWithheld, SkipsScan: i.options.SkipScan, LinkPolicy: linkPolicy, CallerRoots: callerRoots,
			RequiresAllCollections: i.requiresAllCollections, ConfirmsWithheld: i.options.ConfirmWithheld,
			ReviewTimeNs: toNanos(i.options.ReviewTime), ExpectedChangeDigest: i.options.ExpectedDigest, ReviewedPaths: reviewedPaths,
		},
	})
	for _, failure := range reply.GetFailures() {
		pathErr := i.correctOutcome(errcode.FromFailure(failure.GetFailure()))
		i.failures.addFailure(failure.GetPath(), pathErr)
		// A path that matches nothing, or that stays in a tag, fails alone.
		i.isRefused = i.isRefused || errcode.Get(pathErr) != errcode.NotFound && errcode.Get(pathErr) != errcode.Denied
	}
	if reply != nil {
		i.result.Digest = reply.ChangeDigest
	}
	counts, result := reply.GetItemCounts(), &i.result
	result.FileCount += reply.GetFileCount()
	result.AddedCount += counts.GetAddedCount()
	result.ChangedCount += counts.GetChangedCount()
	result.RemovedCount += counts.GetRemovedCount()
	result.UnresolvedLinkCount += counts.GetUnresolvedLinkCount()
	result.RetainingTags = slices.Compact(slices.Sorted(slices.Values(append(result.RetainingTags,
		reply.GetRetainingTags()...))))
	return i.correctOutcome(err)
}

type projectStreamCall func(
	context.Context, *pb.ProjectRequest, ...grpc.CallOption,
) (grpc.ServerStreamingClient[pb.ProjectResponse], error)

// newCall returns a call whose timeout bounds the time without progress.
func (i *itemChange) newCall(streamCall projectStreamCall) projectCall {
	return func(ctx context.Context, request *pb.ProjectRequest, _ ...grpc.CallOption) (*pb.ProjectResponse, error) {
		return i.receiveReply(ctx, streamCall, request)
	}
}

func (i *itemChange) receiveReply(
	ctx context.Context, streamCall projectStreamCall, request *pb.ProjectRequest,
) (reply *pb.ProjectResponse, err error) {
	var progress *pb.ProjectResponse
	attempt := func(ctx context.Context, _ int, clock *watchdog.Clock) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := streamCall(ctx, request, i.detectInterruptions(ctx))
		for err == nil {
			if reply, err = stream.Recv(); err != nil {
				break
			}
			clock.ReportProgress()
			for _, warning := range reply.Warnings {
				i.reportWarning(string(warning.Path), errcode.FromFailure(warning.Failure))
			}
			if reply.Project != nil {
				return nil
			}
			progress = reply
		}
		return err
	}
	explainStall := func(ctx context.Context, _ *Client) error {
		if progress.GetStallReason() == "" {
			return nil
		}
		i.detectCommit(ctx, request)
		return errcode.New(errcode.Unavailable, "%s", progress.StallReason)
	}
	getWorkCount := func() uint64 { return progress.GetWorkCount() }
	err = i.client.repeatLongCall(ctx, "project "+i.project, attempt, getWorkCount, explainStall)
	if err != nil {
		return nil, err
	}
	return reply, nil
}

func (i *itemChange) reportWarning(path string, err error) {
	if i.options.ReportWarning != nil {
		i.options.ReportWarning(FileFailure{Path: path, Err: err})
	}
}
