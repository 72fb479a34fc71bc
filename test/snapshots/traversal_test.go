package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestLinksAndDuplicates(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	for name, run := range map[string]func(*collection){"traversed": testTraversedDirectory} {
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
