package fragments

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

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

var readBytesPattern = regexp.MustCompile(`read_bytes=(\d+)`)

// A store writes probeSize bytes to each of its disks once in probeInterval.
const probeSize, probeInterval = 64 << 10, 10 * time.Second

// measureRepair rebuilds one group of the first stripe. It returns what the agent has written and what it has
// requested from stores, per byte of the group's stream. It fails if the other stores have sent more than that
// request explains, as they do when the target rejects the agent's group and decodes.
func (f *federation) measureRepair(owner string, groupIndex int) (agentRatio, storeRatio float64) {
	listed := f.listStripes()[0]
	lost := listed.getGroup(groupIndex)
	cells, err := readCells(f.getFragmentPath(listed.ID, lost[0]))
	require.NoError(f.t, err)
	groupSize := float64(len(cells) * (len(lost) - 1))
	getStoreWrites := func() (writtenBytes, diskCount int) {
		for _, stored := range listed.Fragments {
			if stored.Index == 0 && stored.Group != groupIndex {
				writtenBytes += f.getWrittenBytes(stored.Site, "store")
				diskCount += len(f.getSite(stored.Site).Disks)
			}
		}
		return writtenBytes, diskCount
	}
	getRatios := func() (agentRatio, storeRatio float64) {
		log, err := os.ReadFile(filepath.Join(f.Directory, "logs", owner+"-agent.log"))
		require.NoError(f.t, err)
		for _, match := range readBytesPattern.FindAllSubmatch(log, -1) {
			readBytes, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(f.t, err)
			storeRatio += readBytes / groupSize
		}
		return float64(f.getWrittenBytes(owner, "agent")) / groupSize, storeRatio
	}
	waitUntilCorrected := f.recordFragments()
	agentBefore, storeBefore := getRatios()
	startTime := time.Now()
	writtenBefore, diskCount := getStoreWrites()
	f.removeGroup(listed, groupIndex)
	waitUntilCorrected()
	writtenAfter, _ := getStoreWrites()
	maxProbeBytes := diskCount * probeSize * (int(time.Since(startTime)/probeInterval) + 1)
	f.waitUntilConsistent()
	agentRatio, storeRatio = getRatios()
	agentRatio, storeRatio = agentRatio-agentBefore, storeRatio-storeBefore
	// A hedged read is sent twice.
	require.Less(f.t, float64(writtenAfter-writtenBefore-maxProbeBytes)/groupSize, 2*storeRatio+0.1,
		"the group is right, but its repair moved too much: the agent requested %.3f per lost byte", storeRatio)
	return agentRatio, storeRatio
}

func TestRegenerationReadsOnlyWhatTheOriginalsLack(t *testing.T) {
	const owner, parityGroupIndex = "site02", 4
	f := startFederation(t, 7)
	files := map[string][]byte{
		"old/table.csv": generateCSV(1, 20<<20), "old/empty": {}, "log": generateCSV(2, 3<<20+100),
		"short-log": generateCSV(3, 90_000),
		"image":     simtest.GenerateBytes(4, 6<<20),
		"sparse":    slices.Concat(make([]byte, 1<<20), simtest.GenerateBytes(5, 300_000), make([]byte, 1<<20)),
	}
	for i := range 40 {
		files[fmt.Sprintf("old/small-%02d", i)] = generateCSV(byte(10+i), 10_000*(i+1))
	}
	directory := f.protectFiles(owner, "data", files)
	require.Len(t, f.listStripes(), 1)
	// requireRegeneration returns the bytes that have moved per lost byte.
	requireRegeneration := func(name string, groupIndex int) float64 {
		agentRatio, storeRatio := f.measureRepair(owner, groupIndex)
		t.Logf("%s, group %d: %.3f from the agent and %.3f from stores per lost byte", name, groupIndex, agentRatio,
			storeRatio)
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
	writeFile("new/table.csv", slices.Concat(files["old/table.csv"], []byte("appended")))
	writeFile("log", slices.Concat(files["log"], generateCSV(6, 1<<20)))
	writeFile("short-log", slices.Concat(files["short-log"], generateCSV(7, 1<<20)))
	f.RunAsUser(t, owner, "protect", "data:")
	require.Less(t, requireRegeneration("renamed and appended", 1), 1.1)
	require.Less(t, requireRegeneration("renamed and appended", parityGroupIndex), 1.1)

	// A group has 4.6 MB, so a block is 0.057 of it.
	files["image"][1<<20]++
	writeFile("image", files["image"])
	require.InDelta(t, 1.07, requireRegeneration("one block edited", parityGroupIndex), 0.02)

	require.NoError(t, os.Remove(filepath.Join(directory, "image")))
	require.InDelta(t, 1+3*6.3/14, requireRegeneration("6.3 of 14 MB removed", 0), 0.15)
}

// The target would reject a group with a cell of the changed block and then decode, which measureRepair detects.
func TestRegenerationNoticesAChangeThatOnlyTheLastByteShows(t *testing.T) {
	const owner, parityGroupIndex = "site02", 3
	f := startFederation(t, 5)
	files := map[string][]byte{"file": simtest.GenerateBytes(1, 12<<20)}
	path := filepath.Join(f.protectFiles(owner, "data", files), "file")
	info, err := os.Stat(path)
	require.NoError(t, err)
	f.flipBit(path, 1)
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	agentRatio, storeRatio := f.measureRepair(owner, parityGroupIndex)
	t.Logf("%.3f from the agent and %.3f from stores per lost byte", agentRatio, storeRatio)
	require.InDelta(t, 1, agentRatio, 0.1)
	require.InDelta(t, 0.05, storeRatio, 0.02, "a block is 0.042 of the group")
}

func TestRegenerationFindsBlocksWhosePageHasBeenCompactedAway(t *testing.T) {
	const owner = "site02"
	topology := newTopology(7)
	topology.RetentionPeriod = "1s"
	f := startTopology(t, topology)
	files := map[string][]byte{"table.csv": generateCSV(1, 40<<20)}
	path := filepath.Join(f.protectFiles(owner, "data", files), "table.csv")
	firstBytes := f.listStripes()[0].PayloadBytes
	files["table.csv"][0]++
	files["table.csv"] = append(files["table.csv"], "appended"...)
	require.NoError(t, os.WriteFile(path, files["table.csv"], 0o600))
	f.RunAsUser(t, owner, "protect", "data:")
	f.RunAsUser(t, owner, "snapshot", "prune", "data", "--keep-last", "1")
	// One stripe remains once the first version's first block has gone, and the rest has been merged with the second.
	simtest.WaitUntil(t, func() error {
		err := f.RunJSON(t.Context(), f.GetUserProfile(owner), &struct{}{}, "compact", "data")
		if listed := f.listStripes(); len(listed) != 1 || listed[0].PayloadBytes > firstBytes+10_000 {
			return errors.Join(err, fmt.Errorf("%d stripes remain, expected one of about %d bytes", len(listed), firstBytes))
		}
		return err
	})
	agentRatio, storeRatio := f.measureRepair(owner, 4)
	t.Logf("%.3f from the agent and %.3f from stores per lost byte", agentRatio, storeRatio)
	require.InDelta(t, 1, agentRatio, 0.1)
	require.Less(t, agentRatio+storeRatio, 1.1)
	f.requireRestorable(owner, "data", files)
}
