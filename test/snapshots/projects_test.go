package snapshots

import (
	"errors"
	"os"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func (c *collection) getProject() string { return c.name + "-study" }

// runProjectCommand expands an argument that begins with a colon to a path of the collection.
func (c *collection) runProjectCommand(expectedCode int, subcommand string, arguments ...string) {
	c.t.Helper()
	expanded := []string{"project", subcommand, c.getProject()}
	for _, argument := range arguments {
		if strings.HasPrefix(argument, ":") {
			argument = c.name + argument
		}
		expanded = append(expanded, argument)
	}
	c.runCommand(expectedCode, expanded...)
}

// requireItem requires the project to have the version of path that writeFiles wrote with suffix.
func (c *collection) requireItem(path, suffix string) {
	c.t.Helper()
	require.Equal(c.t, path+suffix, string(c.runCommand(0, "cat", c.getProject()+":"+c.name+"/"+path).Stdout))
}

func testLinksKeepSnapshotDirectories(c *collection) {
	c.publishFiles("data/notes", "data/release/table", "web/index")
	require.NoError(c.t, os.Symlink("../data/release", c.getPath("web/latest")))
	c.protectPath(0, "")
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":data/release", "--snapshot", "1")
	c.runProjectCommand(0, "add", ":web")
	c.writeFiles(" again", "data/release/table", "data/release/embargoed")
	requireRelease := func() {
		c.t.Helper()
		c.runProjectCommand(0, "update", "--links", "keep")
		require.Equal(c.t, []string{c.name + "/data/release/table"},
			c.listPaths(c.getProject()+":"+c.name+"/data/release"))
		c.requireItem("data/release/table", "")
	}
	c.runProjectCommand(0, "update", "--links", "content")
	c.runProjectCommand(0, "add", ":web", "--links", "content")
	requireRelease()

	require.NoError(c.t, os.Symlink("../data", c.getPath("web/parent")))
	c.runProjectCommand(0, "update", "--links", "content")
	c.requireItem("data/notes", "")
	requireRelease()

	require.NoError(c.t, os.Symlink("../data/release/embargoed", c.getPath("web/child")))
	c.runProjectCommand(1, "update", "--links", "content")
	requireRelease()
}

func testSnapshotFilesStayPinned(c *collection) {
	paths := []string{"mirrored/deleted", "mirrored/edited", "named", "raw/target"}
	c.publishFiles(append(paths, "release/README")...)
	require.NoError(c.t, os.Symlink("../raw/target", c.getPath("release/link")))
	c.protectPath(0, "")
	c.runProjectCommand(0, "create")
	c.writeFiles(" again", paths...)
	require.NoError(c.t, os.Remove(c.getPath("mirrored/deleted")))
	c.runProjectCommand(0, "add", ":mirrored")
	c.runProjectCommand(0, "add", ":mirrored/deleted")
	c.runProjectCommand(0, "add", ":mirrored/edited", ":named", ":release", "--snapshot", "1", "--links", "content")
	c.runProjectCommand(0, "update")
	for _, path := range paths {
		c.requireItem(path, "")
	}

	// The link is the same in snapshot 2, but its target is not.
	c.protectPath(0, "")
	c.runProjectCommand(1, "add", ":release", "--snapshot", "2", "--links", "content")
	c.runProjectCommand(0, "add", ":release", ":raw", "--snapshot", "2", "--links", "content")
	c.requireItem("raw/target", " again")

	c.runProjectCommand(0, "add", ":named")
	c.writeFiles(" at last", "named")
	c.runProjectCommand(0, "update")
	c.requireItem("named", " at last")
}

func testRepeatedAdditionRenewsLinkTargets(c *collection) {
	c.publishFiles("raw/data", "results/summary")
	require.NoError(c.t, os.Symlink("../raw/data", c.getPath("results/link")))
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":results", "--links", "content")
	c.writeFiles(" again", "raw/data")
	c.runProjectCommand(0, "add", ":results", "--links", "content")
	c.requireItem("raw/data", " again")
}

