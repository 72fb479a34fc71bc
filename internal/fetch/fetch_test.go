package fetch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/origin"
)

// The tests run in synctest bubbles: their durations are simulated and exact.

const testTimeout = time.Minute

// newDataset has files on both sides of the block size, and one that spans stripes.
func newDataset() *fakeFederation {
	f := newFakeFederation()
	for i, size := range []int{0, 1, content.BlockSize - 1, content.BlockSize, content.BlockSize + 1} {
		f.addFile(1, fmt.Sprint("a", i), size)
	}
	f.addFile(1, "large", 20*content.BlockSize+7)
	for i := range 150 {
		f.addFile(1, fmt.Sprintf("small%03d", i), 37*i)
	}
	return f
}

func newProtectedDataset(t *testing.T) *fakeFederation {
	f := newDataset()
	f.protectEntries(t, 3<<20)
	return f
}

type outcome struct {
	*Counters
	err      error
	failures map[string]errcode.Code
	duration time.Duration
}

// fetchAll also requires that every file under a final name has the indexed content, and that each
// entry is either there or reported.
func (f *fakeFederation) fetchAll(t *testing.T, directory string, source Source) outcome {
	t.Helper()
	return f.fetchWithEngine(t, NewEngine(f, testTimeout), directory, source)
}

func (f *fakeFederation) fetchWithEngine(t *testing.T, engine *Engine, directory string, source Source) outcome {
	t.Helper()
	result, start := outcome{Counters: &Counters{}, failures: map[string]errcode.Code{}}, time.Now()
	var mutex sync.Mutex
	result.err = engine.FetchDirectory(t.Context(), DirectoryRequest{
		Query: &pb.ResolveFetchRequest{Name: "data"}, Source: source, OutputDirectory: directory, Counters: result.Counters,
		ReportFailure: func(path []byte, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			result.failures[string(path)] = errcode.Get(err)
		},
	})
	result.duration = time.Since(start)
	for path, expected := range f.data {
		actual, err := os.ReadFile(filepath.Join(directory, path))
		if _, hasFailed := result.failures[path]; hasFailed || result.err != nil && err != nil {
			require.ErrorIs(t, err, os.ErrNotExist, path)
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), path)
		}
	}
	require.EqualValues(t, len(result.failures), result.FailedCount.Load())
	return result
}

func (f *fakeFederation) requireFetched(t *testing.T, directory string, source Source) outcome {
	t.Helper()
	result := f.fetchAll(t, directory, source)
	require.NoError(t, result.err)
	require.Empty(t, result.failures)
	require.EqualValues(t, len(f.data), result.FileCount.Load())
	written, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, written, len(f.data))
	return result
}

func TestOriginIsPreferredAndCorrectFilesAreSkipped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, directory := newProtectedDataset(t), t.TempDir()
		result := f.requireFetched(t, directory, SourceAuto)
		require.Equal(t, result.TotalBytes.Load(), result.OriginBytes.Load())
		require.EqualValues(t, len(f.data), f.requireFetched(t, directory, SourceAuto).SkippedCount.Load())
		require.Equal(t, map[string]int{"resolve": 2, "page": 6, "origin": 4}, f.callCounts)

		f.authorize = func(string, *pb.FileVersion) error { return errRevoked }
		require.Equal(t, errcode.Denied, errcode.Get(f.fetchAll(t, directory, SourceAuto).err))
	})
}

func TestFallbackToFragmentsFetchesNoBlockTwice(t *testing.T) {
	t.Parallel()
	for name, fault := range originFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newProtectedDataset(t)
				f.wrapOrigin = fault
				f.setFault(stripetest.Dead, 0, 2)
				result := f.requireFetched(t, t.TempDir(), SourceAuto)
				require.Positive(t, result.DurableBytes.Load())
				require.Equal(t, result.TotalBytes.Load(), result.OriginBytes.Load()+result.DurableBytes.Load())
				require.LessOrEqual(t, result.duration, fallbackSilence)
			})
		})
	}
}

