package durabilityservice

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// chargeTrailers proposes one batch of the migration of version.V4, unless that has ended.
func (c *controller) chargeTrailers(ctx context.Context, header *pb.DurabilityHeader) error {
	if header.AreTrailersCharged || c.replica.GetVersion(raftgroup.Durability) < version.V4 {
		return nil
	}
	return c.replica.ProposeAndApply(ctx, stripestate.NewChargeTrailersCommand())
}
