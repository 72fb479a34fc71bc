package consensus

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// unconfirmedStaleness is the staleness of a state that has not been confirmed since the start,
// and of a dissenter's.
const unconfirmedStaleness = 365 * 24 * time.Hour

// GroupStatus describes a group as this node knows it. The names are those of sites, sorted.
type GroupStatus struct {
	// Leader is "" if none is known.
	Leader string
	// Voters has the incoming voters during a change. Learners then includes the outgoing ones.
	Voters, Learners []string
	// ErasedVoters are the Voters whose core has since started with an empty disk, and so cannot vote.
	ErasedVoters []string
	// OutgoingVoters and ErasedOutgoingVoters are the same for the previous voter set, while IsChanging is true.
	OutgoingVoters, ErasedOutgoingVoters []string
	// IsVoting states that this node, under its current Raft ID, is a voter, and that IsChanging is false.
	IsVoting bool
	// IsChanging states that a change of voters is in progress, which needs both majorities.
	IsChanging bool
	// IsRecovering states that this node has restarted and may not vote yet.
	IsRecovering                    bool
	Term, CommitIndex, AppliedIndex uint64
}

// PeerStatus describes the link to another site's core. Its fields are zero until that is heard.
type PeerStatus struct {
	LastHeard time.Time
	// LastAnsweredOnRoute is when the core last showed that it receives from this one.
	LastAnsweredOnRoute time.Time
	// LastAnswered is LastAnsweredOnRoute, except that it does not advance while RelaySite is set. It is the evidence
	// for a site's state, because no relay leads to the site's stores and gateways.
	LastAnswered time.Time
	// RelaySite is the site through whose core this one sends to the peer, or empty.
	RelaySite string
	RoundTrip time.Duration
	// MirrorCount is the number of disks that held the core's log and state when it was last heard, or 0 if all hung.
	MirrorCount int
	// StallDuration is for how long MirrorCount has been 0.
	StallDuration time.Duration
	// RaftID identifies the replica that was last heard.
	RaftID uint64
}

// View is the state of one group at one index.
type View struct {
	kv.Reader
	AppliedIndex uint64
	AppliedTerm  uint64

	release   func() error
	closeOnce sync.Once
}

// Close releases the view. Its iterators must be closed.
func (v *View) Close() {
	v.closeOnce.Do(func() { _ = v.release() }) // releasing a Pebble snapshot cannot fail
}

// failedReader reports the error that prevented a view.
type failedReader struct{ err error }

func (r failedReader) Get([]byte) ([]byte, bool, error)             { return nil, false, r.err }
func (r failedReader) NewIterator(_, _ []byte) (kv.Iterator, error) { return nil, r.err }

// OpenView returns the current state of group. The caller must close it.
func (n *Node) OpenView(group raftgroup.ID) *View {
	view, err := n.store.OpenView(n.groups[group].id)
	if err != nil {
		return &View{Reader: failedReader{err}, release: func() error { return nil }}
	}
	return &View{Reader: view, AppliedIndex: view.State.GetIndex(), AppliedTerm: view.State.GetTerm(), release: view.Close}
}

// GetGroupCount returns the number of groups. Methods without an error result require a group below it.
func (n *Node) GetGroupCount() int { return len(n.groups) }

// GetReader returns a reader of the live state of group. Successive calls on it may see different indexes.
func (n *Node) GetReader(group raftgroup.ID) kv.Reader { return n.groups[group].reader }

// GetCachedReader is GetReader for callers that read the same keys often.
func (n *Node) GetCachedReader(group raftgroup.ID) kv.Reader { return n.groups[group].cachedReader }

// GetInstallCount rises by one before and after a Raft snapshot replaces the state of group, which its machine does
// not observe.
func (n *Node) GetInstallCount(group raftgroup.ID) uint64 { return n.groups[group].installCount.Load() }

// GetAppliedIndex returns an index that the local state of group includes.
func (n *Node) GetAppliedIndex(group raftgroup.ID) uint64 { return n.groups[group].appliedIndex.Load() }

// GetMaxVisibleIndex returns a committed index that includes everything that earlier reads of group have seen.
func (n *Node) GetMaxVisibleIndex(group raftgroup.ID) uint64 {
	return n.groups[group].applyingIndex.Load()
}

// IsLeader reports whether this node believes that it leads group.
func (n *Node) IsLeader(group raftgroup.ID) bool { return n.groups[group].isLeader.Load() }

// GetStaleness returns a duration such that the local state of group has every command committed
// earlier than that. A connected node that keeps up stays below 1.3 s plus a round trip.
func (n *Node) GetStaleness(group raftgroup.ID) time.Duration {
	confirmedAt := time.Duration(n.groups[group].confirmedAt.Load())
	if confirmedAt == 0 || n.isDiverged.Load() {
		return unconfirmedStaleness
	}
	return time.Since(n.startedAt) - confirmedAt
}

// GetLag returns for how long this node has known of a committed entry of group that it has not
// applied, or 0. Unlike GetStaleness, it does not grow while the node is cut off.
func (n *Node) GetLag(group raftgroup.ID) time.Duration {
	behindSince := time.Duration(n.groups[group].behindSince.Load())
	if behindSince == 0 {
		return 0
	}
	return time.Since(n.startedAt) - behindSince
}

