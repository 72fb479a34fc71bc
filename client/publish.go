package client

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/absolutepath"
	"github.com/fedstore/fedstore/internal/base/directoryid"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// PublishOptions configure Publish.
type PublishOptions struct {
	// Excludes are glob patterns, or paths on this machine. They are added to those of earlier calls.
	Excludes []string
	// RemovedExcludes are patterns of earlier calls that no longer apply.
	RemovedExcludes []string
	// Region is the legal region of durable copies. The default is the site's.
	Region string
	// DryRun counts the changes without making them.
	DryRun bool
	// ConfirmDeletions applies deletions that are otherwise withheld because a file system may be
	// unmounted.
	ConfirmDeletions bool
	// Rehash reads every file, and so finds a write that changed no attribute. It recalls files from tape.
	Rehash bool
	// Move binds the user's existing collection to the profile's agent and to directory. Its entries, copies, projects,
	// exclusions and regions stay. An entry that directory lacks is a failure, unless ConfirmDeletions is set.
	Move bool
	// ReportProgress, if set, is called with the totals so far.
	ReportProgress func(PublishResult)
	// ReportFailure, if set, is called for each entry that could not be indexed.
	ReportFailure func(FileFailure)
	// ReportWarning, if set, is called for each skipped entry that is not a failure, such as a file
	// that is still being written.
	ReportWarning func(FileFailure)
}

// PublishResult counts files and symbolic links.
type PublishResult struct {
	// FileCount and TotalBytes cover the whole collection.
	FileCount, TotalBytes                   uint64
	ChangedCount, SkippedCount, FailedCount uint64
	HashedBytes                             uint64
	// OmissionCounts counts, by reason, the entries that are not indexed completely, such as those with an
	// "acl" and each "external_link". docs/reference/agent.md lists the reasons, and ReportWarning names the entries.
	OmissionCounts map[string]uint64
	// Created is set if the collection is new.
	Created bool
}

// Publish indexes directory in place through the profile's agent, and returns once the index is
// committed. A relative directory is resolved on this machine. Publishing again sends only the
// differences. Failures of single entries are handled as by Fetch.
func (c *Client) Publish(ctx context.Context, directory, collection string, options PublishOptions) (PublishResult, error) {
	if err := errors.Join(names.ValidateName(collection), validateText("exclude pattern", options.Excludes...), validateText("region", options.Region)); err != nil {
		return PublishResult{}, err
	}
	if directory == "" {
		return PublishResult{}, errcode.New(errcode.Invalid, "the directory to publish is empty")
	}
	if c.profile.AgentName == "" {
		return PublishResult{}, errcode.New(errcode.Other, "the profile of %s has no agent; create one with 'fedstore agent enroll'", c.GetUser())
	}
	root, err := absolutepath.ResolvePath(directory)
	if err != nil {
		return PublishResult{}, err
	}
	agentKey, err := c.profile.GetAgentKey()
	if err != nil {
		return PublishResult{}, err
	}
	request := &pb.PublishRequest{
		Name: collection, Root: []byte(root), Region: options.Region, Rehash: options.Rehash, Move: options.Move,
		DryRun: options.DryRun, ConfirmDeletions: options.ConfirmDeletions, ExpectedPublicKey: agentKey,
	}
	if len(agentKey) > 0 {
		request.CallerRoot = directoryid.GetIdentity(root)
	}
	if err := c.setExclusions(ctx, request, options); err != nil {
		return PublishResult{}, err
	}
	needsRepublish := request.Rehash || request.Move
	var result PublishResult
	var earlierChangedCount uint64
	var failures *failureSummary
	reportFailure := deduplicateFailures(options.ReportFailure)
	err = agentCall[pb.PublishProgress]{
		site: c.profile.Principal.Site, name: c.profile.AgentName, target: collection,
		open: func(ctx context.Context, agent pb.AgentClient) (pb.Agent_PublishClient, error) {
			// Each attempt scans everything, so its failures replace the earlier ones.
			failures = &failureSummary{report: reportFailure}
			if !options.DryRun {
				earlierChangedCount = result.ChangedCount
			}
			if needsRepublish {
				return agent.Republish(ctx, request)
			}
			return agent.Publish(ctx, request)
		},
		visit: func(progress *pb.PublishProgress) (uint64, error) {
			for _, failure := range progress.GetFailures() {
				failures.addFailure(failure.GetPath(), errcode.FromFailure(failure.GetFailure()))
			}
			for _, warning := range progress.GetWarnings() {
				if options.ReportWarning != nil {
					options.ReportWarning(FileFailure{Path: string(warning.GetPath()), Err: errcode.FromFailure(warning.GetFailure())})
				}
			}
			result = PublishResult{
				FileCount: progress.GetFileCount(), TotalBytes: progress.GetTotalBytes(), ChangedCount: earlierChangedCount + progress.GetChangedCount(),
				SkippedCount: progress.GetSkippedCount(), FailedCount: failures.count, HashedBytes: progress.GetHashedBytes(),
				Created: result.Created || progress.GetCreated(), OmissionCounts: progress.GetOmissionCounts(),
			}
			if options.ReportProgress != nil {
				options.ReportProgress(result)
			}
			work := progress.GetWorkCount() + progress.GetHashedBytes() + progress.GetFileCount() + progress.GetChangedCount()
			return work, c.positions.recordPositions(progress.GetPositions())
		},
		// The counts do not tell which changes were committed.
		getDurableWork: func() uint64 { return 0 },
	}.runCall(ctx, c)
	if needsRepublish && errcode.IsUnimplemented(err) {
		err = errcode.New(errcode.Unavailable, "the release of agent %s has neither --rehash nor --move; upgrade it",
			c.profile.AgentName)
	}
	if err != nil {
		return result, err
	}
	return result, failures.getError(nil)
}
