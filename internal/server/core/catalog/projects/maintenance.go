package projects

import (
	"context"
	"time"

	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func expireGrants(ctx context.Context, core *view.Core) error {
	if !core.Replica.IsLeader(raftgroup.Access) {
		return nil
	}
	expired, err := sharing.HasExpiredGrant(core.Replica.GetReader(raftgroup.Access), core.Replica.GetUnixNanos())
	if !expired {
		return err
	}
	_, _, err = core.ProposeSharing(ctx, nil, &pb.SharingCommand{Command: &pb.SharingCommand_ExpireGrants{ExpireGrants: &pb.Empty{}}})
	return err
}

const expiryInterval = time.Second

// RunMaintenance expires grants, prunes project items and maintains holds until ctx ends.
func RunMaintenance(ctx context.Context, core *view.Core) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		core.RepeatPass(ctx, expiryInterval, "expire grants", func(ctx context.Context) error { return expireGrants(ctx, core) })
	})
	loops.Go(func() {
		core.RepeatPass(ctx, pruneInterval, "prune project items", func(ctx context.Context) error {
			return pruneShards(ctx, core, time.Unix(0, core.Replica.GetUnixNanos()).Add(-pruneDelay))
		})
	})
	core.RepeatPass(ctx, holdInterval, "maintain holds", func(ctx context.Context) error {
		return maintainHolds(ctx, core, time.Unix(0, core.Replica.GetUnixNanos()).Add(-attemptTimeout))
	})
}
