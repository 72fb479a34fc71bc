// Package rebalancing_test runs the background work of stores on real nodes in virtual time.
package rebalancing_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const owner = "site01"

type status struct {
	Stripes struct{ Degraded, Unreadable int }
	Repair  struct {
		PendingGroupCount int `json:"pending_group_count"`
		RepairedBytes     int `json:"repaired_bytes"`
		RebalancingBytes  int `json:"rebalancing_bytes"`
	}
	Sites []siteStatus
}

type siteStatus struct {
	Name         string
	UsedBytes    float64 `json:"used_bytes"`
	PledgedBytes float64 `json:"pledged_bytes"`
	Maintenance  []struct {
		Disks []struct {
			ErrorCount    int      `json:"error_count"`
			ScrubProgress *float64 `json:"scrub_progress"`
		}
	}
}

type placedFragment struct {
	Group, Index int
	Site, Disk   string
	Size         int
}

func getStatus(t *testing.T, federation *simtest.Federation) status {
	current := simtest.DecodeLines[status](t, federation.RunAsAdmin(t, owner, "status", "--json"))[0]
	slices.SortFunc(current.Sites, func(a, b siteStatus) int { return strings.Compare(a.Name, b.Name) })
	return current
}

func listFragments(t *testing.T, federation *simtest.Federation) []placedFragment {
	listing := federation.RunAsAdmin(t, owner, "stripe", "list", "--json")
	return simtest.DecodeLines[struct{ Fragments []placedFragment }](t, listing)[0].Fragments
}

// saveFiles protects each of fileCount files in its own stripe.
func saveFiles(t *testing.T, federation *simtest.Federation, fileCount, fileSize int) (directory string, files map[string][]byte) {
	files = map[string][]byte{}
	for i := range fileCount {
		files[fmt.Sprint("file", i)] = simtest.GenerateBytes(byte(i), fileSize)
	}
	directory = federation.WriteFiles(t, "data", files)
	federation.RunAsUser(t, owner, "publish", directory, "--name", "data")
	for path := range files {
		federation.RunAsUser(t, owner, "protect", "data:"+path)
	}
	return directory, files
}

func requireIntact(t *testing.T, federation *simtest.Federation, files map[string][]byte) {
	t.Helper()
	require.Zero(t, getStatus(t, federation).Stripes)
	federation.RunAsAdmin(t, owner, "fsck")
	for path, expected := range files {
		require.True(t, bytes.Equal(expected, federation.RunAsUser(t, owner, "cat", "data:"+path, "--source", "durable").Stdout), path)
	}
}

func getSite(t *testing.T, federation *simtest.Federation, name string) sim.SiteStatus {
	simulation, err := federation.GetStatus()
	require.NoError(t, err)
	return simulation.Sites[slices.IndexFunc(simulation.Sites, func(site sim.SiteStatus) bool { return site.Name == name })]
}

// listFragmentFiles returns the paths of a site's fragments by disk ID.
func listFragmentFiles(t *testing.T, federation *simtest.Federation, site string) map[string][]string {
	pathsByDisk := map[string][]string{}
	for _, disk := range getSite(t, federation, site).Disks {
		paths, err := filepath.Glob(filepath.Join(disk.Path, "fragments", "*", "*"))
		require.NoError(t, err)
		pathsByDisk[disk.ID] = paths
	}
	return pathsByDisk
}

func TestSiteWithNewRoomIsFilledAlthoughNodesAreKilled(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(7)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount, topology.Sites[i].Pledge = new(3), "24MiB"
	}
	topology.Sites[6].Pledge = "1KiB"
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		_, files := saveFiles(t, federation, 26, 125_000)
		federation.RunAsAdmin(t, "site07", "site", "set", "site07", "--pledge", "24MiB", "--pause", "rebalancing", "--for", "1h")
		time.Sleep(80 * time.Second)
		require.Zero(t, getStatus(t, federation).Sites[6].UsedBytes)
		text := string(federation.RunAsAdmin(t, owner, "status").Stdout)
		require.Contains(t, text, "at site07, rebalancing is paused until")
		require.Contains(t, text, "Rebalancing:")

		// At this link rate the moves take over a second, from a minute after the change.
		require.NoError(t, federation.SetLinkRate("site07", 1))
		federation.RunAsAdmin(t, "site07", "site", "set", "site07", "--resume", "rebalancing", "--rebalancing-rate", "1MiB")
		time.Sleep(59 * time.Second)
		var interrupted status
		for deadline := time.Now().Add(time.Minute); interrupted.Repair.PendingGroupCount == 0; {
			require.True(t, time.Now().Before(deadline), "no move has started")
			time.Sleep(50 * time.Millisecond)
			interrupted = getStatus(t, federation)
		}
		require.NoError(t, federation.KillTarget(t.Context(), "site07-store"))
		require.Positive(t, getStatus(t, federation).Repair.PendingGroupCount, "the kill followed the last pending move")
		killedSites := []string{"site07", "site03"}
		for _, site := range killedSites {
			require.NoError(t, federation.KillTarget(t.Context(), site))
		}
		require.NoError(t, federation.SetLinkRate("site07", 1000))
		time.Sleep(15 * time.Second)
		for _, site := range killedSites {
			require.NoError(t, federation.StartTarget(t.Context(), site))
		}
		time.Sleep(100 * time.Second)
		require.Greater(t, getStatus(t, federation).Repair.RepairedBytes, interrupted.Repair.RepairedBytes, "the kills followed the last move")
		sites := getStatus(t, federation).Sites
		for _, site := range sites[1:] {
			require.InDelta(t, sites[6].UsedBytes, site.UsedBytes, 0.05*site.PledgedBytes)
		}
		requireIntact(t, federation, files)
	})
}

