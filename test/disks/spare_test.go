package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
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
