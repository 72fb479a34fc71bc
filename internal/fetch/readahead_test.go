package fetch

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// checkingWriter fails at the first unexpected byte. It calls beforeWrite, if set, with the size written.
type checkingWriter struct {
	expected    []byte
	writtenSize int
	beforeWrite func(writtenSize int)
}

func (w *checkingWriter) Write(data []byte) (int, error) {
	if w.beforeWrite != nil {
		w.beforeWrite(w.writtenSize)
	}
	if !bytes.HasPrefix(w.expected[w.writtenSize:], data) {
		return 0, errcode.New(errcode.Other, "wrong data at offset %d", w.writtenSize)
	}
	w.writtenSize += len(data)
	return len(data), nil
}

// delayedOrigin answers each origin request after a second, and records the end of the requested blocks.
type delayedOrigin struct {
	*fakeFederation
	endBlock uint64
}

func (d *delayedOrigin) OpenOrigin(ctx context.Context, collection *pb.Collection, failureCount int, request *pb.ReadOriginRequest) (io.ReadCloser, error) {
	d.mutex.Lock()
	d.endBlock = max(d.endBlock, request.Runs[0].FirstBlock+request.Runs[0].BlockCount)
	d.mutex.Unlock()
	time.Sleep(time.Second)
	return d.fakeFederation.OpenOrigin(ctx, collection, failureCount, request)
}

func TestReadAhead(t *testing.T) {
	t.Parallel()
	const size = 160 << 20
	f := newFakeFederation()
	f.addFile(1, "large", size)
	f.protectEntries(t, 2*size)
	readFile := func(t *testing.T, engine *Engine, source Source, beforeWrite func(int)) error {
		writtenSize, err := engine.ReadRange(t.Context(), resolveFile(t, engine, "large"), source, 0, math.MaxUint64, &checkingWriter{expected: f.data["large"], beforeWrite: beforeWrite})
		require.Equal(t, err == nil, writtenSize == size)
		return err
	}
	runCase := func(name string, test func(*testing.T)) {
		f.callCounts, f.refusesSeeds, f.authorize = map[string]int{}, true, nil
		t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
	}

	runCase("memory is bounded, and less is requested for a slow writer", func(t *testing.T) {
		origin := &delayedOrigin{fakeFederation: f}
		start := time.Now()
		require.NoError(t, readFile(t, NewEngine(origin, testTimeout), SourceOrigin, func(writtenSize int) {
			synctest.Wait()
			require.LessOrEqual(t, int(origin.endBlock)-writtenSize/content.BlockSize, maxPendingBlockCount)
			if writtenSize == size/2 {
				require.LessOrEqual(t, int(origin.endBlock), maxPendingBlockCount, "a part was started despite the backlog")
			}
			time.Sleep(time.Second)
		}))
		require.Equal(t, (1+size/content.BlockSize)*time.Second, time.Since(start), "the writer waited for more than the first block")
	})

	runCase("a stalled writer does not block another read", func(t *testing.T) {
		for _, source := range []Source{SourceOrigin, SourceDurable} {
			engine := NewEngine(f, testTimeout)
			require.NoError(t, readFile(t, engine, source, func(writtenSize int) {
				if writtenSize == 0 {
					require.NoError(t, readFile(t, engine, source, nil))
				}
			}))
		}
	})

	runCase("a read continues while another holds the shared memory", func(t *testing.T) {
		const memorySize = 48 << 20
		for _, source := range []Source{SourceOrigin, SourceDurable} {
			engine, memory := NewEngine(f, testTimeout), semaphore.NewWeighted(memorySize)
			engine.SetReadAheadMemory(memory)
			require.NoError(t, readFile(t, engine, source, func(writtenSize int) {
				if writtenSize == 0 {
					require.False(t, memory.TryAcquire(memorySize), "the read has reserved no memory")
					require.NoError(t, readFile(t, engine, source, nil))
				}
			}))
			_, err := engine.ReadRange(t.Context(), resolveFile(t, engine, "large"), source, 0, size, &checkingWriter{})
			require.ErrorContains(t, err, "wrong data")
			require.True(t, memory.TryAcquire(memorySize), "a read has not released its memory")
		}

		origin := &delayedOrigin{fakeFederation: f}
		engine := NewEngine(origin, testTimeout)
		engine.SetReadAheadMemory(semaphore.NewWeighted(0))
		require.NoError(t, readFile(t, engine, SourceOrigin, func(writtenSize int) {
			synctest.Wait()
			require.LessOrEqual(t, int(origin.endBlock)*content.BlockSize-writtenSize, UnreservedSize)
		}))
	})

	runCase("an open range reads ahead in proportion to what was written", func(t *testing.T) {
		for _, source := range []Source{SourceOrigin, SourceDurable} {
			origin, start := &delayedOrigin{fakeFederation: f}, time.Now()
			engine := NewEngine(origin, testTimeout)
			f.stripes[1].RequestedSize.Store(0)
			writtenSize, err := engine.ReadOpenRange(t.Context(), resolveFile(t, engine, "large"), source, 0, math.MaxUint64,
				&checkingWriter{expected: f.data["large"], beforeWrite: func(writtenSize int) {
					synctest.Wait()
					requestedSize := max(int(origin.endBlock)*content.BlockSize, int(f.stripes[1].RequestedSize.Load())*99/100)
					if writtenSize <= 3*content.BlockSize {
						require.LessOrEqual(t, requestedSize, 2*content.BlockSize+writtenSize)
					}
				}})
			require.NoError(t, err)
			require.EqualValues(t, size, writtenSize)
			require.LessOrEqual(t, time.Since(start), 7*time.Second, "the read-ahead grew too slowly")
		}
	})

	runCase("concurrent ranges are split less", func(t *testing.T) {
		const rangeCount, rangeSize = 10, 8 << 20
		engine := NewEngine(&delayedOrigin{fakeFederation: f}, testTimeout)
		version := resolveFile(t, engine, "large")
		var group errgroup.Group
		for i := range uint64(rangeCount) {
			group.Go(func() error {
				_, err := engine.ReadRange(t.Context(), version, SourceOrigin, i*rangeSize, rangeSize, &checkingWriter{expected: f.data["large"][i*rangeSize:]})
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.Less(t, f.callCounts["origin"], 2*rangeCount)
	})

	runCase("a file key serves the later parts of one read, but not after a revocation", func(t *testing.T) {
		engine := NewEngine(f, testTimeout)
		var initialCounts map[string]int
		require.NoError(t, readFile(t, engine, SourceDurable, func(writtenSize int) {
			if writtenSize == 0 {
				synctest.Wait()
				initialCounts = maps.Clone(f.callCounts)
			}
		}))
		require.Equal(t, initialCounts["keys"], f.callCounts["keys"])
		require.Greater(t, f.callCounts["group"], initialCounts["group"])
		require.Less(t, f.callCounts["group"], size/maxBatchSize*int(f.layout.DataGroupCount))

		f.callCounts = map[string]int{}
		err := readFile(t, engine, SourceDurable, func(int) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.authorize = func(string, *pb.FileVersion) error { return errRevoked }
		})
		require.Equal(t, errcode.Denied, errcode.Get(err))
		require.Positive(t, f.callCounts["keys"], "a key outlived its read")
	})
}
