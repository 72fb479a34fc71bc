package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
)

func TestRunningNodesCopyTheirKeysToAReplacementAtANewPath(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.Topology{Sites: []sim.SiteTopology{{Name: "site01", DiskCount: new(1)}}})
	status, err := federation.GetStatus()
	require.NoError(t, err)
	disk := status.Sites[0].Disks[0]
	newPath, configPath := disk.Path+"-new", filepath.Join(filepath.Dir(disk.Path), "config", "store.toml")
	federation.RunAsAdmin(t, "site01", "disk", "replace", disk.ID, newPath, "--config", configPath)
	for _, role := range []string{"core", "gateway", "store"} {
		simtest.WaitUntil(t, func() error {
			_, err := os.Stat(filepath.Join(newPath, role, "state", "credentials"))
			return err
		})
	}
}

func TestRemovalFindsTheDiskByItsLabelAndStore(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.Topology{Sites: []sim.SiteTopology{{Name: "site01", DiskCount: new(2)}}})
	status, err := federation.GetStatus()
	require.NoError(t, err)
	removed, kept := status.Sites[0].Disks[0], status.Sites[0].Disks[1]
	store, err := config.LoadNode(filepath.Join(filepath.Dir(removed.Path), "config", "store.toml"))
	require.NoError(t, err)
	other, otherPath := *store, filepath.Join(t.TempDir(), "other.toml")
	other.Name = "other"
	require.NoError(t, other.Save(otherPath))
	federation.RequireExit(t, 2, federation.GetAdminProfile("site01"), "disk", "remove", removed.ID, "--config", otherPath)

	require.NoError(t, federation.KillTarget(t.Context(), "site01-store"))
	require.NoError(t, os.Rename(removed.Path, removed.Path+"-moved"))
	require.NoError(t, os.Rename(kept.Path, removed.Path))
	require.NoError(t, os.Rename(removed.Path+"-moved", kept.Path))
	federation.RunAsAdmin(t, "site01", "disk", "remove", removed.ID, "--config", store.Path)
	actual, err := config.LoadNode(store.Path)
	require.NoError(t, err)
	require.Equal(t, []string{removed.Path}, actual.Disks, "the kept disk is now at the removed one's former path")
}
