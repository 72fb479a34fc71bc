package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	// agreementTimeout bounds a wait for other cores. It exceeds comparisonTimeout plus maxPeerSilence.
	agreementTimeout = 10 * time.Second
	// maxPeerSilence is the silence after which a core that fails comparisons counts as unreachable.
	maxPeerSilence = 3 * time.Second
)

func (n *Node) loadMismatches() (err error) {
	n.comparison.peers, n.comparison.demands = map[string]*peerComparison{}, map[demandKey][]*demand{}
	n.comparison.mismatches, err = n.store.LoadMismatches()
	return err
}

// saveMismatches requires the comparison's mutex. The format of version.V1 has no mismatches.
func (n *Node) saveMismatches() {
	if n.GetRollbackVersion() < version.V2 {
		return
	}
	if err := n.store.SaveMismatches(n.comparison.mismatches); err != nil {
		n.config.Logger.Error("the mismatches were not saved", "error", err)
	}
}

// updateComparison runs change under the comparison's mutex, and draws the consequences.
func (n *Node) updateComparison(change func()) {
	c := &n.comparison
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.resolveDemands()
	previous := c.mismatches
	change()
	for _, site := range n.registry.Load().GetSites() {
		if site.GetState() == pb.SiteState_SITE_STATE_LOST {
			delete(c.peers, site.GetName())
		}
		if site.GetRetired() {
			c.removeMismatches(func(m *pb.ReplicaMismatch) bool {
				return m.GetSite() == site.GetName() && !isConflict(m)
			})
		}
	}
	n.recordConflicts()
	if !slices.Equal(previous, c.mismatches) {
		if len(c.mismatches) > 0 {
			n.config.Logger.Error("replicas have diverged; deletions are stopped", "mismatches", FormatMismatches(c.mismatches))
		} else {
			n.config.Logger.Info("every replica agrees with this one again")
		}
		n.saveMismatches()
	}
	n.isDiverged.Store(slices.ContainsFunc(c.mismatches, func(m *pb.ReplicaMismatch) bool {
		return isConflict(m) || c.isOutvoted(n.config.Site, m.GetGroup(), n.GetStatus(m.GetGroup()).Voters)
	}))
}

// FormatMismatches returns a list for messages.
func FormatMismatches(mismatches []*pb.ReplicaMismatch) string {
	var texts []string
	for _, m := range mismatches {
		texts = append(texts, fmt.Sprintf("%s in %s at index %d", m.GetSite(), raftgroup.Format(m.GetGroup()), m.GetIndex()))
	}
	return strings.Join(texts, ", ")
}

// GetMismatches returns the replicas that are known to differ from this one, by site and group.
func (n *Node) GetMismatches() []*pb.ReplicaMismatch {
	n.comparison.mutex.Lock()
	defer n.comparison.mutex.Unlock()
	return n.comparison.listMismatches(n.config.Site)
}

// CheckNotDissenting returns errcode.Unavailable while this replica differs from most voters. Its
// reads and proposals then fail too, but it still replicates, applies and votes.
func (n *Node) CheckNotDissenting() error {
	if !n.isDiverged.Load() {
		return nil
	}
	return errcode.New(errcode.Unavailable, "the metadata of site %s differs from that of most voters, so its core does not answer",
		n.config.Site)
}

// WaitMajorityAgreement returns once a majority of the voters of group is known to have had the same
// state as this replica at index. It returns at once if the group has no running hash yet.
func (n *Node) WaitMajorityAgreement(ctx context.Context, group raftgroup.ID, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	if err := n.WaitApplied(ctx, group, index); err != nil || n.GetVersion(group) < version.V2 {
		return err
	}
	d := &demand{kind: majorityDemand, group: group, index: index, sites: n.GetStatus(group).Voters}
	return n.waitAgreement(ctx, d, func() (bool, error) { return n.hasMajority(d), n.CheckNotDissenting() })
}

// WaitReadAgreement is WaitMajorityAgreement for a read. If the voters have diverged and no side is a majority, it
// also returns once every reachable voter has been compared and this replica is no dissenter.
func (n *Node) WaitReadAgreement(ctx context.Context, group raftgroup.ID, index uint64) error {
	if err := n.WaitApplied(ctx, group, index); err != nil || n.GetVersion(group) < version.V2 {
		return err
	}
	d := &demand{kind: readDemand, group: group, index: index, sites: n.GetStatus(group).Voters}
	check := func() (bool, error) { return n.hasMajority(d) || n.areSidesKnown(d), n.CheckNotDissenting() }
	n.comparison.mutex.Lock()
	isAgreed, err := check()
	n.comparison.mutex.Unlock()
	if isAgreed || err != nil {
		return err // A demand would wake the goroutine of every peer.
	}
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	return n.waitAgreement(ctx, d, check)
}

// BeginReadAgreement has the voters compared at the applied index of group, until end is called. It precedes a read's
// GetReadIndex, so that WaitReadAgreement needs no further round trip unless group applies another entry meanwhile.
func (n *Node) BeginReadAgreement(group raftgroup.ID) (end func()) {
	d := &demand{kind: comparisonDemand, group: group, index: n.GetAppliedIndex(group), sites: n.GetStatus(group).Voters}
	n.comparison.mutex.Lock()
	isAgreed := n.hasMajority(d)
	n.comparison.mutex.Unlock()
	if isAgreed || n.GetVersion(group) < version.V2 {
		return func() {}
	}
	return n.comparison.addDemand(d)
}

