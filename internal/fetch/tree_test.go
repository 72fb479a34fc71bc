package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestReadTreeBoundsAndReleasesItsMemory(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize, maxBufferedSize = 24, 3 << 20, maxPendingTreeBatchCount * maxTreeBatchSize
	f, query := newFakeFederation(), &pb.ResolveFetchRequest{Name: "study"}
	for i := range fileCount {
		f.addFile(1, fmt.Sprintf("%02d", i), fileSize+i)
	}
	selectAll := func(*pb.Entry) bool { return true }
	synctest.Test(t, func(t *testing.T) {
		for _, memorySize := range []int64{0, 2 * maxTreeBatchSize, 4 * maxBufferedSize} {
			engine, memory := NewEngine(f, testTimeout), semaphore.NewWeighted(memorySize)
			engine.SetReadAheadMemory(memory)
			var paths []string
			require.NoError(t, engine.ReadTree(t.Context(), query, selectAll, func(entry *pb.Entry, writeContent func(io.Writer) error) error {
				time.Sleep(2 * testTimeout) // A slow visitor causes no timeout.
				if freeSize := memorySize - maxBufferedSize; freeSize > 0 {
					require.True(t, memory.TryAcquire(freeSize), "the read has buffered more than maxBufferedSize")
					memory.Release(freeSize)
				}
				var actual bytes.Buffer
				paths = append(paths, string(entry.Path))
				require.NoError(t, writeContent(&actual))
				require.True(t, bytes.Equal(f.data[string(entry.Path)], actual.Bytes()), "%s", entry.Path)
				return nil
			}))
			require.Len(t, paths, fileCount)
			require.IsIncreasing(t, paths)

			errStopped := errors.New("the visitor has stopped")
			require.ErrorIs(t, engine.ReadTree(t.Context(), query, selectAll, func(*pb.Entry, func(io.Writer) error) error { return errStopped }), errStopped)
			require.True(t, memory.TryAcquire(memorySize), "a read has not released its memory")
		}
	})
}
