package statedir

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// delegateToUnprivilegedChild reports whether a child process has run the calling test.
func delegateToUnprivilegedChild(t *testing.T) bool {
	// File modes apply to root only in a process without CAP_DAC_OVERRIDE.
	if canOverride, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_DAC_OVERRIDE, 0, 0, 0); os.Geteuid() == 0 && canOverride == 1 {
		runtime.LockOSThread() // The thread ends with the test.
		require.NoError(t, unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_DAC_OVERRIDE, 0, 0, 0))
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, string(output))
		return true
	}
	return false
}

func makeReadOnly(t *testing.T, store *Store, directory string) {
	stateDirectory := filepath.Join(directory, subdirectory)
	require.NoError(t, os.Chmod(filepath.Join(stateDirectory, sharePrefix+store.key.id), 0o400))
	require.NoError(t, os.Chmod(stateDirectory, 0o500))
	t.Cleanup(func() { require.NoError(t, os.Chmod(stateDirectory, 0o700)) })
}

func TestLimitDisksThatBecomeReadOnlyTogetherCombineOnlyWithEachOther(t *testing.T) {
	if delegateToUnprivilegedChild(t) {
		return
	}
	store, directories := createSealedDisks(t, 5)
	requireShareCount(t, store, 5)
	writable, readOnly := directories[:3], directories[3:]
	for _, directory := range readOnly {
		makeReadOnly(t, store, directory)
	}
	requireShareCount(t, store, 3)
	for _, directory := range writable {
		_, err := readFromCopies(t, "authority", readOnly[0], directory)
		require.ErrorIs(t, err, ErrSealed)
	}

	replacement := []byte("the secret of the next authority")
	require.NoError(t, store.Write("authority", replacement))
	requireAnyTwoYield(t, readOnly, "authority", secret)
	requireAnyTwoYield(t, writable, "authority", replacement)
}

func TestDisksThatBecomeReadOnlyInTurnYieldNothing(t *testing.T) {
	if delegateToUnprivilegedChild(t) {
		return
	}
	store, directories := createSealedDisks(t, 5)
	requireShareCount(t, store, 5)
	for _, directory := range directories[1:4] {
		makeReadOnly(t, store, directory)
		_, err := store.Seal(false)
		require.NoError(t, err)
		actual, err := NewWithSpares(directories[:2], directories[2:]).Read("authority")
		require.NoError(t, err)
		require.Equal(t, secret, actual)
	}
	_, err := readFromCopies(t, "authority", directories[1:4]...)
	require.ErrorIs(t, err, ErrSealed)

	// Two disks are writable, and the secret survives the loss of either together with the read-only ones.
	for _, directory := range []string{directories[0], directories[4]} {
		actual, err := readFromCopies(t, "authority", directory)
		require.NoError(t, err)
		require.Equal(t, secret, actual)
	}
}
