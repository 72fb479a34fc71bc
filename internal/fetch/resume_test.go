//go:build unix

package fetch

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/content"
)

// quotaSink fails with ENOSPC once the files beneath directory take blockCount blocks.
type quotaSink struct {
	sink
	mutex      *sync.Mutex
	directory  string
	blockCount int64
}

func (s quotaSink) WriteBlock(blockIndex uint64, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var usedSize int64
	_ = filepath.Walk(s.directory, func(path string, _ fs.FileInfo, _ error) error {
		stored, _ := os.ReadFile(path)
		for offset := 0; offset+content.BlockSize <= len(stored); offset += content.BlockSize {
			if [8]byte(stored[offset:]) != [8]byte{} {
				usedSize += content.BlockSize
			}
		}
		return nil
	})
	if usedSize >= s.blockCount*content.BlockSize {
		return syscall.ENOSPC
	}
	return s.sink.WriteBlock(blockIndex, data)
}

func (f *fakeFederation) fetchWithQuota(t *testing.T, directory string, source Source, blockCount int64) (*Counters, error) {
	engine, counters, mutex := NewEngine(f, testTimeout), &Counters{}, &sync.Mutex{}
	engine.wrapSink = func(inner sink) sink { return quotaSink{inner, mutex, directory, blockCount} }
	return counters, engine.FetchDirectory(t.Context(), DirectoryRequest{
		Query: &pb.ResolveFetchRequest{Name: "data"}, Source: source, OutputDirectory: directory, Counters: counters,
		ReportFailure: func(path []byte, err error) { t.Errorf("%s: %v", path, err) },
	})
}

// fillDisk interrupts a fetch after blockCount blocks.
func (f *fakeFederation) fillDisk(t *testing.T, directory string, source Source, blockCount int64) {
	t.Helper()
	_, err := f.fetchWithQuota(t, directory, source, blockCount)
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestFailedFetchKeepsVerifiedBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, directory := newFakeFederation(), t.TempDir()
		f.addFile(1, "large", 8*content.BlockSize)
		f.fillDisk(t, directory, SourceAuto, 3)
		f.fillDisk(t, directory, SourceAuto, 5)
		require.Equal(t, errcode.NotFound, f.fetchAll(t, directory, SourceDurable).failures["large"])

		// The file is the duplicate of one that fails.
		other := newFakeFederation()
		other.addData(1, "first", f.data["large"])
		other.addData(1, "large", f.data["large"])
		other.wrapOrigin = originFaults["dead"]
		require.Len(t, other.fetchAll(t, directory, SourceAuto).failures, 2)

		require.EqualValues(t, 3*content.BlockSize, f.requireFetched(t, directory, SourceAuto).OriginBytes.Load())
	})
}

func TestStalePartialFileDoesNotBlockAFetch(t *testing.T) {
	t.Parallel()
	for stalePath, isRemoved := range map[string]bool{"c/large": true, "c/renamed": true, "c/moved/large": true, "foreign/large": false} {
		synctest.Test(t, func(t *testing.T) {
			previous, current, directory := newFakeFederation(), newFakeFederation(), t.TempDir()
			previous.addFile(1, stalePath, 7*content.BlockSize)
			previous.fillDisk(t, directory, SourceAuto, 5)
			current.addFile(1, "c/large", 8*content.BlockSize)
			counters, err := current.fetchWithQuota(t, directory, SourceAuto, 10)
			if !isRemoved {
				require.ErrorIs(t, err, syscall.ENOSPC)
				require.ErrorContains(t, err, "foreign/.fedstore-")
				return
			}
			require.NoError(t, err, stalePath)
			require.EqualValues(t, 8*content.BlockSize, counters.OriginBytes.Load())
			require.EqualValues(t, 1, current.fetchAll(t, directory, SourceAuto).SkippedCount.Load())
		})
	}
}

func TestDurableFetchReadsTheCopiesOfPresentFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, directory := newDataset(), t.TempDir()
		f.addData(1, "twin", f.data["a4"])
		f.protectEntries(t, 3<<20)
		f.requireFetched(t, directory, SourceOrigin)
		before, err := os.Stat(filepath.Join(directory, "large"))
		require.NoError(t, err)
		for range 2 {
			result := f.requireFetched(t, directory, SourceDurable)
			require.Equal(t, result.TotalBytes.Load(), result.DurableBytes.Load())
			require.EqualValues(t, len(f.data), result.SkippedCount.Load())
		}
		restored := t.TempDir()
		f.requireFetched(t, restored, SourceDurable)

		f.setFault(stripetest.Dead, 1, 2, 3)
		f.entries[1].Extents, f.data = nil, nil
		for _, output := range []string{directory, restored} {
			failures := f.fetchAll(t, output, SourceDurable).failures
			require.Equal(t, errcode.Unavailable, failures["large"])
			require.Equal(t, errcode.NotFound, failures["a1"])
		}
		after, err := os.Stat(filepath.Join(directory, "large"))
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after) && before.ModTime().Equal(after.ModTime()))
	})
}

func TestDurableFetchReadsTheCopyOfAnAbsentDuplicate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		f.addFile(1, "a", minDuplicateSize)
		f.addData(2, "b", f.data["a"])
		f.protectEntries(t, 1<<20)
		result := f.requireFetched(t, t.TempDir(), SourceDurable)
		require.EqualValues(t, 2*minDuplicateSize, result.DurableBytes.Load())
	})
}

func TestDurableFetchResumesOnlyBlocksFromFragments(t *testing.T) {
	t.Parallel()
	for firstSource, expectedCount := range map[Source]int{SourceDurable: 2, SourceOrigin: 12} {
		synctest.Test(t, func(t *testing.T) {
			f, directory := newFakeFederation(), t.TempDir()
			for _, path := range []string{"a", "b", "c"} {
				f.addFile(1, path, 4*content.BlockSize)
			}
			f.protectEntries(t, 8<<20)
			f.fillDisk(t, directory, firstSource, 10)
			actualCount := int(f.requireFetched(t, directory, SourceDurable).DurableBytes.Load() / content.BlockSize)
			require.GreaterOrEqual(t, actualCount, expectedCount)
			// The last block of each of at most two incomplete files is always transferred.
			require.LessOrEqual(t, actualCount, min(expectedCount+2, 12))
		})
	}
}
