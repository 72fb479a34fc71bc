package federation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/downtime"
)

const (
	// detectorInterval separates two passes of the failure detector.
	detectorInterval = 500 * time.Millisecond
	// unreachableTimeout is the silence after which a site is unreachable. It exceeds a restart of
	// its core and an election.
	unreachableTimeout = downtime.DetectionDelay
	// reachableTimeout is how recently an unreachable site must have answered to be up again.
	reachableTimeout = unreachableTimeout / 2
	// voterReplacementTimeout is the silence after which a voter is replaced.
	voterReplacementTimeout = 30 * time.Second
	// maxObservationGap is the longest time between passes that still counts as having listened.
	maxObservationGap = 3 * time.Second
)

// observation is what the leader of the access group knows about the other cores.
type observation struct {
	now time.Time
	// unixNanos is now in the time of the log, which this machine's clock may not show.
	unixNanos int64
	ownSite   string
	peers     map[string]consensus.PeerStatus
	// reports has an element for each voter, which is nil if that has not reported recently.
	reports []*pb.ReachReport
	// stateStarts holds when this core first saw each site's current state.
	stateStarts map[string]stateStart
}

// stateStart pairs a site's StateSinceNs with a time on this core's monotonic clock.
type stateStart struct {
	logNanos  int64
	localTime time.Time
}

func (o observation) countReports(matches func(*pb.ReachReport) bool) (count int) {
	for _, report := range o.reports {
		if report != nil && matches(report) {
			count++
		}
	}
	return count
}

// isReached reports whether so many voters reach site that no majority fails to.
func (o observation) isReached(site *pb.Site) bool {
	count := o.countReports(func(report *pb.ReachReport) bool { return slices.Contains(report.ReachedSites, site.Name) })
	return 2*count >= len(o.reports)
}

// isSilent reports whether a majority of the voters cannot reach site.
func (o observation) isSilent(site *pb.Site) bool {
	count := o.countReports(func(report *pb.ReachReport) bool { return slices.Contains(report.SilentSites, site.Name) })
	return 2*count > len(o.reports)
}

// hasMajority reports whether most voters have reported.
func (o observation) hasMajority() bool {
	return 2*o.countReports(func(*pb.ReachReport) bool { return true }) > len(o.reports)
}

// canReplicateTo reports whether this core reaches that of site, if only through a relay.
func (o observation) canReplicateTo(site *pb.Site) bool {
	return site.Name == o.ownSite || o.now.Sub(o.peers[site.Name].LastAnsweredOnRoute) < reachableTimeout
}

// getStateAge does not rely on the log's time alone, which an earlier leader with a fast clock may
// have moved ahead of this core's clock.
func (o observation) getStateAge(site *pb.Site) time.Duration {
	start, found := o.stateStarts[site.Name]
	if !found || start.logNanos != site.StateSinceNs {
		start = stateStart{site.StateSinceNs, o.now}
		o.stateStarts[site.Name] = start
	}
	return max(o.now.Sub(start.localTime), time.Duration(o.unixNanos-site.StateSinceNs))
}

// planState returns the state that site should have.
func (o observation) planState(site *pb.Site, gracePeriod time.Duration) pb.SiteState {
	nowNanos := o.unixNanos
	if !kv.IsFutureTime(site.StateSinceNs, nowNanos) {
		nowNanos = max(nowNanos, site.StateSinceNs)
	}
	present, age := membership.GetPresentState(site, nowNanos), o.getStateAge(site)
	switch {
	case site.State == pb.SiteState_SITE_STATE_LOST:
		return site.State // Its core asks to return.
	case present == pb.SiteState_SITE_STATE_AWAY || o.isReached(site):
		return present
	case site.State == pb.SiteState_SITE_STATE_UNREACHABLE:
		if o.isSilent(site) && age >= downtime.GetRemainingGrace(site.Outages, site.StateSinceNs, gracePeriod) {
			return pb.SiteState_SITE_STATE_LOST
		}
		return site.State
	case site.State == pb.SiteState_SITE_STATE_AWAY, o.isSilent(site) && age >= unreachableTimeout:
		return pb.SiteState_SITE_STATE_UNREACHABLE
	default:
		return site.State
	}
}

