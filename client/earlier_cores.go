package client

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// requireVersion4 precedes a request with a field that a core of federation version 3 would ignore, and so report a false success.
func (c *Client) requireVersion4(ctx context.Context, features string) error {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	return c.profile.Core.RequireVersion(ctx, version.V4, features)
}

// checkEarlierCores fails for the options of an addition or update that need requireVersion4.
func (c *Client) checkEarlierCores(ctx context.Context, request *pb.ProjectRequest) error {
	switch {
	case request.Mirroring.GetConfirmsWithheld():
		return c.requireVersion4(ctx, "confirmations of withheld items")
	case request.Mirroring.GetRequiresAllCollections():
		return c.checkCompleteUpdate(ctx, request.Project)
	}
	return nil
}

// checkCompleteUpdate fails if a core could skip another owner's collection in an update of project without reporting that.
func (c *Client) checkCompleteUpdate(ctx context.Context, project string) error {
	versionErr := c.requireVersion4(ctx, "updates of a project with another owner's collection, without --owned-only,")
	if versionErr == nil {
		return nil
	}
	info, err := c.getName(ctx, project)
	if slices.ContainsFunc(info.GetCollections(), func(collection *pb.Collection) bool { return collection.Owner != c.profile.Principal.GetAddress() }) {
		return versionErr
	}
	return err
}
