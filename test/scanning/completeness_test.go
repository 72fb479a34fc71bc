//go:build linux

package scanning

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestIncompleteScans(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	for name, check := range map[string]func(*collection){
		"changing": checkPublishOfChangingFile, "alias": checkRelativeLinkThroughAlias, "hidden": checkHiddenArchiveInLargeTree,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := federation.WriteFiles(t, name, map[string][]byte{"data": []byte("data")})
			check(&collection{Federation: federation, t: t, name: name, root: root})
		})
	}
}

func checkPublishOfChangingFile(c *collection) {
	require.NoError(c.t, os.Truncate(c.getPath("data"), 200<<20))
	defer startOverwrites(c.t, c.getPath("data"))()
	result := c.RequireExit(c.t, 5, c.GetUserProfile(owner), "publish", c.root, "--name", c.name)
	require.Contains(c.t, string(result.Stderr), "being written")
}

func checkRelativeLinkThroughAlias(c *collection) {
	c.writeFiles("raw/reads", "results/summary")
	require.NoError(c.t, os.Symlink(c.getPath("raw"), filepath.Join(c.root, "../raw-alias")))
	require.NoError(c.t, os.Symlink("../../raw-alias/reads", c.getPath("results/input")))
	c.runPublish()
	c.RunAsUser(c.t, owner, "protect", c.name+":results")
	require.Equal(c.t, "raw/reads", string(c.RunAsUser(c.t, owner, "cat", c.name+":raw/reads", "--source", "durable").Stdout))
}

// The scan of so many files is compared with the last snapshot only at the paths that have changed.
func checkHiddenArchiveInLargeTree(c *collection) {
	c.writeFiles("runs/2025/frame", "runs/notes", "images/0")
	for index := 1; index < 40_000; index++ {
		require.NoError(c.t, os.Link(c.getPath("images/0"), c.getPath(fmt.Sprint("images/", index))))
	}
	c.runPublish()
	c.RunAsUser(c.t, owner, "archive", c.name+":runs/2025")
	require.NoError(c.t, os.RemoveAll(c.getPath("runs/2025")))
	requireCurrentSnapshot := func() {
		var result struct {
			SnapshotID uint64 `json:"snapshot_id"`
		}
		require.NoError(c.t, c.RunAsUser(c.t, owner, "protect", c.name+":", "--json").DecodeJSON(&result))
		require.Equal(c.t, string(c.RunAsUser(c.t, owner, "find", c.name+":runs").Stdout),
			string(c.RunAsUser(c.t, owner, "find", c.name+":runs", "--snapshot", fmt.Sprint(result.SnapshotID)).Stdout))
	}
	requireCurrentSnapshot()
	for range 3 {
		require.NoError(c.t, os.Symlink("notes", c.getPath("runs/2025")))
		requireCurrentSnapshot()
		require.NoError(c.t, os.Remove(c.getPath("runs/2025")))
		requireCurrentSnapshot()
	}
}
