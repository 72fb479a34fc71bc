package raftstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

var disks = []string{"/disk0", "/disk1"}

func newDisks(t require.TestingT) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	for _, disk := range disks {
		require.NoError(t, fs.MkdirAll(disk, 0o700))
	}
	root, err := fs.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	return fs
}

func makeOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directories: disks, SiteID: 1, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
}

func openStore(t testing.TB, fs vfs.FS) *Store {
	store, err := Open(makeOptions(fs))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func appendEntry(t testing.TB, store *Store, index uint64) {
	entry := &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: bytes.Repeat([]byte{byte(index)}, 20_000)}
	require.NoError(t, store.WriteLog([]protocol.LogWrite{{Group: 3, Entries: []*raftpb.Entry{entry}, State: &pb.RaftLogState{LastIndex: index}}}))
}

func requireEntries(t testing.TB, store *Store, lastIndex uint64) {
	stored, err := store.LoadGroup(3)
	require.NoError(t, err)
	require.Equal(t, lastIndex, stored.Log.GetLastIndex())
	entries, err := store.ReadEntries(3, 1, lastIndex+1, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, int(lastIndex))
	for _, entry := range entries {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(entry.GetIndex())}, 20_000), entry.GetData()))
	}
}

func setKeys(t testing.TB, store *Store, group uint32, index uint64, keys ...string) {
	require.NoError(t, store.UpdateState(group, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
		for _, key := range keys {
			require.NoError(t, spaces.Machine.Set([]byte(key), []byte("value of "+key)))
			require.NoError(t, spaces.Requests.Set([]byte(key), nil))
		}
		return &pb.RaftAppliedState{Index: index}, nil
	}))
}

func readPairs(t require.TestingT, reader kv.Reader, lower, upper []byte) (pairs []string) {
	require.NoError(t, kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		pairs = append(pairs, fmt.Sprintf("%s=%s", key, value))
		return nil
	}))
	return pairs
}

func TestWrittenLogSurvivesPowerLossAndEitherDisk(t *testing.T) {
	t.Parallel()
	fs, random := newDisks(t), rand.New(rand.NewPCG(1, 0))
	store := openStore(t, fs)
	for index := uint64(1); index <= 40; index++ {
		appendEntry(t, store, index)
		if index%4 != 0 {
			continue
		}
		crashed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(index % 3 * 40), RNG: random})
		if lost := index / 4 % 3; lost < 2 {
			require.NoError(t, crashed.RemoveAll(disks[lost]))
		}
		requireEntries(t, openStore(t, crashed), index)
	}
}

// Each run fails one disk for good at a later operation. The disk then comes back with its stale
// contents, which must lose against the other.
func TestDiskFailureAtAnyOperationLosesNothing(t *testing.T) {
	t.Parallel()
	for failingOperation, hasFailed := int64(1), true; hasFailed; failingOperation += 7 {
		var operationCount atomic.Int64
		fs, failing := newDisks(t), disks[failingOperation%2]
		store, err := Open(makeOptions(fs))
		require.NoError(t, err)
		appendEntry(t, store, 1)
		require.NoError(t, store.Close())
		store, err = Open(makeOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if bytes.HasPrefix([]byte(operation.Path), []byte(failing)) && operationCount.Add(1) >= failingOperation {
				return errorfs.ErrInjected
			}
			return nil
		}))))
		require.NoError(t, err, "operation %d", failingOperation)
		for index := uint64(2); index <= 16; index++ {
			appendEntry(t, store, index)
		}
		setKeys(t, store, 2, 16, "a")
		require.NoError(t, store.FlushState(2))
		requireEntries(t, store, 16)
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		hasFailed = store.Mirror.GetMemberCount() == 1
		_ = store.Close() // closing the failed disk's files may fail

		restarted, err := Open(makeOptions(crashed))
		require.NoError(t, err, "operation %d", failingOperation)
		requireEntries(t, restarted, 16)
		require.Equal(t, []string{"a=value of a"}, readPairs(t, restarted.GetReader(2), nil, nil))
		require.NoError(t, restarted.Mirror.Check())
		require.Equal(t, 2, restarted.Mirror.GetMemberCount())
		require.NoError(t, restarted.Close())
	}
}

