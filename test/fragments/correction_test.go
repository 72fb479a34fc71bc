package fragments

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

func generateFiles(seed byte) map[string][]byte {
	return map[string][]byte{"empty": {}, "small": simtest.GenerateBytes(seed, 5000), "large": simtest.GenerateBytes(seed+100, 9<<20+1)}
}

// getGroup returns the fragments of one group, in order.
func (s stripe) getGroup(groupIndex int) []fragment {
	return slices.DeleteFunc(slices.Clone(s.Fragments), func(stored fragment) bool { return stored.Group != groupIndex })
}

// readCells returns the content of a fragment file between its header and its trailer.
func readCells(path string) ([]byte, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	header, err := erasure.ParseHeader(encoded)
	if err != nil || !header.IsComplete() {
		return nil, errors.Join(fmt.Errorf("%s has no complete header", path), err)
	}
	if expected := header.Geometry.GetFileSize(header.Format); uint64(len(encoded)) != expected {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", path, len(encoded), expected)
	}
	return encoded[header.Geometry.GetHeaderSize():header.Geometry.GetBodySize()], nil
}

// recordFragments returns a function that waits until the files of the present manifests, wherever
// they then are, have their present content. It looks at the disks only, so it triggers no correction.
func (f *federation) recordFragments() (waitUntilCorrected func()) {
	expected := map[[3]uint64][]byte{}
	for _, listed := range f.listStripes() {
		for _, stored := range listed.Fragments {
			cells, err := readCells(f.getFragmentPath(listed.ID, stored))
			require.NoError(f.t, err)
			expected[[3]uint64{listed.ID, uint64(stored.Group), uint64(stored.Index)}] = cells
		}
	}
	return func() {
		simtest.WaitUntil(f.t, func() error {
			for _, listed := range f.listStripes() {
				for _, stored := range listed.Fragments {
					path := f.getFragmentPath(listed.ID, stored)
					if cells, err := readCells(path); err != nil || !bytes.Equal(cells, expected[[3]uint64{listed.ID, uint64(stored.Group), uint64(stored.Index)}]) {
						return errors.Join(fmt.Errorf("%s is not corrected", path), err)
					}
				}
			}
			return nil
		})
	}
}

func (f *federation) flipBit(path string, offsetFromEnd int) {
	data, err := os.ReadFile(path)
	require.NoError(f.t, err)
	data[len(data)-offsetFromEnd] ^= 4
	require.NoError(f.t, os.WriteFile(path, data, 0o600))
}

// flipCellBit is flipBit for a fragment file, and counts from the end of its cells.
func (f *federation) flipCellBit(path string, offsetFromEnd int) {
	data, err := os.ReadFile(path)
	require.NoError(f.t, err)
	header, err := erasure.ParseHeader(data)
	require.NoError(f.t, err)
	f.flipBit(path, len(data)-int(header.Geometry.GetBodySize())+offsetFromEnd)
}

// removeGroup deletes the files of one group while its store is stopped.
func (f *federation) removeGroup(listed stripe, groupIndex int) {
	f.restartStore(listed.getGroup(groupIndex)[0].Site, func() {
		for _, stored := range listed.getGroup(groupIndex) {
			require.NoError(f.t, os.Remove(f.getFragmentPath(listed.ID, stored)))
		}
	})
}

func TestScrubCorrectsDamageWithoutARead(t *testing.T) {
	f := startFederation(t, 7)
	files := generateFiles(1)
	f.protectFiles(origin, "data", files)
	f.startReads("data", "small", files["small"])
	before, waitUntilCorrected := f.listStripes()[0], f.recordFragments()
	getPath := func(groupIndex, fragmentIndex int) string {
		return f.getFragmentPath(before.ID, before.getGroup(groupIndex)[fragmentIndex])
	}
	for groupIndex := range 4 {
		site := before.getGroup(groupIndex)[0].Site
		f.restartStore(site, func() { f.setScrubInterval(site, "1s") })
	}
	// Local parity corrects one bad cell in each row, even if the cells are in different fragments.
	f.flipCellBit(getPath(0, 0), 1)
	f.flipCellBit(getPath(0, 1), 2*erasure.MaxCellSize)
	require.NoError(t, os.Truncate(getPath(1, 1), 100_000))
	require.NoError(t, os.Truncate(getPath(2, len(before.getGroup(2))-1), 10))
	waitUntilCorrected()
	require.Equal(t, []stripe{before}, f.listStripes())

	// Two bad cells in one row need other sites, if each has more than one flipped bit and bad sector.
	f.restartStore(before.getGroup(3)[0].Site, func() {
		for _, offsetFromEnd := range []int{1, 2 + 4*erasure.SectorSize} {
			f.flipCellBit(getPath(3, 0), offsetFromEnd)
			f.flipCellBit(getPath(3, 1), offsetFromEnd)
		}
	})
	waitUntilCorrected()
	f.waitUntilConsistent()
	f.requireRestorable(origin, "data", files)
}

