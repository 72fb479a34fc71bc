package durability_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

func newNumberedFile(path string, number int) *pb.FileVersion {
	hash := content.Sum(fmt.Append(nil, path, number))
	return &pb.FileVersion{CollectionId: 1, Path: []byte(path), Hash: hash[:], Size: 1}
}

func newCurrentDriver(t *testing.T, state kv.Writer) *durabilitytest.Driver {
	var logIndex uint64
	driver := durabilitytest.NewDriver(state, func(command []byte) ([]byte, error) {
		logIndex++
		return durabilitytest.Apply(state, kv.LogEntry{Index: logIndex, TimeNanos: int64(logIndex), Version: version.Supported, Command: command})
	})
	require.NoError(t, driver.AddSites(5, 2))
	return driver
}

func TestClaimedCopiesIncludeThoseOfReplacedEntries(t *testing.T) {
	const versionCount = 100
	meter := &kvtest.Meter{Writer: kv.NewMemory()}
	driver := newCurrentDriver(t, meter)
	for number := range versionCount {
		require.NoError(t, driver.SaveSnapshot(number, false, newNumberedFile("a", number)))
	}
	opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte("open")}}
	result, err := driver.ChangeSnapshots(1, &pb.SnapshotCommand{Command: opening})
	require.NoError(t, err)
	for number := range 2 {
		var batch contentstate.EntryBatch
		batch.AddEntry([]byte("a"), contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, newNumberedFile("a", number)), false))
		entries := &pb.StageEntriesCommand{StageId: result.Opened.StageId, PackedEntries: batch.Packed}
		_, err = driver.ChangeSnapshots(1, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
		require.NoError(t, err)

		meter.KeyCount = 0
		tree, err := contentstate.NewTreeReader(meter, 1)
		require.NoError(t, err)
		copies, err := tree.ListClaimedCopies([]byte("a"))
		require.NoError(t, errors.Join(err, tree.Close()))
		require.Len(t, copies, number+1)
		require.Equal(t, number == 0, meter.KeyCount < versionCount, "%d keys were read", meter.KeyCount)
	}
}

func TestWorkOfASnapshotIsIndependentOfEarlierVersions(t *testing.T) {
	meter := &kvtest.Meter{Writer: kv.NewMemory()}
	driver := newCurrentDriver(t, meter)
	var keyCounts []int
	for number := range 200 {
		var files []*pb.FileVersion
		for _, path := range modelPaths {
			files = append(files, newNumberedFile(path, number))
		}
		meter.KeyCount = 0
		require.NoError(t, driver.SaveSnapshot(number, false, files...))
		keyCounts = append(keyCounts, meter.KeyCount)
	}
	require.LessOrEqual(t, slices.Max(keyCounts[180:]), slices.Max(keyCounts[20:40])*3/2, "keys of each snapshot: %v", keyCounts)
}

func TestTreeReaderAgreesWithAReferenceForManyVersions(t *testing.T) {
	const stageCount = 40
	for seed := range uint64(50) {
		random, state := rand.New(rand.NewPCG(seed, 0)), kv.NewMemory()
		stageIDs, hasCopy := map[string][]uint64{}, map[string]bool{}
		for _, path := range modelPaths {
			density := random.Float64() * random.Float64()
			for number := 1; number <= stageCount; number++ {
				if file := newNumberedFile(path, number); random.Float64() < density {
					stageIDs[path], hasCopy[string(file.Hash)] = append(stageIDs[path], uint64(number)), true
					prefix := keyspace.AppendVersion([]byte{keyspace.PrefixTreeEntry}, 1, file.Path, nil)
					require.NoError(t, state.Set(keyspace.AppendNumbers(prefix, uint64(number)), fmt.Append(nil, path, number)))
					require.NoError(t, state.Set(keyspace.EncodeCopyKey(1, file.Path, file.Hash), nil))
				}
			}
		}
		tree, err := contentstate.NewTreeReader(state, 1)
		require.NoError(t, err)
		for range random.IntN(2 * stageCount) {
			tree.State.AbortedStageIds = append(tree.State.AbortedStageIds, random.Uint64N(stageCount))
		}
		for range 200 {
			pathIndex, number := random.IntN(len(modelPaths)), random.IntN(stageCount+2)
			path, file := modelPaths[pathIndex], newNumberedFile(modelPaths[pathIndex], number)
			expectedID, expectedEntry := uint64(0), ""
			for _, id := range stageIDs[path] {
				if id <= uint64(number) && !slices.Contains(tree.State.AbortedStageIds, id) {
					expectedID, expectedEntry = id, fmt.Sprint(path, id)
				}
			}
			entry, stageID, err := tree.FindEntry(file.Path, uint64(number))
			require.NoError(t, err)
			require.Equal(t, expectedID, stageID)
			require.Equal(t, expectedEntry, string(entry))
			durableCopy, err := tree.FindCopy(file)
			require.NoError(t, err)
			require.Equal(t, hasCopy[string(file.Hash)], durableCopy != nil)

			laterPaths := slices.DeleteFunc(slices.Clone(modelPaths[pathIndex+1:]), func(later string) bool { return stageIDs[later] == nil })
			next, _ := tree.SeekPath(names.AppendSuccessor(nil, file.Path), random.IntN(2) == 0)
			require.Equal(t, append(laterPaths, "")[0], string(next))
		}
		require.NoError(t, tree.Close())
	}
}