func TestGroupOnTwoFailedDisksFetchesOneFragment(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lostIndexes []int
		hasOriginal bool
	}{"data, regenerated": {[]int{2, 5}, true}, "parity, regenerated": {[]int{7, 8}, true}, "data, decoded": {[]int{0, 6}, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := sim.NewTopology(6)
			for i := range topology.Sites {
				topology.Sites[i].DiskCount = new(11)
			}
			virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
				directory, files := saveFiles(t, federation, 1, 20_000_123)
				if !test.hasOriginal {
					require.NoError(t, os.Remove(filepath.Join(directory, "file0")))
				}
				before := listFragments(t, federation)
				site, fragmentSize := before[0].Site, before[0].Size
				// The store must not rebuild the first disk before the second fails, and no other site may take the group.
				for _, paused := range getStatus(t, federation).Sites {
					federation.RunAsAdmin(t, paused.Name, "site", "set", paused.Name, "--pause", "repair", "--for", "1h")
				}
				require.NoError(t, federation.KillTarget(t.Context(), site))
				for _, fragmentIndex := range test.lostIndexes {
					require.NoError(t, federation.WipeDisk(site, before[fragmentIndex].Disk))
				}
				require.NoError(t, federation.StartTarget(t.Context(), site))
				time.Sleep(30 * time.Second)
				require.Equal(t, 1, getStatus(t, federation).Stripes.Degraded)

				receivedBytes := getSite(t, federation, site).ReceivedBytes
				federation.RunAsAdmin(t, site, "site", "set", site, "--resume", "repair")
				time.Sleep(5 * time.Second)
				receivedBytes = getSite(t, federation, site).ReceivedBytes - receivedBytes
				sourceCount := map[bool]int{true: 1, false: 2}[test.hasOriginal]
				require.InDelta(t, float64(sourceCount)+0.25, float64(receivedBytes)/float64(fragmentSize), 0.26, "fragments received")
				for i, after := range listFragments(t, federation) {
					require.Equal(t, before[i].Site, after.Site)
					require.Equal(t, slices.Contains(test.lostIndexes, i), before[i].Disk != after.Disk, "fragment %d has moved", i)
				}
				requireIntact(t, federation, files)
			})
		})
	}
}

func TestScrubIsPausedAndShowsItsProgressAndErrors(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.ScrubInterval = "20s"
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(2)
	}
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		const site = "site02"
		setSite := func(expectedCode int, flags ...string) {
			federation.RequireExit(t, expectedCode, federation.GetAdminProfile(site), append([]string{"site", "set", site}, flags...)...)
		}
		for _, flags := range [][]string{
			{"--pause", "scrub"}, {"--pause", "scrubs", "--for", "1h"}, {"--pause", "scrub", "--for", "31d"}, {"--resume", ""},
			{"--pause", "scrub", "--for", "1h", "--resume", "scrub"}, {"--scrub-rate", "100"},
		} {
			setSite(2, flags...)
		}
		setSite(0, "--pause", "scrub", "--for", "90s", "--scrub-rate", "1MiB")
		_, files := saveFiles(t, federation, 1, 12<<20)
		for _, paths := range listFragmentFiles(t, federation, site) {
			if len(paths) > 0 {
				damaged, err := os.ReadFile(paths[0])
				require.NoError(t, err)
				damaged[len(damaged)-1] ^= 1 // No read or probe uses the trailer.
				require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
				break
			}
		}
		observe := func(duration time.Duration) (errorCount int, hasProgress bool) {
			for range duration / time.Second {
				time.Sleep(time.Second)
				errorCount = 0
				for _, store := range getStatus(t, federation).Sites[1].Maintenance {
					for _, disk := range store.Disks {
						errorCount, hasProgress = errorCount+disk.ErrorCount, hasProgress || disk.ScrubProgress != nil
					}
				}
			}
			return errorCount, hasProgress
		}
		errorCount, _ := observe(45 * time.Second)
		require.Zero(t, errorCount)
		errorCount, hasProgress := observe(60 * time.Second)
		require.Equal(t, 1, errorCount)
		require.True(t, hasProgress)
		require.Contains(t, string(federation.RunAsAdmin(t, owner, "status").Stdout), "Disk errors:    1 on disk")
		requireIntact(t, federation, files)
	})
}
