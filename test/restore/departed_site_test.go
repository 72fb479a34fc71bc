package restore_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// runRestoreAfterLeave restores a backup from before or after the leave of a site, and passes verify the result of a narrowing.
func runRestoreAfterLeave(t *testing.T, isBackupEarlier bool, verify func(*testing.T, error)) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		const leavingSite = "site07"
		var name string
		for i := 0; !bytes.Contains(f.RunAsAdmin(t, owner, "stripe", "list", "--json").Stdout, []byte(leavingSite)); i++ {
			require.Less(t, i, 30, "%s gets no group", leavingSite)
			name = fmt.Sprint("data", i)
			f.saveCollection(name)
		}
		backup := f.takeBackup()
		f.RunAsAdmin(t, leavingSite, "site", "leave", leavingSite, "--timeout", "10m")
		require.NoError(t, f.DestroyTarget(t.Context(), leavingSite))
		if !isBackupEarlier {
			backup = f.takeBackup()
		}
		f.restoreBackup(owner, backup)
		f.waitUntilReadable(name)
		f.waitForCommand(f.GetAdminProfile(owner), "fsck")
		var status struct{ Restore struct{ ID string } }
		require.NoError(t, f.runAdminCommand(owner, &status, "status"))
		for _, site := range []string{"site01", "site02", "site03"} {
			f.RunAsAdmin(t, site, "stripe", "approve-release", status.Restore.ID)
		}
		_, err := f.RunCommand(t.Context(), f.GetUserProfile(owner), "protect", name+":", "--region", "north", "--timeout", "2m")
		verify(t, err)
	})
}

func TestNarrowingAfterARestoreIgnoresASiteThatLeftBeforeTheBackup(t *testing.T) {
	runRestoreAfterLeave(t, false, func(t *testing.T, err error) { require.NoError(t, err) })
}

// An expected failure: see journal/bugs/restore/departed_site_blocks_narrowing_after_restore.md.
func TestNarrowingAfterARestoreIgnoresASiteThatLeftSinceTheBackup(t *testing.T) {
	runRestoreAfterLeave(t, true, func(t *testing.T, err error) {
		require.ErrorContains(t, err, `["site07"] have not confirmed`, "the expected failure is absent; update docs/known-issues.md")
		t.Skip("expected failure: the restore has lost the site's confirmations of its deletions")
	})
}