func flipBit(t *testing.T, fs vfs.FS, path string, drawOffset func(size int64) int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	if info.Size() > 0 {
		content, offset := []byte{0}, drawOffset(info.Size())
		_, err = file.ReadAt(content, offset)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{content[0] ^ 1}, offset)
		require.NoError(t, err)
	}
}

func listFiles(t *testing.T, fs vfs.FS, path string) (paths []string) {
	info, err := fs.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		return []string{path}
	}
	names, err := fs.List(path)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, listFiles(t, fs, fs.PathJoin(path, name))...)
	}
	return paths
}

// fillStore leaves log entries in tables and in the write-ahead log, and state in tables.
func fillStore(t *testing.T, store *Store) {
	for index := uint64(1); index <= 20; index++ {
		appendEntry(t, store, index)
	}
	setKeys(t, store, 2, 20, "a")
	require.NoError(t, errors.Join(store.FlushState(2), store.log.Flush()))
	appendEntry(t, store, 21)
	appendEntry(t, store, 22)
}

func requireFilled(t *testing.T, store *Store) {
	requireEntries(t, store, 22)
	value, _, err := store.GetReader(2).Get([]byte("a"))
	require.NoError(t, err)
	require.Equal(t, "value of a", string(value))
}

func TestCorruptFilesOnOneDiskAreRepairedAtOpen(t *testing.T) {
	t.Parallel()
	original := newDisks(t)
	fillStore(t, openStore(t, original))
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, disk := original.CrashClone(vfs.CrashCloneCfg{}), disks[seed%2]
		for _, path := range listFiles(t, fs, disk) {
			switch random.IntN(8) {
			case 0, 1:
				flipBit(t, fs, path, random.Int64N)
			case 2: // looks like a torn tail
				flipBit(t, fs, path, func(size int64) int64 { return size - 1 - random.Int64N(min(size, 30)) })
			case 3:
				require.NoError(t, fs.Remove(path))
			}
		}
		store, err := Open(makeOptions(fs))
		require.NoError(t, err, "seed %d", seed)
		requireFilled(t, store)
		require.NoError(t, errors.Join(store.Mirror.Check(), store.Close(), fs.RemoveAll(disks[(seed+1)%2])))

		store, err = Open(makeOptions(fs))
		require.NoError(t, err, "seed %d", seed)
		requireFilled(t, store)
		require.NoError(t, store.Close())
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	t.Parallel()
	fs := newDisks(t)
	store, err := Open(makeOptions(fs))
	require.NoError(t, err)
	require.NoError(t, store.log.Set(identityKey, append(binary.BigEndian.AppendUint32(nil, version.Supported+1), make([]byte, 8)...), pebble.Sync))
	require.NoError(t, store.Close())
	_, err = Open(makeOptions(fs))
	require.ErrorContains(t, err, "newer format")
}

func TestCompactionDeletesEntries(t *testing.T) {
	t.Parallel()
	store := openStore(t, newDisks(t))
	for index := uint64(1); index <= 5; index++ {
		appendEntry(t, store, index)
	}
	require.NoError(t, store.WriteLog([]protocol.LogWrite{{Group: 3, Compacts: true, State: &pb.RaftLogState{CompactedIndex: 2, LastIndex: 5}}}))
	_, err := store.ReadEntries(3, 2, 6, math.MaxUint64)
	require.ErrorContains(t, err, "missing")
	entries, err := store.ReadEntries(3, 3, 6, 50_000)
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestSpacesBehaveLikeMemory(t *testing.T) {
	t.Parallel()
	store := openStore(t, newDisks(t))
	setKeys(t, store, 2, 1, "neighbour")
	setKeys(t, store, 4, 1, "neighbour")
	drawKey := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), 0, 3)
	expected := kv.NewMemory()
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, store.UpdateState(3, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
			for range 10 {
				key, upper := drawKey.Draw(t, "key"), rapid.OneOf(drawKey, rapid.Just[[]byte](nil)).Draw(t, "upper")
				operation := rapid.IntRange(0, 9).Draw(t, "operation")
				for _, writer := range []kv.Writer{expected, spaces.Machine} {
					switch operation {
					case 0:
						require.NoError(t, writer.Delete(key))
					case 1:
						require.NoError(t, writer.DeleteRange(key, upper))
					case 2:
						for i := range uint16(maxPointDeleteCount + 10) {
							require.NoError(t, writer.Set(binary.BigEndian.AppendUint16(bytes.Clone(key), i), nil))
						}
					default:
						require.NoError(t, writer.Set(key, upper))
					}
				}
				require.Equal(t, readPairs(t, expected, key, upper), readPairs(t, spaces.Machine, key, upper))
				soughtKeys := rapid.SliceOfN(drawKey, 0, 8).Draw(t, "sought keys")
				// So many reads of a table use an iterator, which must observe the writes.
				for _, sought := range slices.Repeat(append(soughtKeys, key), 4) {
					expectedValue, isExpected, _ := expected.Get(sought)
					value, found, err := spaces.Machine.Get(sought)
					require.NoError(t, err)
					require.Equal(t, isExpected, found)
					require.Equal(t, string(expectedValue), string(value))
				}
				require.Equal(t, seekKeys(t, expected, key, upper, soughtKeys), seekKeys(t, spaces.Machine, key, upper, soughtKeys))
			}
			return &pb.RaftAppliedState{}, nil
		}))
		require.Equal(t, readPairs(t, expected, nil, nil), readPairs(t, store.GetReader(3), nil, nil))
		if rapid.IntRange(0, 9).Draw(t, "flush") == 0 {
			require.NoError(t, store.FlushState(3))
		}
	})
}

