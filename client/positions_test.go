package client

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestPositionIsSyncedBeforeTheWriteReturns(t *testing.T) {
	store, syncedPaths := newPositionStore(t.TempDir()), map[string]bool{}
	store.syncDirectory = func(directory string) error {
		entries, err := os.ReadDir(directory)
		for _, entry := range entries {
			syncedPaths[filepath.Join(directory, entry.Name())] = true
		}
		return err
	}
	require.NoError(t, store.recordPositions([]*pb.Position{{Group: 1, Index: 7}}))
	require.Equal(t, map[string]bool{store.directory: true, store.getPath(1, 7): true}, syncedPaths)

	store.syncDirectory = func(string) error { return syscall.EIO }
	require.ErrorIs(t, store.recordPositions([]*pb.Position{{Group: 1, Index: 9}}), syscall.EIO)
	store.getConsistency()
	require.FileExists(t, store.getPath(1, 7))
}

func TestLookupIncludesTheWritesOfAnotherProcess(t *testing.T) {
	directory := t.TempDir()
	reader, writer := newPositionStore(directory), newPositionStore(directory)
	for _, index := range []uint64{7, 9} {
		require.NoError(t, writer.recordPositions([]*pb.Position{{Group: 1, Index: index}}))
		actual := reader.getConsistency().MinPositions
		require.Len(t, actual, 1)
		require.Equal(t, index, actual[0].Index)
	}
}

func TestProgressWithoutAPositionSyncsNothing(t *testing.T) {
	store, syncCount := newPositionStore(t.TempDir()), 0
	store.syncDirectory = func(string) error { syncCount++; return nil }
	require.NoError(t, store.recordPositions([]*pb.Position{nil, nil}))
	require.Zero(t, syncCount)
	require.NoError(t, store.recordPositions([]*pb.Position{nil, {Group: 1, Index: 1}}))
	require.NotZero(t, syncCount)
}
