package snapshots

import (
	"os"
	"strings"

	"github.com/stretchr/testify/require"
)

func (c *collection) writeLinks(textByPath map[string]string) {
	for path, text := range textByPath {
		require.NoError(c.t, os.RemoveAll(c.getPath(path)))
		require.NoError(c.t, os.Symlink(text, c.getPath(path)))
	}
}

func (c *collection) removeItem(path string) {
	c.t.Helper()
	c.runCommand(0, "project", "remove", c.getProject(), c.name+"/"+path)
}

func (c *collection) requireProjectPaths(expected ...string) {
	c.t.Helper()
	var actual []string
	for _, path := range c.listPaths(c.getProject() + ":") {
		actual = append(actual, strings.TrimPrefix(path, c.name+"/"))
	}
	require.ElementsMatch(c.t, expected, actual)
}

func testRemovedLinkTakesItsTarget(c *collection) {
	c.publishFiles("data/notes", "objects/single", "objects/shared", "objects/earlier", "objects/later")
	c.writeLinks(map[string]string{
		"data/a": "../objects/single", "data/b": "../objects/shared", "data/c": "../objects/earlier",
		"data/d": "../objects/later", "other": "objects/shared",
	})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":objects/earlier")
	c.runProjectCommand(0, "add", ":data", "--links", "content")
	c.runProjectCommand(0, "add", ":objects/later", ":other")
	c.removeItem("data")
	c.requireProjectPaths("objects/earlier", "objects/later", "objects/shared", "other")
	c.removeItem("other")
	c.runProjectCommand(0, "add", ":data/a", "--links", "content")
	c.requireProjectPaths("objects/earlier", "objects/later", "objects/single", "data/a")
}

func testUpdateDropsFormerTargets(c *collection) {
	c.publishFiles("data/notes", "objects/old", "objects/new", "objects/moved", "objects/deleted", "tree/file")
	c.writeLinks(map[string]string{
		"data/a": "../objects/old", "data/b": "../objects/moved", "data/c": "../objects/deleted", "data/d": "../tree",
	})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":data", "--links", "content")
	c.writeLinks(map[string]string{"data/a": "../objects/new", "data/renamed": "../objects/moved"})
	c.writeFiles("changed", "objects/old", "tree/added")
	for _, path := range []string{"data/b", "data/d", "objects/deleted"} {
		require.NoError(c.t, os.Remove(c.getPath(path)))
	}
	for range 2 {
		c.runProjectCommand(0, "update", "--links", "content")
		c.requireProjectPaths("data/notes", "data/a", "data/c", "data/renamed", "objects/new", "objects/moved", "objects/deleted")
	}
	for _, path := range []string{"data/a", "data/c", "data/renamed"} {
		require.NoError(c.t, os.Remove(c.getPath(path)))
	}
	c.runProjectCommand(0, "update", "--dry-run")
	c.runProjectCommand(0, "update")
	c.requireProjectPaths("data/notes")
}

func testRemovedDirectoryLink(c *collection) {
	c.publishFiles("tree/private", "tree/inner/named", "tree/inner/linked", "second/file")
	c.writeLinks(map[string]string{
		"all": "tree", "one": "tree/inner/linked", "tree/next": "../second", "second/back": "../tree",
	})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":all", ":one", ":tree/inner/named", "--links", "content")
	c.removeItem("all")
	c.requireProjectPaths("one", "tree/inner/named", "tree/inner/linked")
	c.removeItem("one")
	c.runProjectCommand(0, "update", "--links", "content")
	c.requireProjectPaths("tree/inner/named")
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.requireItem("second/file", "")
}