// planVoters returns the voter set that registry should have. It keeps every voter that works,
// and fills the set with the nearest sites that are up. A voter that is away, has been silent or has hung disks
// stays only while no site can replace it; a leaving site votes only while too few others do.
func (o observation) planVoters(registry *pb.SiteRegistry) []string {
	var voters, candidates, absentVoters, absentLeavingVoters []string
	awayCount := 0
	for _, site := range registry.Sites {
		isUp := site.State == pb.SiteState_SITE_STATE_UP && o.peers[site.Name].StallDuration < voterReplacementTimeout
		switch {
		case site.Leaving:
			isAbsent := site.State == pb.SiteState_SITE_STATE_AWAY ||
				site.State == pb.SiteState_SITE_STATE_UNREACHABLE && !o.isBrieflySilent(site)
			if isAbsent && site.ExpulsionIndex == 0 && slices.Contains(registry.Voters, site.Name) {
				absentLeavingVoters = append(absentLeavingVoters, site.Name)
			}
		case !slices.Contains(registry.Voters, site.Name):
			if isUp && o.canReplicateTo(site) {
				candidates = append(candidates, site.Name)
			}
		case isUp || o.isBrieflySilent(site):
			voters = append(voters, site.Name)
		default:
			absentVoters = append(absentVoters, site.Name)
			if site.State == pb.SiteState_SITE_STATE_AWAY {
				awayCount++
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b string) int { return cmp.Compare(o.peers[a].RoundTrip, o.peers[b].RoundTrip) })
	// As in membership.CheckRemainingSites, an unreachable site does not count. It may never have started.
	missingCount := membership.GetMinRemainingCount(registry) - len(voters) - len(candidates) - awayCount
	candidates = append(candidates, o.selectLeavingVoters(registry, max(missingCount, 0))...)
	presentCount := len(voters) + len(candidates)
	voters = slices.Concat(voters, candidates, absentVoters)
	vacancyCount := max(membership.GetMinRemainingCount(registry)-len(voters), 0)
	voters = append(voters, absentLeavingVoters[:min(len(absentLeavingVoters), vacancyCount)]...)
	voters = voters[:min(len(voters), membership.MaxVoterCount)]
	if 2*presentCount <= len(voters) {
		return registry.Voters // The new set would have no working majority.
	}
	return voters
}

// selectLeavingVoters returns up to maxCount working sites that are leaving and not being expelled. It prefers current
// voters, so that the result does not depend on the leader.
func (o observation) selectLeavingVoters(registry *pb.SiteRegistry, maxCount int) []string {
	var voters, candidates []string
	for _, site := range registry.Sites {
		isDraining := site.State == pb.SiteState_SITE_STATE_DRAINING
		switch {
		case !site.Leaving || site.ExpulsionIndex != 0:
		case slices.Contains(registry.Voters, site.Name) && (isDraining || o.isBrieflySilent(site)):
			voters = append(voters, site.Name)
		case isDraining && o.canReplicateTo(site):
			candidates = append(candidates, site.Name)
		}
	}
	voters = append(voters, candidates...)
	return voters[:min(len(voters), maxCount)]
}

func (o observation) isBrieflySilent(site *pb.Site) bool {
	return site.State == pb.SiteState_SITE_STATE_UNREACHABLE && o.getStateAge(site) < voterReplacementTimeout-unreachableTimeout
}

func (s *service) runDetector(ctx context.Context) {
	current := observation{ownSite: s.runtime.Principal.Site, stateStarts: make(map[string]stateStart)}
	for range timing.Repeat(ctx, detectorInterval, timing.Immediately, timing.FixedDelay) {
		isLeading := s.replica.IsLeader(raftgroup.Access) && s.replica.GetStaleness(raftgroup.Access) < maxObservationGap
		if !isLeading {
			continue
		}
		current.reports = nil
		for _, voter := range s.replica.GetStatus(raftgroup.Access).Voters {
			current.reports = append(current.reports, s.reach.getReport(voter))
		}
		if !current.hasMajority() {
			continue
		}
		current.now, current.unixNanos, current.peers = time.Now(), s.replica.GetUnixNanos(), s.replica.GetPeers()
		if err := s.applyPlan(ctx, current); err != nil && ctx.Err() == nil {
			s.runtime.Logger.Info("membership change not applied", "error", err)
		}
	}
}

// applyPlan proposes the changes that current calls for. Each is conditional on the registry that
// it was planned from, so a delayed one has no effect.
func (s *service) applyPlan(ctx context.Context, current observation) error {
	registry := s.runtime.Trust.GetRegistry()
	for _, site := range registry.Sites {
		if state := current.planState(site, time.Duration(registry.RepairGracePeriodNs)); state != site.State {
			changed, err := s.proposeState(ctx, site, state)
			if err != nil {
				s.runtime.Logger.Debug("site state not changed", "peer", site.Name, "error", err)
				continue
			}
			registry = changed
		}
		if time.Since(current.now) > maxObservationGap {
			return nil // The observation is too old to act on.
		}
	}
	voters := current.planVoters(registry)
	if slices.Equal(slices.Sorted(slices.Values(voters)), slices.Sorted(slices.Values(registry.Voters))) {
		return nil
	}
	command := &pb.SetVotersCommand{ExpectedVersion: registry.Version, Voters: voters}
	_, err := proposeCommand(ctx, s, &pb.MembershipCommand{ActorSite: current.ownSite, Command: &pb.MembershipCommand_SetVoters{SetVoters: command}}, &pb.SiteRegistry{})
	if err == nil {
		s.runtime.Logger.Info("target voter set changed", "from", registry.Voters, "to", voters)
	}
	return err
}

func (s *service) proposeState(ctx context.Context, site *pb.Site, state pb.SiteState) (*pb.SiteRegistry, error) {
	command := &pb.SetSiteStateCommand{Site: site.Name, ExpectedState: site.State, ExpectedSinceNs: site.StateSinceNs, State: state}
	registry, err := proposeCommand(ctx, s, &pb.MembershipCommand{ActorSite: s.runtime.Principal.Site, Command: &pb.MembershipCommand_SetSiteState{SetSiteState: command}}, &pb.SiteRegistry{})
	if err == nil {
		s.runtime.Logger.Info("site state changed", "peer", site.Name, "from", membership.FormatState(site.State),
			"to", membership.FormatState(membership.FindSite(registry, site.Name).GetState()))
	}
	return registry, err
}
