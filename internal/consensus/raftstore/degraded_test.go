package raftstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDamagedLabelOfTheLastMemberIsRewritten(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	store := mustOpen(t, fs)
	require.NoError(t, errors.Join(fs.Remove("/disk0/raft/MIRROR"), store.Mirror.CheckMembers()))
	require.Equal(t, 1, store.Mirror.GetMemberCount())
	flipBit(t, fs, "/disk1/raft/MIRROR", func(int64) int64 { return 0 })
	requireEachDiskSuffices(t, fs, store)
}

func TestDroppedMemberRepairsTheTableThatWasBeingWritten(t *testing.T) {
	t.Parallel()
	filled := newFilledDisks(t)
	expected := readFile(t, filled, findTable(t, filled, "/disk0/raft/index"))
	synctest.Test(t, func(t *testing.T) {
		fs := newDisks(t)
		mirror, err := openMirror(makeOptions(fs))
		require.NoError(t, err)
		defer mirror.Close()
		table, err := mirror.Create("1.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = table.Write(expected[:len(expected)/2])
		require.NoError(t, errors.Join(err, table.Sync()))
		damageBothDisks(t, fs, ".sst")
		require.NoError(t, fs.Remove("/disk1/raft/MIRROR"))
		checkErrors := make(chan error, 1)
		go func() { checkErrors <- mirror.Check() }()
		synctest.Wait()

		_, err = table.Write(expected[len(expected)/2:])
		require.NoError(t, errors.Join(err, table.Sync(), table.Close(), <-checkErrors))
		require.Empty(t, mirror.ListFailures())
		for _, disk := range disks {
			require.True(t, bytes.Equal(expected, readFile(t, fs, disk+"/raft/1.sst")), disk)
		}
	})
}

func TestMoveAsideKeepsACopyWhoseLogIsUnreadable(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	moved, err := MoveAside(makeOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat && strings.HasSuffix(operation.Path, "/raft/log") {
			return syscall.EIO
		}
		return nil
	}))), ".moved")
	require.NoError(t, err)
	require.Equal(t, []string{"/disk0/raft.moved", "/disk1/raft.moved"}, moved)
	for _, root := range moved {
		require.NotEmpty(t, readFile(t, fs, findTable(t, fs, root+"/index")))
	}
}

func TestCopyThatMissedMoveAsideIsNotOpened(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	require.NoError(t, fs.Rename("/disk1", "/unmounted"))
	moved, err := MoveAside(makeOptions(fs), ".moved")
	require.NoError(t, errors.Join(err, fs.Rename("/unmounted", "/disk1")))
	require.Equal(t, []string{"/disk0/raft.moved"}, moved)
	stored, err := openStore(t, fs).LoadGroup(3)
	require.NoError(t, err)
	require.Zero(t, stored.Log.GetLastIndex())
}

func TestSecondDiskSufficesAfterAKillDuringOpen(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	var images []*vfs.MemFS
	mirror, err := openMirror(makeOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}),
				fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))}))
		}
		return nil
	}))))
	require.NoError(t, err)
	require.NoError(t, mirror.Close())
	require.NotEmpty(t, images)
	for _, image := range images {
		require.NoError(t, image.RemoveAll(disks[0]))
		requireFilled(t, openStore(t, image))
	}
}

func TestCopyThatMissedMoveAsideIsMovedWhenItReturns(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	require.NoError(t, fs.Rename("/disk1", "/unmounted"))
	_, err := MoveAside(makeOptions(fs), ".moved")
	require.NoError(t, errors.Join(err, fs.Rename("/unmounted", "/disk1")))
	mirror := openStore(t, fs).Mirror
	require.NoError(t, mirror.Check())
	require.Equal(t, 2, mirror.GetMemberCount())
	require.NotEmpty(t, readFile(t, fs, findTable(t, fs, "/disk1/raft.moved/index")))
}

func TestLogEntryConfirmsAProvisionalStore(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	require.NoError(t, errors.Join(fs.Rename("/disk1", "/unmounted"), fs.RemoveAll("/disk0/raft")))
	options := makeOptions(fs)
	options.StartsProvisional = true
	store, err := Open(options)
	require.NoError(t, err)
	appendEntry(t, store, 1)
	require.NoError(t, errors.Join(store.Close(), fs.Rename("/unmounted", "/disk1")))
	requireEntries(t, openStore(t, fs), 1)
}
