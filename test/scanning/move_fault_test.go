//go:build linux

package scanning

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// runWithLocations calls test with the owner's published directory, and a copy of it at another site.
func runWithLocations(t *testing.T, test func(t *testing.T, former, next *location)) {
	t.Parallel()
	topology := sim.NewTopology(6)
	topology.RetentionPeriod = "1s"
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		former := newLocation(t, federation, owner, "lab/former")
		former.requirePublish(0, "--exclude", "./private")
		test(t, former, newLocation(t, federation, "site02", "next"))
	})
}

func TestMoveToAnUnrelatedDirectoryChangesNothing(t *testing.T) {
	runWithLocations(t, func(t *testing.T, former, _ *location) {
		mistaken := *former
		emptyRoot, skeletonRoot := filepath.Join(former.PublishRoot, "empty"), filepath.Join(former.PublishRoot, "skeleton")
		require.NoError(t, os.Mkdir(emptyRoot, 0o755))
		require.NoError(t, os.MkdirAll(filepath.Join(skeletonRoot, "raw"), 0o755))
		// In the parent directory, the exclusion no longer matches the private file.
		for _, mistaken.root = range []string{filepath.Dir(former.root), emptyRoot, skeletonRoot} {
			require.Contains(t, mistaken.requirePublish(1, "--move"), "--confirm-deletions")
			former.requirePaths("kept", "raw/released")
			former.requireContent("survey:kept", "origin", surveyFiles["kept"])
			former.requirePublish(0)
		}
		mistaken.requirePublish(0, "--move", "--confirm-deletions")
		mistaken.requirePaths("raw")
		// A collection without files fits any directory.
		former.requirePublish(0, "--move")
		former.requirePaths("kept", "raw/released")
	})
}

func TestMoveKeepsTheEntriesBeneathAnEmptyDirectory(t *testing.T) {
	runWithLocations(t, func(t *testing.T, former, next *location) {
		next.profile = former.profile
		former.requireExit(0, "protect", "survey:")
		require.NoError(t, os.Remove(filepath.Join(next.root, "raw/released")))
		// Without a file of the recorded mtime, the scan would refuse the whole directory.
		info, err := os.Stat(filepath.Join(former.root, "kept"))
		require.NoError(t, err)
		require.NoError(t, os.Chtimes(filepath.Join(next.root, "kept"), info.ModTime(), info.ModTime()))
		require.Contains(t, next.requirePublish(1, "--move"), "lacks this path")
		next.requirePaths("kept", "raw/released")
		next.requireExit(1, "protect", "survey:")
		next.requireExit(0, "snapshot", "prune", "survey", "--keep-last=1")
		time.Sleep(30 * time.Second)
		output := t.TempDir()
		next.requireExit(0, "fetch", "survey:", output)
		require.FileExists(t, filepath.Join(output, "raw/released"))
	})
}

func TestMoveEndsARunningCommandOfTheFormerAgent(t *testing.T) {
	for _, arguments := range [][]string{{"protect", "survey:"}, {"compact", "survey"}} {
		t.Run(arguments[0], func(t *testing.T) {
			runWithLocations(t, func(t *testing.T, former, next *location) {
				former.requireExit(0, "protect", "survey:")
				former.writeFile("changed", "first")
				former.requireExit(0, "protect", "survey:")
				former.writeFile("changed", "by the former agent")
				next.writeFile("changed", "by the next agent")
				network := virtual.GetNetwork(former.Federation)
				network.SetStalls(func(connection *memnet.Connection) bool {
					client, _ := connection.GetClient()
					return client.Name == owner+"-agent" && connection.GetServer().Name == connection.GetServer().Site+"-store"
				})
				results := make(chan error)
				go func() {
					_, err := former.RunCommand(t.Context(), former.profile, arguments...)
					results <- err
				}()
				time.Sleep(time.Second)
				former.requireExit(0, "transfer", "survey", sim.GetUser("site02"))
				next.requirePublish(0, "--move")
				next.requireExit(0, "protect", "survey:")
				network.SetStalls(nil)
				err := <-results
				t.Log(err)
				require.Error(t, err)

				require.Len(t, simtest.DecodeLines[struct{}](t, next.requireExit(0, "snapshot", "list", "survey", "--json")), 3)
				next.requireExit(0, "compact", "survey")
				next.requireContent("survey:changed", "durable", []byte("by the next agent"))
				next.requireContent("survey:kept", "durable", surveyFiles["kept"])
			})
		})
	}
}
