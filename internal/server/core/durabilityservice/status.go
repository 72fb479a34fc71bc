package durabilityservice

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

const (
	// statusReadTimeout is how long a status waits for a majority before it reports local state.
	statusReadTimeout = 2 * time.Second
	// maxVoterStall is the hang of all its metadata disks after which a voter gives no margin. It exceeds a slow sync.
	maxVoterStall = 10 * time.Second
)

// GetFederationStatus implements pb.DurabilityServer. It answers without a majority too.
func (s *service) GetFederationStatus(ctx context.Context, _ *pb.Empty) (*pb.FederationStatus, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	status, err := s.getStatus(ctx, caller.Site)
	if err == nil && s.addReleases != nil {
		s.addReleases(status)
	}
	return status, err
}

// getStatus plans its trial write in the default region of writerSite.
func (s *service) getStatus(ctx context.Context, writerSite string) (*pb.FederationStatus, error) {
	readContext, cancel := context.WithTimeout(ctx, statusReadTimeout)
	status := &pb.FederationStatus{Site: s.site, Current: s.replica.CatchUp(readContext) == nil, Leaders: map[string]uint32{}}
	s.keyMonitor.WaitForProbes(readContext)
	cancel()
	status.Mismatches = s.replica.GetMismatches()
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if status.Stripes, err = s.counts.getCounts(state, state.Table); err != nil {
		return nil, err
	}
	status.Stripes = proto.CloneOf(status.Stripes) // The counts may be cached, and their margins are lowered below.
	if status.PendingDeletions, err = s.getPendingDeletions(state); err != nil {
		return nil, err
	}
	if status.Compaction, err = s.getCompactionStatus(state); err != nil {
		return nil, err
	}
	if status.Repair, err = s.repair.GetRepairStatus(state); err != nil {
		return nil, err
	}
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return nil, err
	}
	// A core without a link to the durability leader has newer states in its registry.
	registry := s.trust.GetRegistry()
	status.Restore = s.getRestoreRelease(header, callers.NewApprovalRule(registry))
	for _, site := range state.Table.Sites {
		siteStatus := getSiteStatus(site)
		siteStatus.UsableBytes = state.Table.GetUsableBytes(site)
		listed := membership.FindSite(registry, site.Name)
		siteStatus.MaintenanceSettings = listed.GetMaintenance()
		siteStatus.RegenerationSeconds, siteStatus.DecodeSeconds = state.Table.EstimateLossRepair(site)
		if listed != nil && registry.GetVersion() > header.RegistryVersion {
			siteStatus.State = listed.State
		}
		status.Sites = append(status.Sites, siteStatus)
	}
	stalledSites := s.replica.ListStalledSites(maxVoterStall)
	for groupID, group := range s.replica.GetGroupStatuses() {
		// No stripe is readable without a majority of each group. A core that is cut off cannot tell which voters are online.
		if status.Current {
			limitMargin(status.Stripes, status.Stripes.Total, getVoterMargin(group, status.Sites, stalledSites))
		}
		if groupID == 0 {
			status.Voters = slices.Sorted(slices.Values(group.Voters))
		}
		status.Voters = slices.DeleteFunc(status.Voters, func(site string) bool {
			return !slices.Contains(group.Voters, site) || group.IsChanging && !slices.Contains(group.OutgoingVoters, site)
		})
		if group.Leader != "" {
			status.Leaders[group.Leader]++
		}
	}
	if err := s.addKeyStatus(status, state); err != nil {
		return nil, err
	}

	status.LeaveBlocker = s.getLeaveBlocker(ctx, state, writerSite)

	// Last, because the trial plan changes the table.
	if err := repair.FailOverdueStores(state, state.Table, s.replica.GetUnixNanos()); err != nil {
		return nil, err
	}
	planner := placement.Planner{Table: state.Table, Random: local.NewRandom()}
	region := local.GetDefaultRegion(state.Table, writerSite)
	trial := &pb.Stripe{Region: region, PayloadSize: getTrialSize(state.Table, region), CountsAllocatedBytes: true}
	if !status.Current {
		status.DurableWriteRefusal = "the core of site " + s.site + " cannot reach a majority of the voters"
	} else if err := planner.PlanStripe(trial); err != nil {
		status.DurableWriteRefusal = err.Error()
	} else if err := s.health.CheckWriteKey(); err != nil {
		status.DurableWriteRefusal = err.Error()
	}
	return status, nil
}

// getVoterMargin returns the number of further site losses that leave group, which has a majority now, with one. During
// a change of voters it needs a majority of the outgoing voters too.
func getVoterMargin(group consensus.GroupStatus, sites []*pb.SiteStatus, stalledSites []string) int {
	margin := getMajorityMargin(group.Voters, sites, slices.Concat(group.ErasedVoters, stalledSites))
	if group.IsChanging {
		margin = min(margin, getMajorityMargin(group.OutgoingVoters, sites, slices.Concat(group.ErasedOutgoingVoters, stalledSites)))
	}
	return margin
}

// getMajorityMargin returns by how many the voters that are online and not in unusableSites exceed a majority of voters.
func getMajorityMargin(voters []string, sites []*pb.SiteStatus, unusableSites []string) int {
	margin := len(voters) - (len(voters)/2 + 1)
	for _, site := range sites {
		canVote := placement.IsOnline(site.State) && !slices.Contains(unusableSites, site.Name)
		if slices.Contains(voters, site.Name) && !canVote {
			margin--
		}
	}
	return max(margin, 0)
}

// getTrialSize returns the payload that must fit for writes to count as ready: a full stripe, or a
// hundredth of the region's capacity if that is less. A single byte would fit in any full federation.
func getTrialSize(table *keyspace.SiteTable, region string) (size uint64) {
	for _, site := range table.Sites {
		if slices.Contains(site.Regions, region) && site.State != pb.SiteState_SITE_STATE_LOST {
			size = min(size+table.GetUsableBytes(site)/100, erasure.MaxPayloadSize)
		}
	}
	return max(size, 1)
}

func getSiteStatus(site *pb.StorageSite) *pb.SiteStatus {
	status := &pb.SiteStatus{Name: site.Name, State: site.State, Regions: site.Regions, PledgedBytes: site.PledgeBytes, UsedBytes: site.UsedBytes}
	status.RepairBytesPerSecond, status.LinkBytesPerSecond = placement.GetRepairBudget(site), site.LinkBytesPerSecond
	status.MaxRepairBytesPerSecond = placement.GetMaxRepairRate(site)
	for _, store := range site.Stores {
		if placement.IsStoreLost(store) {
			continue
		}
		for _, disk := range store.Disks {
			if disk.Failed {
				status.FailedDiskCount++
			} else if !store.Down {
				status.DiskCount++
			}
		}
	}
	return status
}
