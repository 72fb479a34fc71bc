package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug: restore_shares_released_archive_again.
func TestRestoreKeepsAReleasedArchiveWithheld(t *testing.T) {
	runInVirtualTime(t, withShortRetention(newTopology(5)), func(f fixture) {
		f.publishFiles(files{"results": "1,2,3", "patients": "names"})
		f.runCommands("archive survey:", "grant survey researcher@site03")
		f.removePath("patients")
		f.publishFiles(nil)
		f.runCommand("unprotect survey:patients --archived")
		f.restoreBackup(f.takeBackup())
		time.Sleep(2 * retentionPeriod)
		f.runCommand("protect survey:")
		f.asUser("site03").requireExit(exitDenied, "cat survey:patients")

		f.runCommand("unprotect survey:patients --undo")
		require.Equal(f.t, "names", f.asUser("site03").runCommand("cat survey:patients"))
	})
}
