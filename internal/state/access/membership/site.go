package membership

import (
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/downtime"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// MaxVoterCount voters keep a majority with two sites lost and a third away.
	MaxVoterCount = 7
	// maxAbsentSiteCount is the number of site losses that a stripe tolerates.
	maxAbsentSiteCount = 2
	// maxAbsenceDuration bounds a window, during which the site's fragments are not repaired.
	maxAbsenceDuration = 90 * 24 * time.Hour
	// maxAbsenceNotice bounds how far ahead a window can be booked.
	maxAbsenceNotice = 2 * 365 * 24 * time.Hour
)

// FormatState returns the lower-case name of state, such as "up".
func FormatState(state pb.SiteState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "SITE_STATE_"))
}

// GetPresentState returns the state that site has at nowNanos if its core answers.
func GetPresentState(site *pb.Site, nowNanos int64) pb.SiteState {
	switch {
	case site.AwayStartNs <= nowNanos && nowNanos < site.AwayEndNs:
		return pb.SiteState_SITE_STATE_AWAY
	case site.Leaving:
		return pb.SiteState_SITE_STATE_DRAINING
	default:
		return pb.SiteState_SITE_STATE_UP
	}
}

func (t *transaction) getSite(name string) (*pb.Site, error) {
	site := FindSite(t.registry, name)
	if site == nil {
		return nil, errcode.New(errcode.NotFound, "site %.80q does not exist", name)
	}
	return site, nil
}

func (t *transaction) getOwnSite(name string) (*pb.Site, error) {
	site, err := t.getSite(name)
	if err == nil && name != t.actorSite {
		return nil, errcode.New(errcode.Denied, "an administrator of %s cannot change site %s", t.actorSite, name)
	}
	return site, err
}

// changeState keeps a lost site out of the voter set.
func (t *transaction) changeState(site *pb.Site, state pb.SiteState) (*pb.SiteRegistry, error) {
	if site.State != state {
		t.recordOutage(site)
		site.State, site.StateSinceNs = state, t.entry.TimeNanos
	}
	if state == pb.SiteState_SITE_STATE_LOST {
		site.AwayStartNs, site.AwayEndNs = 0, 0
		t.registry.Voters = slices.DeleteFunc(t.registry.Voters, func(name string) bool { return name == site.Name })
		if len(t.registry.Voters) == 0 {
			return nil, errcode.New(errcode.Conflict, "site %s is the only voter, so it cannot be lost", site.Name)
		}
	}
	return t.saveRegistry()
}

// recordOutage adds the state of site, which ends now, to its downtime.
func (t *transaction) recordOutage(site *pb.Site) {
	if t.entry.Version >= version.V2 && (site.State == pb.SiteState_SITE_STATE_UNREACHABLE || !isMember(site)) {
		gracePeriod := time.Duration(t.registry.RepairGracePeriodNs)
		site.Outages = downtime.RecordOutage(site.Outages, site.StateSinceNs, t.entry.TimeNanos, gracePeriod)
	}
}

// refreshState applies a change of site's plans. An unreachable site stays so unless it is away.
func (t *transaction) refreshState(site *pb.Site) (*pb.SiteRegistry, error) {
	state := GetPresentState(site, t.entry.TimeNanos)
	if site.State == pb.SiteState_SITE_STATE_UNREACHABLE && state != pb.SiteState_SITE_STATE_AWAY {
		state = site.State
	}
	return t.changeState(site, state)
}

func (t *transaction) updateSite(request *pb.UpdateSiteRequest, checkedVersion uint64) (*pb.SiteRegistry, error) {
	site, err := t.getOwnSite(request.Site)
	if err != nil {
		return nil, err
	}
	if t.entry.Version >= version.V5 && checkedVersion != 0 && checkedVersion != t.registry.Version {
		return nil, errcode.New(errcode.Unavailable, "the site registry has changed since the key shares were checked; repeat the command")
	}
	if request.PledgeBytes != nil {
		site.PledgeBytes = *request.PledgeBytes
	}
	if request.LinkBytesPerSecond != nil {
		site.LinkBytesPerSecond = *request.LinkBytesPerSecond
	}
	if request.RepairBytesPerSecond != nil {
		site.RepairBytesPerSecond = *request.RepairBytesPerSecond
	}
	if err := updateMaintenance(site, request.Maintenance, t.entry.TimeNanos); err != nil {
		return nil, err
	}
	if request.CoreAddress != nil {
		site.CoreAddress = *request.CoreAddress
	}
	if len(request.GatewayAddresses) > 0 {
		site.GatewayAddresses = request.GatewayAddresses
	}
	if err := ValidateSite(site); err != nil {
		return nil, err
	}
	return t.saveRegistry()
}

