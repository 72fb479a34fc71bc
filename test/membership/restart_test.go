package membership_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// getDisks returns the disks of site01 that hold the given kind of data.
func getDisks(t *testing.T, federation *simtest.Federation, holds string) (disks []sim.Disk) {
	status, err := federation.GetStatus()
	require.NoError(t, err)
	for _, disk := range status.Sites[0].Disks {
		if disk.Holds == holds {
			disks = append(disks, disk)
		}
	}
	return disks
}

// requireSiteWorks uses the core, gateway, store and agent of site01, and adds a file to files.
func requireSiteWorks(t *testing.T, federation *simtest.Federation, files map[string][]byte) {
	waitForHealth(t, federation, "site01", "all sites vote, hold a share and store", func(health sim.Health) bool {
		return len(health.Voters) == 5 && len(health.KeyHolders) == 5 && health.DurableWritesReady && health.Sites[0].DiskCount > 0
	})
	name := "file" + strconv.Itoa(len(files))
	files[name] = simtest.GenerateBytes(byte(len(files)), 1000)
	federation.RunAsUser(t, "site01", "publish", federation.WriteFiles(t, "data", files), "--name", "data")
	require.Len(t, simtest.DecodeLines[struct{}](t, federation.RunAsUser(t, "site01", "ls", "-r", "data:", "--json")), len(files))
	require.Equal(t, files[name], federation.RunAsUser(t, "site01", "cat", "data:"+name, "--source", "origin").Stdout)
	federation.RunAsUser(t, "site01", "protect", "data:")
	federation.RunAsUser(t, "site01", "project", "add", "study", "data:")
	requireRestorable(t, federation, "site01", "reader-of-"+name, files)
}

func TestSiteRestartsFromOldAndEmptyMetadataDisks(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	files := shareDataset(t, federation)
	disks, backup := getDisks(t, federation, sim.HoldsMetadata), t.TempDir()
	restartAfter := func(change func(disk sim.Disk)) {
		require.NoError(t, federation.KillTarget(t.Context(), "site01"))
		for _, disk := range disks {
			change(disk)
		}
		require.NoError(t, federation.StartTarget(t.Context(), "site01"))
		requireSiteWorks(t, federation, files)
	}
	restartAfter(func(disk sim.Disk) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, disk.ID), os.DirFS(disk.Path)))
	})
	restartAfter(func(disk sim.Disk) {
		require.NoError(t, federation.WipeDisk("site01", disk.ID))
		require.NoError(t, os.CopyFS(disk.Path, os.DirFS(filepath.Join(backup, disk.ID))))
	})
	restartAfter(func(disk sim.Disk) { require.NoError(t, federation.WipeDisk("site01", disk.ID)) })
}

// Every disk that first held the site's keys is lost, so the site restarts from a rebuilt copy.
func TestKeysAreMirroredAgain(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	files := shareDataset(t, federation)
	metadataDisks, fragmentDisks := getDisks(t, federation, sim.HoldsMetadata), getDisks(t, federation, sim.HoldsFragments)
	waitForKeys := func(disk sim.Disk) {
		for _, name := range []string{"core/state/credentials", "store/state/credentials", "gateway/state/authority", "gateway/state/key-shares"} {
			simtest.WaitUntil(t, func() error {
				_, err := os.Stat(filepath.Join(disk.Path, name))
				return err
			})
		}
	}
	waitForKeys(fragmentDisks[0])
	require.NoError(t, federation.WipeDisk("site01", metadataDisks[0].ID))
	waitForKeys(metadataDisks[0])
	require.NoError(t, federation.KillTarget(t.Context(), "site01"))
	require.NoError(t, federation.WipeDisk("site01", metadataDisks[1].ID))
	require.NoError(t, federation.WipeDisk("site01", fragmentDisks[0].ID))
	require.NoError(t, federation.StartTarget(t.Context(), "site01"))
	waitForKeys(metadataDisks[1])
	waitForKeys(fragmentDisks[1])
	require.NoDirExists(t, filepath.Join(fragmentDisks[0].Path, "gateway"), "an unlabelled disk gets no keys")
	requireSiteWorks(t, federation, files)
}
