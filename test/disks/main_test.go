// Package disks_test checks the identity and the health of fragment disks on real processes.
package disks_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	owner         = "site01"
	labelFileName = "fedstore-disk.json"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// federation has five sites of four disks, and the saved collection "data".
type federation struct {
	*simtest.Federation
	files map[string][]byte
}

// startFederation saves fileCount files, each in its own stripe. The caller has called AcquireSlot.
func startFederation(t *testing.T, fileCount int) *federation {
	topology := sim.NewTopology(5)
	for index := range topology.Sites {
		topology.Sites[index].DiskCount = new(4)
	}
	f := &federation{simtest.StartExecutable(t, topology, simtest.GetExecutable()), map[string][]byte{}}
	for index := range fileCount {
		f.files[fmt.Sprint("file", index)] = simtest.GenerateBytes(byte(index), 100_000)
	}
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "data", f.files), "--name", "data")
	for path := range f.files {
		f.RunAsUser(t, owner, "protect", "data:"+path)
	}
	return f
}

func (f *federation) getPath(site string, elements ...string) string {
	return filepath.Join(append([]string{f.Directory, "sites", site}, elements...)...)
}

func (f *federation) requireRestorable(t *testing.T) {
	output := t.TempDir()
	f.RunAsUser(t, owner, "fetch", "data:", output, "--source", "durable")
	for path, expected := range f.files {
		actual, err := os.ReadFile(filepath.Join(output, path))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), path)
	}
}

type disk struct {
	ID, Store, Path, State string
}

// waitForDisks returns once the disks of site satisfy condition.
func (f *federation) waitForDisks(t *testing.T, site string, condition func([]disk) bool) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		disks := simtest.DecodeLines[disk](t, f.RunAsAdmin(t, owner, "--json", "disk", "list", "--site", site))
		if !condition(disks) {
			return fmt.Errorf("the disks of %s are %+v", site, disks)
		}
		return nil
	})
}

// waitForStates compares the states of the disks of site's first store, in the order of their paths.
func (f *federation) waitForStates(t *testing.T, site string, expected ...string) {
	t.Helper()
	f.waitForDisks(t, site, func(disks []disk) bool {
		slices.SortFunc(disks, func(a, b disk) int { return strings.Compare(a.Path, b.Path) })
		return slices.EqualFunc(disks, expected, func(actual disk, state string) bool { return actual.State == state })
	})
}

// checkWarning fails unless status has a warning of kind that names path.
func (f *federation) checkWarning(t *testing.T, kind, path string) error {
	var status struct {
		Warnings []struct{ Kind, Message string }
	}
	if err := f.RunJSON(t.Context(), f.GetAdminProfile(owner), &status, "status"); err != nil {
		return err
	}
	for _, warning := range status.Warnings {
		if warning.Kind == kind && strings.Contains(warning.Message, path) {
			return nil
		}
	}
	return fmt.Errorf("no warning of kind %s names %q: %+v", kind, path, status.Warnings)
}

func (f *federation) waitForWarning(t *testing.T, kind, path string) {
	t.Helper()
	simtest.WaitUntil(t, func() error { return f.checkWarning(t, kind, path) })
}

// hashFiles returns the hash of each file beneath directory, by relative path.
func hashFiles(t *testing.T, directory string) map[string]string {
	hashes := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			data, _ := os.ReadFile(filepath.Join(directory, path)) // A deleted file differs too.
			hashes[path] = fmt.Sprintf("%.8x", sha256.Sum256(data))
		}
		return err
	}))
	return hashes
}
