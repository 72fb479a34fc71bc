package groups

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/test/virtual"
)

func TestOnlyAListedProjectIsFoundWithoutAGrant(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		l.runCommand(owner, 0, "project tag study v1 --allow-unprotected")
		l.runCommand(owner, 0, "project describe study --license CC-BY-4.0 --keyword soil --doi https://doi.org/10.1234/x --title", "Böden <b>&", "--creator", "Doe, Jane")
		for _, flags := range [][]string{{"--license", "CC BY"}, {"--doi", "x"}, {"--title", "a\x1b[2J"}, {"--title", strings.Repeat("a", 501)}} {
			l.runCommand(owner, exitUsage, "project describe study", flags...)
		}
		requireHidden := func() {
			for _, line := range []string{"project describe NAME", "project cite NAME --tag v1", "project describe NAME --listed", "project delete NAME"} {
				expected := l.runCommand(outsider, exitDenied, strings.Replace(line, "NAME", "absent", 1))
				for _, name := range []string{"study", "data"} {
					require.Equal(l.t, strings.ReplaceAll(expected, "absent", name), l.runCommand(outsider, exitDenied, strings.Replace(line, "NAME", name, 1)))
				}
			}
			require.Empty(l.t, l.runCommand(outsider, 0, "search", ""))
		}
		requireHidden()
		l.runCommand(owner, 0, "grant study @site02 --role manager")
		require.Contains(l.t, l.runCommand(deputy, 0, "search SOIL boden --json"), `"readable":true`)
		require.Empty(l.t, l.runCommand(deputy, 0, "search soil water"))
		l.runCommand(deputy, exitDenied, "project describe study --listed")

		l.runCommand(owner, 0, "project describe study --listed")
		require.Regexp(l.t, `^study +researcher@site01 +Böden <b>&\n$`, l.runCommand(outsider, 0, "search doe"))
		require.NotContains(l.t, l.runCommand(outsider, 0, "project describe study --json"), "data")
		require.Contains(l.t, l.runCommand(outsider, 0, "project cite study --tag v1"), "{10.1234/x}")
		l.runCommand(outsider, exitDenied, "project cite study --tag v2")
		l.runCommand(outsider, exitDenied, "ls study:")
		l.runCommand(owner, 0, "project describe study --listed=false --keyword", "")
		requireHidden()
		require.Empty(l.t, l.runCommand(owner, 0, "search soil"))
	})
}

func TestDeletedProjectLeavesOnlyItsHistory(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		l.runCommand(owner, 0, "protect data:")
		l.runCommand(owner, 0, "grant study @site02 --role manager")
		l.runCommand(owner, 0, "project describe study --listed")
		l.runCommand(deputy, 0, "cat study:data/a")
		l.runCommand(deputy, exitDenied, "project delete study")
		l.runCommand(owner, 0, "project delete study")
		l.runCommand(deputy, exitDenied, "cat study:data/a")
		require.Equal(l.t, "You have access to no collection or project; fedstore search '' shows the federation's listed projects\n", l.runCommand(deputy, 0, "ls"))
		require.Empty(l.t, l.runCommand(deputy, 0, "search study")+l.runCommand(owner, 0, "project list data:"))
		require.Regexp(l.t, `(?s)researcher@site02 +fetch.* delete `, l.runCommand(owner, 0, "audit data"))

		l.runCommand(member, 0, "project create study")
		require.NotContains(l.t, l.runCommand(member, 0, "audit study"), "site02")
		require.Empty(l.t, l.runCommand(member, 0, "ls study:")+l.runCommand(deputy, 0, "search study"))
		l.runCommand(deputy, exitDenied, "ls study:")

		for _, line := range []string{"project tag NAME v1", "project freeze NAME"} {
			name := strings.Fields(line)[1] + "-cited"
			l.runCommand(owner, 0, "project create "+name)
			l.runCommand(owner, 0, "project add "+name+" data:b")
			l.runCommand(owner, 0, strings.Replace(line, "NAME", name, 1))
			l.runCommand(owner, exitDenied, "unprotect data:b")
			if name == "freeze-cited" {
				require.Contains(l.t, l.runCommand(owner, exitDenied, "project delete "+name), "--allow-frozen")
				l.runCommand(owner, exitDenied, "unprotect data:b")
				l.runCommand(owner, 0, "project delete --allow-frozen "+name)
			} else {
				l.runCommand(owner, 0, "project delete "+name)
			}
			require.Contains(l.t, l.runCommand(owner, exitFailure, "project create "+name), "reserved")
			l.runCommand(member, exitFailure, "publish "+l.root+" --name "+name)
		}
		l.runCommand(owner, 0, "unprotect data:b")
	})
}
