package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	namespaceVariable = "FEDSTORE_TEST_IN_MOUNT_NAMESPACE"
	mountRefusal      = "the kernel refuses a tmpfs in a user namespace"
)

// RunInMountNamespace runs the calling test in a child process with its own user and mount
// namespaces, where it may mount without root. It reports whether the caller is that child.
func RunInMountNamespace(t *testing.T) (isChild bool) {
	skipInShortRun(t)
	if os.Getenv(namespaceVariable) != "" {
		directory := t.TempDir()
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, ""); err != nil {
			t.Skipf("%s: %v", mountRefusal, err)
		}
		require.NoError(t, unix.Unmount(directory, 0))
		return true
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	child.Env = append(os.Environ(), namespaceVariable+"=1", "FEDSTORE_TEST_BINARY="+GetExecutable())
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Skipf("the kernel refuses a user namespace: %v", err)
	}
	require.NoError(t, err, "%s", output)
	if bytes.Contains(output, []byte(mountRefusal)) {
		t.Skipf("%s", output)
	}
	require.Contains(t, string(output), "--- PASS: "+t.Name())
	return false
}

// MoveToTmpfs mounts a tmpfs with the files of directory over it, until the test ends.
func MoveToTmpfs(t *testing.T, directory string, sizeBytes int) {
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", sizeBytes)))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	require.NoError(t, os.CopyFS(directory, os.DirFS(backup)))
}

// SetFreeBytes resizes a filler file on each disk so that freeBytes remain.
func SetFreeBytes(t *testing.T, diskPaths []string, freeBytes int64) {
	for _, diskPath := range diskPaths {
		path := filepath.Join(diskPath, "filler")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(diskPath, &usage))
		err := os.WriteFile(path, make([]byte, max(0, int64(usage.Bavail)*usage.Bsize-freeBytes)), 0o600)
		// A running node may have taken a block since Statfs, which leaves the disk just as full.
		if freeBytes > 0 || !errors.Is(err, unix.ENOSPC) {
			require.NoError(t, err)
		}
	}
}
