package fetch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
)

// usesBlobs makes protectEntries write format 2.
func usesBlobs(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestFormat2/") }

func TestFormat2(t *testing.T) {
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestFallbackToFragmentsFetchesNoBlockTwice, TestRestoreWithTwoSitesDeadMovesThePayloadOnce,
		TestCorruptGroupsAreDecodedAround, TestThreeDeadSitesFailOnlyTheUnreadableFilesAtTheTimeout, TestChangedContent,
		TestOutageShorterThanTheTimeoutIsInvisible, TestRevocationAfterTheListingEndsTheFetch,
		TestRemovalOfOneFileDoesNotDenyItsStripe, TestResumeTransfersOnlyMissingBlocks, TestReadRangeAtEveryBoundary,
		TestReadRangeWritesAVerifiedPrefixAndWaitsForItsWriter, TestSourcesAreDividedByTheirRates,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(name[strings.LastIndexByte(name, '.')+1:], test)
	}
}

func newRandomData(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// newBlobDataset has duplicates, shared blocks, compressible blocks and holes.
func newBlobDataset() *fakeFederation {
	f := newFakeFederation()
	original := newRandomData(1, 12*content.BlockSize+5)
	edited, sparse := bytes.Clone(original), append(bytes.Clone(original), make([]byte, 2*content.BlockSize)...)
	edited[5*content.BlockSize]++
	clear(sparse[:3*content.BlockSize])
	for i, data := range [][]byte{
		nil, nil, []byte("same"), []byte("same"), original, edited, sparse, make([]byte, 3*content.BlockSize),
		make([]byte, 100), bytes.Repeat([]byte("1,2,3\n"), 1000), bytes.Repeat([]byte("4,5,6\n"), content.BlockSize),
	} {
		f.addData(1, fmt.Sprintf("f%02d", i), data)
	}
	f.protectBlobs(1 << 20)
	return f
}

func readRange(t *testing.T, engine *Engine, version *Version, offset, length uint64) ([]byte, error) {
	var output bytes.Buffer
	_, err := engine.ReadRange(t.Context(), version, SourceDurable, offset, length, &output)
	return output.Bytes(), err
}

// A copy changes at the call with each index, until a read ends before that call.
func TestReadFollowsAChangeOfItsBlobAtEveryCall(t *testing.T) {
	t.Parallel()
	changes := map[string]func(*fakeFederation){
		"move":        (*fakeFederation).moveStripes,
		"replacement": func(f *fakeFederation) { f.protectBlobs(2 << 20) },
	}
	reads := map[string]func(*testing.T, *fakeFederation){
		"fetch": func(t *testing.T, f *fakeFederation) { f.requireFetched(t, t.TempDir(), SourceDurable) },
		"range of an unlisted version": func(t *testing.T, f *fakeFederation) {
			engine := NewEngine(f, testTimeout)
			version := resolveFile(t, engine, "f05")
			f.hidesEntries = true
			actual, err := readRange(t, engine, version, 0, math.MaxUint64)
			require.NoError(t, err)
			require.True(t, bytes.Equal(f.data["f05"], actual))
		},
	}
	for changeName, change := range changes {
		for readName, read := range reads {
			t.Run(changeName+"/"+readName, func(t *testing.T) {
				t.Parallel()
				for changeIndex, callCount := 0, 1; changeIndex < callCount; changeIndex += 1 + changeIndex/4 {
					synctest.Test(t, func(t *testing.T) {
						f := newBlobDataset()
						f.refusesSeeds, callCount = changeIndex%2 == 1, 0
						f.authorize = func(string, *pb.FileVersion) error {
							if callCount == changeIndex {
								change(f)
							}
							callCount++
							return nil
						}
						read(t, f)
					})
				}
			})
		}
	}
}

func TestReadFollowsMoreMovesThanItRetriesADenial(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		f.addFile(1, "large", 6<<20)
		f.protectBlobs(1)
		stripeCount, listingCount := uint64(len(f.stripes)), uint64(0)
		// Each listing is followed by four more readable stripes.
		f.authorize = func(call string, _ *pb.FileVersion) error {
			if call == "resolve" {
				listingCount++
				for id := uint64(1); id < stripeCount; id++ {
					fault := map[bool]stripetest.Fault{true: stripetest.Denying}[id > 4*listingCount]
					f.stripes[id].SetFault(fault, 0, 1, 2, 3, 4, 5)
				}
			}
			return nil
		}
		f.requireFetched(t, t.TempDir(), SourceDurable)
		require.Greater(t, listingCount, uint64(maxDenialRetryCount+1))
	})
}

