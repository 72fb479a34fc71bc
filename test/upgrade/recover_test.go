package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// Both surviving cores restart for the upgrade, and then wait for the answer of the destroyed voter.
func TestCoreRecoverWorksBeforeTheActivation(t *testing.T) {
	runForEachRelease(t, obsoleteReleases, func(t *testing.T, previous release) {
		const destroyedSite = "site03"
		simtest.AcquireSlots(t, 3)
		f := startReleasedFederation(t, newTopology(3, 3), previous.getExecutable(t))
		f.RunAsUser(t, originSite, "project", "create", "before")
		f.killAllNodes(t)
		require.NoError(t, f.DestroyTarget(t.Context(), destroyedSite))
		f.useClient(simtest.GetExecutable())
		survivors := f.listSites(destroyedSite)
		for _, site := range survivors {
			f.startNodes(t, simtest.GetExecutable(), site, allRoles...)
		}
		for _, site := range survivors {
			require.Contains(t, f.WaitForWarning(t, site, "core_waiting", "core@"+site), "fedstore core recover")
		}
		for _, site := range survivors {
			f.RunAsAdmin(t, site, "core", "recover")
		}
		blocked := f.waitForStatus(t, originSite, func(s status) bool { return s.getSite(destroyedSite).State == "unreachable" })
		require.Equal(t, previous.federationVersion, blocked.FederationVersion)
		f.RunAsAdmin(t, originSite, "site", "declare-lost", destroyedSite, "--timeout", simtest.Timeout.String())
		f.waitForStatus(t, originSite, isActivated)
		f.RunAsUser(t, originSite, "project", "create", "after")
		f.RunAsUser(t, originSite, "project", "show", "before")
	})
}
