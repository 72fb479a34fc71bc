package upgrade

import (
	"testing"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestAgentGoesBackToThePreviousReleaseAfterTheActivation(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	released, current := releases[len(releases)-1].getExecutable(t), simtest.GetExecutable()
	f := startFederation(t, newTopology(5, 3), released)
	for _, site := range f.listSites() {
		f.restartNodes(t, current, site, allRoles...)
		f.waitUntilRecovered(t, site)
	}
	f.waitForStatus(t, originSite, isActivated)
	f.saveJob(t, current, "upgraded", originSite, "site02", smallFiles)
	f.restartNodes(t, released, originSite, "agent")
	f.saveJob(t, current, "reverted", originSite, "site02", smallFiles)
}
