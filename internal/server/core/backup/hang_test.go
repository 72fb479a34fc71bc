package backup

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestBackupContinuesOnTheOtherDiskWhenOneHangs(t *testing.T) {
	t.Parallel()
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	a := archive{stateDirectories: []string{t.TempDir(), t.TempDir()}, getDiskUsage: func(string) (vfs.DiskUsage, error) { return usage, nil }}
	hungDisk := diskguard.Directory{Path: a.stateDirectories[0], IsOptional: true}
	for range 3 {
		// The disk starts to hang during the first backup.
		added, err := a.addFile(&pb.BackupHeader{}, func(send func(*pb.RaftSnapshotChunk) error) error {
			require.ErrorIs(t, hungDisk.RunCall(func() error { <-t.Context().Done(); return nil }), diskguard.ErrHung)
			return send(&pb.RaftSnapshotChunk{IsLast: true})
		})
		require.NoError(t, err)
		require.True(t, strings.HasPrefix(added.path, a.stateDirectories[1]), added.path)
	}
	require.Len(t, a.listFiles(), 3)
}
