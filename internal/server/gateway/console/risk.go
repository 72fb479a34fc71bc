package console

import (
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statustext"
	"github.com/fedstore/fedstore/internal/state/downtime"
)

// riskView answers an administrator's first questions: whether data is at risk, since when, and what happens next.
type riskView struct {
	// Class is "good", "warning" or "bad".
	Class, Headline string
	// Incidents are the outages that last, oldest first.
	Incidents []incident
	// Repair is empty if no stripe needs it.
	Repair string
}

type incident struct {
	Since         time.Time
	Subject, Next string
}

// assessRisk takes the last known state. status is nil if no core answered.
func assessRisk(status *pb.FederationStatus, registry *pb.SiteRegistry, storage []*pb.StorageSite) riskView {
	stripes := status.GetStripes()
	var byMargin [3]uint64
	copy(byMargin[:], stripes.GetByMargin())
	describeShare := func(count uint64) string {
		return formatCount(count) + " of " + formatCount(stripes.GetTotal()) + " stripes"
	}
	view := riskView{Class: "bad", Incidents: listIncidents(registry, storage, byMargin[0] > 0), Repair: statustext.DescribeRepair(status)}
	explainImpossibleRepair(view.Incidents, status)
	switch {
	case stripes.GetIsEstimate() && stripes.Unreadable+byMargin[0]+stripes.Degraded > 0:
		view.Headline = fmt.Sprintf("Data may be at risk: the stripes are being counted. At worst, %s are unreadable, and %s have lost redundancy.",
			describeShare(stripes.Unreadable), formatCount(stripes.Degraded))
	case stripes.GetUnreadable() > 0:
		view.Headline = "Saved data cannot be read: " + describeShare(stripes.Unreadable) + " are unreadable."
	case !status.GetCurrent():
		view.Headline = "It is unknown whether data is at risk: this gateway cannot reach a majority of the cores."
	case byMargin[0] > 0:
		view.Headline = "Data is at risk: " + describeShare(byMargin[0]) + " would not survive the loss of another site."
	case stripes.GetDegraded() > 0:
		view.Class, view.Headline = "warning", "All saved data is readable, but "+describeShare(stripes.Degraded)+" have lost redundancy."
	case len(status.Mismatches) > 0 || slices.ContainsFunc(status.Warnings, (*pb.Warning).GetIsCritical):
		view.Headline = "No stripe has lost redundancy, but a critical warning below needs attention."
	case stripes.GetTotal() == 0:
		view.Class, view.Headline = "good", "No data is at risk: nothing has been saved yet."
	case stripes.AgeNs > 0 && slices.ContainsFunc(view.Incidents, func(i incident) bool { return time.Since(i.Since) < time.Duration(stripes.AgeNs) }):
		view.Class, view.Headline = "warning", "It is unknown whether data is at risk: the stripes were counted before the last outage."
	default:
		view.Class, view.Headline = "good", "No data is at risk: every stripe has all its fragments."
	}
	return view
}

// explainImpossibleRepair corrects the predictions of incidents while no repair, or not every one, can happen.
func explainImpossibleRepair(incidents []incident, status *pb.FederationStatus) {
	stripes := status.GetStripes()
	for i := range incidents {
		switch next := &incidents[i].Next; {
		case !status.GetCurrent():
			*next = "Nothing is repaired without a majority of the cores."
		case stripes.GetIsEstimate() || stripes.GetUnreadable() == 0:
		case stripes.Degraded == 0:
			*next = "Stripes with too few fragments cannot be repaired unless enough sites, stores or disks return."
		default:
			*next += " Stripes with too few fragments cannot be repaired."
		}
	}
}

// listIncidents predicts repairs as package repair schedules them. hasUrgentStripes is set if a stripe has no margin.
func listIncidents(registry *pb.SiteRegistry, storage []*pb.StorageSite, hasUrgentStripes bool) (incidents []incident) {
	gracePeriod := time.Duration(registry.GetRepairGracePeriodNs())
	describeStart := func(outages, urgentOutages []*pb.Outage, sinceNanos int64) string {
		getStart := func(outages []*pb.Outage, delay time.Duration) time.Time {
			return time.Unix(0, sinceNanos).Add(downtime.GetRemainingGrace(outages, sinceNanos, delay))
		}
		start, urgentStart := getStart(outages, gracePeriod), getStart(urgentOutages, min(gracePeriod, downtime.MaxUrgentDelay))
		if start.Before(time.Now()) {
			return "The repair of its fragments has been due since " + formatTime(start) + "."
		}
		text := "Unless it returns, the repair of its fragments starts at " + formatTime(start)
		if hasUrgentStripes && urgentStart.Before(start) {
			text += "; stripes without margin are due from " + formatTime(urgentStart)
		}
		return text + "."
	}
	addIncident := func(sinceNanos int64, next, format string, arguments ...any) {
		incidents = append(incidents, incident{time.Unix(0, sinceNanos), fmt.Sprintf(format, arguments...), next})
	}
	for _, site := range registry.GetSites() {
		var siteStorage *pb.StorageSite
		if i := slices.IndexFunc(storage, func(other *pb.StorageSite) bool { return other.Name == site.Name }); i >= 0 {
			siteStorage = storage[i]
		}
		switch site.State {
		case pb.SiteState_SITE_STATE_UNREACHABLE:
			addIncident(site.StateSinceNs, describeStart(site.Outages, siteStorage.GetUrgentOutages(), site.StateSinceNs), "Site %s has been unreachable", site.Name)
		case pb.SiteState_SITE_STATE_AWAY:
			next := "No repair starts for it before its window ends at " + formatTime(time.Unix(0, site.AwayEndNs)) + "."
			addIncident(site.StateSinceNs, next, "Site %s has been in maintenance", site.Name)
		case pb.SiteState_SITE_STATE_LOST:
			if siteStorage == nil || siteStorage.UsedBytes > 0 {
				addIncident(site.StateSinceNs, "The repair of its fragments has been due since then.", "Site %s has been lost", site.Name)
			} else if !site.Retired {
				addIncident(site.StateSinceNs, "It holds no fragment any more.", "Site %s has been lost", site.Name)
			}
		default:
			for _, store := range siteStorage.GetStores() {
				if store.Down && slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool { return disk.UsedBytes > 0 }) {
					addIncident(store.DownSinceNs, describeStart(store.Outages, store.UrgentOutages, store.DownSinceNs), "Store %s of %s has been down", store.Name, site.Name)
					continue
				}
				for _, disk := range store.Disks {
					if disk.Failed && disk.UsedBytes > 0 {
						next := "Its fragments are rebuilt on a spare or new disk, and otherwise at other sites from " +
							formatTime(time.Unix(0, disk.FailedSinceNs).Add(gracePeriod)) + "."
						addIncident(disk.FailedSinceNs, next, "Disk %s of %s has been out of service", disk.Path, site.Name)
					}
				}
			}
		}
	}
	slices.SortStableFunc(incidents, func(a, b incident) int { return a.Since.Compare(b.Since) })
	return incidents
}
