package projects

import (
	"context"
	"errors"
	"time"

	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// expireGrants logs every expiry that is due, in as many commands as that takes.
func expireGrants(ctx context.Context, core *view.Core) error {
	for nowNanos := core.Replica.GetUnixNanos(); core.Replica.IsLeader(raftgroup.Access); nowNanos = min(nowNanos, core.Replica.GetUnixNanos()) {
		if expired, err := sharing.HasExpiredGrant(core.Replica.GetReader(raftgroup.Access), nowNanos); !expired {
			return err
		}
		_, position, err := core.ProposeSharing(ctx, nil, &pb.SharingCommand{Command: &pb.SharingCommand_ExpireGrants{ExpireGrants: &pb.Empty{}}})
		if err != nil {
			return err
		}
		if err := core.Replica.WaitApplied(ctx, raftgroup.Access, position.Index); err != nil {
			return err
		}
	}
	return nil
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
		checkpoints := pruneCheckpoints{}
		core.RepeatPass(ctx, pruneInterval, "prune project items", func(ctx context.Context) error {
			err := pruneShards(ctx, core, time.Unix(0, core.Replica.GetUnixNanos()).Add(-pruneDelay))
			return errors.Join(err, checkpoints.pruneChangingProjects(ctx, core, time.Now()))
		})
	})
	core.RepeatPass(ctx, holdInterval, "maintain holds", func(ctx context.Context) error {
		return maintainHolds(ctx, core, time.Unix(0, core.Replica.GetUnixNanos()).Add(-attemptTimeout))
	})
}
