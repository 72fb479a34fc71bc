package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropCapabilities subjects the calling goroutine to file modes, also as root. Its thread ends with it.
func dropCapabilities(t *testing.T) {
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
}

func TestInaccessibleDiskFailsUntilItIsAccessible(t *testing.T) {
	dropCapabilities(t)
	path := newTestDisk(t, testOwner)
	stripeDirectory := filepath.Dir(addFragmentFile(t, path))
	disks := newTestDiskSet(t, OSFileSystem{})
	require.NoError(t, disks.OpenDisks([]string{path}))
	for _, directory := range []string{path, filepath.Dir(stripeDirectory), stripeDirectory} {
		for _, mode := range []os.FileMode{0, DirectoryMode} {
			require.NoError(t, os.Chmod(directory, mode))
			_ = disks.CheckDisk(disks.ListAll()[0]) // The report has the result.
			disks.probeDisk(disks.ListAll()[0], nil)
			require.Equal(t, mode == 0, disks.GetReports()[0].Failed, "%s has mode %v", directory, mode)
		}
	}
}
