package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestWiderProtectDoesNotReplaceARepeatedNarrowing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "survey", map[string][]byte{"patients/a": {1}}), "--name", "survey")
		backup := f.takeBackup()
		f.RunAsUser(t, owner, "protect", "survey:patients", "--region", "north")
		f.restoreWithDataLoss(backup)
		restoretest.ConfirmEverything(t, f.Federation)

		f.RunAsUser(t, owner, "protect", "survey:patients", "--region", "world")
		require.Contains(t, string(f.RunAsUser(t, owner, "stat", "survey:patients/a", "--json").Stdout), `"region":"north"`)
	})
}

func TestNewOwnerConfirmsWithTheRecordOfTheFormerAgent(t *testing.T) {
	const newOwner = "site02"
	type pathRegion struct{ Path, Region string }
	type confirmation struct {
		PathRegions []pathRegion `json:"path_regions"`
	}
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		roots := map[string]string{}
		for _, name := range []string{"part", "whole"} {
			roots[name] = f.WriteFiles(t, name, map[string][]byte{"patients/a": {1}})
			f.RunAsUser(t, owner, "publish", roots[name], "--name", name)
		}
		backup := f.takeBackup()
		f.RunAsUser(t, owner, "protect", "part:patients", "--region", "north")
		f.RunAsUser(t, owner, "publish", roots["whole"], "--name", "whole", "--region", "north")
		for name := range roots {
			f.RunAsUser(t, owner, "transfer", name, sim.GetUser(newOwner))
		}
		f.restoreWithDataLoss(backup)
		restoretest.ConfirmSites(t, f.Federation)

		expected := []confirmation{{[]pathRegion{{"patients", "north"}}}, {[]pathRegion{{"", "north"}}}}
		for _, command := range []string{"status", "confirm"} {
			require.Equal(t, expected, simtest.DecodeLines[confirmation](t, f.RunAsUser(t, newOwner, "restore", command, "--json")))
		}
		// The new owner's agent has no record, so only the core's rules can restrict these saves.
		for name, root := range roots {
			f.RunAsUser(t, newOwner, "publish", root, "--name", name, "--move")
			f.RunAsUser(t, newOwner, "protect", name+":")
			require.Contains(t, string(f.RunAsUser(t, newOwner, "stat", name+":patients/a", "--json").Stdout), `"region":"north"`)
		}
	})
}
