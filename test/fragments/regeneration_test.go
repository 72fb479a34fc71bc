package fragments

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func generateCSV(seed byte, size int) (data []byte) {
	random := rand.NewChaCha8([32]byte{seed})
	for rowIndex := 0; len(data) < size; rowIndex++ {
		data = fmt.Appendf(data, "%d,station-%d,%d,ok\n", rowIndex, random.Uint64()%20, random.Uint64()%400)
	}
	return data[:size]
}

// measureRepair rebuilds one group of the first stripe. It returns what the agent and what the other stores have
// written, per byte of the group's stream.
func (f *federation) measureRepair(owner string, groupIndex int) (agentRatio, storeRatio float64) {
	listed := f.listStripes()[0]
	lost := listed.getGroup(groupIndex)
	cells, err := readCells(f.getFragmentPath(listed.ID, lost[0]))
	require.NoError(f.t, err)
	getRatios := func() (agentRatio, storeRatio float64) {
		groupSize := float64(len(cells) * (len(lost) - 1))
		for _, stored := range listed.Fragments {
			if stored.Index == 0 && stored.Group != groupIndex {
				storeRatio += float64(f.getWrittenBytes(stored.Site, "store")) / groupSize
			}
		}
		return float64(f.getWrittenBytes(owner, "agent")) / groupSize, storeRatio
	}
	waitUntilCorrected := f.recordFragments()
	agentBefore, storeBefore := getRatios()
	f.removeGroup(listed, groupIndex)
	waitUntilCorrected()
	agentRatio, storeRatio = getRatios()
	f.waitUntilConsistent()
	return agentRatio - agentBefore, storeRatio - storeBefore
}

func TestRegenerationReadsOnlyWhatTheOriginalsLack(t *testing.T) {
	const owner, parityGroupIndex = "site02", 4
	f := startFederation(t, 7)
	files := map[string][]byte{
		"old/table.csv": generateCSV(1, 20<<20), "old/empty": {}, "log": generateCSV(2, 3<<20+100), "short-log": generateCSV(3, 90_000),
		"image":  simtest.GenerateBytes(4, 6<<20),
		"sparse": slices.Concat(make([]byte, 1<<20), simtest.GenerateBytes(5, 300_000), make([]byte, 1<<20)),
	}
	for i := range 40 {
		files[fmt.Sprintf("old/small-%02d", i)] = generateCSV(byte(10+i), 10_000*(i+1))
	}
	directory := f.protectFiles(owner, "data", files)
	require.Len(t, f.listStripes(), 1)
	// requireRegeneration returns the bytes that have moved per lost byte.
	requireRegeneration := func(name string, groupIndex int) float64 {
		agentRatio, storeRatio := f.measureRepair(owner, groupIndex)
		t.Logf("%s, group %d: %.3f from the agent and %.3f from stores per lost byte", name, groupIndex, agentRatio, storeRatio)
		require.InDelta(t, 1, agentRatio, 0.1, name)
		return agentRatio + storeRatio
	}
	writeFile := func(path string, data []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), data, 0o600))
	}
	// Regeneration needs nothing from the process that wrote the stripe.
	agent := f.getProcess(owner, "agent").Name
	require.NoError(t, f.KillTarget(t.Context(), agent))
	require.NoError(t, f.StartTarget(t.Context(), agent))
	simtest.WaitUntil(t, func() error {
		return f.RunJSON(t.Context(), f.GetUserProfile(owner), &struct{}{}, "protect", "data:")
	})
	require.Less(t, requireRegeneration("unchanged", 0), 1.1, "the group is right, but its repair moved too much")

	require.NoError(t, os.Rename(filepath.Join(directory, "old"), filepath.Join(directory, "new")))
	writeFile("log", slices.Concat(files["log"], generateCSV(6, 1<<20)))
	writeFile("short-log", slices.Concat(files["short-log"], generateCSV(7, 1<<20)))
	f.RunAsUser(t, owner, "protect", "data:")
	require.Less(t, requireRegeneration("renamed and appended", 1), 1.1)
	require.Less(t, requireRegeneration("renamed and appended", parityGroupIndex), 1.1)

	// A read of a slow store is hedged, so only the agent's tests can bound the remainder.
	files["image"][1<<20]++
	writeFile("image", files["image"])
	requireRegeneration("one block edited", parityGroupIndex)

	require.NoError(t, os.Remove(filepath.Join(directory, "image")))
	require.Greater(t, requireRegeneration("6 of 14 MB removed", 0), 1.5)
}