func testProjectProtectOfARevertedFile(c *collection) {
	c.publishFiles("results")
	c.runProjectCommand(0, "create")
	for _, suffix := range []string{" valid", " damaged", " valid"} {
		c.writeFiles(suffix, "results")
		c.runProjectCommand(0, "add", ":results")
		c.runCommand(0, "protect", c.getProject()+":")
		require.Equal(c.t, "results"+suffix, string(c.runCommand(0, "cat", c.name+":results", "--snapshot", "0").Stdout))
	}
	var repeated protectResult
	require.NoError(c.t, c.runCommand(0, "protect", c.getProject()+":", "--json").DecodeJSON(&repeated))
	require.Zero(c.t, repeated.FileCount)
}

func testTimesOfCopies(c *collection) {
	type copyTimes struct {
		ProtectedAt string `json:"protected_at"`
		DeleteAfter string `json:"delete_after"`
	}
	getTimes := func(arguments ...string) (times copyTimes) {
		require.NoError(c.t, c.runCommand(0, append(arguments, "--json")...).DecodeJSON(&times))
		return times
	}
	c.publishFiles("results")
	for _, suffix := range []string{" first", " second"} {
		c.writeFiles(suffix, "results")
		c.protectPath(0, "")
		restored := c.runCommand(0, "cat", c.name+":results", "--at", getTimes("stat", c.name+":results").ProtectedAt)
		require.Equal(c.t, "results"+suffix, string(restored.Stdout))
	}
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":results", "--snapshot", "1")
	require.Empty(c.t, getTimes("stat", c.getProject()+":"+c.name+"/results").DeleteAfter)
}

func testCancelledReleaseIsAudited(c *collection) {
	c.publishFiles("participant")
	c.protectPath(0, "")
	c.runCommand(0, "unprotect", c.name+":participant")
	c.protectPath(0, "")
	var actions []string
	for _, record := range simtest.DecodeLines[struct{ Action string }](c.t, c.runCommand(0, "audit", c.name, "--json")) {
		actions = append(actions, record.Action)
	}
	require.Equal(c.t, []string{"publish", "protect", "unprotect", "protect"}, actions)
}

func testLongestPathInAProject(c *collection) {
	c.publishFiles("README")
	root, err := os.OpenRoot(c.directory)
	require.NoError(c.t, err)
	defer root.Close()
	directory := strings.Repeat(strings.Repeat("d", 199)+"/", 40)
	path := directory + strings.Repeat("f", 8192-len(directory))
	require.NoError(c.t, root.MkdirAll(directory, 0o755))
	require.NoError(c.t, root.WriteFile(path, []byte(path), 0o644))
	c.runProjectCommand(0, "create")
	c.runProjectCommand(0, "add", ":")
	projectPath := c.name + "/" + path
	for _, subcommand := range []string{"stat", "protect", "audit"} {
		c.runCommand(0, subcommand, c.getProject()+":"+projectPath)
	}
	c.requireItem(path, "")
	c.runCommand(0, "fetch", c.getProject()+":"+projectPath, c.t.TempDir(), "--source", "durable")
	c.runProjectCommand(0, "remove", projectPath)
}

// An empty directory and an empty file have one hash, and so have a link and a file with its text.
func testProjectProtectKeepsItsMetadata(c *collection) {
	c.publishFiles("run1")
	require.NoError(c.t, errors.Join(os.Mkdir(c.getPath("done"), 0o755), os.Symlink("run1", c.getPath("latest"))))
	first := readTree(c.t, c.directory)
	c.protectPath(0, "")
	require.NoError(c.t, errors.Join(os.Remove(c.getPath("done")), os.Remove(c.getPath("latest"))))
	c.WriteFiles(c.t, c.name, map[string][]byte{"done": nil, "latest": []byte("run1")})
	c.runProjectCommand(0, "create")
	for _, mode := range []os.FileMode{0o600, 0o640} {
		require.NoError(c.t, os.Chmod(c.getPath("run1"), mode))
		c.runProjectCommand(0, "add", ":")
		c.runCommand(0, "protect", c.getProject()+":")
		c.requireSnapshot(0, readTree(c.t, c.directory))
	}
	c.requireSnapshot(1, first)
}
