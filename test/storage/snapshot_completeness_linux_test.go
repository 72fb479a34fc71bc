package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/disktest"
)

func TestEmptyRootAfterAnUnpublishNeedsConfirmation(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("unpublish", "lab")
		f.removeOriginals("runs", "runs.txt", "notes.txt")
		require.Contains(t, string(f.requireOwnerExit(1, "publish", f.root, "--name", "lab").Stderr), "--confirm-deletions")
		f.requireOwnerExit(1, "protect", "lab:")

		f.runAsOwner("unpublish", "lab")
		otherRoot := f.root + "-other"
		require.NoError(t, os.Mkdir(otherRoot, 0o755))
		f.requireOwnerExit(1, "publish", otherRoot, "--name", "lab")
		f.runAsOwner("publish", otherRoot, "--name", "lab", "--confirm-deletions")
		f.runAsOwner("protect", "lab:")
	})
}

func TestArchivedFilesBeneathAMissingMountStayInTheSnapshot(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		mountPoint := filepath.Join(f.root, "disk")
		require.NoError(t, os.Mkdir(mountPoint, 0o755))
		if err := syscall.Mount("none", mountPoint, "tmpfs", 0, ""); err != nil {
			disktest.SkipOutsideCI(t, "mounting is not permitted: %v", err)
		}
		defer func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) }()
		f.writeFile("disk/2025/frame", []byte("archived"))
		f.writeFile("disk/current", []byte("current"))
		f.runAsOwner("archive", "lab:disk/2025")
		f.removeOriginals("disk/2025")
		f.runAsOwner("protect", "lab:")
		require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH))
		f.requireOwnerExit(1, "protect", "lab:")
		snapshotID := fmt.Sprint(len(f.queryLines("snapshot", "list", "lab")))
		require.Equal(t, "archived", string(f.runAsOwner("cat", "lab:disk/2025/frame", "--snapshot", snapshotID).Stdout))
	})
}