// bookAbsence counts every site that is unreachable or unrepaired now, or whose window overlaps, as absent.
func (t *transaction) bookAbsence(request *pb.BookAbsenceRequest, unrepairedSites []string) (*pb.SiteRegistry, error) {
	site, err := t.getOwnSite(request.Site)
	if err != nil {
		return nil, err
	}
	if !isMember(site) {
		return nil, errcode.New(errcode.Conflict, "site %s is lost; run 'fedstore site resume %[1]s' first", site.Name)
	}
	if err := requireNotExpelled(site); err != nil {
		return nil, err
	}
	if duration := time.Duration(request.DurationNs); duration <= 0 || duration > maxAbsenceDuration {
		return nil, errcode.New(errcode.Invalid, "absence of %s must be positive and at most %s", duration, maxAbsenceDuration)
	}
	start := request.StartNs
	if start == 0 {
		start = t.entry.TimeNanos
	}
	if start > t.entry.TimeNanos+int64(maxAbsenceNotice) || start+request.DurationNs <= t.entry.TimeNanos {
		return nil, errcode.New(errcode.Invalid, "absence from %s must end in the future and start within %s", formatTime(start), maxAbsenceNotice)
	}
	end := start + request.DurationNs
	// A site has one window. A booking may change it, but not drop it or end it now.
	isRunning := GetPresentState(site, t.entry.TimeNanos) == pb.SiteState_SITE_STATE_AWAY
	dropsWindow := start >= site.AwayEndNs || end <= site.AwayStartNs || isRunning && start > t.entry.TimeNanos
	if t.entry.Version >= version.V3 && site.AwayEndNs > t.entry.TimeNanos && dropsWindow {
		return nil, errcode.New(errcode.Conflict, "site %s already has a window from %s to %s; "+
			"book the next one after it, or cancel it with 'fedstore site resume %[1]s'",
			site.Name, formatTime(site.AwayStartNs), formatTime(site.AwayEndNs))
	}

	var absent []string
	for _, other := range t.registry.Sites {
		isOverlapping := other.AwayStartNs < end && max(start, t.entry.TimeNanos) < other.AwayEndNs
		if other != site && (other.State == pb.SiteState_SITE_STATE_UNREACHABLE || isOverlapping) {
			absent = append(absent, other.Name)
		}
	}
	if len(absent) >= maxAbsentSiteCount {
		return nil, errcode.New(errcode.Conflict, "site %s cannot be away from %s to %s: sites %v are unreachable or away then", site.Name, formatTime(start), formatTime(end), absent)
	}
	unavailable := slices.Compact(slices.Sorted(slices.Values(slices.Concat(absent, unrepairedSites))))
	unavailable = slices.DeleteFunc(unavailable, func(name string) bool { return name == site.Name })
	if len(unavailable) >= maxAbsentSiteCount {
		return nil, errcode.New(errcode.Conflict,
			"site %s cannot be away: sites %v are absent, or have groups that are not rebuilt yet", site.Name, unavailable)
	}
	presentVoters := slices.DeleteFunc(slices.Clone(t.registry.Voters), func(name string) bool { return name == site.Name || slices.Contains(absent, name) })
	if 2*len(presentVoters) <= len(t.registry.Voters) {
		return nil, errcode.New(errcode.Conflict, "site %s cannot be away: only %d of %d voters would remain, which is no majority", site.Name, len(presentVoters), len(t.registry.Voters))
	}
	site.AwayStartNs, site.AwayEndNs = start, end
	return t.refreshState(site)
}