func TestDenialIsNotFinalWhileNoCoreAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		f.addFile(1, "file", 1000)
		f.protectBlobs(1 << 20)
		f.setFault(stripetest.Denying, 0, 1, 2, 3, 4, 5)
		start, listingCount := time.Now(), 0
		f.authorize = func(call string, _ *pb.FileVersion) error {
			if call != "resolve" {
				return nil
			}
			if listingCount++; listingCount > 1 && time.Since(start) < testTimeout*2/3 {
				return errcode.New(errcode.Unavailable, "no leader")
			}
			if listingCount > 1 {
				f.setFault(stripetest.Healthy, 0, 1, 2, 3, 4, 5)
			}
			return nil
		}
		f.requireFetched(t, t.TempDir(), SourceDurable)
	})
}

func TestDenialYieldsToAnUnansweredLookupOrAChangedItem(t *testing.T) {
	t.Parallel()
	for lookupCode, expected := range map[errcode.Code]errcode.Code{
		errcode.Unavailable: errcode.Unavailable, errcode.Corrupt: errcode.Corrupt, errcode.NotFound: errcode.Denied,
	} {
		f := &file{entry: &pb.Entry{Extents: []*pb.Extent{{}}}, durableErr: errcode.New(errcode.Denied, "moved")}
		f.reviseDenial(errcode.New(lookupCode, "lookup"))
		require.Equal(t, expected, errcode.Get(f.durableErr))
	}
}

const stallTimeout = 200 * time.Millisecond

// stallingFederation fails each request for the fragments of "stalled" long after stallTimeout.
type stallingFederation struct{ *fakeFederation }

func (f stallingFederation) OpenGroup(
	ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest,
) (io.ReadCloser, error) {
	if string(request.GetFile().GetPath()) != "stalled" {
		return f.fakeFederation.OpenGroup(ctx, group, request)
	}
	time.Sleep(10 * stallTimeout)
	return nil, errcode.New(errcode.Unavailable, "no answer")
}

func TestDenialIsNotFinalAfterAnotherStripeHasUsedUpTheTimeout(t *testing.T) {
	t.Parallel()
	f := newFakeFederation()
	f.addFile(1, "moved", 1000)
	f.addFile(1, "stalled", 1000)
	f.protectBlobs(1)
	f.setFault(stripetest.Denying, 0, 1, 2, 3, 4, 5)
	codes := map[string]errcode.Code{}
	require.NoError(t, NewEngine(stallingFederation{f}, stallTimeout).FetchDirectory(t.Context(), DirectoryRequest{
		Query: &pb.ResolveFetchRequest{Name: "data"}, OutputDirectory: t.TempDir(), Counters: &Counters{},
		Source:        SourceDurable,
		ReportFailure: func(path []byte, err error) { codes[string(path)] = errcode.Get(err) },
	}))
	require.Equal(t, map[string]errcode.Code{"moved": errcode.Unavailable, "stalled": errcode.Unavailable}, codes)
}

// It runs before the parallel tests, whose bubbles must not share a pooled codec with it.
func TestCompressedSharedAndSparseBlobs(t *testing.T) {
	for _, refusesSeeds := range []bool{false, true} {
		f := newBlobDataset()
		f.compressesBlocks, f.refusesSeeds = true, refusesSeeds
		f.protectBlobs(1 << 20)
		require.Less(t, f.entries[9].Blob.Root.Size, uint32(1000))
		f.setFault(stripetest.Corrupt, 0)
		f.requireFetched(t, t.TempDir(), SourceDurable)
	}
}

func TestPagesOfAJobAreBatched(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		for i := range 40 {
			f.addFile(1, fmt.Sprintf("f%02d", i), 1000+i%2*content.BlockSize)
		}
		f.protectBlobs(1 << 30)
		f.requireFetched(t, t.TempDir(), SourceDurable)
		require.LessOrEqual(
			t, f.callCounts["group"], 2*int(f.layout.DataGroupCount), "one request for pages, one for blocks",
		)
		require.LessOrEqual(t, f.callCounts["seeds"], 2)
		require.Zero(t, f.callCounts["locate"])
	})
}

// distantStores answers each request after one second.
type distantStores struct{ *fakeFederation }

