package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const virtualRetentionPeriod = 20 * time.Second

// runWithPrunedFiles calls test once only the pruned snapshot 1 has paths, whose originals are deleted.
func runWithPrunedFiles(t *testing.T, paths []string, test func(*testing.T, *collection)) {
	t.Parallel()
	topology := sim.NewTopology(6)
	topology.RetentionPeriod = virtualRetentionPeriod.String()
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		c := &collection{Federation: federation, t: t, name: "data"}
		c.publishFiles(append([]string{"remaining"}, paths...)...)
		c.protectPath(0, "")
		for _, path := range paths {
			require.NoError(t, os.Remove(c.getPath(path)))
		}
		c.protectPath(0, "")
		c.runCommand(0, "project", "create", "study")
		c.runCommand(0, "snapshot", "prune", c.name, "--keep-last=1")
		test(t, c)
	})
}

func TestAdditionsThatRaceASweepKeepTheirCopies(t *testing.T) {
	paths := make([]string, 60)
	for i := range paths {
		paths[i] = fmt.Sprint("file", i)
	}
	for _, pausedCore := range []string{"site01-core", "site02-core", "site03-core"} {
		t.Run(pausedCore, func(t *testing.T) {
			runWithPrunedFiles(t, paths, func(t *testing.T, c *collection) {
				time.Sleep(virtualRetentionPeriod - 2*time.Second)
				errs := make([]error, len(paths))
				var additions sync.WaitGroup
				for i, path := range paths {
					additions.Go(func() {
						_, errs[i] = c.RunCommand(t.Context(), c.GetUserProfile("site01"), "project", "add", "study", "data:"+path, "--snapshot=1")
					})
					switch time.Sleep(250 * time.Millisecond); i {
					case 10:
						require.NoError(t, c.PauseTarget(t.Context(), pausedCore))
					case 50:
						require.NoError(t, c.ResumeTarget(t.Context(), pausedCore))
					}
				}
				additions.Wait()
				time.Sleep(30 * time.Second)
				require.NoError(t, errs[0])
				require.Error(t, errs[len(errs)-1])
				expectedCopyCount := 1
				for i, path := range paths {
					if errs[i] == nil {
						expectedCopyCount++
						require.Equal(t, path, string(c.runCommand(0, "cat", "study:data/"+path).Stdout))
					}
				}
				require.Len(t, c.listPaths("study:"), expectedCopyCount-1, "a failed addition has left an item")
				require.Len(t, c.listLifetimes(), expectedCopyCount)
			})
		})
	}
}

func TestPinnedCopySurvivesCompactionAndTransfers(t *testing.T) {
	runWithPrunedFiles(t, []string{"shared", "unshared"}, func(t *testing.T, c *collection) {
		manager := c.GetUserProfile(managerSite)
		requireReadable := func(profile, name string) {
			t.Helper()
			time.Sleep(2 * virtualRetentionPeriod)
			require.Equal(t, "shared", string(c.RequireExit(t, 0, profile, "cat", name+":data/shared").Stdout))
		}
		c.runCommand(0, "project", "add", "study", "data:shared", "--snapshot=1")
		c.runCommand(0, "grant", "study", sim.GetUser(managerSite))
		c.waitForDeletion("unshared")
		c.runCommand(0, "compact", "data")
		c.runCommand(0, "unprotect", "data:")
		c.runCommand(0, "unprotect", "data:", "--undo")
		c.runCommand(0, "project", "tag", "study", "v1")
		c.runCommand(0, "project", "tag", "study", "v1", "--delete")
		requireReadable(manager, "study")
		c.runCommand(0, "unpublish", "data")
		c.runCommand(0, "transfer", "study", sim.GetUser(managerSite))
		c.runCommand(0, "transfer", "data", sim.GetUser("site03"))
		requireReadable(manager, "study")
		c.RunAsUser(t, "site03", "transfer", "data", sim.GetUser("site01"))
		c.RequireExit(t, 0, manager, "project", "remove", "study", "data")
		c.waitForDeletion("shared")
	})
}

func TestOwnerRestoresACopyThatOnlyAPinHasKept(t *testing.T) {
	runWithPrunedFiles(t, []string{"raw/shared", "unshared"}, func(t *testing.T, c *collection) {
		c.runCommand(0, "project", "add", "study", "data:raw/shared", "--snapshot=1")
		c.waitForDeletion("unshared")
		require.Contains(t, string(c.runCommand(3, "cat", "data:raw/shared").Stderr), "--snapshot 0")

		c.runCommand(0, "project", "remove", "study", "data")
		time.Sleep(virtualRetentionPeriod / 2)
		require.Equal(t, "raw/shared", string(c.runCommand(0, "cat", "data:raw/shared", "--snapshot=0").Stdout))
		output := t.TempDir()
		c.runCommand(0, "fetch", "data:", output, "--snapshot=0")
		require.FileExists(t, filepath.Join(output, "raw/shared"))
		c.runCommand(0, "project", "add", "study", "data:raw/shared")
		time.Sleep(2 * virtualRetentionPeriod)
		require.Equal(t, "raw/shared", string(c.runCommand(0, "cat", "study:data/raw/shared").Stdout))
	})
}