func TestStoreRestoredFromBackupIsReconciled(t *testing.T) {
	f := startFederation(t, 7)
	files := generateFiles(1)
	f.protectFiles(origin, "old", files)
	f.startReads("old", "small", files["small"])
	first := f.listStripes()[0]
	site, backup := f.getSite(first.Fragments[0].Site), t.TempDir()
	for _, disk := range site.Disks {
		if disk.Holds == "fragments" {
			require.NoError(t, os.CopyFS(filepath.Join(backup, disk.ID), os.DirFS(filepath.Join(disk.Path, "fragments"))))
		}
	}
	// The backup lacks a newer group, and has a fragment that no manifest names.
	for index := 0; !slices.ContainsFunc(f.listStripes()[1:], func(listed stripe) bool {
		return slices.ContainsFunc(listed.Fragments, func(stored fragment) bool { return stored.Site == site.Name })
	}); index++ {
		f.protectFiles(origin, fmt.Sprint("new", index), generateFiles(byte(index+2)))
	}
	orphanPath := f.getFragmentPath(first.ID+1000, first.Fragments[0])
	waitUntilCorrected := f.recordFragments()
	f.restartStore(site.Name, func() {
		for _, disk := range site.Disks {
			if directory := filepath.Join(disk.Path, "fragments"); disk.Holds == "fragments" {
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(backup, disk.ID))))
			}
		}
		require.NoError(t, os.Link(f.getFragmentPath(first.ID, first.Fragments[0]), orphanPath))
	})
	waitUntilCorrected()
	require.NoFileExists(t, orphanPath)
	f.waitUntilConsistent()
}

// Each repair method must reproduce the lost fragments exactly.
func TestEveryRepairMethod(t *testing.T) {
	f := startFederation(t, 8)
	intact, changed := generateFiles(1), generateFiles(2)
	f.protectFiles(origin, "intact", intact)
	directory := f.protectFiles(origin, "changed", changed)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "large"), simtest.GenerateBytes(9, len(changed["large"])), 0o600))
	f.startReads("intact", "small", intact["small"])
	waitUntilCorrected := f.recordFragments()
	// Both stripes have at least four groups at the seven partners, so they share a site.
	stripes := f.listStripes()
	shared := stripes[0].Fragments[slices.IndexFunc(stripes[0].Fragments, func(first fragment) bool {
		return slices.ContainsFunc(stripes[1].Fragments, func(second fragment) bool { return first.Site == second.Site })
	})]

	require.NoError(t, f.WipeDisk(shared.Site, shared.Disk))
	waitUntilCorrected()

	require.NoError(t, f.DestroyTarget(t.Context(), shared.Site))
	f.waitForSiteState(shared.Site, "unreachable")
	f.RunAsAdmin(t, origin, "site", "declare-lost", shared.Site)
	waitUntilCorrected()

	// With the collection unpublished, a double loss of whole groups is decoded once.
	f.RunAsUser(t, origin, "unpublish", "intact")
	current := f.listStripes()[0]
	for _, groupIndex := range []int{0, 3} {
		f.removeGroup(current, groupIndex)
	}
	waitUntilCorrected()
	f.waitUntilConsistent()
	f.requireRestorable(origin, "changed", changed, "--at", f.RequireLastSnapshotTime(t, origin, "changed").Format(time.RFC3339Nano))
}
