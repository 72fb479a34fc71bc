package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

const damageKeyCount = 2000

func makeDamageKey(i int) string { return fmt.Sprintf("key%05d", i) }

// newFilledDisks returns disks with tables of many blocks, and a write-ahead log of many chunks.
func newFilledDisks(t *testing.T) *vfs.MemFS {
	fs := newDisks(t)
	store := openStore(t, fs)
	var keys []string
	for i := range damageKeyCount {
		keys = append(keys, makeDamageKey(i))
	}
	setKeys(t, store, 2, 1, keys...)
	// The versions that a view keeps go to value blocks.
	view, err := store.OpenView(2)
	require.NoError(t, err)
	defer view.Close()
	setKeys(t, store, 2, 2, keys...)
	fillStore(t, store)
	return fs.CrashClone(vfs.CrashCloneCfg{})
}

// requireIntact reads everything through an Apply, which is retried as in a core.
func requireIntact(t *testing.T, store *Store) {
	requireFilled(t, store)
	keyCount := 0
	require.NoError(t, RetryAfterRepair(func() error {
		keyCount = 0
		return store.UpdateState(2, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
			return &pb.RaftAppliedState{}, kv.ScanPrefix(spaces.Machine, []byte("key"), func(key, value []byte) error {
				if string(key) == makeDamageKey(keyCount) && string(value) == "value of "+string(key) {
					keyCount++
				}
				return nil
			})
		})
	}))
	require.Equal(t, damageKeyCount, keyCount)
}

// requireEachDiskSuffices lets store repair itself, and restarts it from each disk alone.
func requireEachDiskSuffices(t *testing.T, fs *vfs.MemFS, store *Store) {
	requireIntact(t, store)
	store.Mirror.Scrub(t.Context())
	require.NoError(t, store.Mirror.Check())
	require.Empty(t, store.Mirror.ListFailures())
	require.NoError(t, store.Close())
	// Only a start compares the ends of the logs.
	store, err := Open(makeOptions(fs))
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Mirror.Check(), store.Close()))
	for _, lost := range disks {
		remaining := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		require.NoError(t, remaining.RemoveAll(lost))
		store, err := Open(makeOptions(remaining))
		require.NoError(t, err)
		requireIntact(t, store)
		require.NoError(t, store.Close())
	}
}

func mustOpen(t *testing.T, fs vfs.FS) *Store {
	store, err := Open(makeOptions(fs))
	require.NoError(t, err)
	return store
}

func TestBitFlipInAnyFileCostsAtMostItsDisk(t *testing.T) {
	t.Parallel()
	original := newFilledDisks(t)
	offsets := map[string]func(int64) int64{
		"first":  func(int64) int64 { return 0 },
		"middle": func(size int64) int64 { return size / 2 },
		"last":   func(size int64) int64 { return size - 1 },
		"format": func(size int64) int64 { return max(size-12, 0) }, // in a table's footer
	}
	if testing.Short() {
		delete(offsets, "first")
		delete(offsets, "last")
	}
	for _, disk := range disks {
		for _, isRunning := range []bool{false, true} {
			for name, drawOffset := range offsets {
				t.Run(fmt.Sprint(disk[1:], "/running=", isRunning, "/", name), func(t *testing.T) {
					t.Parallel()
					for fileIndex := 0; ; fileIndex++ {
						fs := original.CrashClone(vfs.CrashCloneCfg{})
						var store *Store
						if isRunning {
							store = mustOpen(t, fs)
							waitForCompactions(t, store)
						}
						paths := listFiles(t, fs, disk)
						if fileIndex < len(paths) {
							t.Log(paths[fileIndex])
							flipBit(t, fs, paths[fileIndex], drawOffset)
						}
						if !isRunning {
							store = mustOpen(t, fs)
						}
						requireEachDiskSuffices(t, fs, store)
						if fileIndex >= len(paths) {
							return
						}
					}
				})
			}
		}
	}
}

// waitForCompactions returns once every table is complete, so that offsets are fractions of its final size.
func waitForCompactions(t *testing.T, store *Store) {
	for _, database := range append(store.states[:], store.log) {
		require.Eventually(t, func() bool { return database.Metrics().Compact.NumInProgress == 0 }, time.Minute, time.Millisecond)
		database.TestOnlyWaitForCleaning()
	}
}

// damageBothDisks flips a bit in each file with suffix, at a different offset on each disk.
func damageBothDisks(t *testing.T, fs vfs.FS, suffix string) {
	for i, disk := range disks {
		for _, path := range listFiles(t, fs, disk) {
			if strings.HasSuffix(path, suffix) {
				flipBit(t, fs, path, func(size int64) int64 { return 10 + int64(i)*size/2 })
			}
		}
	}
}

