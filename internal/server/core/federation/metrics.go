package federation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// maxHealthyStaleness is the staleness of a group past which a core refuses lookups in it.
const maxHealthyStaleness = 15 * time.Second

func (s *service) checkHealth() error {
	if err := s.replica.CheckNotDissenting(); err != nil {
		return err
	}
	return checkStaleness(s.runtime.Trust.GetRegistry().IndexShardCount, s.replica.GetStaleness)
}

// checkStaleness covers every group, since each has its own voters.
func checkStaleness(indexShardCount uint32, getStaleness func(raftgroup.ID) time.Duration) error {
	var staleGroups []string
	for group := range raftgroup.GetIndexID(indexShardCount) {
		if getStaleness(group) > maxHealthyStaleness {
			staleGroups = append(staleGroups, raftgroup.Format(group))
		}
	}
	if len(staleGroups) > 0 {
		return fmt.Errorf("the replica has not been confirmed as current for over %s: %s", maxHealthyStaleness, strings.Join(staleGroups, ", "))
	}
	return nil
}

func (s *service) collectMetrics(_ context.Context, samples node.Samples) error {
	registry := s.runtime.Trust.GetRegistry()
	for group := range raftgroup.GetIndexID(registry.IndexShardCount) {
		status, labels := s.replica.GetStatus(group), []string{"group", raftgroup.Format(group)}
		samples.AddFlag("raft_has_leader", "1 if the core knows the group's leader.", status.Leader != "", labels...)
		samples.AddFlag("raft_is_leader", "1 if the core leads the group.", s.replica.IsLeader(group), labels...)
		samples.AddFlag("raft_is_voter", "1 if the core votes in the group.", slices.Contains(status.Voters, s.runtime.Principal.Site), labels...)
		samples.AddGauge("raft_term", "The group's current term.", float64(status.Term), labels...)
		samples.AddGauge("raft_applied_index", "Index of the last applied entry.", float64(status.AppliedIndex), labels...)
		samples.AddGauge("raft_staleness_seconds", "Time since the replica was confirmed as current.", s.replica.GetStaleness(group).Seconds(), labels...)
	}
	samples.AddGauge("federation_version", "The lowest active federation version among the groups.", float64(s.getActiveVersion()))
	samples.AddGauge("replica_mismatches", "Replicas of a group that differ from the core's.", float64(len(s.replica.GetMismatches())))
	samples.AddGauge("metadata_copies", "Number of disks that hold the core's log and state.", float64(s.replica.GetMirrorCount()))
	for site, peer := range s.replica.GetPeers() {
		samples.AddGauge("peer_round_trip_seconds", "Round trip to another site's core.", peer.RoundTrip.Seconds(), "peer", site)
	}
	for _, site := range registry.Sites {
		samples.AddFlag("site_retired", "1 if a site has left or was declared lost.", site.Retired, "peer", site.Name)
		samples.AddGauge("site_state", "1 for each site's current state.", 1, "peer", site.Name, "state", membership.FormatState(site.State))
	}
	return nil
}