func TestStalledStreamOfAnActiveAgentCausesNoFallback(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newProtectedDataset(t)
		var requestCount atomic.Int64
		f.wrapOrigin = func(ctx context.Context, getResponse func() []byte) (io.Reader, error) {
			if requestCount.Add(1) == 1 {
				time.Sleep(3 * fallbackSilence)
				assert.NoError(t, context.Cause(ctx), "the stalled request was canceled")
				return bytes.NewReader(getResponse()), nil
			}
			return pacedReader{bytes.NewReader(getResponse())}, nil
		}
		engine := NewEngine(slowLinkFederation{f}, testTimeout)
		result := f.fetchWithEngine(t, engine, t.TempDir(), SourceAuto)
		require.NoError(t, result.err)
		require.EqualValues(t, len(f.data), result.FileCount.Load())
		require.Zero(t, result.DurableBytes.Load())
		require.False(t, engine.isAvoided(agentID{"origin", "agent"}))
	})
}

// slowLinkFederation declares links that any origin fills, so fragments are read only after a failure.
type slowLinkFederation struct{ *fakeFederation }

func (slowLinkFederation) GetLinkRates(string) (readerRate, siteRate uint64) { return 1, 1 }

// pacedReader delivers 64 KiB a second.
type pacedReader struct{ io.Reader }

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer[:min(len(buffer), 64<<10)])
}

func TestRestoreWithTwoSitesDeadMovesThePayloadOnce(t *testing.T) {
	t.Parallel()
	for _, refusesSeeds := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			for i := range 2*minJobWeight + 500 {
				f.addFile(1, fmt.Sprintf("f%04d", i), 1000)
			}
			f.protectEntries(t, 2<<20)
			f.wrapOrigin, f.refusesSeeds = originFaults["dead"], refusesSeeds
			f.setFault(stripetest.Dead, 1, 3)
			f.requireFetched(t, t.TempDir(), SourceAuto)
			requestedSize, payloadSize := f.getFragmentSizes()
			require.InEpsilon(t, payloadSize, requestedSize, 0.001)
			require.Equal(t, refusesSeeds, f.callCounts["keys"] > 0)
		})
	}
}

func TestCorruptGroupsAreDecodedAround(t *testing.T) {
	t.Parallel()
	for _, refusesSeeds := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newProtectedDataset(t)
			f.refusesSeeds = refusesSeeds
			f.setFault(stripetest.Corrupt, 0)
			f.setFault(stripetest.Silent, 2)
			f.requireFetched(t, t.TempDir(), SourceDurable)

			f.setFault(stripetest.Corrupt, 1, 2)
			result := f.fetchAll(t, t.TempDir(), SourceDurable)
			require.Equal(t, errcode.Corrupt, result.failures["large"])
			require.Positive(t, result.FileCount.Load())
		})
	}
}

func TestThreeDeadSitesFailOnlyTheUnreadableFilesAtTheTimeout(t *testing.T) {
	t.Parallel()
	for _, fault := range []stripetest.Fault{stripetest.Dead, stripetest.Silent, stripetest.Truncated} {
		synctest.Test(t, func(t *testing.T) {
			f := newProtectedDataset(t)
			f.wrapOrigin = originFaults["dead"]
			f.setFault(fault, 1, 2, 3)
			result := f.fetchAll(t, t.TempDir(), SourceAuto)
			require.Equal(t, errcode.Unavailable, result.failures["large"])
			require.NotContains(t, result.failures, "a1")
			require.GreaterOrEqual(t, result.duration, testTimeout)
			require.Less(t, result.duration, testTimeout+3*maxSilence)
		})
	}
}

