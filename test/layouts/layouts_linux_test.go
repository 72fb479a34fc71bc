// Package layouts tests the disk space of small durable copies on real processes.
package layouts

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const owner = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

// measureDisks returns the number of fragment files on all disks, and the bytes that they allocate.
func measureDisks(t *testing.T, federation *simtest.Federation) (fileCount, allocatedBytes int64) {
	status, err := federation.GetStatus()
	require.NoError(t, err)
	addFile := func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			fileCount, allocatedBytes = fileCount+1, allocatedBytes+512*info.Sys().(*syscall.Stat_t).Blocks
		}
		return err
	}
	for _, site := range status.Sites {
		for _, disk := range site.Disks {
			if disk.Holds == sim.HoldsFragments {
				require.NoError(t, filepath.WalkDir(filepath.Join(disk.Path, "fragments"), addFile))
			}
		}
	}
	return fileCount, allocatedBytes
}

func TestSmallProtectMakesEightFilesAndReportsTheirBlocks(t *testing.T) {
	topology := sim.NewTopology(5)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(5)
	}
	federation, data := simtest.Start(t, topology), simtest.GenerateBytes(1, 1000)
	root := federation.WriteFiles(t, "data", map[string][]byte{"file": data})
	federation.RunAsUser(t, owner, "publish", root, "--name", "data")
	oldFileCount, oldBytes := measureDisks(t, federation)
	result := simtest.DecodeLines[struct {
		StoredBytes int64 `json:"stored_bytes"`
	}](t, federation.RunAsUser(t, owner, "protect", "data:", "--json"))[0]
	fileCount, allocatedBytes := measureDisks(t, federation)
	require.EqualValues(t, 8, fileCount-oldFileCount)
	require.Equal(t, allocatedBytes-oldBytes, result.StoredBytes)

	var usedBytes int64
	for _, site := range simtest.DecodeLines[struct {
		UsedBytes int64 `json:"used_bytes"`
	}](t, federation.RunAsAdmin(t, owner, "site", "list", "--json")) {
		usedBytes += site.UsedBytes
	}
	require.Equal(t, result.StoredBytes, usedBytes)

	for _, target := range []string{"site02-store", "site03-store"} {
		require.NoError(t, federation.KillTarget(t.Context(), target))
	}
	require.Equal(t, data, federation.RunAsUser(t, owner, "cat", "data:file", "--source", "durable").Stdout)
}
