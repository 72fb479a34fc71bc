package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// minVotersForWipe is the least number of voters at which one can restart while another's disk is
// gone. With three, the restart rule waits for TrustDisk.
const minVotersForWipe = 4

// CrashSite stops a site's core. Its unsynced writes and unflushed state are lost.
func (w *World) CrashSite(siteID uint32) {
	s := w.getSite(siteID)
	if s.core == nil {
		return
	}
	w.Counts["fault: crash"]++
	w.Counts["fault: unsynced log write lost"] += s.core.unwrittenCount + len(s.core.unsynced)
	for _, interrupted := range s.core.calls {
		w.finishCall(interrupted, nil, errInterrupted)
	}
	s.core = nil
}

// PauseSite suspends a running core for duration.
func (w *World) PauseSite(siteID uint32, duration time.Duration) {
	if !w.IsRunning(siteID) {
		return
	}
	w.Counts["fault: pause"]++
	c := w.getSite(siteID).core
	c.pausedUntil = w.now + duration
	w.ScheduleEvent(duration, func() {
		deferred := c.deferred
		c.pausedUntil, c.deferred = 0, nil
		for _, event := range deferred {
			c.runOrDefer(event)
		}
	})
}

// DelayApplies keeps a running core from applying further entries for duration.
func (w *World) DelayApplies(siteID uint32, duration time.Duration) {
	if !w.IsRunning(siteID) {
		return
	}
	w.Counts["fault: applies delayed"]++
	c := w.getSite(siteID).core
	for group, doneAt := range c.appliesDoneAt {
		c.appliesDoneAt[group] = max(doneAt, w.now+duration)
	}
}

// DelayWrites keeps a running core from finishing further log writes for duration, like a hung disk.
func (w *World) DelayWrites(siteID uint32, duration time.Duration) {
	if w.IsRunning(siteID) {
		w.Counts["fault: writes delayed"]++
		c := w.getSite(siteID).core
		c.writesDoneAt = max(c.writesDoneAt, w.now+duration)
	}
}

// BackUpDisk copies a site's disk for RestoreDisk.
func (w *World) BackUpDisk(siteID uint32) {
	w.getSite(siteID).backup = w.getSite(siteID).disk.makeCopy()
}

// RestoreDisk crashes a site and replaces its disk by the last backup.
func (w *World) RestoreDisk(siteID uint32) {
	w.Counts["fault: disk rolled back"]++
	w.CrashSite(siteID)
	w.damaged = w.getSite(siteID)
	w.damaged.disk = w.damaged.backup.makeCopy()
}

// TrustDisk is `core recover` at a running site.
func (w *World) TrustDisk(siteID uint32) {
	c := w.getSite(siteID).core
	c.runOrDefer(func() { c.replica.TrustDisk() })
}

// WipeDisk crashes a site and empties its disk.
func (w *World) WipeDisk(siteID uint32) {
	w.Counts["fault: disk emptied"]++
	w.CrashSite(siteID)
	w.damaged = w.getSite(siteID)
	w.damaged.disk, w.damaged.backup = newDisk(len(w.options.Machines)), nil
}

// SetVoters publishes a registry with other target voters, which reaches each core within a second.
func (w *World) SetVoters(siteIDs ...uint32) {
	w.Counts["fault: voters changed"]++
	w.registry = proto.CloneOf(w.registry)
	w.registry.Version++
	w.registry.Voters = nil
	for _, id := range siteIDs {
		w.registry.Voters = append(w.registry.Voters, formatSite(id))
	}
	for _, s := range w.sites {
		if c := s.core; c != nil {
			c.scheduleEvent(w.DrawDuration(time.Second), c.setRegistry)
		}
	}
}

// MarkLeaving lists siteID as leaving in the registry that the next SetVoters publishes.
func (w *World) MarkLeaving(siteID uint32) {
	w.registry = proto.CloneOf(w.registry)
	for _, site := range w.registry.Sites {
		site.Leaving = site.Leaving || site.Id == siteID
	}
}

// isRepaired reports whether the last damaged site has recovered, on disk.
func (w *World) isRepaired() bool {
	if w.damaged != nil && w.HasConverged() && w.damaged.core.unwrittenCount == 0 {
		w.damaged = nil
	}
	return w.damaged == nil
}

