package view

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// RequireConfirmedFiles applies sharing.RequireConfirmedFiles to name, before user grants or transfers it.
func (c *Core) RequireConfirmedFiles(ctx context.Context, user, name string) error {
	checkReplica := func() error {
		reader := c.Replica.GetReader(raftgroup.Access)
		access, err := sharing.GetAccess(reader, user, name)
		if errcode.IsRefusal(err) {
			return nil // The state machine refuses the command, or repeats its earlier result.
		} else if err != nil {
			return err
		}
		return sharing.RequireConfirmedFiles(reader, access.Project)
	}
	// No release sets the mark any more, so a replica with state can only refuse too much.
	if c.Replica.GetAppliedIndex(raftgroup.Access) != 0 && checkReplica() == nil {
		return nil
	}
	if err := c.Replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
		return err
	}
	return checkReplica()
}