func (t *transaction) resumeSite(name string) (*pb.SiteRegistry, error) {
	site, err := t.getOwnSite(name)
	if err != nil {
		return nil, err
	}
	if !isMember(site) {
		if err := t.requireActiveVersion(name, t.declaredVersion); err != nil {
			return nil, err
		}
	}
	if HasLeft(site) && t.entry.Version >= version.V2 {
		err = t.consumeReturnApprovals(site)
	} else {
		err = requireNotExpelled(site)
	}
	if err != nil {
		return nil, err
	}
	// Before version 3, ending an absence does not also cancel a request to leave. A site whose expulsion waits for its
	// fragments returns only to drain.
	isWindowLater := t.entry.Version >= version.V3 && site.AwayStartNs > t.entry.TimeNanos
	cancelsLeave := site.Leaving && site.ExpulsionIndex == 0 &&
		(site.AwayEndNs <= t.entry.TimeNanos || t.entry.Version >= version.V3)
	if !cancelsLeave || !isWindowLater {
		site.AwayStartNs, site.AwayEndNs = 0, 0
	}
	site.Leaving, site.Retired, site.IsLeavePending = site.Leaving && !cancelsLeave, false, false
	if !isMember(site) {
		// It counts as present only once the failure detector has heard from it, and has a whole grace period for that.
		site.State, site.StateSinceNs, site.Outages = pb.SiteState_SITE_STATE_UNREACHABLE, t.entry.TimeNanos, nil
		return t.saveRegistry()
	}
	return t.refreshState(site)
}

func (t *transaction) leaveSite(name string) (*pb.SiteRegistry, error) {
	site, err := t.getOwnSite(name)
	if err != nil {
		return nil, err
	}
	if !isMember(site) && t.entry.Version >= version.V3 {
		site.IsLeavePending = site.Retired && !site.Expelled && !HasLeft(site)
		site.Leaving = true // Until completeLeave, it can return with its fragments and key shares.
		return t.saveRegistry()
	}
	if !isMember(site) {
		site.Retired, site.Leaving = true, site.Leaving || t.entry.Version >= version.V2
		return t.saveRegistry()
	}
	if !site.Leaving && t.entry.Version >= version.V2 {
		if err := CheckRemainingSites(t.registry, name); err != nil {
			return nil, err
		}
	}
	remainingCount := countSites(t.registry, func(other *pb.Site) bool { return other != site && isMember(other) && !other.Leaving })
	if !site.Leaving && remainingCount < GetMinRemainingCount(t.registry) {
		return nil, errcode.New(errcode.Conflict, "site %s cannot leave: %d sites would remain, and durable copies need %d to survive two site losses; admit a replacement first",
			name, remainingCount, placement.MinSiteCount)
	}
	if remainingCount == 0 {
		return nil, errcode.New(errcode.Conflict, "site %s cannot leave: no other site would remain", name)
	}
	site.Leaving = true
	return t.refreshState(site)
}

// GetMinRemainingCount returns the number of sites, and of voters, that must remain after a leave.
func GetMinRemainingCount(registry *pb.SiteRegistry) int {
	if len(registry.Sites) < placement.MinSiteCount {
		return 0 // Former sites stay in the registry, so this federation never had durable copies.
	}
	return placement.MinSiteCount
}

// CheckRemainingSites returns errcode.Conflict if too few sites for durable copies would remain without
// leavingSite. Sites that are unreachable, lost or leaving do not count.
func CheckRemainingSites(registry *pb.SiteRegistry, leavingSite string) error {
	var remainingCount int
	var unreachableSites []string
	for _, site := range registry.Sites {
		switch {
		case site.Name == leavingSite || site.Leaving || !isMember(site):
		case site.State == pb.SiteState_SITE_STATE_UNREACHABLE:
			unreachableSites = append(unreachableSites, site.Name)
		default:
			remainingCount++
		}
	}
	if remainingCount >= GetMinRemainingCount(registry) {
		return nil
	}
	remedy := "admit a replacement first"
	if len(unreachableSites) > 0 {
		remedy = "wait for " + strings.Join(unreachableSites, ", ") + " to be reachable, or " + remedy
	}
	return errcode.New(errcode.Conflict,
		"site %s cannot leave: %d sites would remain, and durable copies need %d to survive two site losses; %s",
		leavingSite, remainingCount, placement.MinSiteCount, remedy)
}

