package snapshots

import (
	"os"

	"github.com/stretchr/testify/require"
)

// replaceRun replaces the entry "run" by the files at paths, and adds link with its content.
func (c *collection) replaceRun(link string, paths ...string) {
	c.t.Helper()
	require.NoError(c.t, os.RemoveAll(c.getPath("run")))
	c.writeFiles("", paths...)
	c.runProjectCommand(0, "add", ":"+link, "--links", "content")
}

func testLinkBeneathFileKeepsOnlyItsTarget(c *collection) {
	c.publishFiles("run")
	c.writeLinks(map[string]string{"all": "run", "table": "run/table", "figure": "run/figure"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.replaceRun("table")
	c.removeItem("all")
	c.requireProjectPaths("table")

	c.replaceRun("all", "run")
	c.runProjectCommand(0, "add", ":figure", "--links", "content")
	c.replaceRun("all", "run/table", "run/figure", "run/private")
	c.removeItem("all")
	c.requireProjectPaths("figure", "run/figure", "run/table", "table")
}

func testChainKeepsNoReplacementOfItsLink(c *collection) {
	c.publishFiles("first/table")
	c.writeLinks(map[string]string{"run": "first", "all": "run", "table": "run/table"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":table", "--links", "content")
	c.replaceRun("all", "run/table", "run/private")
	c.removeItem("all")
	c.requireProjectPaths("run/table", "table")
}
