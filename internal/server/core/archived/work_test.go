package archived

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

const hiddenFileCount = 500

func formatHiddenPath(number int) string {
	return fmt.Sprintf("2025/run%02d/frame%03d.tif", number/10, number)
}

// openMeteredCursor returns a cursor of hiddenFileCount archived files, and of an index with the files at indexedPaths.
func openMeteredCursor(t *testing.T, excludes []string, indexedPaths ...string) (*Cursor, *kvtest.Meter) {
	state := &kvtest.Meter{Writer: kv.NewMemory()}
	for _, path := range indexedPaths {
		require.NoError(t, state.Set(append(keyspace.EncodeKey('e', 1), path...), index.AppendVersion(nil, newVersion(path, typeFile, 0))))
	}
	for i := range hiddenFileCount {
		file := newVersion(formatHiddenPath(i), typeFile, 1)
		key := keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixArchive), 1, file.Path, file.Hash)
		require.NoError(t, state.Set(key, index.AppendVersion(keyspace.AppendNumbers(nil, 1), file)))
	}
	cursor, err := NewCursor(state, state, &pb.Collection{Id: 1, Root: []byte("/data"), Excludes: excludes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cursor.Close()) })
	state.KeyCount = 0
	return cursor, state
}

func TestListingSkipsAnArchivedDirectoryThatAFileReplaces(t *testing.T) {
	cursor, meter := openMeteredCursor(t, nil, "2025", "README")
	var paths []string
	for path := range names.WalkSubtree(cursor, nil, nil) {
		paths = append(paths, string(path))
	}
	require.Equal(t, []string{"2025", "README"}, paths)
	require.Less(t, meter.KeyCount, 50)
}

func TestSeeksResolveEachExcludedRecordOnce(t *testing.T) {
	for _, exclusion := range []string{"/2025", "*.tif"} {
		cursor, meter := openMeteredCursor(t, []string{exclusion}, "README")
		for i := range hiddenFileCount {
			path, _ := cursor.Seek([]byte(formatHiddenPath(i)))
			require.Equal(t, "README", string(path))
		}
		require.Less(t, meter.KeyCount, 20*hiddenFileCount, exclusion)
	}
}
