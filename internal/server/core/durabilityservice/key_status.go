package durabilityservice

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// addKeyStatus adds the keys to status, and lowers the margins of its stripes to those of their keys.
func (s *service) addKeyStatus(status *pb.FederationStatus, state local.Snapshot) error {
	keys, evidence, err := s.keyMonitor.GetKeys()
	if err != nil {
		return err
	}
	status.KeyEpoch, status.KeyThreshold = keys.GetNewestEpoch(), keys.GetWriteKey().GetThreshold()
	status.KeyHolders = evidence.ListHolders(keys.GetWriteKey())
	for _, key := range keys {
		usage, err := stripestate.GetKeyUsage(state, state.Table, key.KeyId)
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
func (s *service) checkStoredKeys(state local.Snapshot) error {
	keys, evidence, err := s.keyMonitor.GetKeys()
	if err != nil {
		return err
	}
	for _, key := range keys {
		usage, err := stripestate.GetKeyUsage(state, state.Table, key.KeyId)
		if err != nil {
			return err
		}
		spareCount := len(keyepoch.ListRemainingHolders(key, s.trust.GetRegistry())) - int(key.Threshold)
		err = keyservice.CheckMargin(key, evidence, max(0, min(spareCount, keyepoch.ToleratedLossCount)))
		if err != nil && usage.StripeCount > 0 {
			return err
		}
	}
	return nil
}
