package statedir

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHungDirectoryBlocksOneCall(t *testing.T) {
	working, hung := t.TempDir(), t.TempDir()
	store := New(working, hung)
	require.NoError(t, store.Write("key", []byte("old")))
	path := filepath.Join(hung, subdirectory, "key")
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))

	for range 3 {
		data, err := store.Read("key")
		require.NoError(t, err)
		require.Equal(t, "old", string(data))
	}
	require.NoError(t, store.Write("key", []byte("new")))
	copyCount, err := store.Repair()
	require.ErrorContains(t, err, "does not respond")
	require.Equal(t, 1, copyCount)

	require.NoError(t, os.WriteFile(path, nil, 0o600)) // ends the blocked read
	require.NoError(t, os.Remove(path))
	require.Eventually(t, func() bool {
		copyCount, _ := store.Repair()
		return copyCount == 2
	}, time.Minute, time.Millisecond)
}
