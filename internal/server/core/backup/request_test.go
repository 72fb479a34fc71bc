package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupOnAFailedDiskIsRequestedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, encodeBackup(t), 0o600))
	schedule := &Schedule{newestPath: path, newestLogIndex: 7, requests: make(chan struct{}, 1)}
	require.EqualValues(t, 7, schedule.RequestPosition(t.Context(), 7))
	require.Empty(t, schedule.requests)

	require.NoError(t, os.Remove(path))
	require.Zero(t, schedule.RequestPosition(t.Context(), 7))
	require.Len(t, schedule.requests, 1)
}
