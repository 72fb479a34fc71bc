package keyholder

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

// erasureBackoff separates the requests for proofs while a holder of a current epoch gives none.
var erasureBackoff = retry.Backoff{MinDelay: 500 * time.Millisecond, MaxDelay: keyclient.ProofInterval}

// isSupersededBy reports whether current is a later epoch of the share's key.
func (h *heldShare) isSupersededBy(current *pb.KeyEpoch) bool {
	return keyepoch.IsSameKey(h.stored.GetEpoch(), current) && h.getEpoch() < current.GetEpoch()
}

// eraseSupersededShares erases the earlier shares of each key for which the evidence permits that, and
// reports whether none remains. collectEvidence asks the holders of sites for new proofs of epoch.
func (s *shareStore) eraseSupersededShares(
	registry *pb.SiteRegistry, collectEvidence func(sites []string, epoch uint64) keyepoch.Evidence,
) (isComplete bool, _ error) {
	isComplete = true
	for _, current := range keyepoch.ListKeys(s.keyState.Load()) {
		if !slices.ContainsFunc(s.listShares(), func(held *heldShare) bool { return held.isSupersededBy(current) }) {
			continue
		}
		if !collectEvidence(keyepoch.ListRemainingHolders(current, registry), current.GetEpoch()).PermitsErasure(current, registry) {
			isComplete = false
			continue
		}
		if err := s.updateShares(func(held *heldShare) *heldShare {
			if held.isSupersededBy(current) {
				return nil
			}
			return held
		}); err != nil {
			return false, err
		}
		s.logger.Info("erased superseded key shares", "key_id", current.GetKeyId(), "current_epoch", current.GetEpoch())
	}
	return isComplete, nil
}

// runErasure tries to erase superseded shares after each value from stateChanged, until ctx ends.
func runErasure(ctx context.Context, runtime *node.Runtime, shares *shareStore, stateChanged <-chan struct{}) {
	client := keyclient.New(runtime.Dialer, runtime.Trust)
	collectEvidence := func(sites []string, epoch uint64) keyepoch.Evidence {
		evidence := keyepoch.Evidence{}
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for _, site := range sites {
			calls.Go(func() {
				proved, _ := client.VerifyShare(ctx, site, epoch) // The cores report a holder that fails.
				mutex.Lock()
				defer mutex.Unlock()
				evidence[site] = proved.Epochs
			})
		}
		calls.Wait()
		return evidence
	}
	for failureCount := 0; ; {
		var retryTimer <-chan time.Time
		sharesChanged := shares.held.Load().replaced
		isComplete, err := shares.eraseSupersededShares(runtime.Trust.GetRegistry(), collectEvidence)
		if err != nil {
			runtime.Logger.Warn("cannot erase superseded key shares", "error", err)
		}
		if isComplete {
			failureCount = 0
		} else {
			retryTimer = time.After(erasureBackoff.GetDelay(failureCount))
			failureCount++
		}
		select {
		case <-ctx.Done():
			return
		case <-stateChanged:
		case <-sharesChanged:
		case <-retryTimer:
		}
	}
}
