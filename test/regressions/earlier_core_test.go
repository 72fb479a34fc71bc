package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// Bug: confirm_withheld_succeeds_at_earlier_core.
func TestRequestsThatACoreOfVersion3IgnoresFail(t *testing.T) {
	f := startRelease(t, 3)
	f.protectFiles(files{"shared/a": "1"})
	manager := f.asUser("site02")
	manager.runCommands("project create study", "grant study researcher@"+f.site+" --role manager")
	f.runCommands("project add study survey:shared", "project create own", "project add own survey:shared")
	f.Federation.Federation = f.WithExecutable(simtest.GetExecutable())

	f.requireExit(exitUnavailable, "project add --confirm-withheld study survey:shared")
	manager.requireExit(exitUnavailable, "grant study researcher@site03 --with-snapshots")
	manager.requireExit(exitUnavailable, "project update study")
	f.requireExit(exitUnavailable, "restore status")
	require.NotContains(t, f.runCommand("stat survey:shared")+f.runCommand("stat survey:shared --json"), "durable")
	f.runCommands("project update own", "project update study --owned-only")
}
