package consensus

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The founder's disks go back to a time when its directory had no other site. If the others reach
// it, no change is lost. If they do not, it forks until they do, and the fork is discarded.
func TestFounderOnItsFirstDisksRejoins(t *testing.T) {
	t.Parallel()
	for _, isPartitioned := range []bool{false, true} {
		t.Run(fmt.Sprint("partitioned=", isPartitioned), func(t *testing.T) {
			t.Parallel()
			federation, backup := simtest.Start(t, sim.NewTopology(1)), t.TempDir()
			disks := getSites(t, federation)[0].Disks
			require.NoError(t, federation.KillTarget(t.Context(), origin))
			for _, disk := range disks {
				require.NoError(t, os.CopyFS(filepath.Join(backup, disk.ID), os.DirFS(disk.Path)))
			}
			require.NoError(t, federation.StartTarget(t.Context(), origin))
			federation.RunAsUser(t, origin, "project", "create", "alone")
			for _, site := range []string{"site02", "site03"} {
				require.NoError(t, federation.AddSite(t.Context(), sim.SiteTopology{Name: site}))
			}
			waitUntilVoter(t, federation, "site02")
			waitUntilVoter(t, federation, "site03")
			federation.RunAsUser(t, origin, "project", "create", "joined")

			require.NoError(t, federation.KillTarget(t.Context(), origin))
			for _, disk := range disks {
				require.NoError(t, os.RemoveAll(disk.Path))
				require.NoError(t, os.CopyFS(disk.Path, os.DirFS(filepath.Join(backup, disk.ID))))
			}
			if isPartitioned {
				require.NoError(t, federation.AddPartition(sim.Partition{Sites: []string{origin}}))
			}
			require.NoError(t, federation.StartTarget(t.Context(), origin))
			federation.RunAsUser(t, origin, "project", "create", "later")
			require.NoError(t, federation.HealPartitions())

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
			_, err := federation.RunCommand(t.Context(), federation.GetUserProfile(origin), "project", "show", "later")
			require.Equal(t, isPartitioned, err != nil, "%v", err)
		})
	}
}
