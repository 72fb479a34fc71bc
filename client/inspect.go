package client

import (
	"context"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
)

// inspectPath has the agent of collection scan path, and passes its findings to visit. beginAttempt precedes each scan.
func (c *Client) inspectPath(
	ctx context.Context, collection *pb.Collection, request *pb.InspectRequest, beginAttempt func(), visit func(*pb.InspectProgress),
) (err error) {
	request.Collection = collection.Name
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

// PlanProtect passes the files and symbolic links that a protect of target would save to visit, and counts them in
// FileCount and TotalBytes: those of target that have no durable copy, and then those to which its links lead. For a
// collection it scans them first, which updates the index. It saves nothing. It fails for options that Protect would refuse,
// and for the items of a project that Protect cannot save.
func (c *Client) PlanProtect(ctx context.Context, target Target, options ProtectOptions, visit func(Entry) error) (result ProtectResult, _ error) {
	if err := target.validateFields(); err != nil {
		return result, err
	}
	info, err := c.getName(ctx, target.Name)
	if err != nil {
		return result, err
	}
	reportFailure := deduplicateFailures(options.ReportFailure)
	failures, linkTargets := &failureSummary{report: reportFailure}, symlink.NeededPaths{}
	run, isForeign := &protectRun{client: c, target: target, options: options}, map[string]bool{}
	run.failures.report = reportFailure
	selectedName, _ := names.SplitProjectPath([]byte(target.Path))
	for _, collection := range info.GetCollections() {
		switch {
		case info.GetProject() != nil && selectedName != "" && collection.GetName() != selectedName:
		case info.GetProject() != nil && collection.GetOwner() != c.GetUser():
			isForeign[collection.GetName()], err = true, run.checkForeignCollection(ctx, collection)
		default:
			err = c.checkPlannedOptions(ctx, collection, target, options)
		}
		if err != nil {
			return result, err
		}
	}
	if info.GetProject() != nil {
		if failures, err = &run.failures, run.checkOtherItems(ctx, false); err != nil {
			return result, err
		}
	} else if len(info.GetCollections()) == 1 {
		beginAttempt := func() { failures, linkTargets = &failureSummary{report: reportFailure}, symlink.NeededPaths{} }
		request := &pb.InspectRequest{Path: []byte(target.Path), FollowsLinks: target.Path != "", IsForProtect: true}
		err := c.inspectPath(ctx, info.Collections[0], request, beginAttempt, func(progress *pb.InspectProgress) {
			for _, path := range progress.LinkTargets {
				linkTargets[string(path)] = true
			}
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
	addUnsavedEntries := func(listed Target, isSelected func(Entry) bool) error {
		for entry, err := range c.List(ctx, listed, ListOptions{Recursive: true, Linearizable: true}) {
			name, _, _ := strings.Cut(entry.Path, "/")
			if err == nil && isSelected(entry) && !isForeign[name] && entry.Type != TypeDirectory && !entry.Durable && !entry.Withdrawn {
				result.FileCount, result.TotalBytes = result.FileCount+1, result.TotalBytes+entry.Size
				err = visit(entry)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	hasLink, root := false, Target{Name: target.Name}
	err = addUnsavedEntries(target, func(entry Entry) bool {
		hasLink = hasLink || entry.Type == TypeSymlink
		return true
	})
	if err == nil && hasLink && info.GetProject() != nil && getCollectionPath(target.Path) != "" {
		root.Path, _ = names.SplitProjectPath([]byte(target.Path))
		linkTargets, err = c.findPinnedTargets(ctx, target, root)
	}
	if err == nil && len(linkTargets) > 0 {
		err = addUnsavedEntries(root, func(entry Entry) bool {
			return !names.IsWithin([]byte(entry.Path), []byte(target.Path)) && linkTargets.HasPath(strings.TrimPrefix(entry.Path, root.Path+"/"))
		})
	}
	if err != nil {
		return result, err
	}
	result.FailedCount = failures.count
	return result, failures.getError(nil)
}
