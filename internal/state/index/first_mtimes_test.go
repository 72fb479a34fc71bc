package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestFirstMtimesOfTheLastTouchedContentsAreStoredFromVersion5(t *testing.T) {
	for _, entry := range []kv.LogEntry{{Version: version.V4}, {Version: version.V5}} {
		state := kv.NewMemory()
		_, err := beginEpoch(state, testPublisherID)
		require.NoError(t, err)
		indexContent := func(content string, mtimes ...int64) {
			for _, mtimeNanos := range mtimes {
				file := newFile("a", content)
				file.MtimeNs = mtimeNanos
				packed, err := PackChanges(&pb.ChangeBatch{Files: []*pb.FileVersion{file}})
				require.NoError(t, err)
				entry.Index++
				require.NoError(t, applyChanges(state, entry,
					&pb.IndexChanges{PublisherId: testPublisherID, Epoch: 1, Sequence: entry.Index, CollectionId: 1, PackedChanges: packed}))
			}
		}
		for i := range int64(maxFirstMtimeCount + 1) {
			indexContent(fmt.Sprint(i), i, 100, 200)
		}
		indexContent("untouched", 300, 300)

		cursor, err := NewFirstMtimeCursor(state, 1)
		require.NoError(t, err)
		require.Nil(t, cursor.FindMtime([]byte("a"), newFile("a", "untouched").Hash))
		for i := range int64(maxFirstMtimeCount + 1) {
			var expected *int64
			if i > 0 && entry.Version == version.V5 {
				expected = &i
			}
			require.Equal(t, expected, cursor.FindMtime([]byte("a"), newFile("a", fmt.Sprint(i)).Hash))
		}
		require.NoError(t, cursor.Close())
	}
}
