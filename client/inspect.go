package client

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// inspectPath has the agent of collection scan path, and passes its findings to visit. beginAttempt precedes each scan.
func (c *Client) inspectPath(
	ctx context.Context, collection *pb.Collection, path string, modifiedBeforeNanos *int64, beginAttempt func(),
	visit func(*pb.InspectProgress),
) (err error) {
	request := &pb.InspectRequest{Collection: collection.Name, Path: []byte(path), ModifiedBeforeNs: modifiedBeforeNanos}
	if request.CallerRoot, err = c.getCallerRoot(collection); err != nil {
		return err
	}
	var messageCount uint64
	err = agentCall[pb.InspectProgress]{
		site: collection.AgentSite, name: collection.AgentName, target: collection.Name,
		open: func(ctx context.Context, agent pb.AgentClient) (pb.Agent_InspectPathClient, error) {
			beginAttempt()
			return agent.InspectPath(ctx, request)
		},
		visit: func(progress *pb.InspectProgress) (uint64, error) {
			visit(progress)
			messageCount++ // The agent sends nothing without progress.
			return messageCount, c.positions.recordPositions([]*pb.Position{progress.Position})
		},
		getDurableWork: func() uint64 { return 0 },
	}.runCall(ctx, c)
	if errcode.IsUnimplemented(err) {
		return errcode.New(errcode.Unavailable, "the release of agent %s has neither archive nor protect --dry-run; upgrade it", collection.AgentName)
	}
	return err
}

// PlanProtect passes the files and symbolic links of target that have no durable copy to visit, and counts them in
// FileCount and TotalBytes. For a collection it scans target first, which updates the index. It saves nothing. Of
// options it uses only ReportFailure.
func (c *Client) PlanProtect(ctx context.Context, target Target, options ProtectOptions, visit func(Entry) error) (result ProtectResult, _ error) {
	if err := target.validateFields(); err != nil {
		return result, err
	}
	info, err := c.getName(ctx, target.Name)
	if err != nil {
		return result, err
	}
	reportFailure := deduplicateFailures(options.ReportFailure)
	failures := &failureSummary{report: reportFailure}
	if info.GetProject() == nil && len(info.GetCollections()) == 1 {
		beginAttempt := func() { failures = &failureSummary{report: reportFailure} }
		err := c.inspectPath(ctx, info.Collections[0], target.Path, nil, beginAttempt, func(progress *pb.InspectProgress) {
			for _, failure := range progress.Failures {
				// A protect only warns of what the index leaves out on purpose.
				if !progress.IsOmission {
					failures.addFailure(failure.Path, errcode.FromFailure(failure.Failure))
				}
			}
		})
		if err != nil {
			return result, err
		}
	}
	for entry, err := range c.List(ctx, target, ListOptions{Recursive: true, Linearizable: true}) {
		if err == nil && entry.Type != TypeDirectory && !entry.Durable && !entry.Withdrawn {
			result.FileCount, result.TotalBytes = result.FileCount+1, result.TotalBytes+entry.Size
			err = visit(entry)
		}
		if err != nil {
			return result, err
		}
	}
	result.FailedCount = failures.count
	return result, failures.getError(nil)
}
