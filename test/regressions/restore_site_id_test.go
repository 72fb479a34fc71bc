package regressions

import (
	"strings"
	"testing"
)

// Bug: readmitted_site_is_unreachable_in_first_history.
func TestReadmittedSiteReturnsToItsFirstHistory(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		earlierPath := f.takeBackup()
		f.addSite(laterSite)
		laterPath := f.takeBackup()
		f.restoreWithoutReplicas(earlierPath, laterSite)
		f.killTargets(laterSite)
		f.readmitLaterSite()
		f.startTargets(laterSite+"-core", laterSite+"-gateway")
		hasLeader := func() bool {
			result := f.asAdmin(laterSite).tryCommand("core status --json")
			return result.ExitCode == 0 && strings.Contains(string(result.Stdout), `"leader":"site`)
		}
		f.waitUntil("the readmitted core follows the mistaken restore", hasLeader)

		f.restoreWithoutReplicas(laterPath)
		f.waitUntil("the core follows the first history", hasLeader)
	})
}
