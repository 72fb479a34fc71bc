package coreclient

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// RefreshDirectory updates the connection's Trust from a core.
func (c *Connection) RefreshDirectory(ctx context.Context) error {
	directory, err := pb.NewMembershipClient(c).GetDirectory(ctx, &pb.GetDirectoryRequest{})
	if err == nil {
		c.trust.Update(directory)
	}
	return err
}

// WatchDirectory keeps the connection's Trust current until ctx ends.
func (c *Connection) WatchDirectory(ctx context.Context) {
	client := pb.NewMembershipClient(c)
	// An upgraded agent gets another federation version with the same version of the directory.
	for c.RefreshDirectory(ctx) != nil && ctx.Err() == nil {
		_ = timing.Sleep(ctx, roundBackoff.MaxDelay)
	}
	for ctx.Err() == nil {
		version := c.trust.GetDirectory().GetVersion()
		directory, err := client.GetDirectory(ctx, &pb.GetDirectoryRequest{AfterVersion: version}, LongPoll)
		if err == nil && directory.GetVersion() > version {
			c.trust.Update(directory)
		}
		if c.trust.GetDirectory().GetVersion() == version {
			_ = timing.Sleep(ctx, roundBackoff.MaxDelay)
		}
	}
}
