package repair_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestCommandsExplainAnAbsentOrLostSite(t *testing.T) {
	t.Parallel()
	const site = "site02"
	topology := newTopology(6)
	topology.Sites[4].Regions, topology.Sites[5].Regions = []string{"elsewhere"}, []string{"elsewhere"}
	federation := simtest.Start(t, topology)
	saveFiles(t, federation, "data", 1, 300<<10)
	admin, disks := federation.GetAdminProfile(site), listDisks(t, federation, site)
	used := disks[slices.IndexFunc(disks, func(listed disk) bool { return listed.UsedBytes > 0 })]
	siteDirectory := filepath.Dir(used.Path)

	federation.RunAsAdmin(t, site, "site", "away", site, "--for", "1h")
	assert.NoError(t, federation.RunJSON(t.Context(), admin, &struct{}{},
		"disk", "add", filepath.Join(siteDirectory, "disk-new"), "--config", filepath.Join(siteDirectory, "config", "store.toml")))
	federation.WaitForTimeoutMessage(t, "'fedstore site resume site02'", admin, "disk", "remove", used.ID, "--timeout", "3s")
	federation.WaitForTimeoutMessage(t, "'fedstore site resume site02'", admin, "site", "leave", site, "--timeout", "3s")
	secondLeave := federation.RequireExit(t, 1, federation.GetAdminProfile("site03"), "site", "leave", "site03")
	assert.Contains(t, string(secondLeave.Stderr), "4 sites would remain")
	federation.RunAsAdmin(t, site, "site", "resume", site)
	federation.RunAsAdmin(t, site, "disk", "remove", used.ID)

	// The region has no other site, so the manifest keeps the lost site's fragments.
	require.NoError(t, federation.DestroyTarget(t.Context(), site))
	federation.RunAsAdmin(t, owner, "site", "declare-lost", site)
	assert.Contains(t, string(federation.RunAsAdmin(t, owner, "fsck").Stderr), "lost site site02")

	for _, killed := range []string{"site03", "site04", "site05"} {
		require.NoError(t, federation.KillTarget(t.Context(), killed))
	}
	assert.Contains(t, string(federation.RunAsAdmin(t, owner, "site", "list").Stderr), "cannot reach a majority")
}
