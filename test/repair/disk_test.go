package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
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

// sharedPath names another disk in each working directory, as one path does on several machines.
const sharedPath = "/proc/self/cwd/disk1"

// requireExitIn runs a command of site01's administrator in directory, and returns its output.
func requireExitIn(t *testing.T, federation *simtest.Federation, directory string, expectedCode int, arguments ...string) string {
	process := federation.NewCommand(t.Context(), federation.GetAdminProfile("site01"), arguments...)
	process.Dir = directory
	output, _ := process.CombinedOutput()
	require.Equal(t, expectedCode, process.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

// addStore runs a further store of site01 in a new working directory, with a disk at sharedPath.
func addStore(t *testing.T, federation *simtest.Federation, name, port string) (directory string, stop func()) {
	status, err := federation.GetStatus()
	require.NoError(t, err)
	directory = t.TempDir()
	requireExitIn(t, federation, directory, 0, "site", "add-node", "store", "--name", name, "--host", status.Sites[0].Host, "--port", port,
		"--config", "store.toml", "--allow-shared-device", "--metadata-disk", "meta1", "--metadata-disk", "meta2", "--disk", sharedPath, "--disk", "disk2")
	process := federation.NewCommand(t.Context(), directory, "serve", "store", "--config", "store.toml")
	process.Dir = directory
	require.NoError(t, process.Start())
	stop = func() { _, _ = process.Process.Kill(), process.Wait() }
	t.Cleanup(stop)
	waitForDisk(t, federation, name, sharedPath, "up")
	return directory, stop
}

func TestCheckOmitsAStoppedStoreWithoutDisks(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(1))
	_, stop := addStore(t, federation, "rack1", "7502")
	stop()
	federation.RequireExit(t, 4, federation.GetAdminProfile("site01"), "fsck", "--timeout", "5s")
	for _, listed := range listDisks(t, federation, "site01") {
		if listed.Store == "rack1" {
			federation.RunAsAdmin(t, "site01", "disk", "remove", listed.ID, "--erased")
		}
	}
	federation.RunAsAdmin(t, "site01", "fsck")
}

func TestConcurrentDiskCommandsKeepEachOthersChanges(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(1))
	original := listDisks(t, federation, owner)
	configPath := filepath.Join(filepath.Dir(original[0].Path), "config", "store.toml")
	var commands sync.WaitGroup
	startCommand := func(verb, argument string) {
		commands.Go(func() {
			assert.NoError(t, federation.RunJSON(t.Context(), federation.GetAdminProfile(owner), &struct{}{}, "disk", verb, argument, "--config", configPath))
		})
	}
	waitForPaths := func() []string {
		commands.Wait()
		node, err := config.LoadNode(configPath)
		require.NoError(t, err)
		return node.Disks
	}
	var expected []string
	for _, old := range original {
		expected = append(expected, old.Path+"-new")
		startCommand("add", old.Path+"-new")
	}
	require.Len(t, waitForPaths(), 2*len(original))
	for _, old := range original {
		startCommand("remove", old.ID)
	}
	require.ElementsMatch(t, expected, waitForPaths())

	for _, added := range listDisks(t, federation, owner) {
		startCommand("remove", added.ID)
	}
	require.Len(t, waitForPaths(), 1, "a valid configuration has a path")
}

func TestDiskIsReplacedWhenAnotherStoreHasTheSamePath(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(1))
	addStore(t, federation, "rack1", "7502")
	directory, _ := addStore(t, federation, "rack2", "7503")
	failedPath := filepath.Join(directory, "disk1")
	require.NoError(t, os.Rename(failedPath, failedPath+".unplugged"))
	failedID := waitForDisk(t, federation, "rack2", sharedPath, "failed")

	require.Contains(t, requireExitIn(t, federation, directory, 0, "disk", "replace", failedID), "rack2@site01")
	waitForDisk(t, federation, "rack2", sharedPath, "up")
	require.Contains(t, requireExitIn(t, federation, directory, 2, "disk", "add", sharedPath), "--config")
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
