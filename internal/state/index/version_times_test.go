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
