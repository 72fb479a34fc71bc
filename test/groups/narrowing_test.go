package groups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/test/virtual"
)

func TestNarrowingOfAGrantFailsWhileTheAccessRemains(t *testing.T) {
	runLab(t, virtual.Run, func(l *lab) {
		const earlierRead = "snapshot list data"
		l.runCommand(owner, 0, "group create lab")
		l.runCommand(owner, 0, "group add lab @site03")
		l.runCommand(owner, 0, "grant data group:lab --with-snapshots")
		l.runCommand(owner, 0, "grant data @site03 --with-snapshots")
		l.runCommand(owner, 0, "grant study group:lab --role manager")
		l.runCommand(owner, 0, "grant study @site03 --role manager")
		for range 2 {
			require.Contains(l.t, l.runCommand(owner, exitDenied, "grant data @site03 --with-snapshots=false"), "group:lab")
			require.Contains(l.t, l.runCommand(owner, exitDenied, "grant study @site03 --role reader"), "group:lab")
		}
		l.runCommand(member, 0, earlierRead)
		l.runCommand(owner, 0, "grant data @site03 --expires 1d")
		l.runCommand(owner, 0, "grant data group:lab --with-snapshots=false")
		l.runCommand(member, exitDenied, earlierRead)
		l.runCommand(owner, 0, "grant data @site03 --with-snapshots=false")

		l.runCommand(owner, exitUsage, "grant data @site02 --role manager --with-snapshots=false")
		l.runCommand(owner, 0, "grant data @site02 --role manager")
		require.Contains(l.t, l.runCommand(owner, exitDenied, "grant data @site02 --with-snapshots=false"), "manager")
		l.runCommand(owner, 0, "grant data @site02 --role reader --with-snapshots=false")
		l.runCommand(deputy, exitDenied, earlierRead)
	})
}
