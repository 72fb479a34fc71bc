// Package restore_test restores metadata backups on federations of real processes.
package restore_test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const owner = "site01"

func TestMain(m *testing.M) { simtest.RunTests(m) }

type federation struct {
	*simtest.Federation
	t *testing.T
	// contents has the one file of each saved collection.
	contents map[string][]byte
}

func startFederation(t *testing.T, siteCount, diskCount int) *federation {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS = new(2.0)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = &diskCount
	}
	return &federation{Federation: simtest.Start(t, topology), t: t, contents: map[string][]byte{}}
}

// forEachSite calls visit concurrently for the sites that have not been destroyed.
func (f *federation) forEachSite(visit func(site string) error) {
	f.t.Helper()
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	var visits sync.WaitGroup
	for _, site := range status.Sites {
		if !site.Destroyed {
			visits.Go(func() { assert.NoError(f.t, visit(site.Name), site.Name) })
		}
	}
	visits.Wait()
	require.False(f.t, f.t.Failed())
}

func (f *federation) runAdminCommand(site string, output any, arguments ...string) error {
	return f.RunJSON(f.t.Context(), f.GetAdminProfile(site), output, arguments...)
}

func (f *federation) getConfigPath(site, role string) string {
	return filepath.Join(f.Directory, "sites", site, "config", role+".toml")
}

// saveCollection protects a new collection of one file, once the federation accepts writes.
func (f *federation) saveCollection(name string) {
	f.contents[name] = simtest.GenerateBytes(byte(len(f.contents)), 600<<10)
	directory := f.WriteFiles(f.t, name, map[string][]byte{"file": f.contents[name]})
	for _, arguments := range [][]string{{"publish", directory, "--name", name}, {"protect", name + ":"}} {
		simtest.WaitUntil(f.t, func() error {
			return f.RunJSON(f.t.Context(), f.GetUserProfile(owner), &struct{}{}, arguments...)
		})
	}
}

// waitUntilReadable waits until the collections can be read from fragments.
func (f *federation) waitUntilReadable(names ...string) {
	for _, name := range names {
		simtest.WaitUntil(f.t, func() error {
			result, err := f.RunCommand(f.t.Context(), f.GetUserProfile(owner),
				"cat", name+":file", "--source", "durable", "--timeout", "10s")
			if err == nil {
				require.True(f.t, bytes.Equal(f.contents[name], result.Stdout), name)
			}
			return err
		})
	}
}

func (f *federation) takeBackup() string {
	path := filepath.Join(f.t.TempDir(), "backup")
	f.RunAsAdmin(f.t, owner, "core", "backup", path)
	return path
}

func (f *federation) resetCores() {
	f.forEachSite(func(site string) error { return f.KillTarget(f.t.Context(), site+"-core") })
	f.forEachSite(func(site string) error {
		return f.runAdminCommand(site, &struct{}{}, "core", "reset", "--config", f.getConfigPath(site, "core"))
	})
}

// restoreBackup is restoreHistory for only the backup at path, and confirms everything.
func (f *federation) restoreBackup(restorer, path string, dataLossCauses ...string) {
	f.restoreHistory(restoretest.Request{Site: restorer, BackupPath: path, IsSourceOnly: true, DataLossCauses: dataLossCauses})
	restoretest.ConfirmEverything(f.t, f.Federation)
}

// restoreHistory resets every core, runs request and starts the cores. Gateways and stores keep running.
func (f *federation) restoreHistory(request restoretest.Request) {
	f.resetCores()
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, site := range status.Sites {
		if site.Destroyed {
			request.GoneSites = append(request.GoneSites, site.Name)
		}
	}
	restoretest.RestoreBackup(f.t, f.Federation, request)
	f.forEachSite(func(site string) error { return f.StartTarget(f.t.Context(), site+"-core") })
}

// listFragments returns the sorted paths of the fragment files of all sites.
func (f *federation) listFragments() []string {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", "*", "*", "fragments", "*", "*"))
	require.NoError(f.t, err)
	slices.Sort(paths)
	return paths
}

// position identifies a fragment, whichever disk has it.
type position struct {
	stripeID                  uint64
	groupIndex, fragmentIndex int
	hash                      [32]byte
}

// listPositions returns the complete fragments on the disks of all sites.
func (f *federation) listPositions() map[position]bool {
	positions := map[position]bool{}
	for _, path := range f.listFragments() {
		content, _ := os.ReadFile(path) // files come and go
		if header, err := erasure.ParseHeader(content); err == nil && header.IsComplete() {
			positions[position{header.StripeID, header.GroupIndex, header.FragmentIndex, header.Hash}] = true
		}
	}
	return positions
}

// requireFragments requires that each of expected is on some disk.
func (f *federation) requireFragments(expected map[position]bool) {
	f.t.Helper()
	missing := maps.Clone(expected)
	// A listing is not atomic, so it can miss a fragment that moves meanwhile.
	for range 2 {
		for found := range f.listPositions() {
			delete(missing, found)
		}
	}
	require.Zero(f.t, len(missing), "%d of %d fragments were deleted", len(missing), len(expected))
}

// waitUntilHealthy waits for a clean fsck and stripeCount stripes with full margin, while kept stays on the disks.
func (f *federation) waitUntilHealthy(stripeCount int, kept map[position]bool) {
	simtest.WaitUntil(f.t, func() error {
		f.requireFragments(kept)
		var status struct {
			Stripes struct{ Total, Degraded, Unreadable int }
		}
		if err := f.runAdminCommand(owner, &status, "status"); err != nil {
			return err
		}
		if stripes := status.Stripes; stripes.Total != stripeCount || stripes.Degraded+stripes.Unreadable > 0 {
			return fmt.Errorf("the stripes are %+v; expected %d with full margin", stripes, stripeCount)
		}
		return f.runAdminCommand(owner, &struct{}{}, "fsck", "--timeout", "20s")
	})
	f.requireFragments(kept)
}
