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
	f := startReleasedFederation(t, newTopology(3, 2), released)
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

	f.RunAsUser(t, owner, "project", "add", "study", "data:store", "data:table", "data:named")
	writeFile("named", "22")
	f.RunAsUser(t, owner, "publish", root, "--name", "data")
	f.upgradeStopped(t)

	writeFile("store/1", "1")
	writeFile("neighbour", "1")
	require.NoError(t, os.Rename(filepath.Join(root, "table/old"), filepath.Join(root, "table/new")))
	require.Contains(t, string(f.RequireExit(t, 1, profile, "project", "update", "study").Stderr),
		"project add study data:store")
	requirePaths("data/named", "data/store/0", "data/table/old")

	f.RunAsUser(t, owner, "project", "add", "study", "data:store", "data:table")
	writeFile("store/2", "1")
	f.RunAsUser(t, owner, "project", "update", "study")
	requirePaths("data/named", "data/store/0", "data/store/1", "data/store/2", "data/table/new")
}
