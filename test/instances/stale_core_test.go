package instances

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func TestFencedStoreStopsAlthoughItsCoreLacksALinkToTheLeader(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 3)
	var core struct{ Groups []struct{ Leader string } }
	require.NoError(t, f.RunJSON(t.Context(), f.GetAdminProfile(owner), &core, "core", "status"))
	site, leader := "site03", core.Groups[0].Leader
	if site == leader {
		site = "site02"
	}
	process := site + "-store"
	require.NoError(t, f.CloneNode(process))
	require.NoError(t, f.StartClone(process))
	originalPath, clonePath := f.getConfigPaths(site, "store")
	selectClone := f.waitForRefusal(t, originalPath, clonePath)

	require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{site}, Others: []string{leader}, CutsRelays: true}))
	f.RunAsAdmin(t, site, selectClone...)
	f.waitForLogLines(t, process+"-clone", grantMessage, 1)
	start := time.Now()
	f.waitForLogLines(t, process, refusalMessage, 1)
	t.Logf("The original stopped %s after the clone's claim.", time.Since(start))
}
