package snapshots

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestLinksAndDuplicates(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	for name, run := range map[string]func(*collection){
		"traversed": testTraversedDirectory, "duplicated": testDuplicateIsCounted, "cloned": testClonedDirectory,
	} {
		t.Run(name, func(t *testing.T) { run(&collection{Federation: federation, t: t, name: name}) })
	}
}

func testTraversedDirectory(c *collection) {
	c.publishFiles("links/readme", "x/deep/other", "y/t")
	require.NoError(c.t, os.Symlink("../x/deep/../../y/t", c.getPath("links/link")))
	requireResolved := func(expectedPaths ...string) {
		snapshotID, outputDirectory := fmt.Sprint(c.protectPath(0, "links").SnapshotID), c.t.TempDir()
		c.runCommand(0, "fetch", c.name+":", outputDirectory, "--snapshot", snapshotID)
		require.FileExists(c.t, filepath.Join(outputDirectory, "y/t"))
		content, err := os.ReadFile(filepath.Join(outputDirectory, "links/link"))
		require.NoError(c.t, err)
		require.Equal(c.t, "y/t", string(content))
		require.Equal(c.t, expectedPaths, c.listPaths(c.name+":x", "--snapshot", snapshotID))
	}
	requireResolved("x/deep/")
	c.protectPath(0, "x/deep/other")
	requireResolved("x/deep/other")
}

func testDuplicateIsCounted(c *collection) {
	c.publishFiles("original")
	c.protectPath(0, "")
	require.NoError(c.t, os.WriteFile(c.getPath("duplicate"), []byte("original"), 0o644))
	require.Equal(c.t, protectResult{FileCount: 1, SnapshotID: 2}, c.protectPath(0, ""))
	require.Equal(c.t, protectResult{SnapshotID: 2}, c.protectPath(0, ""))
	c.requireSnapshot(2, readTree(c.t, c.directory))
}

// testClonedDirectory runs commands in a mount namespace that has another directory at the collection's root.
func testClonedDirectory(c *collection) {
	if output, err := exec.Command("unshare", "-Urm", "true").CombinedOutput(); err != nil {
		c.t.Skipf("mount namespaces are unavailable: %v: %s", err, output)
	}
	c.publishFiles("a")
	c.runCommand(0, "project", "create", "study")
	c.runCommand(0, "project", "add", "study", c.name+":")
	for _, arguments := range [][]string{
		{"publish", c.directory, "--name", c.name}, {"protect", c.name + ":"},
		{"project", "add", "study", c.name + ":"}, {"project", "update", "study"},
	} {
		prefix := []string{"-Urm", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, c.t.TempDir(), c.directory,
			c.Executable, "--profile", c.GetUserProfile(ownerSite)}
		output, err := exec.Command("unshare", append(prefix, arguments...)...).CombinedOutput()
		require.Error(c.t, err, arguments)
		require.Contains(c.t, string(output), "is another directory than on this machine", arguments)
	}
}
