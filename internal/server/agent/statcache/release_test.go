package statcache

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/content"
)

func TestCacheOfAnEarlierReleaseLosesItsRootRecordAndIsInspectedAgain(t *testing.T) {
	directories := []string{t.TempDir()}
	runWithCollection := func(run func(Collection)) {
		cache, err := Open(directories, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer cache.Close()
		database, err := cache.Acquire()
		require.NoError(t, err)
		defer database.Release()
		run(database.GetCollection(7))
	}
	runWithCollection(func(collection Collection) {
		var value [recordSize]byte
		value[content.HashSize+1] = flagTrusted | partialInspection
		for _, path := range []string{"", "token"} {
			require.NoError(t, collection.database.db.Set(collection.getKey(keyRecord, path), value[:], pebble.NoSync))
		}
	})
	runWithCollection(func(collection Collection) {
		require.NoError(t, collection.ApplyChanges([]Change{{Path: "", Record: &Record{}}}, nil))
		value, err := collection.database.getValue(collection.getKey(keyRecord, ""))
		require.NoError(t, err)
		require.Nil(t, value, "35c7da3 fails on this key")
		record, err := collection.GetRecord("token")
		require.NoError(t, err)
		require.Equal(t, &Record{IsTrusted: true, IsPartlyInspected: true}, record)
	})
}

func TestRecordOfVersion4IsInspectedAgain(t *testing.T) {
	value := (&Record{IsInspected: true}).encodeValue()
	record, err := decodeRecord(value[:])
	require.NoError(t, err)
	require.Equal(t, Record{IsInspected: true}, record)
	value[content.HashSize+1] = 0x82 // As 359f116d wrote it.
	record, err = decodeRecord(value[:])
	require.NoError(t, err)
	require.Equal(t, Record{IsPartlyInspected: true}, record)
}