func (d distantStores) OpenGroup(
	ctx context.Context, group *pb.Group, request *pb.ReadGroupRequest,
) (io.ReadCloser, error) {
	time.Sleep(time.Second)
	return d.fakeFederation.OpenGroup(ctx, group, request)
}

func TestBlocksOfAPlainRecordAreReadWithItsPages(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name               string
		expectedRoundCount int
		// prepare precedes the writing of the blob of file.
		prepare func(w *blobWriter, file *pb.FileVersion, data []byte)
	}{
		{"plain", 1, func(*blobWriter, *pb.FileVersion, []byte) {}},
		{"two records", 2, func(w *blobWriter, _ *pb.FileVersion, _ []byte) { w.stripeSize = 2 * content.BlockSize }},
		{"blocks in another order", 2, func(w *blobWriter, file *pb.FileVersion, data []byte) {
			w.writeSubtree(file, data, blob.Position{Index: 1})
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFakeFederation()
			file, w := f.addFile(1, "a", 2*content.BlockSize).File, f.newBlobWriter(1<<30)
			testCase.prepare(w, file, f.data["a"])
			w.writeSubtree(file, f.data["a"], blob.GetRoot(file.Size))
			w.flushStripe()
			if stored := f.blobs[string(file.Hash)]; len(f.stripes) == 1 {
				stored.Ranges = []*pb.BlobRange{{OriginStripeId: 1, Size: uint32(len(f.payloads[1]))}}
			}
			f.listBlobs()
			engine, start := NewEngine(distantStores{f}, testTimeout), time.Now()
			actual, err := readRange(t, engine, resolveFile(t, engine, "a"), 0, math.MaxUint64)
			require.NoError(t, err)
			require.True(t, bytes.Equal(f.data["a"], actual))
			require.EqualValues(t, testCase.expectedRoundCount, time.Since(start)/time.Second, testCase.name)
		})
	}
}

// modelledFile is a blob of which only one block exists. Its other entries have random chaining values, each
// GiB has its own origin stripe, and a hole with a wrong chaining value precedes the block.
type modelledFile struct {
	*blobWriter
	file       *pb.FileVersion
	blockIndex uint64
	block      []byte
}

func (m *modelledFile) writePath(position blob.Position) blob.Entry {
	node := blob.Node{Position: position}
	if position.Tier == 0 {
		node.ChainingValue = content.HashBlock(m.blockIndex, m.block)
		return m.sealNode(m.file, node, m.block, nil)
	}
	children := make([]blob.Entry, position.GetChildCount(m.file.Size))
	for i := range children {
		child := position.GetChild(i)
		first, end := child.GetBlockRange(m.file.Size)
		children[i] = blob.Entry{
			ChainingValue: content.Sum(fmt.Append(nil, child)), Address: blob.Address{StripeID: 1000 + first>>12},
			Size: uint32(child.GetPlainSize(m.file.Size) + blob.SegmentOverhead),
		}
		if first <= m.blockIndex && m.blockIndex < end {
			children[i] = m.writePath(child)
		} else if end == m.blockIndex && child.Tier <= 1 {
			children[i].Size = 0
		}
	}
	if position == blob.GetRoot(m.file.Size) {
		hash := hashChildren(children, true)
		m.file.Hash = hash[:]
	}
	node.ChainingValue = hashChildren(children, false)
	return m.sealNode(m.file, node, nil, children)
}

func newModelledFile(size, blockIndex uint64) *modelledFile {
	f := newFakeFederation()
	m := &modelledFile{
		blobWriter: f.newBlobWriter(1), file: &pb.FileVersion{CollectionId: 1, Path: []byte("huge"), Size: size},
		blockIndex: blockIndex, block: newRandomData(2, content.BlockSize),
	}
	for i := range size >> 30 {
		m.addRange(blob.Address{StripeID: 1000 + i}, 1<<30)
	}
	m.writePath(blob.GetRoot(size))
	m.flushStripe()
	f.entries = []*pb.Entry{{Path: m.file.Path, File: m.file}}
	f.listBlobs()
	return m
}

