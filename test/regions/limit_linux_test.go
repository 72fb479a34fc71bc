package regions

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runWithFileModes reports whether file modes apply to this process. Otherwise it runs t in a child to which they do.
func runWithFileModes(t *testing.T) bool {
	canOverride, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_DAC_OVERRIDE, 0, 0, 0)
	if os.Geteuid() != 0 || canOverride == 0 || testing.Short() {
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "FEDSTORE_TEST_BINARY="+simtest.GetExecutable())
	runtime.LockOSThread() // The thread ends with the test.
	for _, capability := range []uintptr{unix.CAP_DAC_OVERRIDE, unix.CAP_DAC_READ_SEARCH} {
		require.NoError(t, unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0))
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return false
}

// An unreadable directory looks the same with and without a new link.
func TestLimitUnreadableLinkBindsItsTargetOnlyOnceRead(t *testing.T) {
	t.Parallel()
	if !runWithFileModes(t) {
		return
	}
	f := fixture{t, startFederation(t)}
	directory := f.publishFiles("survey", "n/a")
	f.requireExit(0, "protect", "survey:n", "--region", "north")
	f.setLink(directory, "n/indexed", "../objects/indexed")
	f.publishFiles("survey", "objects/indexed", "objects/unseen")
	require.NoError(t, f.federation.PauseTarget(t.Context(), ownerSite+"-agent"))
	f.setLink(directory, "n/unseen", "../objects/unseen")
	require.NoError(t, os.Chmod(filepath.Join(directory, "n"), 0))
	require.NoError(t, f.federation.ResumeTarget(t.Context(), ownerSite+"-agent"))
	f.deleteStatCache()

	f.requireExit(0, "protect", "survey:objects")
	require.NoError(t, os.Chmod(filepath.Join(directory, "n"), 0o755))
	f.requireRegion("north", "survey:objects/indexed")
	f.requireRegion("valley", "survey:objects/unseen")

	f.requireExit(0, "protect", "survey:objects")
	f.requireStoredInRegion("north", "survey", "objects/unseen", []byte("survey:objects/unseen"))
}
