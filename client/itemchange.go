package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	i.mayHaveCommitted.Store(false)
	reply, err := i.client.callProject(ctx, call, &pb.ProjectRequest{
		Project: i.project, Paths: paths, AtNs: toNanos(i.options.At), SnapshotId: toSnapshotID(i.options.SnapshotID),
		Mirroring: &pb.MirroringOptions{
			DryRun: i.isDryRun, SkipsScan: i.options.SkipScan, LinkPolicy: linkPolicy, CallerRoots: callerRoots,
		},
	})
	for _, failure := range reply.GetFailures() {
		pathErr := i.correctOutcome(errcode.FromFailure(failure.GetFailure()))
		i.failures.addFailure(failure.GetPath(), pathErr)
		// A path that matches nothing, or that stays in a tag, fails alone.
		i.isRefused = i.isRefused || errcode.Get(pathErr) != errcode.NotFound && errcode.Get(pathErr) != errcode.Denied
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

// newCall returns a call whose timeout bounds the time without progress. A core of version 1 gets unaryCall instead.
func (i *itemChange) newCall(streamCall projectStreamCall, unaryCall projectCall) projectCall {
	return func(ctx context.Context, request *pb.ProjectRequest, _ ...grpc.CallOption) (*pb.ProjectResponse, error) {
		for {
			var isUnimplemented atomic.Bool
			reply, err := i.receiveReply(ctx, streamCall, request, grpc.OnFinish(func(err error) {
				isUnimplemented.Store(status.Code(err) == codes.Unimplemented)
			}))
			if err != nil && isUnimplemented.Load() {
				return i.callOldCore(ctx, unaryCall, request)
			}
			if len(reply.GetUnscannedCollections()) == 0 {
				return reply, err
			}
			for _, collection := range reply.UnscannedCollections {
				if err := i.client.publishAgain(ctx, collection); err != nil {
					return nil, fmt.Errorf("nothing was changed, because collection %q could not be scanned "+
						"(--no-scan pins the index as it is): %w", collection.Name, err)
				}
				request.Mirroring.PublishedCollectionIds = append(request.Mirroring.PublishedCollectionIds,
					collection.Id)
			}
		}
	}
}

func (i *itemChange) receiveReply(
	ctx context.Context, streamCall projectStreamCall, request *pb.ProjectRequest, option grpc.CallOption,
) (reply *pb.ProjectResponse, err error) {
	var progress *pb.ProjectResponse
	attempt := func(ctx context.Context, _ int, clock *watchdog.Clock) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := streamCall(ctx, request, option, i.detectInterruptions(ctx))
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

// callOldCore refuses the options that a core of version 1 would ignore.
func (i *itemChange) callOldCore(
	ctx context.Context, call projectCall, request *pb.ProjectRequest,
) (*pb.ProjectResponse, error) {
	if i.isDryRun || i.options.Links == LinksContent {
		return nil, errcode.New(errcode.Unavailable, "--dry-run and --links content need an upgraded core")
	}
	ctx, cancel := context.WithTimeout(ctx, i.client.options.Timeout)
	defer cancel()
	reply, err := call(ctx, request)
	if err == nil && len(request.Paths) == 0 {
		reply.ItemCounts = &pb.ItemCounts{ChangedCount: reply.FileCount}
		i.reportWarning(i.project, errcode.New(errcode.Unavailable,
			"the core has not been upgraded, so it pinned changed files but neither added nor removed any"))
	}
	return reply, err
}

// publishAgain has the agent of collection scan all of it, which is the only scan that an agent of version 1 offers.
func (c *Client) publishAgain(ctx context.Context, collection *pb.Collection) error {
	return agentCall[pb.PublishProgress]{
		site: collection.AgentSite, name: collection.AgentName,
		open: func(ctx context.Context, agent pb.AgentClient) (pb.Agent_PublishClient, error) {
			return agent.Publish(ctx, &pb.PublishRequest{Name: collection.Name, Root: collection.Root})
		},
		visit: func(progress *pb.PublishProgress) (uint64, error) {
			if skipped := slices.Concat(progress.Failures, progress.Warnings); len(skipped) > 0 {
				return 0, errcode.New(errcode.Other, "%q: %s", skipped[0].Path, skipped[0].Failure.GetMessage())
			}
			return progress.WorkCount + progress.HashedBytes + progress.FileCount, nil
		},
		getDurableWork: func() uint64 { return 0 },
	}.runCall(ctx, c)
}
