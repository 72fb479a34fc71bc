package sim

import (
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

// What a disk holds.
const (
	HoldsFragments = "fragments"
	HoldsMetadata  = "metadata"
)

const metadataDiskCount = 2

// Status describes a simulation.
type Status struct {
	PublishRoot string       `json:"publish_root"`
	Sites       []SiteStatus `json:"sites"`
	// Packets is set while packet-level links run.
	Packets *packetnet.Counters `json:"packets,omitempty"`
}

// SiteStatus describes one site. Traffic counts from the last start of the simulation.
type SiteStatus struct {
	Name         string          `json:"name"`
	Host         string          `json:"host"`
	Regions      []string        `json:"regions"`
	User         string          `json:"user"`
	UserProfile  string          `json:"user_profile"`
	AdminProfile string          `json:"admin_profile"`
	Destroyed    bool            `json:"destroyed"`
	Disks        []Disk          `json:"disks"`
	Processes    []ProcessStatus `json:"processes"`
	wan.Traffic
}

// Disk is a directory that stands for one disk.
type Disk struct {
	ID    string `json:"id"`
	Path  string `json:"path"`
	Holds string `json:"holds"`
}

// ProcessStatus describes one node. PID is 0 if it is not running.
type ProcessStatus struct {
	Name       string  `json:"name"`
	Role       string  `json:"role"`
	PID        int     `json:"pid"`
	CPUSeconds float64 `json:"cpu_seconds"`
}

func (f *Federation) getDisks(current *state, site string) []Disk {
	var disks []Disk
	for index := range current.Topology.Sites[current.Topology.findSite(site)].getDiskCount() {
		path := f.getPath("sites", site, fmt.Sprintf("disk%02d", index+1))
		disks = append(disks, Disk{ID: current.DiskIDs[path], Path: path, Holds: HoldsFragments})
	}
	for index := range metadataDiskCount {
		id := fmt.Sprintf("metadata%d", index+1)
		disks = append(disks, Disk{ID: id, Path: f.getPath("sites", site, id), Holds: HoldsMetadata})
	}
	return disks
}

// GetStatus describes the simulation, whether or not it is running.
func (f *Federation) GetStatus() (Status, error) {
	current, err := f.loadState()
	if err != nil {
		return Status{}, err
	}
	var counters networkCounters
	if f.Backend != nil || f.isRunning(networkProcess) {
		if counters, err = f.syncNetwork(current); err != nil {
			return Status{}, err
		}
	}
	status := Status{PublishRoot: current.PublishRoot, Packets: counters.Packets}
	for _, site := range current.Topology.Sites {
		siteStatus := SiteStatus{
			Name: site.Name, Host: current.getHost(site.Name), Regions: site.getRegions(), User: GetUser(site.Name),
			UserProfile: f.GetUserProfile(site.Name), AdminProfile: f.GetAdminProfile(site.Name),
			Destroyed: slices.Contains(current.Destroyed, site.Name),
			Disks:     f.getDisks(current, site.Name), Traffic: counters.Traffic[site.Name],
		}
		for _, role := range nodeRoles {
			name := getProcessName(site.Name, role)
			pid, info := f.findProcess(name)
			siteStatus.Processes = append(siteStatus.Processes, ProcessStatus{name, role, pid, info.cpuTime.Seconds()})
		}
		status.Sites = append(status.Sites, siteStatus)
	}
	return status, nil
}
