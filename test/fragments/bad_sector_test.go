package fragments

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// Two sites and another disk of the group fail before any node has read the sector.
func TestUndetectedBadSectorUsesNoTolerance(t *testing.T) {
	const owner = "site01"
	f := startFederation(t, 5)
	files := map[string][]byte{"file": simtest.GenerateBytes(1, 3_000_000)}
	f.protectFiles(owner, "data", files)
	listed := f.listStripes()[0]
	firstFragments := slices.DeleteFunc(slices.Clone(listed.Fragments), func(stored fragment) bool { return stored.Index != 0 })
	require.Len(t, firstFragments, 4)
	slices.SortFunc(firstFragments, func(a, b fragment) int { return strings.Compare(a.Site, b.Site) })
	group := listed.getGroup(firstFragments[1].Group)
	path, store := f.getFragmentPath(listed.ID, group[0]), f.getProcess(group[0].Site, "store").Name
	expected, err := os.ReadFile(path)
	require.NoError(t, err)

	require.NoError(t, f.KillTarget(t.Context(), f.getProcess(owner, "agent").Name))
	for _, lost := range firstFragments[2:] {
		require.NoError(t, f.DestroyTarget(t.Context(), lost.Site))
	}
	// A core's probe reads a random cell, so a running store could correct the damage before the disk is wiped.
	require.NoError(t, f.PauseTarget(t.Context(), store))
	damaged := slices.Clone(expected)
	clear(damaged[25*erasure.SectorSize:][:erasure.SectorSize])
	require.NoError(t, os.WriteFile(path, damaged, 0o600))
	require.NoError(t, f.WipeDisk(group[1].Site, group[1].Disk))
	require.NoError(t, f.ResumeTarget(t.Context(), store))

	actual := f.RunAsUser(t, owner, "cat", "data:file", "--source", "durable", "--timeout", "20s").Stdout
	require.True(t, slices.Equal(files["file"], actual))
	simtest.WaitUntil(t, func() error {
		if actual, err := os.ReadFile(path); !slices.Equal(expected, actual) {
			return errors.Join(fmt.Errorf("%s is not corrected", path), err)
		}
		return nil
	})
}
