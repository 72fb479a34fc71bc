package consensus

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// recoveryWarningDelay exceeds the wait of a restarted core that enough sites answer.
const recoveryWarningDelay = 6 * time.Second

// ListReplicationWarnings returns the conditions of the logs and clocks that need an administrator.
func (n *Node) ListReplicationWarnings() (warnings []*pb.Warning) {
	addWarning := func(kind string, isCritical bool, message string) {
		warnings = append(warnings, &pb.Warning{Kind: kind, IsCritical: isCritical, Message: message})
	}
	voterTime := n.GetVoterTime()
	if voterTime.Lower != 0 && !voterTime.IsAgreed() {
		addWarning("clocks_disagree", true, fmt.Sprintf(
			"the voters' clocks differ by %s and neither side is a majority, so the earlier one counts",
			time.Duration(voterTime.Upper-voterTime.Lower).Round(time.Second)))
	}
	var silentSites, aheadSites []string
	isBehindWitness := false
	for _, g := range n.groups {
		status, state := g.getStatus(), g.publishedState.Load()
		if status.Conflict != (protocol.Conflict{}) {
			addWarning("committed_entries_lost", true, n.describeConflict(g.id, status.Conflict))
		}
		if protocol.GetVersion(state) < version.V2 && voterTime.IsLogAhead(state.GetTimeNs()) {
			addWarning("log_time_ahead", true, fmt.Sprintf(
				"a wrong clock has moved the time of %s to %s; upgrade every site to correct it",
				raftgroup.Format(g.id), time.Unix(0, state.GetTimeNs()).UTC().Format(time.RFC3339)))
		}
		// A replica that has a leader only has to catch up.
		if status.Recovery != nil && status.LeaderID == 0 && time.Since(n.startedAt) >= recoveryWarningDelay {
			silentSites = n.mergeSiteNames(silentSites, status.Recovery.SilentSiteIDs)
			isBehindWitness = isBehindWitness || status.Recovery.IsBehindWitness
			aheadSites = n.mergeSiteNames(aheadSites, status.Recovery.AheadSiteIDs)
		}
	}
	// core_waiting advises `core recover`, which TrustDisk refuses while histories differ.
	if message := n.describeOtherHistories(); message != "" {
		addWarning("histories_differ", true, message+UndoAdvice)
	} else if len(silentSites)+len(aheadSites) > 0 || isBehindWitness {
		addWarning("core_waiting", true, describeRecovery(silentSites, aheadSites, isBehindWitness))
	}
	return warnings
}

// UndoAdvice ends each warning about two histories, of which no core can tell which one is to stay.
const UndoAdvice = ". If that restore was a mistake, keep the earlier history: stop every core that follows the restore, " +
	"and reset those instead"

// describeOtherHistories names the peers of another history and the cores to reset, or returns "".
func (n *Node) describeOtherHistories() string {
	// The peers of a lost site send it nothing but their registry.
	registry, appliedIndex := n.registry.Load(), n.GetAppliedIndex(raftgroup.Access)
	isLost := slices.ContainsFunc(registry.GetSites(), func(site *pb.Site) bool {
		return site.Name == n.config.Site && site.State == pb.SiteState_SITE_STATE_LOST
	})
	if isLost && appliedIndex != 0 && raftgroup.IsLaterHistory(registry.Version, appliedIndex) {
		return fmt.Sprintf("the core of %s has missed a 'fedstore core restore', after which its site became lost; "+
			"stop that core, run 'fedstore core reset' at %[1]s, and start it", n.config.Site)
	}
	return n.describePeerHistories()
}

func (n *Node) describePeerHistories() string {
	peers := n.peers.Load()
	if peers == nil {
		return ""
	}
	var laterIDs, earlierIDs []uint32
	for _, peer := range *peers {
		if peer.HasLaterLineage {
			laterIDs = append(laterIDs, peer.SiteID)
		} else if peer.HasOtherLineage {
			earlierIDs = append(earlierIDs, peer.SiteID)
		}
	}
	switch {
	case len(laterIDs) > 0:
		return fmt.Sprintf("the cores of %s follow a later 'fedstore core restore' than the core of %s; "+
			"stop that core, run 'fedstore core reset' at %[2]s, and start it",
			strings.Join(n.mergeSiteNames(nil, laterIDs), ", "), n.config.Site)
	case len(earlierIDs) > 0:
		return fmt.Sprintf("the cores of %s have a history from before the last 'fedstore core restore'; "+
			"at each of those sites, stop the core, run 'fedstore core reset', and start it",
			strings.Join(n.mergeSiteNames(nil, earlierIDs), ", "))
	default:
		return ""
	}
}

func (n *Node) mergeSiteNames(names []string, siteIDs []uint32) []string {
	for _, id := range siteIDs {
		names = append(names, n.getSiteName(id))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func describeRecovery(silentSites, aheadSites []string, isBehindWitness bool) string {
	message := "the core has restarted and does not vote yet"
	if len(silentSites) > 0 {
		message += "; it waits for " + strings.Join(silentSites, ", ")
	}
	if len(aheadSites) > 0 {
		return message + "; it lacks committed entries that " + strings.Join(aheadSites, ", ") +
			" hold, which 'fedstore core recover' can undo and a restore of their backup keeps"
	}
	if isBehindWitness {
		return message + "; it lacks entries that a store or gateway saw committed, which 'fedstore core recover' can undo"
	}
	return message + "; if they are gone for good and its disks are current, run 'fedstore core recover' at its site"
}

// HasPeerWithOtherHistory reports whether a `core restore` separates this core from one that it has heard.
func (n *Node) HasPeerWithOtherHistory() bool { return n.describePeerHistories() != "" }
