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

func testChainLinkSharesNoNeighbour(c *collection) {
	c.publishFiles("paper/text", "v1/figure", "v1/private", "unlinked")
	require.NoError(c.t, errors.Join(os.Symlink("v1", c.getPath("latest")),
		os.Symlink("../latest/figure", c.getPath("paper/figure")), os.Symlink("../absent", c.getPath("paper/dangling"))))
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":paper", ":unlinked", "--links", "content")
	c.runProjectCommand(0, "update", "--links", "content")
	root := c.getProject() + ":" + c.name
	require.Equal(c.t, []string{c.name + "/v1/figure"}, c.listPaths(root+"/v1"))

	// A protect of the project's path follows the same chain.
	require.Contains(c.t, string(c.runCommand(0, "protect", root+"/paper").Stderr), "paper/dangling")
	require.Equal(c.t, []string{"latest", "paper/dangling", "paper/figure", "paper/text", "v1/figure"},
		c.listPaths(c.name+":", "--snapshot", "0"))

	c.runProjectCommand(0, "add", ":latest", "--links", "content")
	c.requireItem("v1/private", "")
}

func testSnapshotHasDroppedTarget(c *collection) {
	c.publishFiles("data/notes", "objects/key")
	require.NoError(c.t, errors.Join(os.Symlink("../objects/key", c.getPath("data/link")),
		os.Symlink("../objects/absent", c.getPath("data/dangling"))))
	c.protectPath(0, "")
	require.NoError(c.t, os.RemoveAll(c.getPath("objects")))
	c.runProjectCommand(0, "create")
	c.runProjectCommand(1, "add", ":data", "--snapshot", "1")
	c.runProjectCommand(0, "add", ":data", "--snapshot", "1", "--links", "content")
	c.requireItem("objects/key", "")
}

func testRetargetedChainLink(c *collection) {
	c.publishFiles("v1/a", "v2/a", "v2/b")
	require.NoError(c.t, errors.Join(os.Symlink("v1", c.getPath("latest")),
		os.Symlink("latest/a", c.getPath("figure-a")), os.Symlink("latest/b", c.getPath("figure-b"))))
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":figure-a", "--links", "content")
	require.NoError(c.t, errors.Join(os.Remove(c.getPath("latest")), os.Symlink("v2", c.getPath("latest"))))
	c.runProjectCommand(1, "update")
	c.runProjectCommand(1, "update", "--no-scan")
	result := c.runCommand(0, "project", "add", c.getProject(), c.name+":figure-b", "--links", "content")
	require.Contains(c.t, string(result.Stderr), "figure-a")
	require.NotContains(c.t, string(result.Stderr), "figure-b")
	c.runProjectCommand(0, "add", ":figure-a", "--links", "content")
	c.requireItem("v2/a", "")
}

func testTraversedDirectoryIsNoTarget(c *collection) {
	c.publishFiles("x/data", "y/target")
	require.NoError(c.t, errors.Join(os.Symlink("x/../y/target", c.getPath("first")), os.Symlink("x", c.getPath("second"))))
	c.protectPath(0, "")
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":first", "--links", "content")
	c.runProjectCommand(1, "add", ":second", "--snapshot", "1")
}

func testForeignProtectChecksLinkTargets(c *collection) {
	c.publishFiles("results/notes", "objects/table", "unrelated")
	c.writeLinks(map[string]string{"results/table": "../objects/table"})
	c.protectPath(0, "")
	c.writeFiles("changed", "objects/table", "unrelated")
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":")
	c.runCommand(0, "grant", c.getProject(), "researcher@site02", "--role", "manager")
	manager, target := c.GetUserProfile("site02"), c.getProject()+":"+c.name+"/results"
	require.Contains(c.t, string(c.RequireExit(c.t, 3, manager, "protect", target).Stderr), "objects/table")
	c.runCommand(0, "protect", target)
	c.RequireExit(c.t, 0, manager, "protect", target)
}

