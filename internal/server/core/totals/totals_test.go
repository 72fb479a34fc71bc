package totals

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/index"
)

// write sets a key, or deletes it if Value is nil.
type write struct{ Key, Value []byte }

// fixture is one core whose state machines apply lists of writes.
type fixture struct {
	t       testing.TB
	cache   *Cache
	replica *consensus.Node
	source  *Source
	// openCount counts the cursors of source.
	openCount atomic.Int64
}

func applyWrites(tx kv.Writer, entry kv.LogEntry) (_ []byte, err error) {
	var writes []write
	err = json.Unmarshal(entry.Command, &writes)
	for i := 0; i < len(writes) && err == nil; i++ {
		if writes[i].Value == nil {
			err = tx.Delete(writes[i].Key)
		} else {
			err = tx.Set(writes[i].Key, writes[i].Value)
		}
	}
	return nil, err
}

func newFixture(t testing.TB) *fixture {
	machines := []kv.ApplyFunc{applyWrites, applyWrites, applyWrites}
	f := &fixture{t: t, cache: NewCache(machines)}
	f.replica = consensustest.StartSingleNode(t, machines)
	collection := &pb.Collection{Id: 1}
	f.source = &Source{Collection: collection, Key: "current", IsCurrentTree: true}
	f.source.OpenVersions = func(shard, durability kv.Reader) (VersionCursor, error) {
		f.openCount.Add(1)
		return archived.NewCursor(shard, durability, collection)
	}
	return f
}

func (f *fixture) commitWrites(group raftgroup.ID, writes ...write) {
	for batch := range slices.Chunk(writes, 4096) {
		command, err := json.Marshal(batch)
		require.NoError(f.t, err)
		result, err := f.replica.Propose(f.t.Context(), consensus.Proposal{Group: group, Command: command})
		require.NoError(f.t, err)
		require.NoError(f.t, f.replica.WaitApplied(f.t.Context(), group, result.Index))
	}
}

func getHash(size uint64) []byte { return bytes.Repeat([]byte{byte(size)}, 32) }

func encodeMessage(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return encoded
}

// newEntryWrite deletes the entry if size is 0.
func newEntryWrite(path string, size uint64) write {
	entry := write{Key: append(keyspace.EncodeKey('e', 1), path...)}
	if size > 0 {
		entry.Value = index.AppendVersion(nil, &pb.FileVersion{Hash: getHash(size), Size: size})
	}
	return entry
}

func newCopyWrite(path string, size uint64, durableCopy *pb.DurableCopy) write {
	durableCopy.File, durableCopy.IsAfterBase, durableCopy.IsBlob = &pb.FileVersion{Size: size}, true, true
	return write{keyspace.EncodeCopyKey(1, []byte(path), getHash(size)), encodeMessage(durableCopy)}
}

func (f *fixture) commitStage(stageID uint64) {
	f.commitWrites(raftgroup.Durability, write{keyspace.EncodeKey(keyspace.PrefixSnapshotState, 1), encodeMessage(&pb.SnapshotState{LastStageId: stageID})})
}

func getPath(i int) string { return fmt.Sprintf("d%03d/s%02d/file-%07d", i/10_000, i/700%15, i) }

// addFiles adds fileCount files of one byte, with copies that stage 1 has claimed.
func (f *fixture) addFiles(fileCount int) {
	var entries, copies []write
	for i := range fileCount {
		entries = append(entries, newEntryWrite(getPath(i), 1))
		copies = append(copies, newCopyWrite(getPath(i), 1, &pb.DurableCopy{StageId: 1, ProtectedNs: 1 << 60, Region: "valley", SessionId: 1}))
	}
	f.commitWrites(raftgroup.GetIndexID(0), entries...)
	f.commitWrites(raftgroup.Durability, copies...)
}

// countPath is countWithDigest without the digest.
func (f *fixture) countPath(cache *Cache, path string) Counts {
	counts := f.countWithDigest(cache, path)
	counts.Digest = 0
	return counts
}