func TestChangedContent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, f := range []*fakeFederation{newDataset(), newProtectedDataset(t)} {
			f.served["large"][10*content.BlockSize]++
			f.served["a1"][0]++
			f.entries[2].Superseded = true
			if len(f.stripes) > 0 {
				f.requireFetched(t, t.TempDir(), SourceAuto)
			}
			directory := t.TempDir()
			result := f.fetchAll(t, directory, map[bool]Source{false: SourceAuto, true: SourceOrigin}[len(f.stripes) > 0])
			require.Equal(t, map[string]errcode.Code{"a1": errcode.Corrupt, "a2": errcode.Corrupt, "large": errcode.Corrupt}, result.failures)
			require.Zero(t, result.duration)
			partials, _ := filepath.Glob(filepath.Join(directory, ".fedstore-*"))
			require.Empty(t, partials)
		}
	})
}

func TestDeadOriginDoesNotStopOtherCollectionsOrMultiplyTheTimeout(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"dead", "silent"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			const deadCount = (maxActiveJobCount + 2) * minJobWeight
			for i := range deadCount {
				f.addFile(1, fmt.Sprintf("a%05d", i), 0)
			}
			f.addFile(2, "b", 10)
			f.wrapOrigin = originFaults[name]
			result := f.fetchAll(t, t.TempDir(), SourceAuto)
			require.Len(t, result.failures, deadCount)
			require.Equal(t, errcode.Unavailable, result.failures["a00000"])
			require.Less(t, result.duration, testTimeout+3*maxSilence)
		})
	}
}

func TestOutageShorterThanTheTimeoutIsInvisible(t *testing.T) {
	t.Parallel()
	for _, failingCall := range []string{"resolve", "page", "origin", "group", "seeds", "keys"} {
		synctest.Test(t, func(t *testing.T) {
			f, recoveryTime := newProtectedDataset(t), time.Now().Add(testTimeout/2)
			f.refusesSeeds = true
			f.authorize = func(call string, _ *pb.FileVersion) error {
				if call == failingCall && time.Now().Before(recoveryTime) && (call != "page" || f.callCounts[call] > 1) {
					return errRefused
				}
				return nil
			}
			result := f.requireFetched(t, t.TempDir(), map[bool]Source{false: SourceDurable, true: SourceOrigin}[failingCall == "origin"])
			require.GreaterOrEqual(t, result.duration, testTimeout/2)
		})
	}
}

func TestPartitionIsUnavailableAndCreatesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, directory := newDataset(), filepath.Join(t.TempDir(), "output")
		f.authorize = func(string, *pb.FileVersion) error { return errRefused }
		result := f.fetchAll(t, directory, SourceAuto)
		require.Equal(t, errcode.Unavailable, errcode.Get(result.err))
		require.ErrorContains(t, result.err, "no progress for 1m0s: connection refused")
		require.NoDirExists(t, directory)
	})
}

func TestRevocationAfterTheListingEndsTheFetch(t *testing.T) {
	t.Parallel()
	for _, source := range []Source{SourceAuto, SourceOrigin, SourceDurable} {
		synctest.Test(t, func(t *testing.T) {
			f := newProtectedDataset(t)
			f.setFault(stripetest.Dead, 0, 1)
			f.authorize = func(call string, _ *pb.FileVersion) error {
				if call == "page" || call == "resolve" && f.callCounts[call] == 1 {
					return nil
				}
				return errRevoked
			}
			result := f.fetchAll(t, t.TempDir(), source)
			require.Equal(t, errcode.Denied, errcode.Get(result.err))
			require.Zero(t, result.FileCount.Load())
			require.Zero(t, result.duration)
		})
	}
}

func TestRemovalOfOneFileDoesNotDenyItsStripe(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newProtectedDataset(t)
		removed := f.entries[0]
		f.authorize = func(_ string, file *pb.FileVersion) error {
			if file != removed.GetFile() {
				return nil
			}
			f.entries = slices.DeleteFunc(f.entries, func(entry *pb.Entry) bool { return entry == removed })
			return errRevoked
		}
		result := f.fetchAll(t, t.TempDir(), SourceDurable)
		require.NoError(t, result.err)
		require.Equal(t, map[string]errcode.Code{"a0": errcode.Denied}, result.failures)
	})
}

