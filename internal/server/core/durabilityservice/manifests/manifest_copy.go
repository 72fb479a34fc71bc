package manifests

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// manifestCopyTimeout bounds the delay of a switch by one target. Its stores have just acknowledged their uploads.
const manifestCopyTimeout = 5 * time.Second

// completeCopyTimeout bounds a copy with many ranges before the deletion of its sources.
const completeCopyTimeout = time.Minute

// maxConcurrentManifestCount keeps the manifests in flight, of up to 1 MiB each, within manifestCopyTimeout.
const maxConcurrentManifestCount = 8

// CopyTargetManifests sends the manifests of the targets of request to their stores, and reports whether enough
// sites have each. It leaves the refusal of an invalid request to the switch.
func (s *Service) CopyTargetManifests(ctx context.Context, request *pb.SwitchStripesRequest) (bool, error) {
	publisher, err := s.callers.RequireUnconfirmedPublisher(ctx)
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
		areCopied = s.sendManifestCopy(ctx, manifest, manifestCopyTimeout) >= contentstate.RequiredBackupCount && areCopied
	}
	return areCopied, nil
}

// CopyManifests sends the manifests of those stripes that still exist to their stores, for at most manifestCopyTimeout.
func (s *Service) CopyManifests(ctx context.Context, stripeIDs []uint64) error {
	return s.copyManifests(ctx, stripeIDs, manifestCopyTimeout)
}

func (s *Service) copyManifests(ctx context.Context, stripeIDs []uint64, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentManifestCount)
	for _, stripeID := range stripeIDs {
		if ctx.Err() != nil {
			break
		}
		tasks.Go(func() error {
			manifest, err := s.getManifestCopy(stripeID)
			if manifest != nil && err == nil {
				s.sendManifestCopy(ctx, manifest, timeout)
			}
			return err
		})
	}
	return tasks.Wait()
}

// CopySuccessorManifests precedes the deletion of the stripes that were replaced by switchIndex, and repeats the copies
// that may have failed. A store that refuses them again does not block an erasure.
func (s *Service) CopySuccessorManifests(ctx context.Context, switchIndex uint64) error {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return err
	}
	isSuccessor := map[uint64]bool{}
	err = contentstate.ScanReplacedStripes(state, func(replacedIndex uint64, replaced *pb.ReplacedStripe) error {
		if replacedIndex > switchIndex {
			return kv.ErrStopScan
		}
		retention := contentstate.CheckReplacedDeletion(state, state.Table, replacedIndex, replaced, s.replica.GetUnixNanos())
		if contentstate.IsRetention(retention) {
			return nil
		}
		stripeIDs, err := contentstate.ListUncopiedSuccessors(state, replaced)
		for _, stripeID := range stripeIDs {
			isSuccessor[stripeID] = true
		}
		return errors.Join(retention, err)
	})
	state.Close()
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(isSuccessor)), maxConcurrentManifestCount) {
		if err == nil {
			err = errors.Join(s.copyManifests(ctx, batch, completeCopyTimeout), ctx.Err())
		}
	}
	return err
}

// GetRepairManifest implements pb.RepairServer.
func (s *Service) GetRepairManifest(ctx context.Context, request *pb.GetRepairManifestRequest) (*pb.ManifestCopy, error) {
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

// getManifestCopy returns nil if the stripe does not exist.
func (s *Service) getManifestCopy(stripeID uint64) (*pb.ManifestCopy, error) {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	return contentstate.GetManifestCopy(state, state.Table, stripeID)
}

// sendManifestCopy returns the number of sites that have saved all of manifest. One with many ranges follows its trimmed
// form, which a slow link still carries, and gets completeTimeout.
func (s *Service) sendManifestCopy(ctx context.Context, manifest *pb.ManifestCopy, completeTimeout time.Duration) (siteCount int32) {
	trimmed := contentstate.TrimManifestCopy(manifest)
	if trimmed == nil {
		return s.sendToStores(ctx, manifest, manifestCopyTimeout)
	}
	s.sendToStores(ctx, trimmed, manifestCopyTimeout)
	return s.sendToStores(ctx, manifest, completeTimeout)
}

func (s *Service) sendToStores(ctx context.Context, manifest *pb.ManifestCopy, timeout time.Duration) (siteCount int32) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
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
