package snapshots

import "github.com/stretchr/testify/require"

func testKeptLinkInATargetDirectoryAddsNothing(c *collection) {
	c.publishFiles("private/raw", "objects/table", "drafts/first", "run/notes")
	c.writeLinks(map[string]string{"latest": "run", "run/raw": "../private/raw", "run/table": "../objects/table", "run/drafts": "../drafts"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":run", ":drafts/first", "--links", "keep")
	c.runProjectCommand(0, "add", ":run/table", "--links", "content")
	for _, path := range []string{"objects/table", "run/notes"} {
		c.writeFiles(" changed", path)
		result := c.runCommand(0, "project", "add", c.getProject(), c.name+":latest", "--links", "content")
		require.NotContains(c.t, c.listPaths(c.getProject()+":"), c.name+"/private/raw")
		require.Contains(c.t, string(result.Stderr), "stays without its target")
		c.requireItem(path, " changed")
	}
	c.writeFiles("", "drafts/second")
	c.runProjectCommand(0, "update")
	require.NotContains(c.t, c.listPaths(c.getProject()+":"), c.name+"/drafts/second")
	c.runProjectCommand(0, "add", ":latest", ":run/raw", "--links", "content")
	c.requireItem("private/raw", "")
}