func TestResumeTransfersOnlyMissingBlocks(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, directory := newFakeFederation(), t.TempDir()
			f.addFile(1, "large", 40*content.BlockSize)
			start := time.Now()
			f.wrapOrigin = func(ctx context.Context, getResponse func() []byte) (io.Reader, error) {
				if time.Now().After(start) {
					return nil, errRefused
				}
				return originFaults["silent in mid-response"](ctx, getResponse)
			}
			first := f.fetchAll(t, directory, SourceAuto)
			require.Equal(t, map[string]errcode.Code{"large": errcode.Unavailable}, first.failures)
			require.Positive(t, first.OriginBytes.Load())
			expected := 40*content.BlockSize - first.OriginBytes.Load()
			if isDamaged {
				partials, _ := filepath.Glob(filepath.Join(directory, ".fedstore-*"))
				require.NoError(t, os.WriteFile(partials[0], bytes.Repeat([]byte{1}, int(first.OriginBytes.Load())), 0o600))
				expected += 40 * content.BlockSize
			}
			f.wrapOrigin = nil
			require.Equal(t, expected, f.requireFetched(t, directory, SourceAuto).OriginBytes.Load())
		})
	}
}

func TestDuplicateContentIsTransferredOnce(t *testing.T) {
	t.Parallel()
	for _, size := range []int{minDuplicateSize, 3 * content.BlockSize} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			f.addFile(1, "a", size)
			f.addData(1, "b", f.data["a"])
			for i := range minJobWeight {
				f.addFile(1, fmt.Sprintf("c%04d", i), 0)
			}
			f.addData(2, "d", f.data["a"])
			result := f.requireFetched(t, t.TempDir(), SourceAuto)
			require.EqualValues(t, size, result.OriginBytes.Load())
			require.EqualValues(t, 2*size, result.DuplicateBytes.Load())
			require.Zero(t, result.PresentBytes.Load())

			// The duplicates of a file that fails, or that has other content here, are fetched.
			f.served["a"][0]++
			require.Equal(t, map[string]errcode.Code{"a": errcode.Corrupt}, f.fetchAll(t, t.TempDir(), SourceAuto).failures)
			directory := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(directory, "a"), f.served["a"], 0o600))
			delete(f.data, "a")
			require.Equal(t, map[string]errcode.Code{"a": errcode.Conflict}, f.fetchAll(t, directory, SourceAuto).failures)
		})
	}
}

func TestInvalidEntriesFailAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newProtectedDataset(t)
		f.entries[1].Extents = nil
		f.entries[4].Extents[0].BlockCount = math.MaxUint64
		f.entries[3].File.Hash = f.entries[2].File.Hash
		result := f.fetchAll(t, t.TempDir(), SourceDurable)
		require.Equal(t, map[string]errcode.Code{"a1": errcode.NotFound, "a3": errcode.Corrupt, "a4": errcode.Corrupt}, result.failures)
	})
}

func resolveFile(t *testing.T, engine *Engine, path string) *Version {
	version, err := engine.Resolve(t.Context(), &pb.ResolveFetchRequest{Name: "data", Path: []byte(path)})
	require.NoError(t, err)
	return version
}

