package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestReleasedCopiesAreTheBaseOfSnapshots(t *testing.T) {
	const owner = "site01"
	t.Parallel()
	released := getReleasedExecutable(t)
	simtest.AcquireSlot(t)
	f := startReleasedFederation(t, newTopology(5, 2), released)
	writeFile := func(path string) string { return f.WriteFiles(t, "data", map[string][]byte{path: []byte(path)}) }
	protectPath := func(path string) (result struct {
		FileCount  int `json:"file_count"`
		SnapshotID int `json:"snapshot_id"`
	}) {
		t.Helper()
		require.NoError(t, f.RunAsUser(t, owner, "protect", "data:"+path, "--json").DecodeJSON(&result))
		return result
	}
	requireTree := func(snapshotID string, usesBase bool, expected ...string) {
		t.Helper()
		require.Equal(t, expected, strings.Fields(string(f.RunAsUser(t, owner, "find", "data:", "--snapshot", snapshotID).Stdout)))
		output := t.TempDir()
		result := f.RunAsUser(t, owner, "fetch", "data:", output, "--snapshot", snapshotID, "--source", "durable")
		require.Equal(t, usesBase, strings.Contains(string(result.Stderr), "had been deleted may be among them"))
		for _, path := range expected {
			content, err := os.ReadFile(filepath.Join(output, path))
			require.NoError(t, err)
			require.Equal(t, path, string(content))
		}
	}
	writeFile("a/deleted")
	writeFile("b/deleted")
	root := writeFile("a/kept")
	f.RunAsUser(t, owner, "publish", root, "--name", "data")
	require.Equal(t, 3, protectPath("").FileCount)
	f.RunAsUser(t, owner, "publish", writeFile("b/late"), "--name", "data")
	require.Equal(t, 1, protectPath("").FileCount)

	f.upgradeStopped(t)
	f.waitForStatus(t, owner, status.isHealthy)
	require.NoError(t, os.Remove(filepath.Join(root, "a/deleted")))
	require.NoError(t, os.Remove(filepath.Join(root, "b/deleted")))
	for i, path := range []string{"a", ""} {
		result := protectPath(path)
		require.Equal(t, []int{0, i + 1}, []int{result.FileCount, result.SnapshotID})
	}
	requireTree("0", true, "a/deleted", "a/kept", "b/deleted", "b/late")
	requireTree("1", true, "a/kept", "b/deleted", "b/late")
	requireTree("2", false, "a/kept", "b/late")
}
