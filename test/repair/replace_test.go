package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/sim"
	"github.com/fedstore/fedstore/internal/sim/simtest"
)

// waitForDisk returns the ID of the disk that store has at path, once it is in state.
func waitForDisk(t *testing.T, federation *simtest.Federation, store, path, state string) (diskID string) {
	simtest.WaitUntil(t, func() error {
		disks := listDisks(t, federation, "site01")
		index := slices.IndexFunc(disks, func(listed disk) bool { return listed.Store == store && listed.Path == path && listed.State == state })
		if index < 0 {
			return fmt.Errorf("store %q has no disk at %q in state %q: %+v", store, path, state, disks)
		}
		diskID = disks[index].ID
		return nil
	})
	return diskID
}

// Each store has its own working directory, so that one path names different disks, as on two machines.
func TestDiskIsReplacedWhenAnotherStoreHasTheSamePath(t *testing.T) {
	t.Parallel()
	const sharedPath = "/proc/self/cwd/disk1"
	federation := simtest.Start(t, sim.NewTopology(1))
	status, err := federation.GetStatus()
	require.NoError(t, err)
	admin, directories := federation.GetAdminProfile("site01"), map[string]string{"rack1": t.TempDir(), "rack2": t.TempDir()}
	requireExitAt := func(store string, expectedCode int, arguments ...string) string {
		process := federation.NewCommand(t.Context(), admin, arguments...)
		process.Dir = directories[store]
		output, _ := process.CombinedOutput()
		require.Equal(t, expectedCode, process.ProcessState.ExitCode(), "%s", output)
		return string(output)
	}
	for store, port := range map[string]string{"rack1": "7502", "rack2": "7503"} {
		requireExitAt(store, 0, "site", "add-node", "store", "--name", store, "--host", status.Sites[0].Host, "--port", port, "--config", "store.toml",
			"--allow-shared-device", "--metadata-disk", "meta1", "--metadata-disk", "meta2", "--disk", sharedPath, "--disk", "disk2")
		process := federation.NewCommand(t.Context(), admin, "serve", "store", "--config", "store.toml")
		process.Dir = directories[store]
		require.NoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() })
		waitForDisk(t, federation, store, sharedPath, "up")
	}
	failedPath := filepath.Join(directories["rack2"], "disk1")
	require.NoError(t, os.Rename(failedPath, failedPath+".unplugged"))
	failedID := waitForDisk(t, federation, "rack2", sharedPath, "failed")

	require.Contains(t, requireExitAt("rack2", 0, "disk", "replace", failedID), "rack2@site01")
	waitForDisk(t, federation, "rack2", sharedPath, "up")
	require.Contains(t, requireExitAt("rack2", 2, "disk", "add", sharedPath), "--config")
}

// The stripe spans every site of its region and both disks of each, so the fragment has no other target.
func TestFailedDiskIsReplacedWhileItsRemovalWaits(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	for index := range topology.Sites {
		topology.Sites[index].DiskCount = new(2)
	}
	topology.Sites[4].Regions = []string{"elsewhere"}
	federation := simtest.Start(t, topology)
	saveFiles(t, federation, "data", 1, 300<<10)
	failed := listDisks(t, federation, "site01")[0]
	require.NoError(t, os.Rename(failed.Path, failed.Path+".unplugged"))
	waitForDisk(t, federation, failed.Store, failed.Path, "failed")
	federation.RequireExit(t, 4, federation.GetAdminProfile("site01"), "disk", "remove", failed.ID, "--timeout", "5s")
	waitForDisk(t, federation, failed.Store, failed.Path, "evacuating")

	federation.RunAsAdmin(t, "site01", "disk", "replace", failed.ID)
	require.NotEqual(t, failed.ID, waitForDisk(t, federation, failed.Store, failed.Path, "up"))
	federation.RunAsAdmin(t, "site01", "fsck")
}
