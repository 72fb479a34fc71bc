package repair_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// TestCommandsExplainAnAbsentOrLostSite runs in virtual time, because two commands must get their replies within a --timeout of 3 s.
func TestCommandsExplainAnAbsentOrLostSite(t *testing.T) {
	t.Parallel()
	topology := newTopology(6)
	topology.Sites[4].Regions, topology.Sites[5].Regions = []string{"elsewhere"}, []string{"elsewhere"}
	virtual.Run(t, topology, checkAbsentAndLostSite)
}

func checkAbsentAndLostSite(t *testing.T, federation *simtest.Federation) {
	const site = "site02"
	saveFiles(t, federation, "data", 1, 300<<10)
	admin, disks := federation.GetAdminProfile(site), listDisks(t, federation, site)
	used := disks[slices.IndexFunc(disks, func(listed disk) bool { return listed.UsedBytes > 0 })]
	siteDirectory := filepath.Dir(used.Path)

	federation.RunAsAdmin(t, site, "site", "away", site, "--for", "1h")
	assert.NoError(t, federation.RunJSON(t.Context(), admin, &struct{}{},
		"disk", "add", filepath.Join(siteDirectory, "disk-new"), "--config", filepath.Join(siteDirectory, "config", "store.toml")))
	removal := federation.RequireExit(t, 4, admin, "disk", "remove", used.ID, "--timeout", "3s")
	assert.Contains(t, string(removal.Stderr), "'fedstore site resume site02'")
	leave := federation.RequireExit(t, 4, admin, "site", "leave", site, "--timeout", "3s")
	assert.Contains(t, string(leave.Stderr), "'fedstore site resume site02'")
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
