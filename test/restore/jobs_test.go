package restore_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestRestoreRevivesNoCancelledSchedule(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		root := f.WriteFiles(t, "survey", map[string][]byte{"a": {1}})
		f.RunAsUser(t, owner, "publish", root, "--name", "survey")
		f.RunAsUser(t, owner, "protect", "survey:", "--every", "10s")
		backup := f.takeBackup()
		f.RunAsUser(t, owner, "protect", "survey:", "--every", "off")
		f.restoreWithDataLoss(backup)
		restoretest.ConfirmSites(t, f.Federation)
		f.RunAsUser(t, owner, "restore", "confirm")
		require.NoError(t, os.WriteFile(filepath.Join(root, "b"), []byte{2}, 0o644))
		time.Sleep(time.Minute)
		require.Regexp(t, "fenced.*restored from a backup", string(f.RunAsUser(t, owner, "job", "list").Stdout))
		require.Len(t, simtest.DecodeLines[struct{}](t, f.RunAsUser(t, owner, "snapshot", "list", "survey", "--json")), 1)
		f.RunAsUser(t, owner, "protect", "survey:", "--every", "10s")
	})
}
