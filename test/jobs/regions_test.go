package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// newRegionTopology has the region "north" within "valley".
func newRegionTopology() sim.Topology {
	topology := sim.NewTopology(6)
	for i := range topology.Sites {
		topology.Sites[i].Regions = []string{"valley", "north"}
	}
	topology.Sites[5].Regions = []string{"valley"}
	return topology
}

func (f *fixture) getRegion(target string) string {
	var entry struct{ Region string }
	require.NoError(f.t, f.runCommand(0, "stat", "--json", target).DecodeJSON(&entry))
	return entry.Region
}

// An expected failure: see journal/bugs/regions/directory_renamed_before_any_scan_has_no_region.md. An agent in virtual
// time gets no notifications.
func TestDirectoryRenamedWithoutNotificationOrScanKeepsItsRegion(t *testing.T) {
	runTopologyFixture(t, newRegionTopology(), newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "protect", "data:raw", "--region", "north")
		restrictedPath := filepath.Join(f.root, "raw")
		require.NoError(f.t, os.Rename(restrictedPath, filepath.Join(f.root, "day0")))
		require.NoError(f.t, os.Mkdir(restrictedPath, 0o755))
		f.writeFile("raw/new", []byte("new"))
		require.NoError(f.t, os.Rename(restrictedPath, filepath.Join(f.root, "day1")))
		f.runCommand(0, "protect", "data:")
		require.Equal(f.t, "valley", f.getRegion("data:day1/new"), "the expected failure is absent; update docs/known-issues.md")
		f.t.Skip("expected failure: nothing tells the agent that the directory was at the restricted path")
	})
}

// No notification and no scan of the whole collection shows where the directories went.
func TestDirectoriesRotatedBetweenPartialScansKeepTheirRegion(t *testing.T) {
	runTopologyFixture(t, newRegionTopology(), newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "protect", "data:raw", "--region", "north")
		restrictedPath := filepath.Join(f.root, "raw")
		for day := range 66 {
			require.NoError(f.t, os.Rename(restrictedPath, filepath.Join(f.root, fmt.Sprint("day", day))))
			require.NoError(f.t, os.Mkdir(restrictedPath, 0o755))
			f.runCommand(0, "protect", "data:raw")
		}
		f.writeFile("day1/new", []byte("new"))
		f.runCommand(0, "protect", "data:")
		require.Equal(f.t, "north", f.getRegion("data:day1/new"))
	})
}
