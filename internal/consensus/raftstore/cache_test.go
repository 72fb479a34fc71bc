package raftstore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

func updateMachine(store *Store, update func(protocol.Spaces) error) error {
	return store.UpdateState(3, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
		return &pb.RaftAppliedState{}, update(spaces)
	})
}

func TestCachedReadsEqualUncachedOnes(t *testing.T) {
	t.Parallel()
	store, keys := openStore(t, newDisks(t)), []string{"a", "b", "c12345678", "c12345678/1", "c12345678/2", "d12345678/1", "z"}
	setManyKeys := func(tx kv.Writer, keyCount int) {
		for i := range keyCount {
			require.NoError(t, tx.Set(fmt.Appendf(nil, "a%d", i), nil))
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			operation := rapid.IntRange(0, 6).Draw(t, "operation")
			key, value := []byte(rapid.SampledFrom(keys).Draw(t, "key")), []byte(rapid.StringN(0, 3, -1).Draw(t, "value"))
			if operation == 6 {
				snapshot := store.BeginSnapshot(3, &pb.RaftAppliedState{Index: 1})
				require.NoError(t, snapshot.AddChunk(appendPair(nil, append([]byte{kindMachine}, key...), value)))
				require.NoError(t, snapshot.Finish())
				require.NoError(t, snapshot.Install())
			}
			require.NoError(t, updateMachine(store, func(spaces protocol.Spaces) error {
				switch operation {
				case 0:
					return spaces.Machine.Set(key, value)
				case 1:
					return spaces.Machine.Delete(key)
				case 2:
					return spaces.Requests.Set(key, value)
				case 3:
					setManyKeys(spaces.Machine, maxTrackedKeyCount)
					return spaces.Machine.Set(key, value)
				case 4:
					setManyKeys(spaces.Machine, maxPointDeleteCount+1)
					return spaces.Machine.DeleteRange([]byte("a"), key)
				}
				return nil
			}))
			for _, key := range rapid.SliceOfN(rapid.SampledFrom(keys), 1, 8).Draw(t, "readKeys") {
				expected, isExpected, err := store.GetReader(3).Get([]byte(key))
				require.NoError(t, err)
				actual, isFound, err := store.GetCachedReader(3).Get([]byte(key))
				require.NoError(t, err)
				require.Equal(t, []any{string(expected), isExpected}, []any{string(actual), isFound}, "key %q", key)
			}
		}
	})
}

func TestCachedReadIsBetweenTheUncachedReadsAroundIt(t *testing.T) {
	t.Parallel()
	store, key := openStore(t, newDisks(t)), []byte("counter")
	var isDone atomic.Bool
	var readers errgroup.Group
	for range 3 {
		readers.Go(func() error {
			var previous []byte
			for i := 0; !isDone.Load(); i++ {
				value, _, err := []kv.Reader{store.GetReader(3), store.GetCachedReader(3)}[i%2].Get(key)
				if err != nil || string(value) < string(previous) {
					return fmt.Errorf("read %d returned %x after %x: %w", i, value, previous, err)
				}
				previous = value
			}
			return nil
		})
	}
	for counter := range uint32(10_000) {
		require.NoError(t, updateMachine(store, func(spaces protocol.Spaces) error {
			return spaces.Machine.Set(key, binary.BigEndian.AppendUint32(nil, counter))
		}))
		if counter%2 == 0 { // An empty cache makes the readers fill it during the next write.
			require.NoError(t, store.getReadCache(3).runWrite(nil, func() error { return nil }))
		}
	}
	isDone.Store(true)
	require.NoError(t, readers.Wait())
}

func TestReadCacheIsBounded(t *testing.T) {
	t.Parallel()
	store, padding := openStore(t, newDisks(t)), strings.Repeat("a", 8<<10)
	setKeys(t, store, 3, 1, padding)
	for i := range 2 * maxReadCacheBytes / len(padding) {
		_, _, err := store.GetCachedReader(3).Get(fmt.Append(nil, padding, i))
		require.NoError(t, err)
	}
	require.InEpsilon(t, maxReadCacheBytes, len(store.getReadCache(3).values)*(len(padding)+cachedValueOverheadBytes), 0.01)
}

// BenchmarkCachedReader reads keys of the size of index entries, of which the cache holds about 30,000.
func BenchmarkCachedReader(b *testing.B) {
	store, keys := openStore(b, newDisks(b)), make([][]byte, 200_000)
	require.NoError(b, updateMachine(store, func(spaces protocol.Spaces) error {
		for i := range keys {
			keys[i] = fmt.Appendf(nil, "c12345678/project/run-0001/sample/file-%06d.dat", i)
			require.NoError(b, spaces.Machine.Set(keys[i], make([]byte, 96)))
		}
		return nil
	}))
	require.NoError(b, store.getState(3).Flush())
	for _, keyCount := range []int{20_000, len(keys)} {
		b.Run(fmt.Sprint(keyCount, "Keys"), func(b *testing.B) {
			reader := store.GetCachedReader(3)
			for _, key := range keys[:keyCount] {
				_, _, err := reader.Get(key)
				require.NoError(b, err)
			}
			b.ReportAllocs()
			for b.Loop() {
				if _, found, err := reader.Get(keys[rand.N(keyCount)]); !found {
					b.Fatal("the key was not found:", err)
				}
			}
		})
	}
}