func TestReadRangeAtEveryBoundary(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newProtectedDataset(t)
		f.refusesSeeds = true
		engine := NewEngine(f, testTimeout)
		for _, path := range slices.Sorted(maps.Keys(f.data))[:6] {
			data, version := f.data[path], resolveFile(t, engine, path)
			size := uint64(len(data))
			for _, source := range []Source{SourceOrigin, SourceDurable} {
				for _, offset := range []uint64{0, content.BlockSize - 1, content.BlockSize, size - 1, size, size + 1} {
					for _, length := range []uint64{0, 1, content.BlockSize, math.MaxUint64} {
						var output bytes.Buffer
						writtenSize, err := engine.ReadRange(t.Context(), version, source, offset, length, &output)
						if offset > size {
							require.Equal(t, errcode.Invalid, errcode.Get(err))
							continue
						}
						require.NoError(t, err)
						require.EqualValues(t, output.Len(), writtenSize)
						require.True(t, bytes.Equal(data[offset:][:min(length, size-offset)], output.Bytes()), "%s at %d+%d", path, offset, length)
					}
				}
			}
		}
	})
}

func TestReadRangeOfALargeFileReadsOneBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newProtectedDataset(t)
		engine := NewEngine(f, testTimeout)
		_, err := engine.ReadRange(t.Context(), resolveFile(t, engine, "large"), SourceDurable, 5*content.BlockSize, 4096, io.Discard)
		require.NoError(t, err)
		requestedSize, _ := f.getFragmentSizes()
		require.Less(t, requestedSize, int64(content.BlockSize+1024))
	})
}

func TestDegradedReadRangeReadsFewRowsTwice(t *testing.T) {
	t.Parallel()
	for _, source := range []Source{SourceDurable, SourceAuto} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			f.layout, f.wrapOrigin = &pb.Layout{DataGroupCount: 8, DataFragmentCount: 8}, originFaults["dead"]
			f.addFile(1, "a", 5*content.BlockSize)
			f.addFile(1, "large", 48<<20)
			f.protectEntries(t, 64<<20)
			f.setFault(stripetest.Dead, 1, 6)
			engine := NewEngine(f, testTimeout)
			// The first read finds the origin dead.
			_, err := engine.ReadRange(t.Context(), resolveFile(t, engine, "a"), source, 0, 1, io.Discard)
			require.NoError(t, err)
			f.stripes[1].RequestedSize.Store(0)
			var actual bytes.Buffer
			_, err = engine.ReadRange(t.Context(), resolveFile(t, engine, "large"), source, 0, math.MaxUint64, &actual)
			require.NoError(t, err)
			require.True(t, bytes.Equal(f.data["large"], actual.Bytes()))
			requestedSize, _ := f.getFragmentSizes()
			require.Less(t, float64(requestedSize)/float64(actual.Len()), 1.1)
		})
	}
}

func TestRangeWithAFileKeyReadsItsCapsuleOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		f.layout, f.refusesSeeds = &pb.Layout{DataGroupCount: 8, DataFragmentCount: 8}, true
		f.addFile(1, "large", 9<<20)
		f.protectEntries(t, 16<<20)
		engine := NewEngine(f, testTimeout)
		// The block and the capsule are in different rows of group 0.
		_, err := engine.ReadRange(t.Context(), resolveFile(t, engine, "large"), SourceDurable, 16*content.BlockSize, 4096, io.Discard)
		require.NoError(t, err)
		require.Equal(t, 1, f.callCounts["group"])
		require.Equal(t, 1, f.callCounts["keys"])
	})
}

func TestSmallReadAnnouncesItsKeyUnlessTheLatestSeedWasGranted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newProtectedDataset(t)
		engine := NewEngine(f, testTimeout)
		for _, step := range []struct {
			refusesSeeds                bool
			announcementCount, keyCount int
		}{{true, 1, 1}, {false, 1, 0}, {false, 0, 0}, {true, 0, 1}, {true, 1, 1}} {
			f.refusesSeeds, f.callCounts, f.groupRequested = step.refusesSeeds, map[string]int{}, make(chan struct{}, 1)
			var actual bytes.Buffer
			_, err := engine.ReadRange(t.Context(), resolveFile(t, engine, "large"), SourceDurable, 5*content.BlockSize, 4096, &actual)
			require.NoError(t, err)
			synctest.Wait()
			require.Equal(t, f.data["large"][5*content.BlockSize:][:4096], actual.Bytes())
			require.Equal(t, step.announcementCount, f.callCounts["announcement"], "%+v", step)
			require.Equal(t, step.keyCount, f.callCounts["keys"], "%+v", step)
		}
	})
}

