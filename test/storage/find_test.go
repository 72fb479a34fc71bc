package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The core skips the paths that cannot match without reading them, including those that only other snapshots have.
func TestFindInASnapshotSeesOnlyItsFiles(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("protect", "lab:")
		f.removeOriginals("runs/2025")
		f.writeFile("trials/d.raw", []byte("d"))
		f.writeFile("trials/e.txt", []byte("e"))
		f.runAsOwner("protect", "lab:")
		require.Equal(t, []string{"runs/2025/a.raw", "runs/2025/deep/b.raw", "runs/2026/c.raw"},
			f.listPaths("find", "lab:", "--snapshot", "1", "--name", "*.raw"))
		require.Equal(t, []string{"runs/2026/c.raw", "trials/d.raw"}, f.listPaths("find", "lab:", "--snapshot", "2", "--name", "*.raw"))
		f.requireOwnerExit(3, "find", "lab:trials", "--snapshot", "1", "--name", "*.csv")
		f.requireOwnerExit(3, "find", "lab:runs/2025", "--snapshot", "2", "--name", "*.csv")
	})
}
