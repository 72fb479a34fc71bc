package rebalancing_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// newRegionTopology returns siteCount sites with four disks, of which the first four are in the region "north".
func newRegionTopology(siteCount int) sim.Topology {
	topology := sim.NewTopology(siteCount)
	topology.IndexShardCount = 1
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(4)
		if i < 4 {
			topology.Sites[i].Regions = []string{"valley", "north"}
		}
	}
	return topology
}

// listHolders returns the sites of the first stripe in ascending order.
func listHolders(t *testing.T, federation *simtest.Federation) (sites []string) {
	for _, fragment := range listFragments(t, federation) {
		sites = append(sites, fragment.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func loseSites(t *testing.T, federation *simtest.Federation, sites ...string) {
	for _, site := range sites {
		require.NoError(t, federation.DestroyTarget(t.Context(), site))
	}
	time.Sleep(40 * time.Second)
	for _, site := range sites {
		federation.RunAsAdmin(t, owner, "site", "declare-lost", site)
	}
}

// waitUntilRepaired allows for several scans, which are up to a minute apart.
func waitUntilRepaired(t *testing.T, federation *simtest.Federation) {
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); {
		if time.Sleep(10 * time.Second); getStatus(t, federation).Stripes.Degraded == 0 {
			break
		}
	}
	require.Zero(t, getStatus(t, federation).Stripes)
}

func TestStripeWithoutATargetIsRewrittenInANarrowerLayout(t *testing.T) {
	t.Parallel()
	topology := newRegionTopology(7)
	topology.RetentionPeriod = "1m" // Agents search for compactions every 15 s.
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		directory, files := saveFiles(t, federation, 1, 8<<20)
		federation.RunAsUser(t, owner, "archive", "data:")
		require.NoError(t, os.Remove(directory+"/file0"))
		holders := listHolders(t, federation)
		require.Len(t, holders, 5)
		for _, site := range topology.Sites {
			if !slices.Contains(holders, site.Name) {
				federation.RunAsAdmin(t, site.Name, "site", "set", site.Name, "--pledge", "1MiB")
			}
		}
		loseSites(t, federation, holders[4])
		waitUntilRepaired(t, federation)
		require.Equal(t, holders[:4], listHolders(t, federation))
		requireIntact(t, federation, files)
	})
}

func TestStoreBeyondItsGracePeriodIsNoRoomForRepair(t *testing.T) {
	t.Parallel()
	topology := newRegionTopology(8)
	topology.RepairGracePeriod = "1m"
	for i := range topology.Sites {
		topology.Sites[i].Pledge = "16MiB"
	}
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		require.NoError(t, federation.KillTarget(t.Context(), "site08-store"))
		time.Sleep(90 * time.Second)
		federation.RemoveQuota(t, owner)
		files := map[string][]byte{}
		for i := range 40 {
			files[fmt.Sprint("file", i)] = simtest.GenerateBytes(byte(i), 1<<20)
		}
		federation.RunAsUser(t, owner, "publish", federation.WriteFiles(t, "data", files), "--name", "data")
		savedCount := 0
		for ; ; savedCount++ {
			result, err := federation.RunCommand(t.Context(), federation.GetUserProfile(owner), "protect", fmt.Sprint("data:file", savedCount))
			if err != nil {
				require.Contains(t, string(result.Stderr), "too few pledged bytes")
				break
			}
		}
		require.Greater(t, savedCount, 20)
		loseSites(t, federation, "site06", "site07")
		waitUntilRepaired(t, federation)
	})
}

func TestSiteLeavesBesideAStripeWithoutATarget(t *testing.T) {
	t.Parallel()
	virtual.Run(t, newRegionTopology(7), func(t *testing.T, federation *simtest.Federation) {
		directory := federation.WriteFiles(t, "data", map[string][]byte{"file": simtest.GenerateBytes(1, 1000)})
		federation.RunAsUser(t, owner, "publish", directory, "--name", "data", "--region", "north")
		federation.RunAsUser(t, owner, "protect", "data:")
		loseSites(t, federation, "site04")
		federation.RunAsAdmin(t, "site07", "site", "leave", "site07", "--timeout", "2m")
		require.Equal(t, 1, getStatus(t, federation).Stripes.Degraded)
	})
}