func (t *transaction) completeLeave(name string, checkedVersion uint64) (*pb.SiteRegistry, error) {
	site, err := t.getSite(name)
	if err != nil {
		return nil, err
	}
	if !site.Leaving {
		return nil, errcode.New(errcode.Conflict, "site %s is not leaving", name)
	}
	if checkedVersion != 0 && !t.hasTopologyOf(checkedVersion) {
		return nil, errcode.New(errcode.Conflict, "the departure of site %s was checked at site registry version %d, not %d",
			name, checkedVersion, t.registry.Version)
	}
	if t.entry.Version >= version.V3 && slices.Contains(t.registry.Voters, name) {
		return nil, errcode.New(errcode.Conflict, "site %s is still a voter", name)
	}
	if site.ExpulsionIndex != 0 {
		site.Retired, site.Expelled = true, true
		return t.changeState(site, pb.SiteState_SITE_STATE_LOST)
	}
	if t.entry.Version >= version.V2 {
		if err := CheckRemainingSites(t.registry, name); err != nil {
			return nil, err
		}
	}
	site.Retired, site.IsLeavePending = true, false
	return t.changeState(site, pb.SiteState_SITE_STATE_LOST)
}

func (t *transaction) declareSiteLost(name string, isSilent bool) (*pb.SiteRegistry, error) {
	site, err := t.getSite(name)
	if err == nil {
		err = t.requireActorIsMember()
	}
	if err != nil {
		return nil, err
	}
	isAwayAndSilent := site.State == pb.SiteState_SITE_STATE_AWAY && isSilent
	if site.State != pb.SiteState_SITE_STATE_UNREACHABLE && !isAwayAndSilent && isMember(site) {
		return nil, errcode.New(errcode.Conflict, "site %s is %s; only an unreachable site can be declared lost", name, FormatState(site.State))
	}
	if t.entry.Version >= version.V3 {
		site.IsLeavePending = site.Leaving && site.ExpulsionIndex == 0 && !HasLeft(site)
	}
	site.Retired = true
	return t.changeState(site, pb.SiteState_SITE_STATE_LOST)
}

// setSiteState records an observation of the failure detector, or a lost site's return.
func (t *transaction) setSiteState(command *pb.SetSiteStateCommand) (*pb.SiteRegistry, error) {
	site, err := t.getSite(command.Site)
	if err != nil {
		return nil, err
	}
	if site.Retired {
		return nil, errcode.New(errcode.Denied, "site %s has left or was declared lost; its administrator can run 'fedstore site resume %[1]s'", site.Name)
	}
	if site.State != command.ExpectedState || site.StateSinceNs != command.ExpectedSinceNs {
		return nil, errcode.New(errcode.Conflict, "site %s has been %s since %s", site.Name, FormatState(site.State), formatTime(site.StateSinceNs))
	}
	if !isMember(site) {
		if err := t.requireActiveVersion(site.Name, t.declaredVersion); err != nil {
			return nil, err
		}
	}
	state := GetPresentState(site, t.entry.TimeNanos)
	switch command.State {
	case pb.SiteState_SITE_STATE_LOST:
		if site.State != pb.SiteState_SITE_STATE_UNREACHABLE {
			return nil, errcode.New(errcode.Conflict, "site %s is %s; only an unreachable site can become lost", site.Name, FormatState(site.State))
		}
		state = command.State
	case pb.SiteState_SITE_STATE_UNREACHABLE:
		if state != pb.SiteState_SITE_STATE_AWAY {
			state = command.State
		}
	}
	if state == site.State {
		// The proposer's clock and the log's disagree about a window.
		return nil, errcode.New(errcode.Conflict, "site %s is already %s", site.Name, FormatState(state))
	}
	return t.changeState(site, state)
}

func (t *transaction) setVoters(command *pb.SetVotersCommand) (*pb.SiteRegistry, error) {
	if !t.hasTopologyOf(command.ExpectedVersion) {
		return nil, errcode.New(errcode.Conflict, "the site registry has version %d, expected %d", t.registry.Version, command.ExpectedVersion)
	}
	if len(command.Voters) < 1 || len(command.Voters) > MaxVoterCount {
		return nil, errcode.New(errcode.Invalid, "voter set has %d sites, expected 1 to %d", len(command.Voters), MaxVoterCount)
	}
	for i, name := range command.Voters {
		if !isMember(FindSite(t.registry, name)) || slices.Contains(command.Voters[:i], name) {
			return nil, errcode.New(errcode.Invalid, "voter %.80q is unknown, lost or listed twice", name)
		}
	}
	t.registry.Voters = command.Voters
	return t.saveRegistry()
}
