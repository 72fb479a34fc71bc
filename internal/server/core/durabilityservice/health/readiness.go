package health

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// readinessTimeout is how long one call waits for a degraded federation. The writer retries
	// until its own timeout, which outlasts the replacement of a voter.
	readinessTimeout = 10 * time.Second
	// Polls become rarer as a wait lasts, since hundreds of commits wait when the core is short of CPU.
	minPollInterval, maxPollInterval = 50 * time.Millisecond, 400 * time.Millisecond
	// peerIdleTimeout makes a silent site count as lost before the registry says so.
	peerIdleTimeout = 5 * time.Second
	minMirrorCount  = 2
)

func getPollInterval(startTime time.Time) time.Duration {
	return min(max(time.Since(startTime)/8, minPollInterval), maxPollInterval)
}

// WaitUntilReady polls check until it succeeds, and returns its last error after readinessTimeout.
func (m *Monitor) WaitUntilReady(ctx context.Context, check func() error) error {
	startTime := time.Now()
	for {
		err := check()
		if errcode.Get(err) != errcode.Unavailable || time.Since(startTime) > readinessTimeout || timing.Sleep(ctx, getPollInterval(startTime)) != nil {
			return err
		}
	}
}

func (m *Monitor) wasRecentlyHeard(site string) bool {
	return time.Since(m.replica.GetPeers()[site].LastHeard) < peerIdleTimeout
}

// IsPresumedLive asks no node, so it suffices only for a check that precedes no save.
func (m *Monitor) IsPresumedLive(peer SiteNode) bool {
	return peer.role == principal.RoleGateway || m.wasRecentlyHeard(peer.site)
}

// CheckLossTolerance returns errcode.Unavailable unless the metadata and the key with keyID would
// survive the loss of any two more sites. One site whose replica differs counts as down.
func (m *Monitor) CheckLossTolerance(keyID uint64, isLive func(SiteNode) bool) error {
	registry, err := membership.GetRegistry(m.replica.GetReader(raftgroup.Access))
	if err != nil {
		return err
	}
	mismatches := m.replica.GetMismatches()
	if err := m.CheckMismatches(mismatches); err != nil {
		return err
	}
	var holderSites, mirroredSites []string
	peers := m.replica.GetPeers()
	for _, site := range registry.Sites {
		if len(mismatches) > 0 && mismatches[0].Site == site.Name {
			continue
		}
		if placement.IsOnline(site.State) && (site.Name == m.site || isLive(SiteNode{site.Name, principal.RoleCore})) {
			if isLive(SiteNode{site.Name, principal.RoleGateway}) {
				holderSites = append(holderSites, site.Name)
			}
			if site.Name == m.site && m.replica.GetMirrorCount() >= minMirrorCount || peers[site.Name].MirrorCount >= minMirrorCount {
				mirroredSites = append(mirroredSites, site.Name)
			}
		}
	}
	if err := checkQuorums(mirroredSites, m.replica.GetGroupStatuses()); err != nil {
		return err
	}
	return m.checkKeyMargin(keyID, holderSites)
}

// CheckMismatches returns errcode.Unavailable if mismatches, which are sorted by site, name several sites.
func (m *Monitor) CheckMismatches(mismatches []*pb.ReplicaMismatch) error {
	if len(mismatches) == 0 || mismatches[0].Site == mismatches[len(mismatches)-1].Site {
		return nil
	}
	return errcode.New(errcode.Unavailable, "the metadata of several sites differs from that of %s: %s",
		m.site, consensus.FormatMismatches(mismatches))
}

// checkQuorums requires that, less any two sites, mirroredSites hold a majority of every group.
func checkQuorums(mirroredSites []string, groups []consensus.GroupStatus) error {
	for groupID, group := range groups {
		if group.IsChanging {
			return errcode.New(errcode.Unavailable, "metadata group %d still needs a majority of its outgoing voters", groupID)
		}
		requiredCount := len(group.Voters)/2 + 1 + placement.ParityGroupCount
		online := slices.DeleteFunc(slices.Clone(group.Voters), func(site string) bool {
			return !slices.Contains(mirroredSites, site) || slices.Contains(group.ErasedVoters, site)
		})
		if len(online) < requiredCount {
			return errcode.New(errcode.Unavailable, "the metadata would not survive two more site losses: group %d needs %d of its %d voters online with their metadata on two disks, and has %d: %q",
				groupID, requiredCount, len(group.Voters), len(online), online)
		}
	}
	return nil
}

// WaitForLossTolerance precedes each command that saves a file without committing a stripe.
func (m *Monitor) WaitForLossTolerance(ctx context.Context) error {
	return m.WaitForLossToleranceAfter(ctx, func() error { return nil })
}

// WaitForLossToleranceAfter is WaitForLossTolerance for the state that waitForCatchUp brings. It asks the peers meanwhile.
func (m *Monitor) WaitForLossToleranceAfter(ctx context.Context, waitForCatchUp func() error) error {
	return m.WaitForLivePeers(ctx, func(isLive func(SiteNode) bool) error {
		if err := waitForCatchUp(); err != nil {
			return err
		}
		key, err := m.GetWriteKey()
		if err != nil {
			return err
		}
		return m.CheckLossTolerance(key.KeyId, isLive)
	})
}
