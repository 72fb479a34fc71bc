package health

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// GetWriteKey returns the key for new stripes, or errcode.Unavailable while that is being generated.
func (m *Monitor) GetWriteKey() (*pb.KeyEpoch, error) {
	access := m.replica.GetReader(raftgroup.Access)
	keys, err := keyepoch.GetKeys(access)
	if err != nil {
		return nil, err
	}
	if len(keys) == 0 {
		return nil, errcode.New(errcode.Unavailable, "the federation key has not been generated yet")
	}
	registry, err := membership.GetRegistry(access)
	if err != nil {
		return nil, err
	}
	if reason := keyepoch.GetNewKeyReason(keys, registry); reason != "" {
		return nil, errcode.New(errcode.Unavailable,
			"new copies wait for a new federation key, which needs the gateways of %d sites: %s",
			keys.GetWriteKey().GetThreshold()+keyepoch.ToleratedLossCount, reason)
	}
	return keys.GetWriteKey(), nil
}

// GetKey returns the current epoch of a key that a stripe names.
func (m *Monitor) GetKey(ctx context.Context, keyID uint64) (*pb.KeyEpoch, error) {
	return local.RetryIfStale(ctx, m.replica, func() (*pb.KeyEpoch, error) {
		keys, err := keyepoch.GetKeys(m.replica.GetReader(raftgroup.Access))
		if err == nil && keys.Find(keyID) == nil {
			err = errcode.New(errcode.NotFound, "federation key %d does not exist", keyID)
		}
		return keys.Find(keyID), err
	}, raftgroup.Access)
}

// checkKeyMargin requires that onlineSites, less any two, have proved a threshold of shares of a key.
func (m *Monitor) checkKeyMargin(keyID uint64, onlineSites []string) error {
	keys, evidence, err := m.keyMonitor.GetKeys()
	if err != nil {
		return err
	}
	maps.DeleteFunc(evidence, func(site string, _ []*pb.KeyEpoch) bool { return !slices.Contains(onlineSites, site) })
	return keyservice.CheckMargin(keys.Find(keyID), evidence, keyepoch.ToleratedLossCount)
}

// CheckWriteKey returns the reason why the keys or the metadata do not permit a new stripe.
func (m *Monitor) CheckWriteKey() error {
	key, err := m.GetWriteKey()
	if err != nil {
		return err
	}
	return m.CheckLossTolerance(key.GetKeyId(), m.IsPresumedLive)
}