func (f *fixture) countWithDigest(cache *Cache, path string) Counts {
	counts, err := cache.CountPaths(f.t.Context(), f.replica, f.source, [][]byte{[]byte(path)}, func() error { return nil })
	require.NoError(f.t, err)
	return counts[0]
}

func TestCacheCountsOnlyWhatHasChanged(t *testing.T) {
	const fileCount = 10 * chunkReadCount
	f := newFixture(t)
	f.addFiles(fileCount)
	require.Equal(t, Counts{FileCount: fileCount, TotalBytes: fileCount, HistoryBytes: fileCount}, f.countPath(f.cache, ""))
	f.commitStage(1)
	require.Equal(t, Counts{FileCount: fileCount, TotalBytes: fileCount, DurableFileCount: fileCount, DurableBytes: fileCount}, f.countPath(f.cache, ""))

	f.commitWrites(raftgroup.GetIndexID(0), newEntryWrite(getPath(5000), 7))
	f.commitStage(2)
	f.openCount.Store(0)
	require.Equal(t, Counts{
		FileCount: fileCount, TotalBytes: fileCount + 6, DurableFileCount: fileCount - 1, DurableBytes: fileCount - 1, HistoryBytes: 1,
	}, f.countPath(f.cache, ""))
	require.EqualValues(t, 1, f.openCount.Load(), "one cursor counts the changed chunk")
}

// The oracle is arithmetic, because the count without a cache divides its ranges in the same way.
func TestDividedRangesCoverEachPathOnce(t *testing.T) {
	const fileCount, deletedCount, pathCount = 6 * chunkReadCount, 2 * chunkReadCount, maxPassChunkCount + 100
	f := newFixture(t)
	f.addFiles(fileCount)
	f.commitStage(1)
	var deletions []write
	for i := range deletedCount {
		deletions = append(deletions, newEntryWrite(getPath(chunkReadCount+i), 0))
	}
	f.commitWrites(raftgroup.GetIndexID(0), append(deletions, newEntryWrite("\xff\xff", 7))...)
	const savedCount = fileCount - deletedCount
	expected := Counts{FileCount: savedCount + 1, TotalBytes: savedCount + 7, DurableFileCount: savedCount, DurableBytes: savedCount, HistoryBytes: deletedCount}
	require.Equal(t, expected, f.countPath(f.cache, ""))
	require.Greater(t, f.openCount.Load(), int64(minWorkerCount), "several workers count")
	require.Equal(t, expected, f.countPath(f.cache, ""))
	f.openCount.Store(0)
	require.Equal(t, expected, f.countPath(f.cache, ""))
	require.Zero(t, f.openCount.Load(), "every chunk has a count")

	expected.Digest = content.DigestEntry([]byte("\xff\xff"), getHash(7))
	for i := range fileCount {
		if i < chunkReadCount || i >= chunkReadCount+deletedCount {
			expected.Digest += content.DigestEntry([]byte(getPath(i)), getHash(1))
		}
	}
	paths, expectedCounts, passCount := [][]byte{nil}, []Counts{expected}, 1
	for i := range pathCount {
		path := []byte(getPath(i))
		paths, expectedCounts = append(paths, path), append(expectedCounts, Counts{1, 1, 1, 1, 0, 0, 0, 0, content.DigestEntry(path, getHash(1))})
	}
	actualCounts, err := (*Cache)(nil).CountPaths(t.Context(), f.replica, f.source, paths, func() error { passCount++; return nil })
	require.NoError(t, err)
	require.Equal(t, expectedCounts, actualCounts)
	require.Greater(t, passCount, 1)
}

// failingCursor finds nothing, as after a read error.
type failingCursor struct{ VersionCursor }

func (failingCursor) Seek([]byte) ([]byte, bool) { return nil, false }
func (failingCursor) Close() error               { return io.ErrUnexpectedEOF }

func TestFailedCountIsNotCached(t *testing.T) {
	f := newFixture(t)
	f.addFiles(chunkReadCount)
	failing := *f.source
	failing.OpenVersions = func(_, _ kv.Reader) (VersionCursor, error) { return failingCursor{}, nil }
	_, err := f.cache.CountPaths(t.Context(), f.replica, &failing, [][]byte{nil}, func() error { return nil })
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.EqualValues(t, chunkReadCount, f.countPath(f.cache, "").FileCount)
}

