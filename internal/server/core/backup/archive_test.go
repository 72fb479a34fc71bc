package backup

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestArchiveIsBoundedInNumberAndSpace(t *testing.T) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	a := archive{stateDirectories: []string{t.TempDir(), t.TempDir()}, getDiskUsage: func(string) (vfs.DiskUsage, error) { return usage, nil }}
	now := time.Now()
	addFile := func(sizeBytes int) error {
		now = now.Add(-time.Hour) // the clock does not decide which backups stay
		_, err := a.addFile(&pb.BackupHeader{TimeNs: now.UnixNano()}, func(send func(*pb.RaftSnapshotChunk) error) error {
			return send(&pb.RaftSnapshotChunk{Pairs: make([]byte, sizeBytes)})
		})
		return err
	}
	listSequences := func() (sequences []int) {
		for _, file := range a.listFiles() {
			sequences = append(sequences, file.sequence)
		}
		return sequences
	}
	for range 11 {
		require.NoError(t, addFile(10_000))
	}
	require.Equal(t, []int{5, 6, 7, 8, 9, 10, 11}, listSequences())
	require.Equal(t, now.Unix(), a.getNewest().time.Unix())

	usage.TotalBytes = capacityDivisor * 25_000
	require.NoError(t, addFile(10_000))
	require.NoError(t, addFile(10_000))
	require.Equal(t, []int{10, 11, 12, 13}, listSequences())

	usage.AvailBytes = freeSpaceDivisor * 9_000
	require.ErrorIs(t, addFile(10_000), ErrTooLarge)
	require.Contains(t, listSequences(), 13, "the newest backup outlives a failure")

	// The next backup is due on the second disk, which has failed. The first has a crash's leftover.
	usage.AvailBytes = 1 << 30
	require.NoError(t, os.RemoveAll(a.stateDirectories[1]))
	leftover := filepath.Join(a.stateDirectories[0], archiveDirectoryName, ".fedstore-backup-1")
	require.NoError(t, os.WriteFile(leftover, nil, 0o600))
	require.NoError(t, addFile(10_000))
	require.Equal(t, []int{13, 14}, listSequences())
	require.NoFileExists(t, leftover)
	require.NoDirExists(t, a.stateDirectories[1])
}

func TestRequestedBackupsDoNotDisplacePeriodicOnes(t *testing.T) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	a := archive{stateDirectories: []string{t.TempDir()}, getDiskUsage: func(string) (vfs.DiskUsage, error) { return usage, nil }}
	start := time.Unix(1e9, 0)
	for hour := range 60 {
		header := &pb.BackupHeader{TimeNs: start.Add(time.Duration(hour) * time.Hour).UnixNano()}
		_, err := a.addFile(header, func(func(*pb.RaftSnapshotChunk) error) error { return nil })
		require.NoError(t, err)
		require.NoError(t, a.removeIntermediateFile(24*time.Hour))
	}
	var hours []float64
	for _, file := range a.listFiles() {
		hours = append(hours, file.time.Sub(start).Hours())
	}
	require.Equal(t, []float64{0, 24, 48, 59}, hours)
}

func TestBaseOfAnIncrementMustHaveTheWrittenBytes(t *testing.T) {
	a := archive{stateDirectories: []string{t.TempDir()}, getDiskUsage: vfs.Default.GetDiskUsage}
	base, err := a.addFile(&pb.BackupHeader{}, func(send func(*pb.RaftSnapshotChunk) error) error {
		return send(&pb.RaftSnapshotChunk{Pairs: make([]byte, readSizeBytes)})
	})
	require.NoError(t, err)
	require.NoError(t, a.verifyBase(t.Context(), base))
	written, err := os.ReadFile(base.path)
	require.NoError(t, err)
	changed := slices.Clone(written)
	changed[readSizeBytes]++
	for name, content := range map[string][]byte{
		"changed": changed, "truncated": written[:len(written)-1], "extended": append(slices.Clone(written), 0), "empty": nil,
		"replaced": addChecksum(changed[:len(changed)-sha256.Size]),
	} {
		require.NoError(t, os.WriteFile(base.path, content, 0o600))
		require.Error(t, a.verifyBase(t.Context(), base), name)
	}
}

func TestBackupsOfAnEarlierHistoryStayUntilTheRelease(t *testing.T) {
	const restoreIndex, sizeBytes = 1 << 40, 10_000
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}
	a := archive{stateDirectories: []string{t.TempDir()}, getDiskUsage: func(string) (vfs.DiskUsage, error) { return usage, nil }}
	addFile := func(logIndex uint64) {
		_, err := a.addFile(&pb.BackupHeader{}, func(send func(*pb.RaftSnapshotChunk) error) error {
			return send(&pb.RaftSnapshotChunk{Header: &pb.RaftSnapshotHeader{State: &pb.RaftAppliedState{Index: logIndex}}, Pairs: make([]byte, sizeBytes)})
		})
		require.NoError(t, err)
	}
	addFile(50)
	addFile(60)
	earlierFiles := a.listFiles()
	a.unreleasedIndex = restoreIndex
	addFile(restoreIndex)
	require.NoError(t, a.removeIntermediateFile(time.Hour))
	for range maxArchivedCount {
		addFile(restoreIndex)
	}
	require.Len(t, a.listFiles(), len(earlierFiles)+maxArchivedCount)
	usage.TotalBytes = capacityDivisor * sizeBytes * 5 / 2
	addFile(restoreIndex)
	require.Equal(t, earlierFiles, a.listFiles()[:2])
	require.Len(t, a.listFiles(), 4)

	a.unreleasedIndex = 0
	addFile(restoreIndex)
	require.Len(t, a.listFiles(), 2)
}