func TestDifferentBadBlocksOnBothDisksAreRepaired(t *testing.T) {
	t.Parallel()
	original := newFilledDisks(t)
	dropSecondDisk := func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove("/disk1/raft/MIRROR")) }
	for name, openDamaged := range map[string]func(*testing.T, *vfs.MemFS) *Store{
		"start": func(t *testing.T, fs *vfs.MemFS) *Store {
			damageBothDisks(t, fs, ".sst")
			damageBothDisks(t, fs, ".log")
			return mustOpen(t, fs)
		},
		"start without the second label": func(t *testing.T, fs *vfs.MemFS) *Store {
			damageBothDisks(t, fs, ".sst")
			for _, path := range listFiles(t, fs, disks[0]) {
				if strings.HasSuffix(path, ".log") {
					flipBit(t, fs, path, func(int64) int64 { return 10 })
				}
			}
			dropSecondDisk(t, fs)
			return mustOpen(t, fs)
		},
		"read": func(t *testing.T, fs *vfs.MemFS) *Store {
			store := mustOpen(t, fs)
			damageBothDisks(t, fs, ".sst")
			return store
		},
		"rebuild": func(t *testing.T, fs *vfs.MemFS) *Store {
			store := mustOpen(t, fs)
			damageBothDisks(t, fs, ".sst")
			dropSecondDisk(t, fs)
			require.NoError(t, store.Mirror.Check())
			return store
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := original.CrashClone(vfs.CrashCloneCfg{})
			requireEachDiskSuffices(t, fs, openDamaged(t, fs))
		})
	}
}

func TestUnreadableSectorsOnBothDisksAreRepaired(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	// As on a real disk, a write makes a sector readable again.
	var unreadableOffsets sync.Map
	store := mustOpen(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if offset, found := unreadableOffsets.Load(operation.Path); found && offset == operation.Offset {
			if operation.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			if operation.Kind == errorfs.OpFileWriteAt {
				unreadableOffsets.Delete(operation.Path)
			}
		}
		return nil
	})))
	waitForCompactions(t, store)
	for i, database := range []string{"log", "index"} {
		for _, path := range listFiles(t, fs, disks[i]+"/raft/"+database) {
			if strings.HasSuffix(path, ".sst") {
				unreadableOffsets.Store(path, int64(0))
			}
		}
	}
	requireEachDiskSuffices(t, fs, store)
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func findTable(t *testing.T, fs vfs.FS, directory string) string {
	for _, path := range listFiles(t, fs, directory) {
		if strings.HasSuffix(path, ".sst") {
			return path
		}
	}
	require.FailNow(t, "no table", directory)
	return ""
}

func TestEveryBitOfAFooterIsRepaired(t *testing.T) {
	t.Parallel()
	const footerSize = 53
	fs := newDisks(t)
	store := openStore(t, fs)
	fillStore(t, store)
	path := findTable(t, fs, "/disk0/raft/index")
	expected := readFile(t, fs, path)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	for bit := range footerSize * 8 {
		offset := len(expected) - 1 - bit/8
		_, err := file.WriteAt([]byte{expected[offset] ^ 1<<(bit%8)}, int64(offset))
		require.NoError(t, err)
		require.NoError(t, store.Mirror.RepairFile(strings.TrimPrefix(path, "/disk0/raft/")))
		require.True(t, bytes.Equal(expected, readFile(t, fs, path)), "bit %d", bit)
	}
}

func TestRebuildKeepsTheOnlyIntactCopyOfATable(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	store := openStore(t, fs)
	path := findTable(t, fs, "/disk1/raft/index")
	expected := readFile(t, fs, path)
	truncated, err := fs.Create(strings.Replace(path, "disk1", "disk0", 1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, errors.Join(truncated.Close(), fs.Remove("/disk1/raft/MIRROR"), store.Mirror.Check()))
	require.True(t, bytes.Equal(expected, readFile(t, fs, path)))
	require.ErrorContains(t, errors.Join(store.Mirror.ListFailures()...), "was not repaired")
}

func TestIteratorKeepsItsErrorAcrossSeeks(t *testing.T) {
	t.Parallel()
	fs := newFilledDisks(t)
	store := openStore(t, fs)
	for _, disk := range disks {
		flipBit(t, fs, findTable(t, fs, disk+"/raft/index"), func(int64) int64 { return 10 })
	}
	iterator, err := store.GetReader(2).NewIterator(nil, nil)
	require.NoError(t, err)
	closeIterator := sync.OnceValue(iterator.Close)
	t.Cleanup(func() { _ = closeIterator() })
	lastKey := []byte(makeDamageKey(damageKeyCount - 1))
	require.True(t, iterator.SeekGE(lastKey))
	require.False(t, iterator.First())
	require.False(t, iterator.SeekGE(lastKey))
	require.Equal(t, errcode.Unavailable, errcode.Get(iterator.GetError()))
	require.Error(t, closeIterator())
	require.ErrorContains(t, errors.Join(store.ListCorruptFiles()...), "corrupt on every disk")
}
