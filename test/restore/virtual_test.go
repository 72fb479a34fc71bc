package restore_test

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// runInVirtualTime runs test on 7 sites. All are in the region "world", and the first 5 in "north".
func runInVirtualTime(t *testing.T, test func(*testing.T, *federation)) {
	t.Parallel()
	topology := sim.NewTopology(7)
	for i, regionCount := range []int{2, 2, 2, 2, 2, 1, 1} {
		topology.Sites[i].DiskCount, topology.Sites[i].Regions = new(3), []string{"world", "north"}[:regionCount]
	}
	virtual.Run(t, topology, func(t *testing.T, simulated *simtest.Federation) {
		test(t, &federation{Federation: simulated, t: t, contents: map[string][]byte{}})
	})
}

// restoreWithDataLoss restores only the backup at path, confirms nothing, and returns the incomplete projects.
func (f *federation) restoreWithDataLoss(path string) []string {
	f.t.Helper()
	f.resetCores()
	var result struct {
		IncompleteProjects []string `json:"incomplete_projects"`
	}
	if err := f.runAdminCommand(owner, &result,
		"core", "restore", path, "--config", f.getConfigPath(owner, "core"), "--source-only", "--allow-data-loss"); err != nil {
		f.t.Fatal(err)
	}
	f.forEachSite(func(site string) error { return f.StartTarget(f.t.Context(), site+"-core") })
	return result.IncompleteProjects
}
