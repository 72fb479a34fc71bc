// Package storage tests what a lab keeps and what it costs: totals, verification, archives and quotas.
package storage

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const (
	ownerSite, readerSite = "site01", "site02"
	retentionPeriod       = 20 * time.Second
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// fixture is a federation in which the user of ownerSite has published files as "lab".
type fixture struct {
	*simtest.Federation
	t     *testing.T
	root  string
	files map[string][]byte
}

func newTopology(siteCount int) sim.Topology {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS, topology.IndexShardCount, topology.RetentionPeriod = new(10.0), 1, retentionPeriod.String()
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(3)
	}
	return topology
}

func newFixture(t *testing.T, federation *simtest.Federation) *fixture {
	f := &fixture{Federation: federation, t: t, files: map[string][]byte{
		"notes.txt": []byte("notes"), "runs.txt": []byte("index of runs"), "runs/2025/a.raw": simtest.GenerateBytes(1, 300_000),
		"runs/2025/deep/b.raw": simtest.GenerateBytes(2, 1000), "runs/2026/c.raw": simtest.GenerateBytes(3, 20_000),
	}}
	f.root = federation.WriteFiles(t, "lab", f.files)
	f.runAsOwner("publish", f.root, "--name", "lab")
	return f
}

func runFixture(t *testing.T, topology sim.Topology, test func(*testing.T, *fixture)) {
	t.Parallel()
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) { test(t, newFixture(t, federation)) })
}

func (f *fixture) runAsOwner(arguments ...string) sim.CommandResult {
	f.t.Helper()
	return f.RunAsUser(f.t, ownerSite, arguments...)
}

func (f *fixture) requireOwnerExit(expectedCode int, arguments ...string) sim.CommandResult {
	f.t.Helper()
	return f.RequireExit(f.t, expectedCode, f.GetUserProfile(ownerSite), arguments...)
}

func (f *fixture) writeFile(path string, content []byte) {
	f.files[path] = content
	require.NoError(f.t, os.MkdirAll(filepath.Dir(filepath.Join(f.root, path)), 0o755))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.root, path), content, 0o644))
}

// removeOriginals leaves f.files as it is.
func (f *fixture) removeOriginals(paths ...string) {
	for _, path := range paths {
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.root, path)))
	}
}

// output has the fields of the JSON lines that the tests read.
type output struct {
	Name, Path, Type, State string
	Size                    uint64
	Durable, Archived       bool
	ID                      uint64
	OriginalDeleted         bool    `json:"original_deleted"`
	FileCount               uint64  `json:"file_count"`
	TotalBytes              uint64  `json:"total_bytes"`
	DurableFileCount        uint64  `json:"durable_file_count"`
	DurableBytes            uint64  `json:"durable_bytes"`
	ArchivedFileCount       uint64  `json:"archived_file_count"`
	HistoryBytes            uint64  `json:"history_bytes"`
	StoredBytes             uint64  `json:"stored_bytes"`
	QuotaBytes              *uint64 `json:"quota_bytes"`
	DoneBytes               uint64  `json:"done_bytes"`
	CheckedCount            uint64  `json:"checked_count"`
	FailedCount             uint64  `json:"failed_count"`
	ExcludedCount           uint64  `json:"excluded_count"`
	InEffect                bool    `json:"in_effect"`
	RequiredCount           int     `json:"required_count"`
	Failures                []struct{ Path string }
}

func (f *fixture) decodeLines(result sim.CommandResult) []output {
	return simtest.DecodeLines[output](f.t, result)
}

func (f *fixture) queryLines(arguments ...string) []output {
	f.t.Helper()
	return f.decodeLines(f.runAsOwner(append(arguments, "--json")...))
}

func (f *fixture) listPaths(arguments ...string) (paths []string) {
	f.t.Helper()
	for _, line := range f.queryLines(arguments...) {
		paths = append(paths, line.Path)
	}
	return paths
}

// readFiles returns the regular files beneath directory.
func readFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.HasPrefix(path, ".fedstore") {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return files
}

func (f *fixture) fetchFiles(site, target string, flags ...string) map[string][]byte {
	f.t.Helper()
	directory := f.t.TempDir()
	f.RunAsUser(f.t, site, append([]string{"fetch", target, directory}, flags...)...)
	if name, _, _ := strings.Cut(target, ":"); name != "lab" {
		directory = filepath.Join(directory, "lab")
	}
	return readFiles(f.t, directory)
}

type listedFragment struct {
	Group      int
	Site, Disk string
}

func (f *fixture) listFragments() (fragments []listedFragment) {
	result := f.RunAsAdmin(f.t, ownerSite, "stripe", "list", "--json")
	for _, stripe := range simtest.DecodeLines[struct{ Fragments []listedFragment }](f.t, result) {
		fragments = append(fragments, stripe.Fragments...)
	}
	return fragments
}

// listFragmentFiles returns the fragment files of site.
func (f *fixture) listFragmentFiles(site string) (paths []string) {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, listed := range status.Sites {
		for _, disk := range listed.Disks {
			if listed.Name != site || disk.Holds != "fragments" {
				continue
			}
			require.NoError(f.t, filepath.WalkDir(filepath.Join(disk.Path, "fragments"), func(path string, entry fs.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() {
					paths = append(paths, path)
				}
				return err
			}))
		}
	}
	require.NotEmpty(f.t, paths)
	return paths
}

// corruptFragments overwrites the second half of each fragment file of site.
func (f *fixture) corruptFragments(site string) {
	for _, path := range f.listFragmentFiles(site) {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		copy(content[len(content)/4:], simtest.GenerateBytes(99, len(content)))
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
	}
}
