// Package limits tests both sides of the limits in the trust model of docs/promises.md.
package limits

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const exitDenied, exitUnavailable = 3, 4

func TestMain(m *testing.M) { simtest.RunTests(m) }

type federation struct {
	*simtest.Federation
	t *testing.T
}

func newTopology(siteCount int) sim.Topology {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS, topology.IndexShardCount = new(4.0), 1
	return topology
}

func runFederation(t *testing.T, topology sim.Topology, test func(*testing.T, *federation)) {
	t.Parallel()
	virtual.Run(t, topology, func(t *testing.T, f *simtest.Federation) { test(t, &federation{f, t}) })
}

func (f *federation) killTargets(targets ...string) {
	for _, target := range targets {
		require.NoError(f.t, f.KillTarget(f.t.Context(), target))
	}
}

func (f *federation) startTargets(targets ...string) {
	for _, target := range targets {
		require.NoError(f.t, f.StartTarget(f.t.Context(), target))
	}
}

func (f *federation) getSiteDirectory(site string) string {
	return filepath.Join(f.Directory, "sites", site)
}

// saveImage restarts site, and copies all its disks meanwhile. The site must be stopped for revertToImage.
func (f *federation) saveImage(site string) (revertToImage func()) {
	disks, image := sim.Disk{Path: f.getSiteDirectory(site)}, filepath.Join(f.t.TempDir(), "image")
	f.killTargets(site)
	require.NoError(f.t, disks.SaveImage(image))
	f.startTargets(site)
	return func() { require.NoError(f.t, disks.RevertToImage(image)) }
}

// shareFiles publishes the collection "survey" as the user of site, and adds it to the project "study".
// Each file's content is its path.
func (f *federation) shareFiles(site string, paths ...string) {
	files := map[string][]byte{}
	for _, path := range paths {
		files[path] = []byte(path)
	}
	f.RunAsUser(f.t, site, "publish", f.WriteFiles(f.t, "survey", files), "--name", "survey")
	f.RunAsUser(f.t, site, "project", "create", "study")
	f.RunAsUser(f.t, site, "project", "add", "study", "survey:")
}

// requireRefusal requires that a command of site's user prints nothing and exits with expectedCode.
func (f *federation) requireRefusal(expectedCode int, site string, arguments ...string) {
	f.t.Helper()
	result := f.RequireExit(f.t, expectedCode, f.GetUserProfile(site), append(arguments, "--timeout", "30s")...)
	require.Empty(f.t, string(result.Stdout))
}

// waitUntilAvailable repeats a command of site's user while it exits with exitUnavailable.
func (f *federation) waitUntilAvailable(site string, arguments ...string) (result sim.CommandResult) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() (err error) {
		result, err = f.RunCommand(f.t.Context(), f.GetUserProfile(site), arguments...)
		if result.ExitCode == exitUnavailable {
			return err
		}
		return nil
	})
	return result
}
