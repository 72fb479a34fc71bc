package fragment

import (
	"context"
	"log/slog"
	"maps"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// Acknowledger completes the groups of uploads and repairs.
type Acknowledger struct {
	disks         *disk.Set
	views         *ViewSource
	credentials   *identity.Credentials
	logger        *slog.Logger
	claimRequests chan<- struct{}
}

// NewAcknowledger returns an acknowledger that signs with the credentials of runtime.
func NewAcknowledger(runtime *node.Runtime, disks *disk.Set, views *ViewSource) *Acknowledger {
	return &Acknowledger{disks, views, runtime.Credentials, runtime.Logger, runtime.ClaimRequests}
}

// AcknowledgeGroup makes a group durable and signs its acknowledgement.
func (a *Acknowledger) AcknowledgeGroup(ctx context.Context, view *View, group *GroupWriter) (*pb.GroupAcknowledgement, error) {
	acknowledgement, err := group.finishGroup()
	if err == nil {
		disk.NotifyChannel(a.claimRequests) // A reversion of the machine would now lose the group.
		a.saveRepairManifest(ctx, view)
		acknowledgement.Signature = a.credentials.Sign(erasure.EncodeAcknowledgement(acknowledgement))
	}
	return acknowledgement, err
}

// saveRepairManifest puts the manifest beside the fragments of view.pending, since the copies of the former group are
// deleted with it. A failure does not fail the repair: the stripe needs the group more.
func (a *Acknowledger) saveRepairManifest(ctx context.Context, view *View) {
	if view.Pending == nil || !view.Stripe.IsCompacted && !view.Stripe.SupersedesStripes {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, CoreTimeout)
	defer cancel()
	manifest, err := a.views.Repair.GetRepairManifest(ctx, &pb.GetRepairManifestRequest{StripeId: view.StripeID, LogIndex: view.Pending.LogIndex})
	if err == nil {
		targets := a.disks.ListWritable()
		maps.DeleteFunc(targets, func(diskID uint64, _ *disk.Disk) bool { return !HasDisk(view.Pending.Group, diskID) })
		err = a.disks.SaveManifestCopy(ctx, manifest, targets)
	}
	if err != nil {
		a.logger.Warn("a repaired group has no copy of its manifest", "stripe_id", view.StripeID, "error", err)
	}
}