func TestLeaveOfALostSiteWaitsForTheErasureOfItsDisks(t *testing.T) {
	t.Parallel()
	virtual.Run(t, newRegionTopology(7), func(t *testing.T, federation *simtest.Federation) {
		saveFiles(t, federation, 1, 3<<20)
		fragments, site := listFragments(t, federation), listHolders(t, federation)[4]
		loseSites(t, federation, site)
		waitUntilRepaired(t, federation)
		refusal := federation.RequireExit(t, 4, federation.GetAdminProfile(site), "site", "leave", site, "--timeout", "1m")
		require.Contains(t, string(refusal.Stderr), "--erased")
		for _, fragment := range fragments {
			if fragment.Site == site {
				require.Contains(t, string(refusal.Stderr), fragment.Disk)
				federation.RunAsAdmin(t, site, "disk", "remove", fragment.Disk, "--erased")
			}
		}
		federation.RunAsAdmin(t, site, "site", "leave", site, "--timeout", "1m")
		federation.RunAsUser(t, owner, "protect", "data:", "--region", "north", "--timeout", "1m")
	})
}

func TestLeaveWaitsForTheDeletionsOfAStoppedStore(t *testing.T) {
	t.Parallel()
	for _, isDeclaredLost := range []bool{false, true} {
		t.Run(fmt.Sprint(isDeclaredLost), func(t *testing.T) {
			t.Parallel()
			topology := newRegionTopology(7)
			topology.RepairGracePeriod = "20s"
			virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
				saveFiles(t, federation, 1, 3<<20)
				fragments, site := listFragments(t, federation), listHolders(t, federation)[4]
				require.NoError(t, federation.KillTarget(t.Context(), site+"-store"))
				time.Sleep(20 * time.Second)
				expectedRemedy := "start it"
				if isDeclaredLost {
					federation.RunAsAdmin(t, site, "node", "declare-lost", "store")
					expectedRemedy = "--erased"
				}
				refusal := federation.RequireExit(t, 4, federation.GetAdminProfile(site), "site", "leave", site, "--timeout", "1m")
				require.Contains(t, string(refusal.Stderr), expectedRemedy)
				if !isDeclaredLost {
					require.NoError(t, federation.StartTarget(t.Context(), site+"-store"))
				}
				for _, fragment := range fragments {
					if isDeclaredLost && fragment.Site == site {
						require.Contains(t, string(refusal.Stderr), fragment.Disk)
						federation.RunAsAdmin(t, site, "disk", "remove", fragment.Disk, "--erased")
					}
				}
				federation.RunAsAdmin(t, site, "site", "leave", site, "--timeout", "1m")
				require.NoError(t, federation.DestroyTarget(t.Context(), site))
				federation.RunAsUser(t, owner, "protect", "data:", "--region", "north", "--timeout", "1m")
			})
		})
	}
}

func TestLeaveWaitsForTheDeletionsOfAFailedDisk(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"erased", "replaced", "recovered"} {
		t.Run(outcome, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, newRegionTopology(7), func(t *testing.T, federation *simtest.Federation) {
				saveFiles(t, federation, 1, 3<<20)
				fragments, site := listFragments(t, federation), listHolders(t, federation)[4]
				diskID := fragments[slices.IndexFunc(fragments, func(fragment placedFragment) bool { return fragment.Site == site })].Disk
				type listedDisk struct{ ID, Path, State string }
				getDisk := func() listedDisk {
					disks := simtest.DecodeLines[listedDisk](t, federation.RunAsAdmin(t, site, "disk", "list", "--json"))
					return disks[slices.IndexFunc(disks, func(disk listedDisk) bool { return disk.ID == diskID })]
				}
				path := getDisk().Path
				require.NoError(t, os.Rename(path, path+".detached"))
				simtest.WaitUntil(t, func() error {
					if state := getDisk().State; state != "failed" {
						return fmt.Errorf("disk %s is %s, expected failed", diskID, state)
					}
					return nil
				})
				if outcome == "replaced" {
					require.NoError(t, os.Mkdir(path, 0o700))
					federation.RunAsAdmin(t, site, "disk", "replace", diskID)
				}

				refusal := federation.RequireExit(t, 4, federation.GetAdminProfile(site), "site", "leave", site, "--timeout", "2m")
				require.Contains(t, string(refusal.Stderr), diskID)
				require.Contains(t, string(refusal.Stderr), "--erased")
				if outcome == "recovered" {
					require.NoError(t, os.Rename(path+".detached", path))
				} else {
					federation.RunAsAdmin(t, site, "disk", "remove", diskID, "--erased")
				}
				federation.RunAsAdmin(t, site, "site", "leave", site, "--timeout", "2m")
				require.NoError(t, federation.DestroyTarget(t.Context(), site))
				federation.RunAsUser(t, owner, "protect", "data:", "--region", "north", "--timeout", "1m")
			})
		})
	}
}