type sleepingWriter struct{ bytes.Buffer }

func (w *sleepingWriter) Write(data []byte) (int, error) {
	time.Sleep(2 * testTimeout)
	return w.Buffer.Write(data)
}

func TestReadRangeWritesAVerifiedPrefixAndWaitsForItsWriter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newDataset()
		engine := NewEngine(f, testTimeout)
		version := resolveFile(t, engine, "large")
		f.served["large"][18*content.BlockSize+5]++
		output := &sleepingWriter{}
		_, err := engine.ReadRange(t.Context(), version, SourceAuto, 0, math.MaxUint64, output)
		require.Equal(t, errcode.Corrupt, errcode.Get(err))
		require.True(t, bytes.HasPrefix(f.data["large"], output.Bytes()))
		require.GreaterOrEqual(t, output.Len(), firstOriginPartBlockCount*content.BlockSize)

		f.authorize = func(string, *pb.FileVersion) error { return errRevoked }
		_, err = engine.ReadRange(t.Context(), version, SourceAuto, 0, 0, io.Discard)
		require.Equal(t, errcode.Denied, errcode.Get(err))
	})
}

// blockingSource never opens a file of collection 1 before its request ends.
type blockingSource struct{ content.Source }

func (s blockingSource) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	if file.CollectionId == 1 {
		<-ctx.Done()
	}
	return s.Source.OpenFile(ctx, file)
}

// blockedFederation has one agent for all collections.
type blockedFederation struct{ *fakeFederation }

func (f blockedFederation) OpenOrigin(
	ctx context.Context, _ *pb.Collection, _ int, request *pb.ReadOriginRequest,
) (io.ReadCloser, error) {
	var response bytes.Buffer
	_ = origin.WriteResponse(ctx, &response, request, blockingSource{&f.source}, nil) // Its reader detects an early end.
	return io.NopCloser(&response), ctx.Err()
}

type oneAgentStream struct{ PageStream }

func (s oneAgentStream) Recv() (*pb.FetchPage, error) {
	page, err := s.PageStream.Recv()
	for _, collection := range page.GetCollections() {
		collection.AgentSite = "origin"
	}
	return page, err
}

func (f blockedFederation) ResolveFetch(ctx context.Context, request *pb.ResolveFetchRequest) (PageStream, error) {
	stream, err := f.fakeFederation.ResolveFetch(ctx, request)
	return oneAgentStream{stream}, err
}

func TestBlockedReadIsNamedAndDoesNotStopOtherCollectionsOfItsAgent(t *testing.T) {
	t.Parallel()
	for _, blockedCount := range []int{1, 3 * maxActiveJobCount * minJobWeight} {
		synctest.Test(t, func(t *testing.T) {
			f, start := newFakeFederation(), time.Now()
			for i := range blockedCount {
				f.addFile(1, fmt.Sprintf("a%06d", i), 0)
			}
			f.addFile(2, "b", 10)
			counters := &Counters{}
			_ = NewEngine(blockedFederation{f}, testTimeout).FetchDirectory(t.Context(), DirectoryRequest{
				Query: &pb.ResolveFetchRequest{Name: "data"}, OutputDirectory: t.TempDir(), Counters: counters,
				ReportFailure: func(_ []byte, err error) { assert.ErrorContains(t, err, watchdog.ErrBlocked.Error()) },
			})
			require.EqualValues(t, []int{1, blockedCount}, []int{int(counters.FileCount.Load()), int(counters.FailedCount.Load())})
			require.Less(t, time.Since(start), 2*testTimeout)
		})
	}
}
