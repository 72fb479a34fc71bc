package keyepoch

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	// MinSiteCount is the number of sites that generate the key.
	MinSiteCount = 5
	// RefreshInterval is the age at which an epoch is reshared although its holders are unchanged,
	// so that shares leaked at different times cannot be combined.
	RefreshInterval = 30 * 24 * time.Hour

	// toleratedLossCount is the number of site losses that a durable copy survives.
	toleratedLossCount = 2
)

// GetEligibleSites returns the names of the sites that should hold a share: all that are neither
// lost nor leaving. A leaving site keeps serving its share until an epoch without it is activated.
func GetEligibleSites(directory *pb.Directory) (sites []string) {
	for _, site := range directory.GetSites() {
		if site.GetState() != pb.SiteState_SITE_STATE_LOST && !site.GetLeaving() {
			sites = append(sites, site.GetName())
		}
	}
	return sites
}

// GetHolder returns the entry of site in epoch, or nil.
func GetHolder(epoch *pb.KeyEpoch, site string) *pb.KeyHolderInfo {
	for _, holder := range epoch.GetHolders() {
		if holder.GetSite() == site {
			return holder
		}
	}
	return nil
}

// GetParticipant returns the entry of site in attempt, or nil.
func GetParticipant(attempt *pb.KeyAttempt, site string) *pb.KeyParticipant {
	for _, participant := range attempt.GetParticipants() {
		if participant.GetSite() == site {
			return participant
		}
	}
	return nil
}

func hasShare(epoch *pb.KeyEpoch, site string) bool {
	holder := GetHolder(epoch, site)
	return holder != nil && !holder.GetShareMissing()
}

// IsAttemptNeeded reports whether an epoch held by sites should replace current. An epoch that only
// drops holders must still survive two site losses, since lost sites may return with their shares.
func IsAttemptNeeded(current *pb.KeyEpoch, sites []string, nowNanos int64) bool {
	if current.GetEpoch() == 0 {
		return len(sites) >= MinSiteCount
	}
	if slices.ContainsFunc(sites, func(site string) bool { return !hasShare(current, site) }) {
		return true
	}
	return len(sites) >= int(current.GetThreshold())+toleratedLossCount &&
		(len(sites) != len(current.GetHolders()) || time.Duration(nowNanos-current.GetActivatedNs()) >= RefreshInterval)
}

// PlanDealing returns the open attempt in the deal phase, with the eligible sites that have joined
// it. It returns an errcode.Conflict error while they do not suffice. A site that has a share must
// be among them, because the new epoch erases that share; a site without one may be left out.
func PlanDealing(state *pb.KeyState, eligibleSites []string, nowNanos int64) (*pb.KeyAttempt, error) {
	current := state.GetCurrent()
	plan := &pb.KeyAttempt{Epoch: state.GetAttempt().GetEpoch(), Phase: pb.KeyPhase_KEY_PHASE_DEAL}
	var sites []string
	dealerCount := 0
	for _, site := range slices.Sorted(slices.Values(eligibleSites)) {
		participant := GetParticipant(state.GetAttempt(), site)
		if participant == nil {
			if hasShare(current, site) {
				return nil, errcode.New(errcode.Conflict, "key holder %q has not joined the attempt for epoch %d", site, plan.GetEpoch())
			}
			continue
		}
		sites, plan.Participants = append(sites, site), append(plan.Participants, participant)
		if participant.GetDealer() {
			dealerCount++
		}
	}
	if dealerCount < int(current.GetThreshold()) {
		return nil, errcode.New(errcode.Conflict, "%d holders of key epoch %d have joined, expected at least %d", dealerCount, current.GetEpoch(), current.GetThreshold())
	}
	if !IsAttemptNeeded(current, sites, nowNanos) {
		return nil, errcode.New(errcode.Conflict, "sites %q do not improve on key epoch %d", sites, current.GetEpoch())
	}
	plan.Threshold = max(current.GetThreshold(), uint32(membership.GetKeyThreshold(len(sites))))
	return plan, nil
}
