package restore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
)

func TestRepeatedMoveDeletesNoEntryWithoutConfirmation(t *testing.T) {
	for _, repeatedRoot := range []string{"second", "third"} {
		t.Run(repeatedRoot, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *federation) {
				roots := map[string]string{}
				for _, name := range []string{"first", "second", "third"} {
					roots[name] = f.WriteFiles(t, name, map[string][]byte{"a": {1}, "b": {2}, "c": {3}})
				}
				f.RunAsUser(t, owner, "publish", roots["first"], "--name", "survey")
				backup := f.takeBackup()
				f.RunAsUser(t, owner, "publish", roots["second"], "--name", "survey", "--move")
				f.restoreWithDataLoss(backup)
				restoretest.ConfirmSites(t, f.Federation)

				require.NoError(t, os.Remove(filepath.Join(roots[repeatedRoot], "c")))
				move := []string{"publish", roots[repeatedRoot], "--name", "survey", "--move"}
				f.RequireExit(t, 3, f.GetUserProfile(owner), move...) // It fails before its scan.
				f.RunAsUser(t, owner, "restore", "confirm")
				require.Contains(t, string(f.RequireExit(t, 1, f.GetUserProfile(owner), move...).Stderr), "--confirm-deletions")
				f.RunAsUser(t, owner, "stat", "survey:c")
				f.RunAsUser(t, owner, append(move, "--confirm-deletions")...)
				f.RequireExit(t, 3, f.GetUserProfile(owner), "stat", "survey:c")
			})
		})
	}
}