func testForeignProtectResolvesAbsoluteLinks(c *collection) {
	c.publishFiles("root/notes", "chain/notes", "external/notes", "runs/first/notes", "runs/table", "table")
	c.writeLinks(map[string]string{
		"root/link": c.getPath("") + "/runs/..", "chain/link": c.getPath("current") + "/../table",
		"current": c.getPath("runs/first"), "external/link": "/scratch/lab/table",
	})
	c.protectPath(0, "")
	c.writeFiles("changed", "runs/table", "table")
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":")
	c.runCommand(0, "grant", c.getProject(), "researcher@site02", "--role", "manager")
	manager, prefix := c.GetUserProfile("site02"), c.getProject()+":"+c.name
	c.RequireExit(c.t, 0, manager, "protect", prefix+"/external")
	require.Contains(c.t, string(c.RequireExit(c.t, 3, manager, "protect", prefix+"/root").Stderr), c.name+"/table")
	failures := string(c.RequireExit(c.t, 3, manager, "protect", prefix+"/chain").Stderr)
	require.Contains(c.t, failures, c.name+"/runs/table")
	require.NotContains(c.t, failures, c.name+"/table")
}

func testUnchangedTargetDirectoryIsFollowed(c *collection) {
	c.publishFiles("objects/table", "run/notes")
	require.NoError(c.t, errors.Join(os.Symlink("run", c.getPath("latest")), os.Symlink("../run", c.getPath("run/self")),
		os.Symlink("../objects/table", c.getPath("run/table")), os.Symlink("absent", c.getPath("run/dangling"))))
	c.runProjectCommand(0, "create")
	for _, suffix := range []string{" first", " second"} {
		c.writeFiles(suffix, "objects/table")
		c.runProjectCommand(0, "add", ":latest", "--links", "content")
		c.requireItem("objects/table", suffix)
	}
	var counts struct {
		UnresolvedLinkCount int `json:"unresolved_link_count"`
	}
	result := c.runCommand(0, "project", "add", c.getProject(), c.name+":run", "--links", "content", "--json")
	require.NoError(c.t, result.DecodeJSON(&counts))
	require.Equal(c.t, 1, counts.UnresolvedLinkCount)
}

func testDirectoryOfChainLinksIsFollowed(c *collection) {
	c.publishFiles("release/table", "release/figure", "notes")
	require.NoError(c.t, errors.Join(os.Mkdir(c.getPath("views"), 0o755), os.Symlink("views", c.getPath("all")),
		os.Symlink("../release", c.getPath("views/current")), os.Symlink("views/current/table", c.getPath("table"))))
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":table", ":notes", "--links", "content")
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.requireItem("release/figure", "")
	c.runCommand(0, "project", "remove", c.getProject(), c.name+"/all")
	c.runProjectCommand(0, "update", "--links", "content")
	require.Equal(c.t, []string{c.name + "/release/table"}, c.listPaths(c.getProject()+":"+c.name+"/release"))
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.runCommand(0, "project", "remove", c.getProject(), c.name+"/table")
	c.requireItem("release/table", "")
	c.requireItem("release/figure", "")
	c.runCommand(0, "project", "remove", c.getProject(), c.name+"/all")
	require.Equal(c.t, []string{c.name + "/notes"}, c.listPaths(c.getProject()+":"))
}

func testCompleteTargetDirectoryIsMirrored(c *collection) {
	c.publishFiles("run/table")
	c.writeLinks(map[string]string{"latest": "run"})
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":run/table")
	c.runProjectCommand(0, "add", ":latest", "--links", "content")
	c.writeFiles("", "run/new")
	c.runProjectCommand(0, "update")
	c.requireItem("run/new", "")
	c.runCommand(0, "project", "remove", c.getProject(), c.name+"/latest")
	c.runProjectCommand(0, "update")
	require.Equal(c.t, []string{c.name + "/run/table"}, c.listPaths(c.getProject()+":"))
}

func testSnapshotLinkInATargetDirectoryIsFollowed(c *collection) {
	c.publishFiles("release/table", "release/notes")
	require.NoError(c.t, os.Mkdir(c.getPath("views"), 0o755))
	c.writeLinks(map[string]string{"all": "views", "views/current": "../release", "table": "views/current/table"})
	c.protectPath(0, "")
	c.writeFiles(" changed", "release/table")
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":table", "--links", "content", "--snapshot", "1")
	c.runProjectCommand(0, "add", ":all", "--links", "content")
	c.runCommand(0, "project", "remove", c.getProject(), c.name+"/table")
	c.requireItem("release/table", "")
	c.requireItem("release/notes", "")
}
