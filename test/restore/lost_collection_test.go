package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
)

// Nobody can confirm a collection that only the durability group has, so its repairs must not wait for that.
func TestStripesOfALostCollectionBlockNoLeave(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		earlier := f.takeBackup()
		f.saveCollection("lost")
		spliced := f.spliceBackups(earlier, f.takeBackup())
		var stripe struct{ Fragments []struct{ Site string } }
		require.NoError(t, f.runAdminCommand(owner, &stripe, "stripe", "list"))
		holder := stripe.Fragments[0].Site
		if holder == owner {
			holder = stripe.Fragments[len(stripe.Fragments)-1].Site
		}
		f.restoreWithDataLoss(spliced)
		restoretest.ConfirmEverything(t, f.Federation)

		var status struct{ Restore struct{ ID string } }
		require.NoError(t, f.runAdminCommand(owner, &status, "status"))
		for _, site := range []string{"site01", "site02", "site03", "site04"} {
			f.RunAsAdmin(t, site, "stripe", "approve-release", status.Restore.ID)
		}
		f.RunAsAdmin(t, holder, "site", "leave", holder, "--timeout", "120s")
		require.NoError(t, f.runAdminCommand(owner, &stripe, "stripe", "list"))
		require.NotEmpty(t, stripe.Fragments)
		require.NotContains(t, stripe.Fragments, struct{ Site string }{holder})
	})
}
