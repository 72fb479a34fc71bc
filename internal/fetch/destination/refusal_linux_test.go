package destination

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// refuseAttributes makes fchmod and utimensat do nothing, and return result, in the test's goroutine. Its thread ends
// with it.
func refuseAttributes(t *testing.T, result unix.Errno) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FCHMOD, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_UTIMENSAT, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(result)},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skipf("install a seccomp filter: %v", errno)
	}
}

func TestRefusedModesFailOnlyEntriesThatTheyWouldExpose(t *testing.T) {
	t.Run("with an error", func(t *testing.T) { testRefusedModes(t, unix.EPERM, unix.EPERM) })
	t.Run("silently", func(t *testing.T) { testRefusedModes(t, 0, errors.ErrUnsupported) })
}

func testRefusedModes(t *testing.T, result unix.Errno, expectedError error) {
	directory := t.TempDir()
	for _, name := range []string{"", "public", "secret"} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name), 0o700))
		require.NoError(t, os.Chmod(filepath.Join(directory, name), 0o777))
	}
	public, private := entries["large"], entries["large"]
	public.path, public.mode, private.path, private.mode = "public/large", 0o644, "public/private", 0o600
	// On exFAT, every new file has this mode.
	for _, entry := range []testEntry{public, private} {
		partialPath := filepath.Join(directory, "public", entry.getSharedName())
		require.NoError(t, os.WriteFile(partialPath, nil, 0o600))
		require.NoError(t, os.Chmod(partialPath, 0o777))
	}
	t.Run("refused", func(t *testing.T) {
		refuseAttributes(t, result)
		tree, warningCount := openTree(t, directory, Options{}), 0
		tree.treeOptions.ReportWarning = func([]byte, error) { warningCount++ }
		for _, entry := range []testEntry{newDirectoryEntry("public", 0o755), newFileEntry("public/f", "1"), public} {
			_, err := entry.writeEntry(t, tree)
			require.NoError(t, err)
		}
		_, err := private.writeEntry(t, tree)
		require.ErrorIs(t, err, expectedError)
		require.ErrorContains(t, err, "mode 0777 would let more users read it")
		_, err = tree.writeEntries(t, newDirectoryEntry("secret", 0o750), newFileEntry("secret/f", "2"))
		require.ErrorContains(t, err, `"secret" to mode 0750: mode 0777 would let more users read it`)
		require.Equal(t, 1, warningCount)
	})
	require.Empty(t, listNames(t, filepath.Join(directory, "secret")))
	expected := map[string]string{"f": "1", "large": string(public.data)}
	for _, name := range append(listNames(t, filepath.Join(directory, "public")), "f", "large") {
		actual, err := os.ReadFile(filepath.Join(directory, "public", name))
		require.NoError(t, err)
		require.Equal(t, expected[name], string(actual), name)
	}
}
