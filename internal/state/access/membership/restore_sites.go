package membership

import "github.com/fedstore/fedstore/internal/base/pb"

// copyLimits takes the pledge and the rates of later, the site's record in the newest directory.
func (c *carryOver) copyLimits(site, later *pb.Site) {
	if site.PledgeBytes != later.PledgeBytes {
		c.addChange("site %s has a new pledge", site.Name)
	}
	if site.RepairBytesPerSecond != later.RepairBytesPerSecond || site.LinkBytesPerSecond != later.LinkBytesPerSecond {
		c.addChange("site %s has a new link or repair rate", site.Name)
	}
	site.PledgeBytes = later.PledgeBytes
	site.RepairBytesPerSecond, site.LinkBytesPerSecond = later.RepairBytesPerSecond, later.LinkBytesPerSecond
}

// copyPlans takes the absence, the leave and the declared loss of later, the site's record in the newest directory, or
// their end. A loss after the grace period is not taken, because that period begins again.
func (c *carryOver) copyPlans(site, later *pb.Site, isSameHistory bool) {
	// Another history may stem from an earlier backup, and so lack a departure that nobody has undone.
	if site.Expelled || site.ExpulsionIndex != 0 && later.ExpulsionIndex == 0 ||
		HasLeft(site) && !HasLeft(later) && !isSameHistory {
		return
	}
	c.describePlans(site, later)
	site.Leaving, site.Retired, site.IsLeavePending = later.Leaving, later.Retired, later.IsLeavePending
	site.AwayStartNs, site.AwayEndNs = later.AwayStartNs, later.AwayEndNs
	if later.Retired {
		c.retireSite(site)
	} else if isMember(later) {
		site.State = later.State
	}
}

func (c *carryOver) describePlans(site, later *pb.Site) {
	switch {
	case later.ExpulsionIndex != 0: // copyExpulsion describes it.
	case HasLeft(later) && !HasLeft(site):
		c.addChange("site %s has left", site.Name)
	case later.Retired && !site.Retired:
		c.addChange("site %s was declared lost", site.Name)
	case site.Retired && !later.Retired:
		c.addChange("site %s has resumed", site.Name)
	case later.Leaving && !site.Leaving:
		c.addChange("site %s is leaving", site.Name)
	case site.Leaving && !later.Leaving:
		c.addChange("site %s has cancelled its leave", site.Name)
	}
	if later.AwayEndNs != 0 && (site.AwayStartNs != later.AwayStartNs || site.AwayEndNs != later.AwayEndNs) {
		c.addChange("site %s is away from %s to %s", site.Name, formatTime(later.AwayStartNs), formatTime(later.AwayEndNs))
	}
}
