package simulation

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const ampleBytes = 1 << 40

func (w *Workload) addSite(siteRegion string, diskCount int) {
	siteID := len(w.stores) + 1
	added := &store{site: &pb.Site{Id: uint32(siteID), Name: fmt.Sprintf("site%02d", siteID), Regions: []string{siteRegion}, PledgeBytes: ampleBytes}}
	for range diskCount {
		w.addDisk(added)
	}
	w.stores, w.registry.Sites = append(w.stores, added), append(w.registry.Sites, added.site)
	w.registry.Version++
}

func (w *Workload) addDisk(s *store) {
	s.disks = append(s.disks, &disk{id: w.newID(), mayCountAsFailed: w.stepCount > 0, files: map[uint64]fragmentFile{}})
}

func (w *Workload) setSiteState(s *store, state pb.SiteState) {
	s.site.State, s.site.StateSinceNs = state, w.getTimeNanos()
	w.registry.Version++
}

// injectFault destroys no more than the promise covers: two sites, or all the fragments of some
// groups in them, and one disk at each other site. Other faults have no limit.
func (w *Workload) injectFault() {
	s := w.stores[w.random.IntN(len(w.stores))]
	target := s.disks[w.random.IntN(len(s.disks))]
	if s.isDestroyed {
		return
	}
	if s.isStopped || s.site.State != pb.SiteState_SITE_STATE_UP {
		w.Counts["fault: site returns"]++
		s.isStopped = false
		w.setSiteState(s, pb.SiteState_SITE_STATE_UP)
		return
	}
	var kind string
	switch choice := w.random.IntN(16); {
	case choice < 4:
		state := []pb.SiteState{pb.SiteState_SITE_STATE_LOST, pb.SiteState_SITE_STATE_LOST, pb.SiteState_SITE_STATE_UNREACHABLE, pb.SiteState_SITE_STATE_AWAY}[choice]
		kind, s.isStopped = "site stops", true
		w.setSiteState(s, state)
	case choice == 4:
		kind, s.isStopped = "store stops", true
	case choice == 5:
		kind = "site drains"
		w.setSiteState(s, pb.SiteState_SITE_STATE_DRAINING)
	case choice == 6:
		kind, s.site.PledgeBytes = "pledge changes", ampleBytes+256<<10-s.site.PledgeBytes
		w.registry.Version++
	case choice < 10 && !target.isWiped:
		kind, target.hasFailed, target.mayCountAsFailed = "disk fails or returns", !target.hasFailed, true
	case choice == 10 && !slices.ContainsFunc(s.disks, func(d *disk) bool { return d.isWiped }):
		kind = "disk is wiped"
		target.wipeFiles()
	case choice == 11:
		kind = "disk is replaced"
		w.addDisk(s)
		w.changeDisk(s.site.Name, target.id, pb.DiskAction_DISK_ACTION_EVACUATE)
	case choice == 12 && w.destroyedSiteCount < 2:
		kind, s.isStopped, s.isDestroyed = "site is destroyed", true, true
		w.destroyedSiteCount++
		for _, current := range s.disks {
			current.wipeFiles()
		}
		w.setSiteState(s, pb.SiteState_SITE_STATE_LOST)
	case choice == 13 && w.destroyedSiteCount < 2:
		kind = "fragments are corrupted"
		w.destroyedSiteCount++
		for _, current := range s.disks {
			for _, stripeID := range slices.Sorted(maps.Keys(current.files)) {
				file := current.files[stripeID]
				file.isCorrupt = true
				current.files[stripeID] = file
			}
		}
	case choice == 14 && len(w.savedFiles) > 0:
		kind = "copy is released"
		w.proposeCommand(newUpdateCommand(pb.CopyAction_COPY_ACTION_RELEASE, w.savedFiles[0]), nil)
		w.savedFiles = w.savedFiles[1:]
	default:
		return
	}
	w.Counts["fault: "+kind]++
}

// StopFaults stops the writers, brings back what was not destroyed, and adds sites and disks in
// place of what was. Repair gets no other help from an administrator. The log must deliver its commands from then on.
func (w *Workload) StopFaults() {
	w.hasFaults = false
	for _, s := range w.stores {
		if s.isDestroyed {
			w.addSite(region, len(s.disks))
			continue
		}
		s.isStopped, s.site.PledgeBytes = false, ampleBytes
		w.setSiteState(s, pb.SiteState_SITE_STATE_UP)
		for _, current := range s.disks {
			current.hasFailed = current.isWiped
			if current.isWiped {
				w.addDisk(s)
			}
		}
	}
}
