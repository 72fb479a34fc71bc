package snapshots

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const managerSite = "site02"

func TestLifetimesOfSharedVersions(t *testing.T) {
	topology := sim.NewTopology(5)
	topology.RetentionPeriod = "5s"
	federation := simtest.Start(t, topology)
	for name, run := range map[string]func(*collection){
		"pinned": testPruneKeepsPinnedVersions, "foreign": testUpdateNamesSkippedCollections, "tagged": testDeletedTagNeverMoves,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(&collection{Federation: federation, t: t, name: name})
		})
	}
}

type pruneEffect struct {
	ID               uint64         `json:"id"`
	LastCopyCount    int            `json:"last_copy_count"`
	PinnedFileCounts map[string]int `json:"pinned_file_counts"`
}

type copyLifetime struct {
	Path        string `json:"path"`
	Durable     bool   `json:"durable"`
	DeleteAfter string `json:"delete_after"`
}

func (c *collection) listLifetimes() []copyLifetime {
	return simtest.DecodeLines[copyLifetime](c.t, c.runCommand(0, "ls", "-r", "--versions", "--json", c.name+":"))
}

func (c *collection) waitForDeletion(path string) {
	for start := time.Now(); slices.ContainsFunc(c.listLifetimes(), func(l copyLifetime) bool { return l.Path == path }); {
		require.Less(c.t, time.Since(start), time.Minute, "%q still has a copy", path)
		time.Sleep(500 * time.Millisecond)
	}
}

func testPruneKeepsPinnedVersions(c *collection) {
	c.publishFiles("changed", "deleted", "unshared")
	c.protectPath(0, "")
	for project, paths := range map[string][]string{"customer": {"changed", "deleted"}, "reviewer": {"deleted"}} {
		c.runCommand(0, "project", "create", project)
		for _, path := range paths {
			c.runCommand(0, "project", "add", project, c.name+":"+path)
		}
	}
	c.writeFiles(" again", "changed")
	require.NoError(c.t, os.Remove(c.getPath("deleted")))
	require.NoError(c.t, os.Remove(c.getPath("unshared")))
	c.protectPath(0, "")
	for _, flag := range []string{"--dry-run", "--dry-run=false"} {
		result := c.runCommand(0, "snapshot", "prune", c.name, "--keep-last=1", "--json", flag)
		require.Equal(c.t, []pruneEffect{{1, 1, map[string]int{"customer": 2, "reviewer": 1}}},
			simtest.DecodeLines[pruneEffect](c.t, result))
		require.Contains(c.t, string(result.Stderr), "the last copy of 1 deleted file")
		require.Contains(c.t, string(result.Stderr), `"customer" pins them: 2 file versions`)
	}
	for _, lifetime := range c.listLifetimes() {
		require.Equal(c.t, lifetime.Path == "unshared", lifetime.DeleteAfter != "", lifetime.Path)
	}
	requireReadable := func(project, path string) {
		require.Equal(c.t, path, string(c.runCommand(0, "cat", project+":"+c.name+"/"+path, "--source=durable").Stdout))
	}
	c.waitForDeletion("unshared")
	requireReadable("customer", "changed")
	requireReadable("customer", "deleted")

	c.runCommand(0, "project", "remove", "customer", c.name+"/deleted")
	c.runCommand(0, "project", "update", "customer")
	require.Eventually(c.t, func() bool { return len(c.listLifetimes()) == 2 }, time.Minute, 500*time.Millisecond,
		"the version that the update replaced still has a copy")
	requireReadable("reviewer", "deleted")
	c.runCommand(0, "project", "remove", "reviewer", c.name+"/deleted")
	c.waitForDeletion("deleted")
}

func testUpdateNamesSkippedCollections(c *collection) {
	manager := c.GetUserProfile(managerSite)
	c.publishFiles("first")
	c.runCommand(0, "project", "create", "joint")
	c.runCommand(0, "project", "add", "joint", c.name+":")
	c.runCommand(0, "grant", "joint", "researcher@"+managerSite, "--role=manager")
	c.RequireExit(c.t, 0, manager, "publish", c.WriteFiles(c.t, "partner", map[string][]byte{"file": {1}}), "--name=partner")
	c.RequireExit(c.t, 0, manager, "project", "add", "joint", "partner:")
	c.writeFiles("", "second")
	for _, flag := range []string{"--dry-run", "--dry-run=false"} {
		result := c.runCommand(3, "project", "update", "joint", flag)
		require.Regexp(c.t, "partner.*researcher@"+managerSite, string(result.Stderr))
		require.Contains(c.t, string(result.Stdout), "1 added")
	}
	require.Contains(c.t, c.listPaths("joint:"), c.name+"/second")
	c.runCommand(0, "project", "update", "joint", "--owned-only")
	c.runCommand(0, "project", "remove", "joint", "partner")
	c.runCommand(0, "unpublish", c.name)
	require.Contains(c.t, string(c.runCommand(0, "project", "update", "joint").Stderr), "unpublished")
}

func testDeletedTagNeverMoves(c *collection) {
	c.publishFiles("first", "second")
	c.protectPath(0, "")
	c.runCommand(0, "project", "create", "cited")
	c.runCommand(0, "project", "add", "cited", c.name+":first")
	c.runCommand(0, "project", "tag", "cited", "v1")
	c.runCommand(0, "project", "tag", "cited", "v1", "--delete")
	c.runCommand(0, "project", "add", "cited", c.name+":second")
	require.Contains(c.t, string(c.runCommand(1, "project", "tag", "cited", "v1").Stderr), "never moves")
	c.runCommand(0, "project", "remove", "cited", c.name+"/second")
	c.runCommand(0, "project", "tag", "cited", "v1")
}

func TestAdditionOfAVersionWithOnlyAReleasedCopyFails(t *testing.T) {
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, name: "data"}
	c.publishFiles("deleted", "present")
	c.protectPath(0, "")
	require.NoError(t, os.Remove(c.getPath("deleted")))
	c.runCommand(0, "unprotect", "data:")
	c.runCommand(0, "project", "create", "study")
	for _, flags := range [][]string{nil, {"--snapshot=1"}} {
		result := c.runCommand(3, append([]string{"project", "add", "study", "data:deleted"}, flags...)...)
		require.Contains(t, string(result.Stderr), "unprotect --undo")
	}
	require.Empty(t, c.listPaths("study:"))
	c.runCommand(0, "project", "add", "study", "data:present", "--snapshot=1")
	c.runCommand(0, "unprotect", "data:", "--undo")
	c.runCommand(0, "project", "add", "study", "data:deleted")
}
