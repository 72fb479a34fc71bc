package snapshots

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

func testAdditionThroughLink(c *collection) {
	c.publishFiles("results/table")
	c.protectPath(0, "")
	require.NoError(c.t, errors.Join(os.Rename(c.getPath("results"), c.getPath("renamed")),
		os.Symlink("renamed", c.getPath("results"))))
	c.runProjectCommand(0, "create")
	result := c.runCommand(3, "project", "add", c.getProject(), c.name+":results/table")
	require.Contains(c.t, string(result.Stderr), "symbolic link")
	c.runProjectCommand(0, "add", ":results/table", "--snapshot", "1")
}

func testPinnedLinkThroughDirectories(c *collection) {
	c.publishFiles("links/README", "x/inner/private", "y/target")
	require.NoError(c.t, errors.Join(os.Mkdir(c.getPath("empty"), 0o755),
		os.Symlink("../x/inner/../../empty/../y/target", c.getPath("links/link"))))
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":links", "--links", "content")
	c.runProjectCommand(0, "update")
	c.runCommand(0, "protect", c.getProject()+":")
	c.runProjectCommand(0, "freeze")
	outputDirectory := c.t.TempDir()
	c.runCommand(0, "fetch", c.getProject()+":", outputDirectory)
	_, err := os.Stat(filepath.Join(outputDirectory, c.name, "links/link"))
	require.NoError(c.t, err)
	require.Equal(c.t, []string{c.name + "/links/README", c.name + "/links/link", c.name + "/y/target"},
		c.listPaths(c.getProject()+":"))
}