// areSidesKnown reports whether a site of d differs from this replica, and each other one agrees, differs or does
// not answer. It requires the comparison's mutex.
func (n *Node) areSidesKnown(d *demand) (hasMismatch bool) {
	for _, site := range d.sites {
		other := n.comparison.getPeer(site)
		if findMismatch(n.comparison.mismatches, site, d.group) != nil {
			hasMismatch = true
		} else if site != n.config.Site && !other.hasFailed && other.agreedIndexes[d.group] < d.index {
			return false
		}
	}
	return hasMismatch
}

// WaitFullAgreement is WaitMajorityAgreement that also needs the agreement of every reachable core,
// and the digest of the whole state. It fails while any replica of any group is known to differ.
func (n *Node) WaitFullAgreement(ctx context.Context, group raftgroup.ID, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	if err := n.WaitApplied(ctx, group, index); err != nil || n.GetVersion(group) < version.V2 {
		return err
	}
	state := n.groups[group].publishedState.Load()
	for ; state.GetDigestEndIndex() == 0; state = n.groups[group].publishedState.Load() {
		if err := n.WaitApplied(ctx, group, state.GetIndex()+1); err != nil {
			return err
		}
	}
	d := n.newFullDemand(fullDemand, group, max(index, state.GetDigestEndIndex()))
	err := n.waitAgreement(ctx, d, func() (bool, error) {
		if mismatches := n.comparison.listMismatches(n.config.Site); len(mismatches) > 0 {
			return false, errcode.New(errcode.Unavailable, "replicas differ from that of site %s: %s",
				n.config.Site, FormatMismatches(mismatches))
		}
		return n.hasMajority(d) && len(n.listUnconfirmedSites(d)) == 0, nil
	})
	if err == nil || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return err
	}
	n.comparison.mutex.Lock()
	defer n.comparison.mutex.Unlock()
	n.comparison.expiredDemand = d
	return errcode.New(errcode.Unavailable, "%w; reachable cores that lag: %q", err, n.listUnconfirmedSites(d))
}

// newFullDemand returns one for all other sites that are not lost.
func (n *Node) newFullDemand(kind demandKind, group raftgroup.ID, index uint64) *demand {
	d := &demand{kind: kind, group: group, index: index}
	for _, site := range n.registry.Load().GetSites() {
		if site.GetName() != n.config.Site && site.GetState() != pb.SiteState_SITE_STATE_LOST {
			d.sites = append(d.sites, site.GetName())
		}
	}
	return d
}

// WaitReplicasApplied returns nil once every reachable core has applied index. Only ctx bounds it. Bulk work is paced by
// it, since a majority commits at its own speed, and a slower replica would fall ever further behind its site's users.
func (n *Node) WaitReplicasApplied(ctx context.Context, group raftgroup.ID, index uint64) error {
	if err := n.WaitApplied(ctx, group, index); err != nil || n.GetVersion(group) < version.V2 {
		return err
	}
	d := n.newFullDemand(appliedDemand, group, index)
	return n.waitAgreement(ctx, d, func() (bool, error) { return len(n.listUnconfirmedSites(d)) == 0, nil })
}

// listUnconfirmedSites returns the reachable sites that d waits for. It requires the comparison's mutex.
func (n *Node) listUnconfirmedSites(d *demand) []string {
	links := n.GetPeers()
	return slices.DeleteFunc(slices.Clone(d.sites), func(site string) bool {
		link, isMember := links[site]
		other := n.comparison.getPeer(site)
		isReachable := isMember && (!other.hasFailed || time.Since(link.LastHeard) < maxPeerSilence)
		return !isReachable || other.emptyGroups[d.group] || other.agreedIndexes[d.group] >= d.index
	})
}

// ListLaggingSites returns the sites that made a WaitFullAgreement time out, and have not caught up since.
func (n *Node) ListLaggingSites() []string {
	n.comparison.mutex.Lock()
	defer n.comparison.mutex.Unlock()
	if n.comparison.expiredDemand == nil {
		return nil
	}
	return n.listUnconfirmedSites(n.comparison.expiredDemand)
}

// hasMajority requires the comparison's mutex.
func (n *Node) hasMajority(d *demand) bool {
	voters, agreedCount := n.GetStatus(d.group).Voters, 0
	for _, site := range voters {
		if site == n.config.Site || n.comparison.getPeer(site).agreedIndexes[d.group] >= d.index {
			agreedCount++
		}
	}
	return 2*agreedCount > len(voters)
}

// waitAgreement has the sites of d compared without delay, until check succeeds or fails.
func (n *Node) waitAgreement(ctx context.Context, d *demand, check func() (bool, error)) error {
	d.check, d.result = check, make(chan error, 1)
	defer n.comparison.addDemand(d)()
	select {
	case <-ctx.Done():
		if len(d.result) == 0 {
			return errcode.New(errcode.Unavailable, "other cores have not confirmed the %s state of site %s at index %d: %w",
				raftgroup.Format(d.group), n.config.Site, d.index, ctx.Err())
		}
		return <-d.result
	case err := <-d.result:
		return err
	}
}
