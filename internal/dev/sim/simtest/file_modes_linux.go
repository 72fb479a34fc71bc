package simtest

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RunWithFileModes reports whether file modes apply to this process. Otherwise it runs t in a child to which they do.
func RunWithFileModes(t *testing.T) bool {
	canOverride, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_DAC_OVERRIDE, 0, 0, 0)
	if os.Geteuid() != 0 || canOverride == 0 || testing.Short() {
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "FEDSTORE_TEST_BINARY="+GetExecutable())
	runtime.LockOSThread() // The thread ends with the test.
	for _, capability := range []uintptr{unix.CAP_DAC_OVERRIDE, unix.CAP_DAC_READ_SEARCH} {
		require.NoError(t, unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0))
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return false
}
