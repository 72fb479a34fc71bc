package pebbledb

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenDoesNotWaitForCompactionsButStartsThem(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	database, err := OpenDatabase("db", &pebble.Options{FS: fs, DisableWAL: true, DisableAutomaticCompactions: true})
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
	database, err = OpenDatabase("db", &pebble.Options{FS: fs, DisableWAL: true, EventListener: blockTables})
	close(opened)
	require.NoError(t, err)
	defer database.Close()
	require.Eventually(t, func() bool { return database.Metrics().Compact.Count > 0 }, time.Minute, time.Millisecond)
}

// Writes stop at four tables in level 0, so they end only if every refused compaction starts later.
func TestRefusedCompactionsStartLaterAndWithinTheLimit(t *testing.T) {
	t.Parallel()
	var runningCount atomic.Int64
	database, err := OpenDatabase("db", &pebble.Options{
		FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 64 << 10, LBaseMaxBytes: 16 << 10, L0CompactionThreshold: 1, L0StopWritesThreshold: 4,
		TargetFileSizes: [7]int64{4 << 10},
		EventListener: &pebble.EventListener{
			CompactionBegin: func(pebble.CompactionInfo) { assert.EqualValues(t, 1, runningCount.Add(1)) },
			CompactionEnd:   func(pebble.CompactionInfo) { runningCount.Add(-1) },
		},
	})
	require.NoError(t, err)
	defer database.Close()
	for range 50_000 {
		require.NoError(t, database.Set(binary.BigEndian.AppendUint64(nil, rand.Uint64()), nil, pebble.NoSync))
	}
	require.Greater(t, database.Metrics().Compact.Count, int64(10))
}
