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
}