// seekKeys returns the values that SeekExact finds, by key.
func seekKeys(t require.TestingT, reader kv.Reader, lower, upper []byte, keys [][]byte) map[string]string {
	iterator, err := reader.NewIterator(lower, upper)
	require.NoError(t, err)
	values := map[string]string{}
	for _, key := range keys {
		if iterator.SeekExact(key) {
			values[string(key)] = string(iterator.Value())
		}
	}
	require.NoError(t, iterator.Close())
	return values
}

func TestSnapshotReplacesOneGroupDurablyAndSparesViews(t *testing.T) {
	t.Parallel()
	fs := newDisks(t)
	source, target := openStore(t, newDisks(t)), openStore(t, fs)
	var keys []string
	for i := range 30_000 {
		keys = append(keys, fmt.Sprint("key", i))
	}
	setKeys(t, source, 3, 7, keys...)
	setKeys(t, target, 3, 2, "a", "key1", "key20000x", "z")
	setKeys(t, target, 4, 2, "neighbour")
	oldView, err := target.OpenView(3)
	require.NoError(t, err)
	defer oldView.Close()

	view, err := source.OpenView(3)
	require.NoError(t, err)
	defer view.Close()
	snapshot := target.BeginSnapshot(3, view.State)
	require.NoError(t, view.ScanChunks(func(chunk []byte) error {
		defer func() { snapshot.tableBytes = snapshotTableBytes }() // one table per chunk
		return snapshot.AddChunk(chunk)
	}))
	require.NoError(t, snapshot.Finish())
	require.Greater(t, len(snapshot.paths), 2)
	require.NoError(t, snapshot.Install())

	require.Len(t, readPairs(t, oldView, nil, nil), 4)
	require.Len(t, readPairs(t, target.GetReader(4), nil, nil), 1)
	for _, store := range []*Store{target, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))} {
		require.Equal(t, readPairs(t, view, nil, nil), readPairs(t, store.GetReader(3), nil, nil))
		require.Len(t, readPairs(t, &spaceReader{store.getState(3), makePrefix(3, kindRequests)}, nil, nil), len(keys))
		stored, err := store.LoadGroup(3)
		require.NoError(t, err)
		require.EqualValues(t, 7, stored.Applied.GetIndex())
	}
}

func FuzzAddChunk(f *testing.F) {
	for _, chunk := range []string{"\x02ma\x01v\x02ra\x00", "\x02mb\x00\x02ma\x00", "\x01s\x00", "\x00\x00", "\x05m", "\xff"} {
		f.Add([]byte(chunk))
	}
	store := openStore(f, newDisks(f))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		snapshot := store.BeginSnapshot(3, &pb.RaftAppliedState{Index: 1})
		defer snapshot.Discard()
		if err := snapshot.AddChunk(chunk); err != nil {
			require.Equal(t, errcode.Invalid, errcode.Get(err))
		} else {
			require.NoError(t, snapshot.Finish())
		}
	})
}
