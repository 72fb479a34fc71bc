package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
)

// A removal ends the pin of a version, whose copy may then be deleted.
func TestUnconfirmedManagerRemovesOnlyOwnFiles(t *testing.T) {
	const manager, reader, suspendedManager = "site02", "site03", "site04"
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		f.RunAsUser(t, owner, "project", "create", "study")
		f.RunAsUser(t, owner, "grant", "study", sim.GetUser(reader))
		for _, site := range []string{manager, suspendedManager} {
			f.RunAsUser(t, owner, "grant", "study", sim.GetUser(site), "--role", "manager")
		}
		for _, site := range []string{owner, manager} {
			f.RunAsUser(t, site, "publish", f.WriteFiles(t, site, map[string][]byte{"file": {1}}), "--name", site)
			f.RunAsUser(t, site, "project", "add", "study", site+":")
		}
		f.restoreWithDataLoss(f.takeBackup())
		restoretest.ConfirmSites(t, f.Federation, suspendedManager)
		removal := []string{"project", "remove", "study", owner + ":file"}
		requireRefusal := func(site string) {
			require.Contains(t, string(f.RequireExit(t, 3, f.GetUserProfile(site), removal...).Stderr), "restore confirm")
		}

		requireRefusal(manager)
		f.RunAsUser(t, manager, "revoke", "study", sim.GetUser(reader))
		f.RunAsUser(t, manager, "project", "remove", "study", manager+":file")
		f.RunAsUser(t, owner, "restore", "confirm", "--keep-sharing")
		requireRefusal(suspendedManager)
		f.RunAsUser(t, owner, "stat", "study:"+owner+"/file")
		f.RunAsUser(t, manager, removal...)
	})
}
