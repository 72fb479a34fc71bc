package keyservice

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// probeRetryDelay follows a failed call. The dialer limits the connection attempts.
	probeRetryDelay = 200 * time.Millisecond
	// proofLifetime ends a proof before its successor's timeout only if this process was paused.
	proofLifetime     = 2 * keyclient.ProofInterval
	probePollInterval = 20 * time.Millisecond
)

var errSiteLost = errors.New("the site is lost")

// holderState is the outcome of the last call to one site's holder.
type holderState struct {
	proved keyclient.ProvedShares
	err    error
	// lastAnswer is the time of the last valid answer or, before it, of the first call.
	lastAnswer time.Time
}

// Monitor keeps a call for proofs open to the holder of every site that is not lost. A holder stops
// counting as soon as its call fails. It is safe for concurrent use.
type Monitor struct {
	client  *keyclient.Client
	trust   *identity.Trust
	replica *consensus.Node

	mutex sync.Mutex
	// holders lacks a site until its first call has ended.
	holders map[string]holderState
}

// NewMonitor returns a monitor that has no evidence until the service of New runs.
func NewMonitor(runtime *node.Runtime, replica *consensus.Node) *Monitor {
	return &Monitor{
		client: keyclient.New(runtime.Dialer, runtime.Trust), trust: runtime.Trust, replica: replica,
		holders: map[string]holderState{},
	}
}

func (m *Monitor) runLoop(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for isProbed := map[string]bool{}; ctx.Err() == nil; {
		registryChanged := m.trust.GetChangeSignal()
		for _, site := range m.trust.GetRegistry().GetSites() {
			if !isProbed[site.GetName()] {
				isProbed[site.GetName()] = true
				probes.Go(func() { m.probeHolder(ctx, site.GetName()) })
			}
		}
		select {
		case <-ctx.Done():
		case <-registryChanged:
		}
	}
}

func (m *Monitor) probeHolder(ctx context.Context, site string) {
	state := holderState{lastAnswer: time.Now()}
	for ctx.Err() == nil {
		if m.trust.GetSite(site).GetState() == pb.SiteState_SITE_STATE_LOST {
			state.proved, state.err = keyclient.ProvedShares{}, errSiteLost
		} else {
			state.proved, state.err = m.client.WatchShares(ctx, site, state.proved)
		}
		if state.err == nil {
			state.lastAnswer = time.Now()
		}
		m.mutex.Lock()
		m.holders[site] = state
		m.mutex.Unlock()
		if state.err != nil {
			_ = timing.Sleep(ctx, probeRetryDelay)
		}
	}
}

// WaitForProbes returns once the first call to every holder has ended, or ctx has.
func (m *Monitor) WaitForProbes(ctx context.Context) {
	for len(m.listHolders()) < len(m.trust.GetRegistry().GetSites()) && timing.Sleep(ctx, probePollInterval) == nil {
	}
}

func (m *Monitor) listHolders() map[string]holderState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.holders)
}

// GetKeys returns the keys of the local replica, and the evidence about their shares.
func (m *Monitor) GetKeys() (keyepoch.Keys, keyepoch.Evidence, error) {
	keys, err := keyepoch.GetKeys(m.replica.GetReader(raftgroup.Access))
	return keys, m.getEvidence(), err
}

// getEvidence returns the epochs that each running holder has proved.
func (m *Monitor) getEvidence() keyepoch.Evidence {
	evidence := keyepoch.Evidence{}
	for site, holder := range m.listHolders() {
		if holder.err != nil || time.Since(holder.proved.ProofTime) > proofLifetime ||
			m.trust.GetSite(site).GetState() == pb.SiteState_SITE_STATE_LOST {
			continue
		}
		evidence[site] = holder.proved.Epochs
	}
	return evidence
}

// listSilentSites returns the sites whose holder has given no valid answer for gracePeriod.
func (m *Monitor) listSilentSites(gracePeriod time.Duration) (sites []string) {
	for site, holder := range m.listHolders() {
		if holder.err != nil && time.Since(holder.lastAnswer) >= gracePeriod {
			sites = append(sites, site)
		}
	}
	return sites
}

// listWarnings reports only on the leader, so that `status` has each warning once.
func (m *Monitor) listWarnings() (warnings []*pb.Warning) {
	keys, evidence, err := m.GetKeys()
	holders, sites := m.listHolders(), m.trust.GetRegistry().GetSites()
	if err != nil || len(keys) == 0 || len(holders) < len(sites) || !m.replica.IsLeader(raftgroup.Access) {
		return nil
	}
	for _, site := range sites {
		if holder := holders[site.GetName()]; holder.err != nil && placement.IsOnline(site.GetState()) {
			warnings = append(warnings, &pb.Warning{Kind: "key_holder_silent", Message: fmt.Sprintf(
				"The first gateway of site %s has proved no key share since %s (%v); "+
					"resharings wait for it until the grace period ends.",
				site.GetName(), holder.lastAnswer.UTC().Format(time.RFC3339), holder.err)})
		}
	}
	for _, key := range keys {
		if err := CheckMargin(key, evidence, keyepoch.ToleratedLossCount); err != nil {
			warnings = append(warnings, &pb.Warning{Kind: "key_margin_low", IsCritical: true, Message: fmt.Sprintf(
				"Start the other sites' gateways: %v.", err)})
		}
	}
	return warnings
}

// CheckMargin returns errcode.Unavailable unless an epoch of key keeps a threshold of proved shares
// after lossCount more site losses.
func CheckMargin(key *pb.KeyEpoch, evidence keyepoch.Evidence, lossCount int) error {
	epoch := evidence.SelectEpoch(key)
	if evidence.GetMargin(epoch) >= lossCount {
		return nil
	}
	holders := evidence.ListHolders(epoch)
	return errcode.New(errcode.Unavailable,
		"federation key %d needs %d of its %d holders to prove their shares, to survive %d more site losses, "+
			"and has %d: %q",
		key.GetKeyId(), int(epoch.GetThreshold())+lossCount, len(epoch.GetHolders()), lossCount, len(holders), holders)
}
