package durabilityservice

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// getWriteKey returns the key for new stripes, or errcode.Unavailable while that is being generated.
func (s *service) getWriteKey() (*pb.KeyEpoch, error) {
	access := s.replica.GetReader(raftgroup.Access)
	keys, err := keyepoch.GetKeys(access)
	if err != nil {
		return nil, err
	}
	if len(keys) == 0 {
		return nil, errcode.New(errcode.Unavailable, "the federation key has not been generated yet")
	}
	directory, err := membership.GetDirectory(access)
	if err != nil {
		return nil, err
	}
	if reason := keyepoch.GetNewKeyReason(keys, directory); reason != "" {
		return nil, errcode.New(errcode.Unavailable,
			"new copies wait for a new federation key, which needs the gateways of %d sites: %s",
			keys.GetWriteKey().GetThreshold()+keyepoch.ToleratedLossCount, reason)
	}
	return keys.GetWriteKey(), nil
}

// getKey returns the current epoch of a key that a stripe names.
func (s *service) getKey(ctx context.Context, keyID uint64) (*pb.KeyEpoch, error) {
	return retryIfStale(ctx, s, func() (*pb.KeyEpoch, error) {
		keys, err := keyepoch.GetKeys(s.replica.GetReader(raftgroup.Access))
		if err == nil && keys.Find(keyID) == nil {
			err = errcode.New(errcode.NotFound, "federation key %d does not exist", keyID)
		}
		return keys.Find(keyID), err
	}, raftgroup.Access)
}

// verifyPackCapsule returns errcode.Invalid unless the holders would accept capsule for stripe. Its
// seed yields the key of every record.
func (s *service) verifyPackCapsule(ctx context.Context, stripe *pb.Stripe, capsule []byte) error {
	key, err := s.getKey(ctx, stripe.KeyId)
	if err != nil {
		return err
	}
	sharing, err := threshold.ParseSharing(key)
	if err != nil {
		return err
	}
	labelled := threshold.LabelledCapsule{Capsule: capsule, Label: pack.AppendPackLabel(nil, stripe.Id)}
	if sharing.VerifyCapsules([]threshold.LabelledCapsule{labelled})[0] == nil {
		return errcode.New(errcode.Invalid,
			"pack_capsule is damaged, or was not made for stripe %d under federation key %d",
			stripe.Id, stripe.KeyId)
	}
	return nil
}

// checkKeyMargin requires that onlineSites, less any two, have proved a threshold of shares of a key.
func (s *service) checkKeyMargin(keyID uint64, onlineSites []string) error {
	keys, evidence, err := s.keyMonitor.GetKeys()
	if err != nil {
		return err
	}
	maps.DeleteFunc(evidence, func(site string, _ []*pb.KeyEpoch) bool { return !slices.Contains(onlineSites, site) })
	return keyservice.CheckMargin(keys.Find(keyID), evidence, keyepoch.ToleratedLossCount)
}

// checkWriteKey returns the reason why the keys or the metadata do not permit a new stripe.
func (s *service) checkWriteKey() error {
	key, err := s.getWriteKey()
	if err != nil {
		return err
	}
	return s.checkLossTolerance(key.GetKeyId(), s.isPresumedLive)
}

// addKeyStatus adds the keys to status, and lowers the margins of its stripes to those of their keys.
func (s *service) addKeyStatus(status *pb.FederationStatus, state snapshot) error {
	keys, evidence, err := s.keyMonitor.GetKeys()
	if err != nil {
		return err
	}
	status.Stripes = proto.CloneOf(status.Stripes) // The counts may be cached.
	status.KeyEpoch, status.KeyThreshold = keys.GetNewestEpoch(), keys.GetWriteKey().GetThreshold()
	status.KeyHolders = evidence.ListHolders(keys.GetWriteKey())
	for _, key := range keys {
		usage, err := durability.GetKeyUsage(state, state.table, key.KeyId)
		if err != nil {
			return err
		}
		epoch := evidence.SelectEpoch(key)
		status.Keys = append(status.Keys, &pb.KeyStatus{
			KeyId: key.KeyId, Epoch: epoch.Epoch, Threshold: epoch.Threshold,
			LowestThreshold: keyepoch.GetLowestThreshold(key), Holders: evidence.ListHolders(epoch),
			StripeCount: usage.StripeCount, StoredBytes: usage.StoredBytes,
		})
		unproved := keyepoch.RemoveSites(status.KeyHolders, evidence.ListHolders(key))
		status.KeyHolders = keyepoch.RemoveSites(status.KeyHolders, unproved)
		// A core that is cut off cannot tell which holders the readers reach.
		if status.Current {
			limitMargin(status.Stripes, usage.StripeCount, evidence.GetMargin(epoch))
		}
	}
	return nil
}

// limitMargin gives stripeCount stripes at most maxMargin, or makes them unreadable if that is negative.
// The counts do not say which stripes a key has, so it takes those with the highest margins.
func limitMargin(counts *pb.StripeCounts, stripeCount uint64, maxMargin int) {
	for margin := len(counts.ByMargin) - 1; margin > max(maxMargin, -1); margin-- {
		movedCount := min(stripeCount, counts.ByMargin[margin])
		counts.ByMargin[margin] -= movedCount
		stripeCount -= movedCount
		if maxMargin < 0 {
			counts.Unreadable += movedCount
		} else {
			counts.ByMargin[maxMargin] += movedCount
		}
	}
	counts.Degraded = min(counts.Degraded, counts.Total-counts.Unreadable)
}

// checkStoredKeys returns errcode.Unavailable if a key that has stripes would not survive two more site
// losses or, where too few of its holders remain for that, if one of them proves no share.
func (s *service) checkStoredKeys(state snapshot) error {
	keys, evidence, err := s.keyMonitor.GetKeys()
	if err != nil {
		return err
	}
	for _, key := range keys {
		usage, err := durability.GetKeyUsage(state, state.table, key.KeyId)
		if err != nil {
			return err
		}
		spareCount := len(keyepoch.ListRemainingHolders(key, s.trust.GetDirectory())) - int(key.Threshold)
		err = keyservice.CheckMargin(key, evidence, max(0, min(spareCount, keyepoch.ToleratedLossCount)))
		if err != nil && usage.StripeCount > 0 {
			return err
		}
	}
	return nil
}
