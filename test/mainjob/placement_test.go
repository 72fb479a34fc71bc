package mainjob

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func TestImpossiblePlacementIsRefused(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(8)
	regions := map[string][]int{"few-sites": {0, 1, 2}, "few-disks": {0, 1, 2, 6}, "low-pledge": {0, 1, 2, 7}, "north": {1, 2, 3, 4, 5}}
	for index := range topology.Sites {
		topology.Sites[index].Regions = []string{"valley"}
		for region, members := range regions {
			if slices.Contains(members, index) {
				topology.Sites[index].Regions = append(topology.Sites[index].Regions, region)
			}
		}
	}
	topology.Sites[6].DiskCount = new(1)
	topology.Sites[7].Pledge = "1KiB"
	federation := simtest.Start(t, topology)
	source := federation.WriteFiles(t, "data", map[string][]byte{"file": simtest.GenerateBytes(1, 1<<20)})
	federation.RunAsUser(t, origin, "publish", source, "--name", "data")

	for region, expectedReason := range map[string]string{"atlantis": "unknown region", "few-sites": "sites", "few-disks": "disk", "low-pledge": "pledge"} {
		result := federation.RequireExit(t, 6, federation.GetUserProfile(origin), "protect", "data:", "--region", region)
		require.Contains(t, string(bytes.ReplaceAll(result.Stderr, []byte(region), nil)), expectedReason)
	}
	require.Empty(t, federation.RunAsAdmin(t, origin, "stripe", "list", "--json").Stdout)

	federation.RunAsUser(t, origin, "protect", "data:", "--region", "north")
	type stripe struct{ Fragments []struct{ Site string } }
	stripes := simtest.DecodeLines[stripe](t, federation.RunAsAdmin(t, origin, "stripe", "list", "--json"))
	require.Len(t, stripes, 1)
	require.NotEmpty(t, stripes[0].Fragments)
	for _, fragment := range stripes[0].Fragments {
		require.Contains(t, []string{"site02", "site03", "site04", "site05", "site06"}, fragment.Site)
	}

	// A file that returns to an earlier version reuses its copy, which stays in its narrower region.
	for index, data := range [][]byte{{1}, simtest.GenerateBytes(1, 1<<20)} {
		federation.RunAsUser(t, origin, "publish", federation.WriteFiles(t, "data", map[string][]byte{"file": data}), "--name", "data")
		require.Contains(t, string(federation.RunAsUser(t, origin, "protect", "data:").Stdout),
			[]string{"Saved 1 new file", "Saved 0 new files"}[index])
	}
	require.Contains(t, string(federation.RunAsUser(t, origin, "stat", "data:file", "--json").Stdout), `"region":"north"`)
}

func TestNarrowingACollectionMovesAnEarlierCopy(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(6)
	for index := range 4 {
		topology.Sites[index].Regions = []string{"valley", "north"}
	}
	federation := simtest.Start(t, topology)
	source := federation.WriteFiles(t, "data", map[string][]byte{"wide": {1}, "narrow": {2}})
	federation.RunAsUser(t, origin, "publish", source, "--name", "data")
	federation.RunAsUser(t, origin, "protect", "data:narrow", "--region", "north")
	federation.RunAsUser(t, origin, "protect", "data:", "--region", "valley")
	listStripes := func() string { return string(federation.RunAsAdmin(t, origin, "stripe", "list", "--json").Stdout) }
	require.Contains(t, listStripes(), `"region":"valley"`)

	requireRecordedPosition(t, federation, "1", "publish", source, "--name", "data", "--region", "north")
	require.NotContains(t, listStripes(), `"region":"valley"`)
	require.Equal(t, []byte{1}, federation.RunAsUser(t, origin, "cat", "data:wide", "--source", "durable").Stdout)
	requireRecordedPosition(t, federation, "[2-9]", "protect", "data:", "--region", "north")

	federation.RunAsUser(t, origin, "project", "create", "study")
	federation.RunAsUser(t, origin, "project", "add", "study", "data:wide")
	requireRecordedPosition(t, federation, "1", "protect", "study:")
}

// requireRecordedPosition runs a command, which must record a position of a Raft group that matches groupPattern.
func requireRecordedPosition(t *testing.T, federation *simtest.Federation, groupPattern string, arguments ...string) {
	t.Helper()
	directory := filepath.Join(federation.GetUserProfile(origin), profile.PositionsDirectory)
	require.NoError(t, os.RemoveAll(directory))
	federation.RunAsUser(t, origin, arguments...)
	paths, err := filepath.Glob(filepath.Join(directory, groupPattern+"-*"))
	require.NoError(t, err)
	assert.NotEmpty(t, paths, "positions of group %s after %q", groupPattern, arguments)
}

func TestSmallFederationRefusesDurableWrites(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(4))
	source := federation.WriteFiles(t, "data", map[string][]byte{"file": []byte("content")})
	federation.RunAsUser(t, origin, "publish", source, "--name", "data")
	require.Equal(t, "content", string(federation.RunAsUser(t, origin, "cat", "data:file").Stdout))
	require.Contains(t, string(federation.RequireExit(t, 6, federation.GetUserProfile(origin), "protect", "data:").Stderr), "sites")
}

func TestNoContentIsReadableOnAnyDisk(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	marker := simtest.GenerateBytes(1, 16)
	files := map[string][]byte{}
	for _, repeatCount := range []int{1, 100, 100_000} {
		files[fmt.Sprint(repeatCount)] = bytes.Repeat(marker, repeatCount)
	}
	shareCollection(t, federation, federation.WriteFiles(t, "data", files), []string{"data:"}, "site05")
	for _, fetchSource := range []string{"origin", "durable"} {
		federation.RunAsUser(t, "site05", "fetch", "study:", t.TempDir(), "--source", fetchSource)
	}
	require.NoError(t, federation.Stop(t.Context()))

	scannedBytes := 0
	for path, data := range readTree(t, filepath.Join(federation.Directory, "sites")) {
		require.False(t, bytes.Contains(data, marker), path)
		scannedBytes += len(data)
	}
	require.Greater(t, scannedBytes, 100_000*len(marker))
}