// hasSmallVoterSetInFlight reports whether an earlier registry can still take the voters below
// minVotersForWipe, because a core follows it or has logged its change.
func (w *World) hasSmallVoterSetInFlight() bool {
	return slices.ContainsFunc(w.sites, func(s *site) bool {
		return s.core.targetVoterCount < minVotersForWipe || slices.ContainsFunc(s.core.statuses, func(status protocol.Status) bool {
			return s.core.smallVoterSetIndexes[status.Group] > status.Membership.GetVoterSet().GetIndex()
		})
	})
}

func (c *core) setRegistry() {
	c.targetVoterCount = len(c.world.registry.GetVoters())
	c.replica.SetRegistry(c.world.registry)
}

// recordSmallVoterSets updates smallVoterSetIndexes from a state of group's log.
func (c *core) recordSmallVoterSets(group uint32, log *pb.RaftLogState) {
	c.smallVoterSetIndexes[group] = 0
	for _, set := range log.GetVoterSets() {
		if len(set.GetVoters()) < minVotersForWipe {
			c.smallVoterSetIndexes[group] = set.GetIndex()
		}
	}
}

// scheduleRestart starts a crashed site within milliseconds or seconds, sometimes with another clock.
func (w *World) scheduleRestart(siteID uint32) {
	if w.Random.IntN(4) == 0 {
		w.SetClockOffset(siteID, w.DrawDuration(2*maxClockOffset)-maxClockOffset)
	}
	maxDowntime := []time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 4 * time.Second}[w.Random.IntN(3)]
	w.ScheduleEvent(w.DrawDuration(maxDowntime), func() { w.StartSite(siteID) })
}

// drawFaultTarget returns a site, half of the time a leader.
func (w *World) drawFaultTarget() uint32 {
	if leaderID := w.GetStatus(w.DrawSite(), w.DrawGroup()).LeaderID; leaderID != 0 && w.Random.IntN(2) == 0 {
		return protocol.GetSiteID(leaderID)
	}
	return w.DrawSite()
}

// InjectFault causes or heals one random fault among those that the protocol tolerates: any
// crashes, pauses, partitions and voter changes, and one old or empty disk at a time. Crashed
// sites restart by themselves; partitions stay until a later call heals them.
func (w *World) InjectFault() {
	siteID, isRepaired := w.drawFaultTarget(), w.isRepaired()
	if w.StepsClocks && w.Random.IntN(4) == 0 {
		w.stepClock(siteID)
	}
	switch kind := w.Random.IntN(16); {
	case kind < 2:
		w.CrashSite(siteID)
		w.scheduleRestart(siteID)
	case kind == 2 && w.Random.IntN(3) == 0:
		for _, s := range w.sites {
			w.CrashSite(s.id)
			w.scheduleRestart(s.id)
		}
	case kind == 2:
		w.DelayApplies(siteID, w.DrawDuration(4*time.Second))
	case kind == 3:
		w.PauseSite(siteID, w.DrawDuration(4*time.Second))
	case kind == 4:
		w.Counts["fault: partition"]++
		w.IsolateSites(siteID, w.DrawSite(), w.DrawSite())
	case kind == 5:
		w.Counts["fault: one-way cuts"]++
		for range 2 * len(w.sites) {
			w.CutLink(w.DrawSite(), w.DrawSite())
		}
	case kind >= 6 && kind < 9:
		w.HealLinks()
	case kind == 9 && len(w.sites) >= 3:
		var voters []uint32
		for _, i := range w.Random.Perm(len(w.sites))[:3+w.Random.IntN(min(len(w.sites), 7)-2)] {
			voters = append(voters, w.sites[i].id)
		}
		if len(voters) >= minVotersForWipe || isRepaired {
			w.SetVoters(voters...)
		}
	case kind >= 10 && kind < 15 && w.getSite(siteID).backup != nil && isRepaired && len(w.sites) >= 3:
		w.RestoreDisk(siteID)
		w.scheduleRestart(siteID)
	case kind == 15 && isRepaired && w.HasConverged() && len(w.registry.GetVoters()) >= minVotersForWipe && !w.hasSmallVoterSetInFlight():
		if s := w.getSite(siteID); s.backup != nil && w.Random.IntN(2) == 0 {
			w.RestoreDisk(siteID)
			s.disk.raftID, s.backup = 0, nil // the site's other disks reveal it, so it takes a new Raft ID
		} else {
			w.WipeDisk(siteID)
		}
		w.scheduleRestart(siteID)
	}
	for _, s := range w.sites {
		if s != w.damaged && (s.backup == nil || w.Random.IntN(4) == 0) {
			w.BackUpDisk(s.id)
		}
	}
}
