package client

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// CheckProjectJob is for this module's agent, which calls it with its own connections and its owner as the principal. It fails as
// Protect would for the items that a job with options does not save: withheld ones, and the files of other owners.
func CheckProjectJob(ctx context.Context, owner *profile.Profile, options *pb.JobOptions) error {
	c := &Client{
		profile: owner, options: Options{Timeout: DefaultTimeout}, catalog: pb.NewCatalogClient(owner.Core), positions: newPositionStore(""),
	}
	job := toJob(&pb.JobStatus{Job: &pb.Job{Options: options}})
	run := &protectRun{client: c, target: job.Target, options: ProtectOptions{Region: job.Region, RetainUntil: job.RetainUntil}}
	return run.failures.getError(run.checkOtherItems(ctx, options.ProjectItemVersion != nil))
}

// checkPlannedOptions fails if the agent of collection would refuse a protect of target with options. An agent of an earlier
// release refuses nothing.
func (c *Client) checkPlannedOptions(ctx context.Context, collection *pb.Collection, target Target, options ProtectOptions) error {
	if options.Region == "" && options.RetainUntil.IsZero() {
		return nil
	}
	request := &pb.WakeJobsRequest{
		CollectionId:   collection.GetId(),
		PlannedProtect: &pb.JobOptions{Name: target.Name, Path: []byte(target.Path), Region: options.Region, RetainUntilNs: toNanos(options.RetainUntil)},
	}
	return c.wakeAgent(ctx, collection, request)
}
