package fragments

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/sim"
	"github.com/fedstore/fedstore/internal/sim/simtest"
)

const (
	namespaceVariable = "FEDSTORE_TEST_IN_MOUNT_NAMESPACE"
	smallDiskSize     = 8 << 20
	mountRefusal      = "the kernel refuses a tmpfs in a user namespace"
)

// runInMountNamespace runs the calling test in a child process with its own user and mount
// namespaces, where it may mount without root. It reports whether the caller is that child.
func runInMountNamespace(t *testing.T) (isChild bool) {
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
	child.Env = append(os.Environ(), namespaceVariable+"=1", "FEDSTORE_TEST_BINARY="+simtest.GetExecutable())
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

// mountSmallDisks moves every fragment disk, which must be empty, to its own tmpfs.
func (f *federation) mountSmallDisks() (paths []string) {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, site := range status.Sites {
		f.restartStore(site.Name, func() {
			for _, disk := range site.Disks {
				if disk.Holds != sim.HoldsFragments {
					continue
				}
				backup := f.t.TempDir()
				require.NoError(f.t, os.CopyFS(backup, os.DirFS(disk.Path)))
				require.NoError(f.t, unix.Mount("tmpfs", disk.Path, "tmpfs", 0, fmt.Sprint("size=", smallDiskSize)))
				f.t.Cleanup(func() { require.NoError(f.t, unix.Unmount(disk.Path, unix.MNT_DETACH)) })
				require.NoError(f.t, os.CopyFS(disk.Path, os.DirFS(backup)))
				paths = append(paths, disk.Path)
			}
		})
	}
	return paths
}

// setFreeBytes resizes a filler file on each disk so that freeBytes remain.
func setFreeBytes(t *testing.T, diskPaths []string, freeBytes int64) {
	for _, diskPath := range diskPaths {
		path := filepath.Join(diskPath, "filler")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(diskPath, &usage))
		require.NoError(t, os.WriteFile(path, make([]byte, max(0, int64(usage.Bavail)*usage.Bsize-freeBytes)), 0o600))
	}
}

func (f *federation) waitForDiskState(expected string) {
	simtest.WaitUntil(f.t, func() error {
		for _, disk := range simtest.DecodeLines[struct {
			State         string
			CapacityBytes int `json:"capacity_bytes"`
		}](f.t, f.RunAsAdmin(f.t, f.observer, "disk", "list", "--all", "--json")) {
			if disk.State != expected || disk.CapacityBytes != smallDiskSize {
				return fmt.Errorf("a disk is %+v, expected state %q", disk, expected)
			}
		}
		return nil
	})
}

func TestDisksWithNoSpaceRefuseWritesAndLoseNothing(t *testing.T) {
	if !runInMountNamespace(t) {
		return
	}
	f := startFederation(t, 5)
	diskPaths := f.mountSmallDisks()
	f.waitForDiskState("up")
	saved, refused := generateFiles(1), map[string][]byte{"large": simtest.GenerateBytes(2, 12<<20)}
	f.protectFiles(origin, "saved", saved)
	f.startReads("saved", "small", saved["small"])
	f.RunAsUser(t, origin, "publish", f.WriteFiles(t, "refused", refused), "--name", "refused")

	// An eighth is free, so the core admits the write, and its fragments of 2 MiB fail with ENOSPC.
	setFreeBytes(t, diskPaths, smallDiskSize/8)
	result, err := f.RunCommand(t.Context(), f.GetUserProfile(origin), "protect", "refused:")
	// The code is 6 if a store reported its disks as full before it removed the partial fragments.
	require.Contains(t, []int{4, 6}, result.ExitCode, err)
	require.Contains(t, string(result.Stderr), syscall.ENOSPC.Error())
	f.waitUntilConsistent()
	f.waitForDiskState("up")

	setFreeBytes(t, diskPaths, 0)
	f.waitForDiskState("full")
	f.RequireExit(t, 6, f.GetUserProfile(origin), "protect", "refused:")
	f.restartStore("site02", func() {})
	f.waitUntilConsistent()
	f.requireRestorable(origin, "saved", saved)
	require.Len(t, f.listStripes(), 1)

	setFreeBytes(t, diskPaths, smallDiskSize)
	f.waitForDiskState("up")
	f.RunAsUser(t, origin, "protect", "refused:")
	f.requireRestorable(origin, "refused", refused)
}
