package federation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

// Only a site's first gateway is asked for its key shares, so another first gateway takes them away until a resharing.

const (
	// shareProofTimeout bounds one holder's proof.
	shareProofTimeout = 3 * time.Second
	// resharingTimeout is how long one call waits for a resharing. The caller repeats it until its own timeout.
	resharingTimeout = 5 * time.Second
)

// collectEvidence has the first gateways of sites prove their shares of key.
func (s *service) collectEvidence(ctx context.Context, key *pb.KeyEpoch, sites []string) keyepoch.Evidence {
	ctx, cancel := context.WithTimeout(ctx, shareProofTimeout)
	defer cancel()
	client, evidence := keyclient.New(s.runtime.Dialer, s.runtime.Trust), keyepoch.Evidence{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, site := range sites {
		calls.Go(func() {
			proved, _ := client.VerifyShare(ctx, site, key.Epoch) // A holder that fails has proved nothing.
			mutex.Lock()
			defer mutex.Unlock()
			evidence[site] = proved.Epochs
		})
	}
	calls.Wait()
	return evidence
}

// listHeldKeys returns the keys of which site has a share. It returns none while nothing is reshared.
func (s *service) listHeldKeys(registry *pb.SiteRegistry, site string) (keyepoch.Keys, error) {
	keys, err := keyepoch.GetKeys(s.replica.GetReader(raftgroup.Access))
	return slices.DeleteFunc(keys, func(key *pb.KeyEpoch) bool {
		return registry.FederationVersion < version.Minimum || !slices.Contains(keyepoch.ListRemainingHolders(key, registry), site)
	}), err
}

// checkFirstGatewayChange refuses to give up a working share that a key needs to survive two site losses, while a holder
// that every resharing waits for is silent.
func (s *service) checkFirstGatewayChange(ctx context.Context, registry *pb.SiteRegistry, site string) error {
	s.runtime.Trust.Update(registry)
	keys, err := s.listHeldKeys(registry, site)
	for _, key := range keys {
		holders := keyepoch.ListRemainingHolders(key, registry)
		evidence := s.collectEvidence(ctx, key, holders)
		silentSites := keyepoch.RemoveSites(holders, evidence.ListHolders(key))
		if len(silentSites) > 0 && !slices.Contains(silentSites, site) && evidence.GetMargin(key) <= keyepoch.ToleratedLossCount {
			return errcode.New(errcode.Unavailable, "the first gateway of %s was not changed: federation key %d needs its share "+
				"while %q prove none; wait until those sites return or are lost", site, key.KeyId, silentSites)
		}
	}
	return err
}

// waitForShares returns once the first gateway of site in registry has proved a share of each key that the site holds.
func (s *service) waitForShares(ctx context.Context, registry *pb.SiteRegistry, site string) error {
	s.runtime.Trust.Update(registry)
	for deadline := time.Now().Add(resharingTimeout); ; {
		keys, err := s.listHeldKeys(registry, site)
		index := slices.IndexFunc(keys, func(key *pb.KeyEpoch) bool {
			return len(s.collectEvidence(ctx, key, []string{site}).ListHolders(key)) == 0
		})
		if index < 0 || err != nil {
			return err
		}
		if time.Now().After(deadline) || timing.Sleep(ctx, detectorInterval/2) != nil {
			return errcode.New(errcode.Unavailable, "the addresses are recorded, but the first gateway of %s has no share of federation "+
				"key %d yet; keep the former gateway's disks, and repeat this command until it succeeds", site, keys[index].KeyId)
		}
	}
}
