package instances

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// The grace period is 24 h, and each stripe keeps a margin, so only the declaration starts the repair.
func TestDeadStoreIsDeclaredLost(t *testing.T) {
	t.Parallel()
	const site, process = "site03", "site03-store"
	f := startFederation(t, 5)
	f.saveFiles(t, 3)
	admin := f.GetAdminProfile(site)
	f.RequireExit(t, 3, admin, "node", "declare-lost", "absent")
	require.NoError(t, f.AddSite(t.Context(), sim.SiteTopology{Name: "site06", DiskCount: new(diskCount)}))
	require.NoError(t, f.KillTarget(t.Context(), process))
	f.waitForStatus(t, func(s status) bool { return s.Stripes.Degraded > 0 && s.findWarning("node_down", site) != "" })
	f.RequireExit(t, 4, admin, "fsck", "--timeout", "2s")

	f.RequireExit(t, 3, f.GetUserProfile(site), "node", "declare-lost", "store")
	for range 2 {
		f.RunAsAdmin(t, site, "node", "declare-lost", "store")
	}
	f.waitForStatus(t, func(s status) bool { return s.Stripes.Degraded == 0 && s.findWarning("", "store@"+site) == "" })
	f.RunAsAdmin(t, site, "fsck")
	f.requireRestorable(t)

	require.NoError(t, f.StartTarget(t.Context(), process))
	f.waitForStatus(t, func(s status) bool {
		for _, listed := range s.Sites {
			if listed.Name == site {
				return listed.DiskCount == diskCount
			}
		}
		return false
	})
	require.Contains(t, string(f.RequireExit(t, 1, admin, "node", "declare-lost", "store").Stderr), "is not down")
}
