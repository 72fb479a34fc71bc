package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpenDoesNotWaitForCompactionsButStartsThem(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	database, err := openDatabase("db", &pebble.Options{FS: fs, DisableWAL: true, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	for range 8 {
		require.NoError(t, database.Set([]byte("key"), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
	}
	require.NoError(t, database.Close())

	// No compaction can end before openDatabase has returned.
	opened := make(chan struct{})
	blockTables := &pebble.EventListener{TableCreated: func(pebble.TableCreateInfo) {
		select {
		case <-opened:
		case <-time.After(time.Minute):
			t.Error("openDatabase waits for a compaction")
		}
	}}
	database, err = openDatabase("db", &pebble.Options{FS: fs, DisableWAL: true, EventListener: blockTables})
	close(opened)
	require.NoError(t, err)
	defer database.Close()
	require.Eventually(t, func() bool { return database.Metrics().Compact.Count > 0 }, time.Minute, time.Millisecond)
}
