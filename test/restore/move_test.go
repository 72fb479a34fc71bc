package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// After a restore, an agent's record of a collection that another agent has is either earlier or later than the backup.
func TestMoveAfterARestoreKeepsExclusionsAndRegion(t *testing.T) {
	const nextSite = "site02"
	for name, isMoveUndone := range map[string]bool{"kept": false, "undone": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := sim.NewTopology(6)
			for i := range topology.Sites {
				topology.Sites[i].DiskCount, topology.Sites[i].Regions = new(3), []string{"world", "north"}
			}
			topology.Sites[5].Regions = []string{"world"}
			virtual.Run(t, topology, func(t *testing.T, simulated *simtest.Federation) {
				f := &federation{Federation: simulated, t: t}
				publishAt := func(site string, flags ...string) {
					root := f.WriteFiles(t, site, map[string][]byte{"public": {1}, "first-secret": {2}, "second-secret": {3}})
					f.RunAsUser(t, site, append([]string{"publish", root, "--name=survey"}, flags...)...)
				}
				moveCollection := func(fromSite, toSite string, flags ...string) {
					f.RunAsUser(t, fromSite, "transfer", "survey", sim.GetUser(toSite))
					publishAt(toSite, append(flags, "--move")...)
				}
				publishAt(owner, "--exclude=public")
				finalSite := owner
				if isMoveUndone {
					finalSite = nextSite
					publishAt(owner, "--remove-exclude=public", "--region=north")
					backupPath := f.takeBackup()
					moveCollection(owner, nextSite, "--exclude=first-secret")
					f.restoreBackup(owner, backupPath, restoretest.CauseLaterMetadata)
					time.Sleep(10 * time.Second)
					f.RunAsUser(t, nextSite, "transfer", "survey", sim.GetUser(owner))
					publishAt(owner, "--exclude=second-secret")
					moveCollection(owner, nextSite)
				} else {
					moveCollection(owner, nextSite, "--exclude=*-secret", "--remove-exclude=public", "--region=north")
					f.restoreBackup(owner, f.takeBackup())
					time.Sleep(10 * time.Second)
					moveCollection(nextSite, owner)
				}
				paths := simtest.DecodeLines[struct{ Path string }](t, f.RunAsUser(t, finalSite, "find", "survey:", "--json"))
				require.Contains(t, string(f.RunAsUser(t, finalSite, "ls", "--json").Stdout), `"north"`, "paths: %v", paths)
				require.Equal(t, []struct{ Path string }{{"public"}}, paths)
			})
		})
	}
}
