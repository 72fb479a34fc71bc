package keyepoch

import (
	"bytes"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Evidence maps each site whose holder has just answered to the epochs of which it proved a share.
type Evidence map[string][]*pb.KeyEpoch

// ListHolders returns the sites that proved a share of epoch, in order.
func (e Evidence) ListHolders(epoch *pb.KeyEpoch) (sites []string) {
	for _, holder := range epoch.GetHolders() {
		if slices.ContainsFunc(e[holder.GetSite()], func(proved *pb.KeyEpoch) bool {
			return proved.GetEpoch() == epoch.GetEpoch() &&
				slices.EqualFunc(proved.GetCommitments(), epoch.GetCommitments(), bytes.Equal)
		}) {
			sites = append(sites, holder.GetSite())
		}
	}
	return sites
}

// GetMargin returns how many proved shares of epoch can be lost. It is negative below the threshold.
func (e Evidence) GetMargin(epoch *pb.KeyEpoch) int {
	return len(e.ListHolders(epoch)) - int(epoch.GetThreshold())
}

// SelectEpoch returns current, unless that lacks a threshold of proved shares and another epoch of its
// key has one. It then returns the newest such epoch.
func (e Evidence) SelectEpoch(current *pb.KeyEpoch) *pb.KeyEpoch {
	if e.GetMargin(current) >= 0 {
		return current
	}
	selected := current
	for _, site := range slices.Sorted(maps.Keys(e)) {
		for _, epoch := range e[site] {
			isNewer := selected == current || epoch.GetEpoch() > selected.GetEpoch()
			if isNewer && IsSameKey(epoch, current) && e.GetMargin(epoch) >= 0 {
				selected = epoch
			}
		}
	}
	return selected
}

// ListRemainingHolders returns the holders of epoch whose sites are not lost.
func ListRemainingHolders(epoch *pb.KeyEpoch, registry *pb.SiteRegistry) (sites []string) {
	for _, holder := range epoch.GetHolders() {
		// A site that a stale registry lacks is not lost.
		if !slices.ContainsFunc(registry.GetSites(), func(site *pb.Site) bool {
			return site.GetName() == holder.GetSite() && site.GetState() == pb.SiteState_SITE_STATE_LOST
		}) {
			sites = append(sites, holder.GetSite())
		}
	}
	return sites
}

// PermitsErasure reports whether the earlier shares of the key of current may be erased: two more than a
// threshold of its holders, and all that are not lost, have proved their shares.
func (e Evidence) PermitsErasure(current *pb.KeyEpoch, registry *pb.SiteRegistry) bool {
	return e.GetMargin(current) >= ToleratedLossCount &&
		len(RemoveSites(ListRemainingHolders(current, registry), e.ListHolders(current))) == 0
}
