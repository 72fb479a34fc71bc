// Package compaction tests compaction on real processes.
package compaction

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const (
	ownerSite  = "site01"
	readerSite = "site02"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

type fixture struct {
	*testing.T
	federation *simtest.Federation
}

func startFederation(t *testing.T, retentionPeriod string) *simtest.Federation {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RoundTripMS, topology.RetentionPeriod = new(2.0), retentionPeriod
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(3)
	}
	return simtest.Start(t, topology)
}

func (f fixture) requireExit(expectedCode int, arguments ...string) sim.CommandResult {
	f.Helper()
	return f.federation.RequireExit(f.T, expectedCode, f.federation.GetUserProfile(ownerSite), arguments...)
}

// protectFiles adds files to a collection in one protect.
func (f fixture) protectFiles(name string, files map[string][]byte) {
	f.Helper()
	f.requireExit(0, "publish", f.federation.WriteFiles(f.T, name, files), "--name", name)
	f.requireExit(0, "protect", name+":")
}

// protectSeparately gives each of fileCount new files a stripe, and returns them.
func (f fixture) protectSeparately(name string, fileCount, size int) map[string][]byte {
	files := map[string][]byte{}
	for i := range fileCount {
		added := map[string][]byte{fmt.Sprint("file", i): simtest.GenerateBytes(byte(i), size)}
		f.protectFiles(name, added)
		maps.Copy(files, added)
	}
	return files
}

type compactResult struct {
	FreedBytes          uint64 `json:"freed_bytes"`
	ReplacedStripeCount int    `json:"replaced_stripe_count"`
	WrittenStripeCount  int    `json:"written_stripe_count"`
}

func (f fixture) compactCollection(name string) compactResult {
	f.Helper()
	return simtest.DecodeLines[compactResult](f.T, f.requireExit(0, "compact", name, "--json"))[0]
}

// requireRestorable restores target at site from fragments.
func (f fixture) requireRestorable(site, target string, expected map[string][]byte, flags ...string) {
	f.Helper()
	output := f.TempDir()
	f.federation.RunAsUser(f.T, site, append([]string{"fetch", target, output, "--source", "durable"}, flags...)...)
	for path, data := range expected {
		actual, err := os.ReadFile(filepath.Join(output, path))
		require.NoError(f, err)
		require.True(f, bytes.Equal(data, actual), "%s of %s differs", path, target)
	}
}

type fragment struct {
	*erasure.Header
	path string
}

// listFragments returns the complete fragments on all disks, by stripe.
func (f fixture) listFragments() map[uint64][]fragment {
	paths, err := filepath.Glob(filepath.Join(f.federation.Directory, "sites", "*", "*", "fragments", "*", "*"))
	require.NoError(f, err)
	fragments := map[uint64][]fragment{}
	for _, path := range paths {
		encoded, _ := os.ReadFile(path) // files come and go
		if header, err := erasure.ParseHeader(encoded); err == nil && header.IsComplete() {
			fragments[header.StripeID] = append(fragments[header.StripeID], fragment{header, path})
		}
	}
	return fragments
}

// trackStripes returns a function that lists the stripes on the disks that were written after this call.
func (f fixture) trackStripes() (listStripeIDs func() []uint64) {
	lastID := slices.Max(append(slices.Collect(maps.Keys(f.listFragments())), 0))
	return func() []uint64 {
		stripeIDs := slices.Sorted(maps.Keys(f.listFragments()))
		return slices.DeleteFunc(stripeIDs, func(id uint64) bool { return id <= lastID })
	}
}

func (f fixture) getPayloadSize(stripeID uint64) uint64 {
	return f.listFragments()[stripeID][0].Geometry.GetPayloadSize()
}

type compactionStatus struct {
	PendingStripeCount  int `json:"pending_stripe_count"`
	ReplacedStripeCount int `json:"replaced_stripe_count"`
}

func (f fixture) getCompactionStatus() compactionStatus {
	result := f.federation.RunAsAdmin(f.T, ownerSite, "status", "--json")
	return simtest.DecodeLines[struct{ Compaction compactionStatus }](f.T, result)[0].Compaction
}

func (f fixture) waitUntilConsistent() {
	simtest.WaitUntil(f.T, func() error {
		return f.federation.RunJSON(f.Context(), f.federation.GetAdminProfile(ownerSite), &struct{}{}, "fsck")
	})
}
