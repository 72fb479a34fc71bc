package compaction

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

func TestCompactCommand(t *testing.T) {
	federation := startFederation(t, "")
	for _, test := range []struct {
		name string
		run  func(fixture)
	}{
		{"small stripes merge", testMerge},
		{"every version of an appended file", testAppendedFile},
		{"open files follow the move", testOpenFiles},
		{"damaged fragments are not copied", testDamage},
		{"replaced stripes await three backups", testBackups},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(fixture{t, federation}) })
	}
}

func testMerge(f fixture) {
	listStripeIDs := f.trackStripes()
	files := f.protectSeparately("small", 6, 1000)
	f.requireExit(0, "project", "create", "study")
	f.requireExit(0, "project", "add", "study", "small:file1")
	f.requireExit(0, "grant", "study", sim.GetUser(readerSite))
	f.federation.RequireExit(f.T, 3, f.federation.GetUserProfile(readerSite), "compact", "small")
	require.Contains(f, string(f.requireExit(2, "compact", "study").Stderr), "is a project")

	result := f.compactCollection("small")
	require.Equal(f, compactResult{result.FreedBytes, 6, 1}, result)
	require.Positive(f, result.FreedBytes)
	require.Len(f, listStripeIDs(), 1)
	require.Zero(f, f.compactCollection("small"))

	// The second merge moves records that have moved before.
	added := map[string][]byte{"added": simtest.GenerateBytes(100, 700<<10), "empty": {}}
	f.protectFiles("small", added)
	maps.Copy(files, added)
	require.Equal(f, 2, f.compactCollection("small").ReplacedStripeCount)
	f.requireRestorable(ownerSite, "small:", files)
	f.requireRestorable(readerSite, "study:", map[string][]byte{"small/file1": files["file1"]})
	f.waitUntilConsistent()
}

func testAppendedFile(f fixture) {
	listStripeIDs := f.trackStripes()
	data := simtest.GenerateBytes(1, 4<<20)
	sizeBySnapshot := map[string]int{"1": 1 << 20, "2": 2<<20 + 5, "3": 3 << 20}
	for _, snapshot := range slices.Sorted(maps.Keys(sizeBySnapshot)) {
		f.protectFiles("appended", map[string][]byte{"log": data[:sizeBySnapshot[snapshot]]})
	}
	f.compactCollection("appended")
	require.Len(f, listStripeIDs(), 1)
	sizeBySnapshot["4"] = len(data)
	f.protectFiles("appended", map[string][]byte{"log": data})
	for range 2 {
		for snapshot, size := range sizeBySnapshot {
			f.requireRestorable(ownerSite, "appended:", map[string][]byte{"log": data[:size]}, "--snapshot", snapshot)
		}
		f.compactCollection("appended")
	}
	f.waitUntilConsistent()
}

// flipCellBit changes the first cell of a fragment together with its checksum, so that its store serves it.
func (f fixture) flipCellBit(damaged fragment) {
	encoded, err := os.ReadFile(damaged.path)
	require.NoError(f, err)
	cell := encoded[damaged.Geometry.GetHeaderSize():][:damaged.Geometry.GetRow(0).CellSize]
	cell[len(cell)/2] ^= 1
	damaged.Checksums[0] = erasure.GetChecksum(cell)
	copy(encoded, damaged.Encode())
	require.NoError(f, os.WriteFile(damaged.path, encoded, 0o600))
}

func testDamage(f fixture) {
	listStripeIDs := f.trackStripes()
	files := f.protectSeparately("damaged", 3, 20_000)
	stripeIDs, fragments := listStripeIDs(), f.listFragments()
	flipGroups := func(stripeID uint64, groupCount int) {
		for _, stored := range fragments[stripeID] {
			if stored.GroupIndex < groupCount && stored.FragmentIndex == 0 {
				f.flipCellBit(stored)
			}
		}
	}
	flipGroups(stripeIDs[0], 1)
	flipGroups(stripeIDs[1], 3)
	require.Contains(f, string(f.requireExit(5, "compact", "damaged").Stderr), "do not match the hashes of its manifest")
	remaining := listStripeIDs()
	require.Len(f, remaining, 2)
	require.Equal(f, stripeIDs[1], remaining[0], "the stripe that could not be verified stays")

	flipGroups(stripeIDs[1], 3)
	f.requireRestorable(ownerSite, "damaged:", files)
}

// The backups of three sites fail, because a file has the name of their directories.
func testBackups(f fixture) {
	listStripeIDs := f.trackStripes()
	files := f.protectSeparately("backups", 2, 1000)
	directories, err := filepath.Glob(filepath.Join(f.federation.Directory, "sites", "site0[345]", "metadata*", "core"))
	require.NoError(f, err)
	require.NotEmpty(f, directories)
	for _, directory := range directories {
		require.NoError(f, os.RemoveAll(filepath.Join(directory, "backups")))
		require.NoError(f, os.WriteFile(filepath.Join(directory, "backups"), nil, 0o600))
	}
	simtest.WaitUntil(f.T, func() error {
		message := string(f.requireExit(4, "compact", "backups", "--timeout", "6s").Stderr)
		if !strings.Contains(message, `["site03" "site04" "site05"]`) {
			return errors.New(message)
		}
		return nil
	})
	require.Len(f, listStripeIDs(), 3)
	require.Equal(f, 2, f.getCompactionStatus().ReplacedStripeCount)
	f.requireRestorable(ownerSite, "backups:", files)

	require.NoError(f, os.Remove(filepath.Join(directories[0], "backups")))
	f.compactCollection("backups")
	require.Len(f, listStripeIDs(), 1)
}