func testWithdrawnLinkTakesItsTarget(c *collection) {
	c.publishFiles("data/notes", "old", "new")
	c.writeLinks(map[string]string{"data/a": "../old", "data/b": "../new"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":data", "--links", "content")
	c.runCommand(0, "project", "tag", c.getProject(), "first", "--allow-unprotected")
	c.writeLinks(map[string]string{"data/a": "../new", "data/b": "../old"})
	c.runProjectCommand(0, "update")
	c.runProjectCommand(0, "freeze", "--allow-unprotected")
	c.removeItem("data/a")
	root := c.getProject() + ":" + c.name
	c.runCommand(3, "cat", root+"/old", "--tag", "first")
	c.runCommand(0, "cat", root+"/new", "--tag", "first")
	c.runCommand(0, "cat", root+"/old")
	c.runCommand(3, "cat", root+"/new")
	c.runCommand(0, "project", "tag", c.getProject(), "later", "--allow-unprotected")
	c.runCommand(3, "cat", root+"/new", "--tag", "later")
	c.runCommand(0, "cat", root+"/old", "--tag", "later")
}

func testChainEndsAtRemovedLink(c *collection) {
	c.publishFiles("data/notes", "objects/key")
	c.writeLinks(map[string]string{"data/table": "../objects/key", "data/latest": "table"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":data", "--links", "content")
	c.removeItem("data/table")
	c.requireProjectPaths("data/notes", "data/latest")

	// A link that was pinned before its target keeps it too, but one to a directory keeps nothing within that.
	c.writeLinks(map[string]string{"first": "absent", "second": "absent", "tree": "objects", "third": "objects/key"})
	c.runProjectCommand(0, "add", ":first", ":tree", "--links", "keep")
	c.writeFiles("", "absent")
	c.runProjectCommand(0, "add", ":second", ":third", "--links", "content")
	c.removeItem("second")
	c.removeItem("third")
	c.requireProjectPaths("data/notes", "data/latest", "first", "tree", "absent")
}

func testChainEndsAtRedirectedLink(c *collection) {
	c.publishFiles("data/redacted", "objects/key")
	c.writeLinks(map[string]string{"data/table": "../current", "current": "objects/key"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":data", "--links", "content")
	c.writeLinks(map[string]string{"current": "data/redacted"})
	// The project's own link current still leads to the target.
	c.runProjectCommand(0, "add", ":data", "--links", "keep")
	c.requireProjectPaths("data/redacted", "data/table", "current", "objects/key")
	c.runProjectCommand(0, "update")
	c.requireProjectPaths("data/redacted", "data/table", "current")
}

func testChainLinkKeepsNoDirectory(c *collection) {
	c.publishFiles("store/notes", "v1/public", "v1/private")
	c.writeLinks(map[string]string{"all": "store", "store/current": "../v1", "one": "store/current/public"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":one", "--links", "content")
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.removeItem("all")
	c.runProjectCommand(0, "update", "--links", "content")
	c.requireProjectPaths("one", "store/current", "v1/public")

	// The same holds if the link of the chain was first pinned with its directory.
	c.removeItem("one")
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.runProjectCommand(0, "add", ":one", "--links", "content")
	c.removeItem("all")
	c.runProjectCommand(0, "update", "--links", "content")
	c.requireProjectPaths("one", "store/current", "v1/public")
}

func testNamedChainLinkKeepsItsTarget(c *collection) {
	c.publishFiles("v1", "v2")
	c.writeLinks(map[string]string{"latest": "v1", "alias": "latest"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":latest", "--links", "content")
	c.writeLinks(map[string]string{"latest": "v2"})
	c.runProjectCommand(0, "add", ":alias", "--links", "content")
	c.removeItem("alias")
	c.requireProjectPaths("latest", "v2")

	c.runCommand(0, "protect", c.getProject()+":")
	c.runProjectCommand(0, "freeze")
	c.removeItem("latest")
	c.runCommand(0, "unprotect", c.name+":v2")
}

func testNestedTargetStaysMirrored(c *collection) {
	c.publishFiles("tree/notes", "tree/inner/public", "tree/inner/private")
	c.writeLinks(map[string]string{"all": "tree", "one": "tree/inner"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":all", ":one", "--links", "content")
	c.removeItem("all")
	require.NoError(c.t, os.Remove(c.getPath("tree/inner/private")))
	c.runProjectCommand(0, "update")
	c.requireProjectPaths("one", "tree/inner/public")

	// A named directory stays too, even if it has no item when the link is added.
	c.writeFiles("", "other/notes", "other/output/first")
	c.runProjectCommand(0, "add", ":other/output")
	require.NoError(c.t, os.RemoveAll(c.getPath("other/output")))
	c.runProjectCommand(0, "update")
	c.writeLinks(map[string]string{"second": "other"})
	c.runProjectCommand(0, "add", ":second", "--links", "content")
	c.removeItem("second")
	c.writeFiles("", "other/output/second")
	c.runProjectCommand(0, "update")
	c.requireProjectPaths("one", "tree/inner/public", "other/output/second")
}

func testUpdateRecordsUnchangedLink(c *collection) {
	c.publishFiles("data/notes", "objects/key")
	c.writeLinks(map[string]string{"data/first": "../objects/key", "second": "objects/key"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":data", "--links", "keep")
	c.runProjectCommand(0, "add", ":second", "--links", "content")
	c.runProjectCommand(0, "update", "--links", "content")
	c.removeItem("second")
	c.requireProjectPaths("data/notes", "data/first", "objects/key")

	// A target from a snapshot follows the mirrored directory around it once its own link is gone.
	c.writeFiles("", "tree/notes", "tree/deleted")
	c.writeLinks(map[string]string{"one": "tree/deleted", "all": "tree"})
	c.protectPath(0, "")
	require.NoError(c.t, os.Remove(c.getPath("tree/deleted")))
	c.runProjectCommand(0, "add", ":one", "--snapshot", "1", "--links", "content")
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.removeItem("one")
	c.runProjectCommand(0, "update")
	c.requireProjectPaths("data/notes", "data/first", "objects/key", "all", "tree/notes")
}

func testAuditListsRemovedTargets(c *collection) {
	c.publishFiles("tree/removed", "tree/kept", "dropped", "new")
	c.writeLinks(map[string]string{"all": "tree", "one": "tree/kept", "latest": "dropped"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":all", ":one", ":latest", "--links", "content")
	c.removeItem("all")
	c.runCommand(0, "project", "tag", c.getProject(), "first", "--allow-unprotected")
	c.writeLinks(map[string]string{"latest": "new"})
	c.runProjectCommand(0, "add", ":latest", "--links", "content")
	for path, expectedCount := range map[string]int{"tree/removed": 1, "dropped": 1, "tree/kept": 0, "new": 0} {
		for _, name := range []string{c.name + ":", c.getProject() + ":" + c.name + "/"} {
			records := string(c.runCommand(0, "audit", name+path, "--json").Stdout)
			require.Equal(c.t, expectedCount, strings.Count(records, `"action":"remove"`), "%s%s: %s", name, path, records)
		}
	}
	// The former target also leaves the tag.
	c.removeItem("latest")
	records := string(c.runCommand(0, "audit", c.name+":dropped", "--json").Stdout)
	require.Equal(c.t, 2, strings.Count(records, `"action":"remove"`), records)
}

func testChainEndsAtSnapshotLink(c *collection) {
	c.publishFiles("v1/table", "v2/table")
	c.writeLinks(map[string]string{"table": "latest/table", "latest": "v1"})
	c.protectPath(0, "")
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":latest", "--snapshot", "1", "--links", "content")
	c.writeLinks(map[string]string{"latest": "v2"})
	c.runProjectCommand(0, "add", ":table", "--links", "content")
	c.requireProjectPaths("latest", "table", "v1/table")
}

func testNamedFileOutlivesDirectoryTarget(c *collection) {
	c.publishFiles("release/table", "release/notes")
	c.writeLinks(map[string]string{"latest": "release"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":latest", "--links", "content")
	c.removeItem("release/table")
	c.runProjectCommand(0, "add", ":release/table")
	c.removeItem("latest")
	require.NoError(c.t, os.Remove(c.getPath("release/table")))
	c.runProjectCommand(0, "update")
	c.requireProjectPaths("release/table")
}

func testUnscannedUpdateRecordsRedirectedChain(c *collection) {
	c.publishFiles("data/notes", "v1/table", "v2/table")
	c.writeLinks(map[string]string{"current": "v1", "data/table": "../current/table", "data/preview": "../v2"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":data", "--links", "content")
	c.writeLinks(map[string]string{"current": "v2"})
	c.publishFiles()
	c.runProjectCommand(0, "update", "--no-scan")
	c.removeItem("data/preview")
	c.requireProjectPaths("data/notes", "data/table", "current", "v2/table")
}

func testDanglingChainContinuesThroughNewLink(c *collection) {
	c.publishFiles("release/table", "release/figure")
	c.writeLinks(map[string]string{"table": "current/table", "figure": "alias"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":table", ":figure")
	c.writeLinks(map[string]string{
		"current": "release", "alias": "release/figure", "second": "current/table", "third": "alias",
	})
	c.runProjectCommand(0, "add", ":second", ":third", "--links", "content")
	c.removeItem("second")
	c.removeItem("third")
	c.requireProjectPaths("table", "figure", "current", "alias", "release/table", "release/figure")
	c.removeItem("table")
	c.requireProjectPaths("figure", "alias", "release/figure")
}

func testTargetAboveFormerNamedPathLeaves(c *collection) {
	c.publishFiles("table/schema", "notes")
	c.writeLinks(map[string]string{"latest": "table"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":table/schema", ":notes")
	require.NoError(c.t, os.RemoveAll(c.getPath("table")))
	c.writeFiles("", "table")
	c.runProjectCommand(0, "add", ":latest", "--links", "content")
	c.removeItem("latest")
	c.requireProjectPaths("notes")

	require.NoError(c.t, os.Remove(c.getPath("table")))
	c.writeFiles("", "table/schema", "table/rows")
	c.runProjectCommand(0, "add", ":latest", ":table/schema", "--links", "content")
	c.removeItem("latest")
	c.requireProjectPaths("notes", "table/schema")
}
