package disks_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// unbindLabel gives a disk the label that 35c7da3 writes.
func unbindLabel(t *testing.T, diskPath string) {
	var label struct {
		FormatVersion int    `json:"format_version"`
		ID            uint64 `json:"id"`
		Site          string `json:"site"`
	}
	encoded, err := os.ReadFile(filepath.Join(diskPath, labelFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &label))
	label.FormatVersion = 1
	encoded, err = json.Marshal(label)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(diskPath, labelFileName), encoded, 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(diskPath, "fedstore-owner.json")))
}

// The first disk of a site also has copies of its nodes' keys, and the pilot's are the newer ones.
func TestDiskOfPilotFederationIsLeftUntouched(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	f := startFederation(t, 8)
	pilot := startFederation(t, 4)
	require.NoError(t, pilot.Stop(t.Context()))

	for _, test := range []struct {
		site               string
		isUnbound, isAlive bool
	}{{site: "site02"}, {site: "site03", isUnbound: true}, {site: "site04", isUnbound: true, isAlive: true}} {
		path, source := f.getPath(test.site, "disk01"), pilot.getPath(test.site, "disk01")
		if !test.isAlive {
			require.NoError(t, f.KillTarget(t.Context(), test.site))
		}
		if test.isUnbound {
			unbindLabel(t, source)
		}
		if test.isUnbound && !test.isAlive {
			for _, name := range []string{"disk02", "disk03", "disk04"} {
				unbindLabel(t, f.getPath(test.site, name))
			}
		}
		fragments, _ := filepath.Glob(filepath.Join(source, "fragments", "*", "*"))
		require.NotEmpty(t, fragments)
		expected := hashFiles(t, source)
		require.NoError(t, sim.MountDisk(source, path, f.getPath(test.site, "unmounted")))
		require.NoError(t, f.StartTarget(t.Context(), test.site))
		requireUntouched := func() { require.Equal(t, expected, hashFiles(t, path), "the pilot's disk was changed") }
		simtest.WaitUntil(t, func() error {
			requireUntouched()
			return f.checkWarning(t, "disk_refused", path)
		})
		f.waitForStates(t, test.site, "failed", "up", "up", "up")
		f.RequireExit(t, 2, f.GetAdminProfile(test.site), "disk", "add", path,
			"--config", f.getPath(test.site, "config", "store.toml"))
		defer requireUntouched()
	}
	simtest.WaitUntil(t, func() error { return f.RunJSON(t.Context(), f.GetAdminProfile(owner), &struct{}{}, "fsck") })
	f.requireRestorable(t)
}

func TestDisksMovedToAnotherStoreAreRead(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	f := startFederation(t, 4)
	const site = "site02"
	status, err := f.GetStatus()
	require.NoError(t, err)
	configPath := f.getPath(site, "config", "second.toml")
	f.RunAsAdmin(t, site, "site", "add-node", "store", "--name", "second", "--host", status.Sites[1].Host,
		"--port", "7502", "--config", configPath, "--allow-shared-device",
		"--metadata-disk", f.getPath(site, "metadata1"), "--metadata-disk", f.getPath(site, "metadata2"),
		"--disk", f.getPath(site, "spare1"), "--disk", f.getPath(site, "spare2"))
	second := f.NewCommand(t.Context(), t.TempDir(), "serve", "store", "--config", configPath)
	require.NoError(t, second.Start())
	t.Cleanup(func() { _, _ = second.Process.Kill(), second.Wait() })

	firstPath := f.getPath(site, "disk01")
	result := f.RequireExit(t, 1, f.GetAdminProfile(site), "disk", "add", firstPath, "--config", configPath)
	require.Contains(t, string(result.Stderr), "in use by a running store")
	// Each stripe has a group at every site but the owner's, and needs two. One is left, and no original.
	for _, name := range []string{owner + "-agent", "site03-store", "site04-store", site + "-store"} {
		require.NoError(t, f.KillTarget(t.Context(), name))
	}
	for index := range 4 {
		var added disk
		path := f.getPath(site, fmt.Sprintf("disk%02d", index+1))
		require.NoError(t, f.RunAsAdmin(t, site, "--json", "disk", "add", path, "--config", configPath).DecodeJSON(&added))
		require.Equal(t, "second", added.Store)
	}
	f.waitForDisks(t, site, func(disks []disk) bool {
		return !slices.ContainsFunc(disks, func(listed disk) bool { return listed.Store != "second" })
	})
	f.requireRestorable(t)
}

func TestDiskAddAsRootKeepsOwners(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write files for another user")
	}
	t.Parallel()
	const userID = 4321
	f := &federation{Federation: simtest.Start(t, sim.NewTopology(1))}
	configPath, path := f.getPath(owner, "config", "store.toml"), f.getPath(owner, "added")
	require.NoError(t, os.Mkdir(path, 0o700))
	for _, name := range []string{configPath, f.getPath(owner, "metadata1", "store")} {
		require.NoError(t, os.Chown(name, userID, userID))
	}
	require.NoError(t, os.Chmod(configPath, 0o640))
	result := f.RequireExit(t, 2, f.GetAdminProfile(owner), "disk", "add", path, "--config", configPath)
	require.Contains(t, string(result.Stderr), "chown")
	require.Empty(t, hashFiles(t, path))

	require.NoError(t, os.Chown(path, userID, userID))
	f.RunAsAdmin(t, owner, "disk", "add", path, "--config", configPath)
	for _, name := range []string{configPath, filepath.Join(path, labelFileName), filepath.Join(path, "fragments")} {
		info, err := os.Stat(name)
		require.NoError(t, err)
		require.EqualValues(t, userID, info.Sys().(*syscall.Stat_t).Uid, name)
		if name == configPath {
			require.Equal(t, fs.FileMode(0o640), info.Mode())
		}
	}
}
