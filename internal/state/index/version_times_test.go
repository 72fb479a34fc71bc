package index

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestEachContentOfAPathHasALaterSecond(t *testing.T) {
	state, random := kv.NewMemory(), rand.New(rand.NewPCG(1, 0))
	_, err := beginEpoch(state, testPublisherID)
	require.NoError(t, err)
	var previous *pb.FileVersion
	mtime, previousSeconds := time.Unix(-20, 0), int64(-100)
	for sequence := range uint64(300) {
		mtime = mtime.Add([]time.Duration{0, 0, time.Second / 3, 9 * time.Second, -5 * time.Second}[random.IntN(5)])
		file := newFile("a", fmt.Sprint(random.IntN(3)))
		file.MtimeNs = mtime.UnixNano()
		packed, err := PackChanges(newBatch(1, sequence+1, file))
		require.NoError(t, err)
		changes := &pb.IndexChanges{PublisherId: testPublisherID, Epoch: 1, Sequence: sequence + 1, CollectionId: 1, PackedChanges: packed}
		require.NoError(t, applyChanges(state, kv.LogEntry{Index: sequence + 1, Version: version.V5}, changes))

		cursor, err := NewVersionTimeCursor(state, 1)
		require.NoError(t, err)
		delaySeconds, err := cursor.FindDelay(file.Path, file)
		require.NoError(t, err)
		require.NoError(t, cursor.Close())
		expected := max(mtime.Unix(), previousSeconds+1)
		if string(previous.GetHash()) == string(file.Hash) {
			expected = max(mtime.Unix(), previousSeconds)
		}
		require.Equal(t, expected, mtime.Unix()+delaySeconds, "change %d", sequence)
		previous, previousSeconds = file, expected
	}
}

// listReplacementDelays adds and deletes five versions of one path, with one mtime.
func listReplacementDelays(t *testing.T, archivedChangeIndexes []uint32) (delays []int64) {
	state, sequence := kv.NewMemory(), uint64(0)
	_, err := beginEpoch(state, testPublisherID)
	require.NoError(t, err)
	applyBatch := func(batch *pb.ChangeBatch) {
		packed, err := PackChanges(batch)
		require.NoError(t, err)
		sequence++
		require.NoError(t, applyChanges(state, kv.LogEntry{Index: sequence, Version: version.V5}, &pb.IndexChanges{
			PublisherId: testPublisherID, Epoch: 1, Sequence: sequence, CollectionId: 1, PackedChanges: packed, ArchivedChangeIndexes: archivedChangeIndexes,
		}))
	}
	for _, content := range []string{"old", "old", "new", "new", "old"} {
		file := newFile("a", content)
		applyBatch(&pb.ChangeBatch{Files: []*pb.FileVersion{file}})
		applyBatch(&pb.ChangeBatch{DeletedPaths: [][]byte{file.Path}})
		cursor, err := NewVersionTimeCursor(state, 1)
		require.NoError(t, err)
		delaySeconds, err := cursor.FindDelay(file.Path, file)
		require.NoError(t, err)
		require.NoError(t, cursor.Close())
		delays = append(delays, delaySeconds)
	}
	return delays
}

func TestReplacementOfADeletedArchivedFileHasALaterSecond(t *testing.T) {
	require.Equal(t, []int64{0, 0, 1, 1, 2}, listReplacementDelays(t, []uint32{0}))
}

func TestReplacementOfADeletedFileHasALaterSecond(t *testing.T) {
	require.Equal(t, []int64{0, 0, 0, 0, 0}, listReplacementDelays(t, nil), "the expected failure is absent; update the known issues")
	t.Skip("expected failure: the deletion of a file without an archive leaves no record")
}