// GetLinkDelay returns the most that queues and retransmissions have recently added to a round trip to the leader of
// group. It returns 0 if group has another reason to lag: bulk entries, a snapshot, or a slow apply task.
func (n *Node) GetLinkDelay(group raftgroup.ID) time.Duration {
	g, peers := n.groups[group], n.peers.Load()
	status, applyStartedAt := g.getStatus(), time.Duration(g.applyStartedAt.Load())
	isApplySlow := applyStartedAt != 0 && time.Since(n.startedAt)-applyStartedAt > slowApplyDuration
	if peers == nil || isApplySlow || status.IsReceivingBulk || g.snapshotStream.Load() != nil {
		return 0
	}
	for _, peer := range *peers {
		if peer.SiteID == protocol.GetSiteID(status.LeaderID) {
			return peer.ExcessDelay
		}
	}
	return 0
}

// GetMirrorCount returns the number of disks that currently hold this node's log and state.
func (n *Node) GetMirrorCount() int { return n.store.Mirror.GetMemberCount() }

// ListStalledSites returns the sites, including this one, whose metadata disks have all hung for at least minDuration.
func (n *Node) ListStalledSites(minDuration time.Duration) (sites []string) {
	if time.Duration(n.stallDuration.Load()) >= minDuration {
		sites = append(sites, n.config.Site)
	}
	for site, peer := range n.GetPeers() {
		if peer.StallDuration >= minDuration {
			sites = append(sites, site)
		}
	}
	return sites
}

// ListDiskWarnings names the metadata disks that hang or hold no copy, and the files that are lost.
func (n *Node) ListDiskWarnings() (warnings []*pb.Warning) {
	for _, failure := range n.store.Mirror.ListFailures() {
		warnings = append(warnings, &pb.Warning{
			Kind: "metadata_disk", Message: "metadata disk " + errcode.FormatLine(failure),
			IsCritical: n.GetMirrorCount() < 2,
		})
	}
	for _, failure := range n.store.ListCorruptFiles() {
		warnings = append(warnings, &pb.Warning{
			Kind: "metadata_corrupt", Message: errcode.FormatLine(failure), IsCritical: true,
		})
	}
	return warnings
}

// GetStatus returns the status of group.
func (n *Node) GetStatus(group raftgroup.ID) GroupStatus {
	g := n.groups[group]
	status := g.getStatus()
	membership, appliedIndex := status.Membership, g.appliedIndex.Load()
	result := GroupStatus{
		Voters:     n.getSiteNames(membership.GetVoterSet().GetVoters()),
		Learners:   n.getSiteNames(slices.Concat(membership.GetLearners(), membership.GetNextLearners())),
		IsChanging: len(membership.GetVoterSet().GetOutgoingVoters()) > 0, IsRecovering: status.IsRecovering,
		Term: status.Term, CommitIndex: max(status.CommitIndex, appliedIndex), AppliedIndex: appliedIndex,
	}
	result.IsVoting = !result.IsChanging && slices.Contains(membership.GetVoterSet().GetVoters(), n.store.RaftID)
	result.ErasedVoters = n.getSiteNames(slices.DeleteFunc(slices.Clone(membership.GetVoterSet().GetVoters()), n.mayBeCurrent))
	if result.IsChanging {
		outgoingIDs := membership.GetVoterSet().GetOutgoingVoters()
		result.OutgoingVoters = n.getSiteNames(outgoingIDs)
		result.ErasedOutgoingVoters = n.getSiteNames(slices.DeleteFunc(slices.Clone(outgoingIDs), n.mayBeCurrent))
	}
	if status.LeaderID != 0 {
		result.Leader = n.getSiteName(protocol.GetSiteID(status.LeaderID))
	}
	return result
}

// GetRaftID returns the ID of this node's replica, which changes when it starts with an empty disk.
func (n *Node) GetRaftID() uint64 { return n.store.RaftID }

// mayBeCurrent reports whether the site of raftID is not known to have another replica.
func (n *Node) mayBeCurrent(raftID uint64) bool {
	if protocol.GetSiteID(raftID) == n.config.SiteID {
		return raftID == n.store.RaftID
	}
	peers := n.peers.Load()
	return peers == nil || !slices.ContainsFunc(*peers, func(peer protocol.PeerStatus) bool {
		return peer.SiteID == protocol.GetSiteID(raftID) && peer.RaftID != 0 && peer.RaftID != raftID
	})
}

func (n *Node) getSiteName(siteID uint32) string {
	if siteID == n.config.SiteID {
		return n.config.Site
	}
	for _, site := range n.registry.Load().GetSites() {
		if site.GetId() == siteID {
			return site.GetName()
		}
	}
	return fmt.Sprintf("#%d", siteID)
}

func (n *Node) getSiteNames(raftIDs []uint64) []string {
	var names []string
	for _, id := range raftIDs {
		names = append(names, n.getSiteName(protocol.GetSiteID(id)))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// GetPeers returns the other sites that are not lost, by name. A voter and any other core hear each
// other every second, and two learners every two seconds.
func (n *Node) GetPeers() map[string]PeerStatus {
	result := map[string]PeerStatus{}
	if peers := n.peers.Load(); peers != nil {
		for _, peer := range *peers {
			status := PeerStatus{RoundTrip: peer.RoundTrip, MirrorCount: peer.MirrorCount, StallDuration: peer.StallDuration, RaftID: peer.RaftID}
			if peer.HeardAt != 0 {
				status.LastHeard = n.startedAt.Add(peer.HeardAt)
			}
			if peer.AnsweredAt != 0 {
				status.LastAnsweredOnRoute = n.startedAt.Add(peer.AnsweredAt)
			}
			site, lastDirectAnswer := n.getSiteName(peer.SiteID), time.Time{}
			if n.config.Dialer != nil {
				status.RelaySite, lastDirectAnswer = n.config.Dialer.GetRelay(site)
			}
			status.LastAnswered = status.LastAnsweredOnRoute
			if status.RelaySite != "" {
				status.LastAnswered = lastDirectAnswer
			}
			result[site] = status
		}
	}
	return result
}
