package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestReleasedDirectoriesAreMirroredOnlyOnceAddedAgain(t *testing.T) {
	const owner = "site01"
	t.Parallel()
	released := getReleasedExecutable(t)
	simtest.AcquireSlot(t)
	f := startFederation(t, newTopology(3, 2), released)
	profile := f.GetUserProfile(owner)
	writeFile := func(path, content string) string {
		return f.WriteFiles(t, "data", map[string][]byte{path: []byte(content)})
	}
	requirePaths := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, strings.Fields(string(f.RunAsUser(t, owner, "find", "study:").Stdout)))
	}
	writeFile("table/old", "1")
	writeFile("named", "1")
	root := writeFile("store/0", "1")
	f.RunAsUser(t, owner, "publish", root, "--name", "data")
	f.RunAsUser(t, owner, "project", "create", "study")

	// All nodes are released ones.
	f.RunAsUser(t, owner, "project", "add", "study", "data:store", "data:table", "data:named")
	writeFile("named", "22")
	f.RunAsUser(t, owner, "publish", root, "--name", "data")
	f.RequireExit(t, exitUnavailable, profile, "project", "update", "study", "--dry-run")
	require.Contains(t, string(f.RunAsUser(t, owner, "project", "update", "study").Stderr), "not been upgraded")

	// Version 1 has no tombstones. The released agent scans through a publish.
	for _, site := range f.listSites() {
		f.restartNodes(t, simtest.GetExecutable(), site, "core")
	}
	writeFile("store/1", "1")
	writeFile("neighbour", "1")
	require.NoError(t, os.Rename(filepath.Join(root, "table/old"), filepath.Join(root, "table/new")))
	require.Contains(t, string(f.RequireExit(t, 1, profile, "project", "update", "study").Stderr),
		"project add study data:store")
	f.RequireExit(t, exitUnavailable, profile, "project", "add", "study", "data:table")
	requirePaths("data/named", "data/store/0", "data/table/old")

	for _, site := range f.listSites() {
		f.restartNodes(t, simtest.GetExecutable(), site, "gateway", "store")
	}
	f.waitForStatus(t, owner, isActivated)
	result, err := f.WithExecutable(released).RunCommand(t.Context(), profile, "project", "update", "study")
	require.Error(t, err)
	require.Contains(t, string(result.Stderr), "project add study data:store")
	requirePaths("data/named", "data/store/0", "data/table/old")
	simtest.WaitUntil(t, func() error { // The shard activates after the directory shows the version.
		_, err := f.RunCommand(t.Context(), profile, "project", "add", "study", "data:store", "data:table")
		return err
	})
	writeFile("store/2", "1")
	f.RunAsUser(t, owner, "project", "update", "study")
	requirePaths("data/named", "data/store/0", "data/store/1", "data/store/2", "data/table/new")
}