func TestCachedTotalsEqualAFullCountUnderConcurrentQueries(t *testing.T) {
	const fileCount = 3 * chunkReadCount
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	f.addFiles(fileCount)
	choosePath := func(random *rand.Rand) string {
		ancestors := slices.Collect(names.WalkAncestors([]byte(getPath(random.IntN(fileCount)))))
		return string(ancestors[random.IntN(len(ancestors))])
	}
	var isDone atomic.Bool
	var queries sync.WaitGroup
	defer queries.Wait()
	defer isDone.Store(true)
	queries.Go(func() {
		for random := rand.New(rand.NewPCG(3, 4)); !isDone.Load(); {
			f.countPath(f.cache, choosePath(random))
		}
	})
	for step := range 150 {
		path, size := getPath(random.IntN(fileCount)), 1+random.Uint64N(3)
		switch random.IntN(6) {
		case 0:
			f.commitStage(random.Uint64N(2) + uint64(step))
		case 1:
			f.commitWrites(raftgroup.Durability, newCopyWrite(path, size, &pb.DurableCopy{StageId: uint64(step + 5), DeleteAfterNs: random.Int64N(2)}))
		case 2: // An archived file without its original.
			record := index.AppendVersion(keyspace.AppendNumbers(nil, 1), &pb.FileVersion{Hash: getHash(size), Size: size})
			f.commitWrites(raftgroup.GetIndexID(0), newEntryWrite(path, 0))
			f.commitWrites(raftgroup.Durability, newCopyWrite(path, size, &pb.DurableCopy{IsPinned: true, IsArchived: true}),
				write{keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixArchive), 1, []byte(path), getHash(size)), record})
		case 3: // A file in the place of a directory hides the archived files in it, until it is deleted.
			f.commitWrites(raftgroup.GetIndexID(0), newEntryWrite(path[:4], random.Uint64N(2)))
		default:
			f.commitWrites(raftgroup.GetIndexID(0), newEntryWrite(path, size-1))
		}
		for _, path := range []string{"", choosePath(random)} {
			require.Equal(t, f.countWithDigest(nil, path), f.countWithDigest(f.cache, path), "step %d, path %q", step, path)
		}
	}
}

// BenchmarkRoot counts a collection of two million saved files, first without the cache and then after one change.
func BenchmarkRoot(b *testing.B) {
	const fileCount = 2_000_000
	f := newFixture(b)
	f.addFiles(fileCount)
	f.commitStage(1)
	b.Run("cold", func(b *testing.B) {
		for b.Loop() {
			require.EqualValues(b, fileCount, f.countPath(nil, "").DurableFileCount)
		}
	})
	f.countPath(f.cache, "")
	b.Run("changed", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			f.commitWrites(raftgroup.GetIndexID(0), newEntryWrite(getPath(rand.IntN(fileCount)), 2))
			b.StartTimer()
			require.EqualValues(b, fileCount, f.countPath(f.cache, "").FileCount)
		}
	})
}

// The deleted entries of the index leave tombstones, which a lookup of an archived file must not read.
func BenchmarkArchivedRoot(b *testing.B) {
	const fileCount = 200_000
	f := newFixture(b)
	f.addFiles(fileCount)
	var records, deletions []write
	for i := range fileCount {
		path := getPath(i)
		key := keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixArchive), 1, []byte(path), getHash(1))
		records = append(records, write{key, append(binary.BigEndian.AppendUint64(nil, 1), newEntryWrite(path, 1).Value...)})
		deletions = append(deletions, newEntryWrite(path, 0))
	}
	f.commitWrites(raftgroup.Durability, records...)
	countRoot := func(b *testing.B) {
		for b.Loop() {
			require.EqualValues(b, fileCount, f.countPath(nil, "").FileCount)
		}
	}
	b.Run("with originals", countRoot)
	f.commitWrites(raftgroup.GetIndexID(0), deletions...)
	b.Run("without originals", countRoot)
}
