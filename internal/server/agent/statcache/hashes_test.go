package statcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

func TestHashIndexFollowsRenamesAndOmitsDirectories(t *testing.T) {
	useCache(t, []string{t.TempDir()}, func(_ *Cache, database *Database) {
		collection, file := database.GetCollection(1), &Record{Hash: content.Sum(nil)}
		directory := &Record{Hash: file.Hash, Stat: dataset.Stat{Type: pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY}}
		for sequence, step := range []struct {
			changes      []Change
			expectedPath string
		}{
			{[]Change{{Path: "a", Record: directory}, {Path: "a/old", Record: file}}, "a/old"},
			{[]Change{{Path: "a/old"}, {Path: "a/renamed", Record: file}}, "a/renamed"},
			{[]Change{{Path: "a/renamed"}}, ""},
		} {
			require.NoError(t, collection.ApplyChanges(step.changes, &Checkpoint{"agent", 1, uint64(sequence), nil}))
			require.NoError(t, collection.IndexHashes(t.Context()))
			path, err := collection.FindPathByHash(file.Hash)
			require.NoError(t, err)
			require.Equal(t, step.expectedPath, path)
		}
	})
}

func TestNameIsFoundOnlyIfItIsUnique(t *testing.T) {
	useCache(t, []string{t.TempDir()}, func(_ *Cache, database *Database) {
		collection, file := database.GetCollection(1), &Record{}
		changes := []Change{{Path: "a/common", Record: file}, {Path: "b/common", Record: file},
			{Path: "b/unique", Record: file}}
		require.NoError(t, collection.ApplyChanges(changes, nil))
		require.NoError(t, collection.IndexHashes(t.Context()))
		for formerPath, expected := range map[string]string{"old/unique": "b/unique", "old/common": "", "absent": ""} {
			path, err := collection.FindPathByName(formerPath)
			require.NoError(t, err)
			require.Equal(t, expected, path, formerPath)
		}
	})
}
