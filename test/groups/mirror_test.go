package groups

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/test/virtual"
)

func TestMirrorRefusesALaterProjectWithItsName(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		outputDirectory := filepath.Join(l.t.TempDir(), "mirror")
		refresh := "fetch study: " + outputDirectory + " --mirror"
		l.runCommand(owner, 0, "grant study @site03")
		l.runCommand(member, 0, refresh)
		l.runCommand(owner, 0, "transfer study @site02")
		l.runCommand(member, 0, refresh+" --dry-run")
		l.runCommand(member, 0, refresh)

		l.runCommand(deputy, 0, "project delete study")
		l.runCommand(member, exitDenied, refresh)
		l.runCommand(outsider, 0, "project create study")
		l.runCommand(outsider, 0, "grant study @site03")
		requireRefusal := func() {
			for _, flags := range []string{"", " --dry-run", " --overwrite"} {
				require.Contains(l.t, l.runCommand(member, exitUsage, refresh+flags), `an earlier project or collection "study"`)
			}
			require.FileExists(l.t, filepath.Join(outputDirectory, "data", "a"))
		}
		requireRefusal()

		l.runCommand(outsider, 0, "project delete study")
		l.runCommand(owner, 0, "publish "+l.WriteFiles(l.t, "later", map[string][]byte{"c": nil})+" --name study")
		l.runCommand(owner, 0, "grant study @site03")
		requireRefusal()
	})
}
