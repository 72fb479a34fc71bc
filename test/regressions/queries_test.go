package regressions

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// counts has fields of the results of publish, protect and fetch.
type counts struct {
	SnapshotID    uint64 `json:"snapshot_id"`
	FileCount     int    `json:"file_count"`
	FailedCount   int    `json:"failed_count"`
	ChangedCount  int    `json:"changed_count"`
	LeftoverCount int    `json:"leftover_count"`
	OriginBytes   int    `json:"origin_bytes"`
}

type entry struct {
	Path, State, Region string
	Size                int
	Durable             bool
	DeleteAfter         string `json:"delete_after"`
}

func (f fixture) getEntry(target string) entry {
	f.t.Helper()
	return decodeOutput[entry](f, "stat "+target)
}

func (f fixture) waitForDeletion(target string) {
	f.t.Helper()
	f.waitUntil("the released copy is deleted", func() bool { return f.getEntry(target).DeleteAfter == "" })
}

// listItems returns the paths of the project's files, relative to the collection.
func (f fixture) listItems() []string {
	f.t.Helper()
	return strings.Fields(strings.ReplaceAll(f.runCommand("ls -r study:"), f.collection+"/", ""))
}

type stripe struct {
	ID           uint64
	PayloadBytes int `json:"payload_bytes"`
	State        string
	Fragments    []fragment
}

type fragment struct {
	Site, Disk string
	Group      int
}

func (s stripe) listSites() (sites []string) {
	for _, fragment := range s.Fragments {
		sites = append(sites, fragment.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func (s stripe) listFragments(site string) []fragment {
	return slices.DeleteFunc(slices.Clone(s.Fragments), func(other fragment) bool { return other.Site != site })
}

func (f fixture) listStripes() []stripe { return listRows[stripe](f.asAdmin(f.site), "stripe list") }

// getLastStripe returns the stripe with the highest ID.
func (f fixture) getLastStripe() stripe {
	stripes := f.listStripes()
	require.NotEmpty(f.t, stripes)
	return stripes[len(stripes)-1]
}

func (f fixture) hasStripe(stripeID uint64) bool {
	return slices.ContainsFunc(f.listStripes(), func(listed stripe) bool { return listed.ID == stripeID })
}

// hasGroup reports whether the last stripe has a group at site.
func (f fixture) hasGroup(site string) bool {
	return slices.Contains(f.getLastStripe().listSites(), site)
}

func (f fixture) waitForReservation() {
	f.t.Helper()
	f.catchMoment("a stripe is reserved", func() bool { return f.getStatus().Stripes.Reserved > 0 })
}

func (f fixture) getSitePath(site string, elements ...string) string {
	return filepath.Join(append([]string{f.Directory, "sites", site}, elements...)...)
}

func (f fixture) getConfigPath(site, role string) string {
	return f.getSitePath(site, "config", role+".toml")
}

// listFragmentFiles accepts "*" for site and for stripeID.
func (f fixture) listFragmentFiles(site string, stripeID any) []string {
	return f.matchPaths(f.getSitePath(site, "*", "fragments", "*", fmt.Sprint(stripeID)))
}

func (f fixture) listSites() (sites []string) {
	simulation, err := f.GetStatus()
	f.requireNoError(err)
	for _, site := range simulation.Sites {
		if !site.Destroyed {
			sites = append(sites, site.Name)
		}
	}
	return sites
}

// chooseSite returns the first site that is not in excludedSites.
func (f fixture) chooseSite(excludedSites ...string) string {
	return slices.DeleteFunc(f.listSites(), func(site string) bool { return slices.Contains(excludedSites, site) })[0]
}

func (f fixture) getSite(name string) sim.SiteStatus {
	simulation, err := f.GetStatus()
	f.requireNoError(err)
	return simulation.Sites[slices.IndexFunc(simulation.Sites, func(site sim.SiteStatus) bool { return site.Name == name })]
}

func (f fixture) listFragmentDisks(site string) []sim.Disk {
	return slices.DeleteFunc(f.getSite(site).Disks, func(disk sim.Disk) bool { return disk.Holds != sim.HoldsFragments })
}

func (f fixture) getDiskPath(stored fragment) string {
	disks := f.listFragmentDisks(stored.Site)
	return disks[slices.IndexFunc(disks, func(disk sim.Disk) bool { return disk.ID == stored.Disk })].Path
}

type diskStatus struct{ ID, Path, State, Store string }

// countDisks counts the disks that `disk list` shows for site and that isCounted accepts.
func (f fixture) countDisks(site string, isCounted func(diskStatus) bool) (diskCount int) {
	for _, disk := range listRows[diskStatus](f.asAdmin(site), "disk list") {
		if isCounted(disk) {
			diskCount++
		}
	}
	return diskCount
}

type status struct {
	FederationVersion  uint32 `json:"federation_version"`
	DurableWritesReady bool   `json:"durable_writes_ready"`
	Sites              []struct {
		Name, State string
	}
	Stripes struct {
		Total, Degraded, Unreadable, Reserved, Unconfirmed int
		ByMargin                                           []int `json:"by_margin"`
	}
	Repair struct {
		RepairedGroupCount int `json:"repaired_group_count"`
	}
	Restore  struct{ ID any }
	Warnings []struct{ Kind, Message string }
}

func (f fixture) getStatus() status {
	f.t.Helper()
	return decodeOutput[status](f.asAdmin(f.site), "status")
}

func (s status) getSiteState(name string) string {
	for _, site := range s.Sites {
		if site.Name == name {
			return site.State
		}
	}
	return ""
}

// getWarning joins the messages of the warnings of kind.
func (s status) getWarning(kind string) (messages string) {
	for _, warning := range s.Warnings {
		if warning.Kind == kind {
			messages += warning.Message + "\n"
		}
	}
	return messages
}

// waitForStatus also waits while `status` fails.
func (f fixture) waitForStatus(condition string, isSatisfied func(status) bool) {
	f.t.Helper()
	f.waitUntil(condition, func() bool {
		var current status
		result := f.asAdmin(f.site).tryCommand("status --json --timeout 5s")
		return result.ExitCode == 0 && result.DecodeJSON(&current) == nil && isSatisfied(current)
	})
}

func (f fixture) waitForDurableWrites() {
	f.t.Helper()
	f.waitForStatus("durable writes are ready", func(s status) bool { return s.DurableWritesReady && s.Stripes.Unconfirmed == 0 })
}

// The indexes of the Raft groups in the result of listGroups.
const accessGroup, durabilityGroup, shardGroup = 0, 1, 2

type raftGroup struct {
	Group              any
	Leader             string
	AppliedIndex       uint64 `json:"applied_index"`
	Voting, Recovering bool
}

func (f fixture) listGroups(site string) []raftGroup {
	return decodeOutput[struct{ Groups []raftGroup }](f.asAdmin(site), "core status").Groups
}

// waitForLeaders returns the leader of each Raft group, once no site leads two and they have stopped moving.
func (f fixture) waitForLeaders() (leaders []string) {
	f.t.Helper()
	f.pollUntil(3*time.Second, 2*time.Minute, "each group has its own leader", func() bool {
		previous := leaders
		leaders = nil
		for _, group := range f.listGroups(f.site) {
			leaders = append(leaders, group.Leader)
		}
		distinct := slices.Compact(slices.Sorted(slices.Values(leaders)))
		return slices.Equal(previous, leaders) && len(distinct) == len(leaders) && distinct[0] != ""
	})
	return leaders
}
