package storage

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedUnprotectLeavesSchedulesAsTheyAre(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		const interval = 10 * time.Second
		f.runAsOwner("protect", "lab:", "--every", interval.String())
		f.runAsOwner("archive", "lab:runs")
		f.removeOriginals("runs/2025")
		f.requireOwnerExit(3, "unprotect", "lab:runs")
		f.writeFile("runs/new.raw", []byte("new"))
		time.Sleep(3 * interval)
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:", "--at", time.Now().Format(time.RFC3339)))
	})
}

func TestPartlyRefusedUnprotectLeavesArchivedFilesInScheduledSnapshots(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		const interval = 10 * time.Second
		f.writeFile("runs/released.raw", []byte("released"))
		f.runAsOwner("protect", "lab:", "--every", interval.String())
		f.runAsOwner("archive", "lab:runs/2025")
		f.removeOriginals("runs/2025")
		f.requireOwnerExit(3, "unprotect", "lab:runs")
		time.Sleep(3 * interval)
		maps.DeleteFunc(f.files, func(path string, _ []byte) bool {
			return strings.HasPrefix(path, "runs/") && !strings.HasPrefix(path, "runs/2025/")
		})
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:", "--at", time.Now().Format(time.RFC3339)))
	})
}