func TestRangeReadCostsOnePagePerTier(t *testing.T) {
	t.Parallel()
	for _, size := range []uint64{4 << 30, 1 << 40, 40 << 40} {
		synctest.Test(t, func(t *testing.T) {
			m := newModelledFile(size, size/content.BlockSize-300)
			engine, offset := NewEngine(m, testTimeout), m.blockIndex*content.BlockSize+5000
			version := resolveFile(t, engine, "huge")
			actual, err := readRange(t, engine, version, offset, 4096)
			require.NoError(t, err)
			require.Equal(t, m.block[5000:][:4096], actual)
			synctest.Wait() // A read does not wait for an announcement that it has not needed.
			tierCount := content.GetTierCount(size)
			requestedSize, _ := m.getFragmentSizes()
			require.LessOrEqual(t, requestedSize, int64(blob.MaxSegmentSize+tierCount*22<<10))
			require.LessOrEqual(t, m.callCounts["located stripe"], tierCount)
			require.LessOrEqual(t, m.manifestCount, 1+2*tierCount)

			clear(m.callCounts)
			_, err = readRange(t, engine, version, offset, 1)
			require.NoError(t, err)
			require.Equal(t, []string{"group"}, slices.Collect(maps.Keys(m.callCounts)), "the version keeps its pages")
		})
	}
}

func TestLongReadOfAHugeFileStartsInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelledFile(40<<40, 1<<20+blob.PageBlockCount-1)
		engine := NewEngine(m, testTimeout)
		version := resolveFile(t, engine, "huge")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		// The read ends at the block that follows, which does not exist.
		writtenSize, err := engine.ReadRange(t.Context(), version, SourceDurable, m.blockIndex*content.BlockSize,
			math.MaxUint64, io.Discard)
		runtime.ReadMemStats(&after)
		require.Equal(t, errcode.Unavailable, errcode.Get(err), "%v", err)
		require.EqualValues(t, content.BlockSize, writtenSize)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(256<<20))
	})
}

func TestHoleWithAnotherChainingValueIsRefused(t *testing.T) {
	t.Parallel()
	for _, blockIndex := range []uint64{7, blob.PageBlockCount} {
		synctest.Test(t, func(t *testing.T) {
			m := newModelledFile(4<<30, blockIndex)
			engine := NewEngine(m, testTimeout)
			actual, err := readRange(t, engine, resolveFile(t, engine, "huge"), (blockIndex-1)*content.BlockSize, 10)
			require.Equal(t, errcode.Corrupt, errcode.Get(err))
			require.ErrorContains(t, err, "does not match its chaining value")
			require.Empty(t, actual)
		})
	}
}

func TestSegmentOutsideTheRangesOfItsBlobIsNotRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFederation()
		entry := f.addFile(1, "large", 3*content.BlockSize)
		f.protectBlobs(1 << 30)
		only := f.blobs[string(entry.File.Hash)].Ranges[0]
		only.OriginOffset, only.Size = 1, only.Size-1
		f.listBlobs()
		result := f.fetchAll(t, t.TempDir(), SourceDurable)
		require.Equal(t, map[string]errcode.Code{"large": errcode.Corrupt}, result.failures)
	})
}

func TestCachedPagesBypassNoRevocation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBlobDataset()
		engine := NewEngine(f, testTimeout)
		version := resolveFile(t, engine, "f06")
		holeOffset, dataOffset := uint64(0), uint64(4*content.BlockSize)
		for _, expected := range []errcode.Code{errcode.OK, errcode.Denied} {
			for _, offset := range []uint64{holeOffset, dataOffset} {
				_, err := readRange(t, engine, version, offset, 10)
				require.Equal(t, expected, errcode.Get(err))
			}
			f.authorize = func(string, *pb.FileVersion) error { return errRevoked }
		}
	})
}

func TestTwoTiersWithAHolePage(t *testing.T) {
	t.Parallel()
	f := newFakeFederation()
	data := make([]byte, (2*blob.PageBlockCount+1)*content.BlockSize)
	copy(data[3*content.BlockSize:], "first page")
	copy(data[len(data)-10:], "third page")
	file := f.addData(1, "sparse", data).File
	f.protectBlobs(1)
	f.requireFetched(t, t.TempDir(), SourceDurable)

	table, err := NewEngine(f, testTimeout).OpenTable(t.Context(), "data", file)
	require.NoError(t, err)
	f.moveStripes()
	pages, err := table.ReadPages(t.Context(), table.RootChildren)
	require.NoError(t, err)
	require.Equal(t, []int{blob.PageBlockCount, 0, 1}, []int{len(pages[0]), len(pages[1]), len(pages[2])})
	require.False(t, pages[0][3].IsHole())
	f.setFault(stripetest.Dead, 0, 1, 2)
	_, err = table.ReadPages(t.Context(), table.RootChildren)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}
