package durabilityservice

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// manifestCopyTimeout bounds the delay of a switch by one target. Its stores have just acknowledged their uploads.
const manifestCopyTimeout = 5 * time.Second

// copyTargetManifests sends the manifests of the targets of request to their stores, and reports whether enough
// sites have each. It leaves the refusal of an invalid request to the switch.
func (s *service) copyTargetManifests(ctx context.Context, request *pb.SwitchStripesRequest) (bool, error) {
	publisher, err := s.requireUnconfirmedPublisher(ctx)
	if err == nil {
		err = s.replica.WaitLinearizable(ctx, raftgroup.Durability)
	}
	if err != nil {
		return false, err
	}
	areCopied := true
	for _, stripeID := range request.Command.GetTargetStripeIds() {
		manifest, err := s.getManifestCopy(stripeID)
		if stripe := manifest.GetStripe(); !stripe.GetIsCompacted() || stripe.PublisherId != publisher.Id ||
			stripe.SessionId != request.SessionId {
			return false, err
		}
		areCopied = s.sendManifestCopy(ctx, manifest) >= durability.RequiredBackupCount && areCopied
	}
	return areCopied, nil
}

// copySupersedingManifest follows the commit of a stripe that has saved content again, also if its writer has left.
func (s *service) copySupersedingManifest(ctx context.Context, stripeID uint64) error {
	manifest, err := s.getManifestCopy(stripeID)
	if manifest != nil && err == nil {
		s.sendManifestCopy(context.WithoutCancel(ctx), manifest)
	}
	return err
}

// GetRepairManifest implements pb.RepairServer.
func (s *service) GetRepairManifest(ctx context.Context, request *pb.GetRepairManifestRequest) (*pb.ManifestCopy, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err == nil {
		err = s.replica.WaitApplied(ctx, raftgroup.Durability, request.LogIndex)
	}
	if err != nil {
		return nil, err
	}
	manifest, err := s.getManifestCopy(request.StripeId)
	if err == nil && !slices.ContainsFunc(manifest.GetStripe().GetPendingGroups(), func(pending *pb.GroupPlacement) bool {
		return pending.Group.Site == caller.Site && pending.Group.Store == caller.Name
	}) {
		return nil, errcode.New(errcode.Denied, "store %s has no pending group of stripe %d", caller.GetAddress(), request.StripeId)
	}
	return manifest, err
}

func (s *service) getManifestCopy(stripeID uint64) (*pb.ManifestCopy, error) {
	state, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	return durability.GetManifestCopy(state, state.table, stripeID)
}

func (s *service) sendManifestCopy(ctx context.Context, manifest *pb.ManifestCopy) (siteCount int32) {
	ctx, cancel := context.WithTimeout(ctx, manifestCopyTimeout)
	defer cancel()
	var savedCount atomic.Int32
	var calls sync.WaitGroup
	for _, group := range manifest.Stripe.Groups {
		calls.Go(func() {
			connection, err := s.dialer.GetConnection(transport.GetStoreTarget(group), "")
			if err == nil {
				_, err = pb.NewStripeWitnessClient(connection).SaveManifestCopy(ctx, manifest)
			}
			if err == nil {
				savedCount.Add(1)
			} else {
				s.logger.Info("a store has no copy of a manifest", "stripe_id", manifest.Stripe.Id, "site", group.Site, "error", err)
			}
		})
	}
	calls.Wait()
	return savedCount.Load()
}
