package consensus

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The founder goes back to a time when its registry had no other site. It accepts no change that it
// later discards: either a disk that was not reverted names the other sites, or they reach it.
func TestFounderOnItsFirstDisksRejoins(t *testing.T) {
	t.Parallel()
	for _, keptDisk := range []string{"none", "system", "fragment"} {
		t.Run("kept="+keptDisk, func(t *testing.T) {
			t.Parallel()
			topology := sim.NewTopology(1)
			topology.Sites[0].DiskCount = new(3)
			federation, backup := simtest.Start(t, topology), t.TempDir()
			paths := []string{filepath.Join(federation.Directory, "sites", origin, "config")}
			for _, disk := range getSites(t, federation)[0].Disks {
				paths = append(paths, disk.Path)
			}
			switch keptDisk {
			case "system":
				paths = paths[1:]
			case "fragment":
				paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Base(path) == "disk03" })
			}
			// A restart would give the kept disk a later generation of the mirror, which also reveals the rollback.
			require.NoError(t, federation.PauseTarget(t.Context(), origin))
			for i, path := range paths {
				require.NoError(t, os.CopyFS(filepath.Join(backup, fmt.Sprint(i)), os.DirFS(path)))
			}
			require.NoError(t, federation.ResumeTarget(t.Context(), origin))
			federation.RunAsUser(t, origin, "project", "create", "alone")
			for _, site := range []string{"site02", "site03"} {
				require.NoError(t, federation.AddSite(t.Context(), sim.SiteTopology{Name: site}))
			}
			waitUntilVoter(t, federation, "site02")
			waitUntilVoter(t, federation, "site03")
			federation.RunAsUser(t, origin, "project", "create", "joined")

			require.NoError(t, federation.KillTarget(t.Context(), origin))
			for i, path := range paths {
				require.NoError(t, os.RemoveAll(path))
				require.NoError(t, os.CopyFS(path, os.DirFS(filepath.Join(backup, fmt.Sprint(i)))))
			}
			if keptDisk != "none" {
				require.NoError(t, federation.AddPartition(sim.Partition{Sites: []string{origin}}))
				require.NoError(t, federation.StartTarget(t.Context(), origin))
				federation.RequireExit(t, 4, federation.GetUserProfile(origin),
					"project", "create", "forked", "--timeout", "10s")
				warning := federation.WaitForWarning(t, origin, "core_waiting", "core@"+origin)
				require.Contains(t, warning, "it waits for site02, site03")
				require.NoError(t, federation.HealPartitions())
			}
			require.NoError(t, federation.StartTarget(t.Context(), origin))
			federation.RunAsUser(t, origin, "project", "create", "later")

			simtest.WaitUntil(t, func() error {
				// The core exits once it knows of the rollback, and a service manager restarts it.
				require.NoError(t, federation.StartTarget(t.Context(), origin+"-core"))
				status, err := getReplicaStatus(t, federation, origin, "--timeout", "2s")
				if err == nil && len(status.Groups[0].Voters) < 3 {
					return fmt.Errorf("%s has %+v", origin, status.Groups[0])
				}
				return err
			})
			waitUntilVoter(t, federation, origin)
			waitForEqualReplicas(t, federation)
			federation.RunAsUser(t, origin, "project", "show", "joined")
			federation.RunAsUser(t, origin, "project", "show", "later")
		})
	}
}
