package client

import (
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// checkRegionSupport fails if the federation has region rules, and agent would accept a region without setting one.
// Such an agent also lacks Compact, which any other refuses for an absent collection.
func (c *Client) checkRegionSupport(ctx context.Context, agent pb.AgentClient) error {
	stream, err := agent.Compact(ctx, &pb.CompactRequest{})
	if err == nil {
		_, err = stream.Recv()
	}
	if !errcode.IsUnimplemented(err) {
		return ignoreNotFound(err)
	}
	if activeVersion, err := c.getFederationVersion(ctx); err != nil || activeVersion < version.V2 {
		return err
	}
	return errOldAgentRegion
}

func ignoreNotFound(err error) error {
	if errcode.Get(err) == errcode.NotFound {
		return nil
	}
	return err
}

var errOldAgentRegion = errcode.New(errcode.Unavailable, "the agent's release cannot enforce a new region; upgrade it")

// checkRegionChange is checkRegionSupport for a request that changes the region of an existing collection.
func (c *Client) checkRegionChange(ctx context.Context, agent pb.AgentClient, request *pb.PublishRequest) error {
	if request.Region == "" || request.DryRun {
		return nil
	}
	refusal := c.checkRegionSupport(ctx, agent)
	if !errors.Is(refusal, errOldAgentRegion) {
		return refusal
	}
	info, err := c.catalog.GetName(ctx, &pb.GetNameRequest{Name: request.Name, Consistency: &pb.Consistency{Linearizable: true}})
	if slices.ContainsFunc(info.GetCollections(), func(known *pb.Collection) bool { return known.Region != request.Region }) {
		return refusal
	}
	return ignoreNotFound(err)
}
