package protect

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

const (
	pageBytes       = blob.PageBlockCount * blockSize
	pageSegmentSize = blob.PageBlockCount*blob.EntrySize + blob.SegmentOverhead
)

func generateBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func generateText(size int) (text []byte) {
	for row := 0; len(text) < size; row++ {
		text = fmt.Appendf(text, "%d,control,%d\n", row, row%7)
	}
	return text[:size]
}

// generateSparse returns pageCount pages of zeros, each of which starts with two random blocks.
func generateSparse(seed, pageCount int) []byte {
	data := make([]byte, pageCount*pageBytes)
	for page := range pageCount {
		copy(data[page*pageBytes:], generateBytes(seed+page, 2*blockSize))
	}
	return data
}

func TestBlobsRoundTrip(t *testing.T) {
	f := newBlobFixture(t)
	f.limits.maxPayloadSize, f.limits.maxRecordCount = 2<<20, 5
	for index, size := range []int{0, 1, 300, blockSize, blockSize + 1, 9*blockSize + 5000} {
		f.setFile(fmt.Sprint("random", size), generateBytes(index, size))
		f.setFile(fmt.Sprint("text", size), generateText(size))
		f.setFile(fmt.Sprint("zeros", size), make([]byte, size))
	}
	f.setFile("mixed", slices.Concat(generateText(blockSize), make([]byte, 2*pageBytes), generateBytes(9, blockSize+7)))
	f.requireBlobsSaved()
}

func TestBlocksAreCompressedOrLeftOut(t *testing.T) {
	f := newBlobFixture(t)
	for _, size := range []int{1500, 50_000, 8 * blockSize} {
		f.setFile(fmt.Sprint(size), generateText(size))
		f.requireBlobsSaved()
		require.Less(t, f.payloadBytes, size/2)
	}
	f.setFile("sparse", slices.Concat(make([]byte, pageBytes+blockSize), generateBytes(1, blockSize), make([]byte, 77)))
	f.requireBlobsSaved()
	require.Less(t, f.payloadBytes, blockSize+1000)
}

func TestIncompressibleBlocksAreReadOnce(t *testing.T) {
	f := newBlobFixture(t)
	var readCount atomic.Int32
	f.source = failingSource{f.memory, func(string, uint64) error {
		readCount.Add(1)
		return nil
	}}
	f.setFile("large", generateBytes(1, 3*blockSize))
	f.setFile("small", generateBytes(2, 9000))
	f.requireBlobsSaved()
	require.EqualValues(t, 4, readCount.Load())
	require.Zero(t, f.linkCallCount)
}

func TestDuplicatesAreSentOnce(t *testing.T) {
	f := newBlobFixture(t)
	data := generateBytes(1, blockSize+1)
	for index := range 5 {
		f.setFile(fmt.Sprint(index), data)
	}
	f.requireBlobsSaved()
	require.Less(t, f.payloadBytes, len(data)+1000)
	f.setFile("later", data)
	require.Zero(t, f.requireBlobsSaved().StripeCount)
}

func TestDuplicatesOfAChangedFileAreSaved(t *testing.T) {
	f := newBlobFixture(t)
	for index := range 5 {
		f.setFile(fmt.Sprint(index), generateBytes(1, 3*blockSize))
	}
	f.contents["0"][0]++
	f.requireBlobsSaved("0")
	require.Less(t, f.payloadBytes, 3*blockSize+1000)
}

func TestRootSharesTheStripeOfTheLastBlocks(t *testing.T) {
	f := newBlobFixture(t)
	f.limits.maxPayloadSize = 3 * blockSize
	f.setFile("file", generateSparse(1, 3))
	require.EqualValues(t, 3, f.requireBlobsSaved().StripeCount)
}

func TestRootIsSealedAgainAfterItsPart(t *testing.T) {
	f := newBlobFixture(t)
	f.limits.maxPayloadSize = 4 * blockSize
	f.setFile("changing", generateBytes(1, blockSize+10_000))
	f.setFile("file", generateSparse(2, 2))
	// The first stripe is obsolete once the root has been sent: a resend finds that its other file has changed.
	var hasChanged atomic.Bool
	f.interceptCommit = func(*pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
		if hasChanged.Swap(true) {
			return nil, nil
		}
		f.waitUntil(func(state *storetest.State) bool { return len(state.StripeReadCounts) == 2 })
		f.contents["changing"][0]++
		return &pb.CommitStripeResponse{StaleGroupIndexes: []uint32{2}}, nil
	}
	f.requireBlobsSaved("changing")
	require.Equal(t, 2, storetest.Query(f.core, func(state *storetest.State) int { return state.AbortCount }))
}

func TestChangedPartFailsItsFile(t *testing.T) {
	f := newBlobFixture(t)
	f.limits.maxPayloadSize = 3 * blockSize
	f.setFile("file", generateSparse(1, 2))
	f.setFile("other", generateBytes(9, 100))
	f.contents["file"][0]++
	f.requireBlobsSaved("file")
	require.Len(t, f.rootItems, 1)
}

func TestEditsSendOnlyTheirBlocksAndPages(t *testing.T) {
	f := newBlobFixture(t)
	data := generateSparse(1, 3)
	f.setFile("file", data)
	f.requireBlobsSaved()
	edits := []struct {
		name                         string
		edit                         func()
		newBlockCount, readPageCount int
	}{
		{"overwrite", func() { data[pageBytes]++ }, 1, 1},
		{"append", func() { data = append(data, generateBytes(7, 2*blockSize)...) }, 2, 0},
		{"erase a page", func() { clear(data[:pageBytes]) }, 0, 1},
		{"truncate", func() { data = data[:pageBytes+blockSize+5] }, 0, 3},
	}
	for _, e := range edits {
		data = bytes.Clone(data)
		e.edit()
		f.setFile("file", data)
		f.requireBlobsSaved()
		require.Less(t, f.payloadBytes, e.newBlockCount*blockSize+pageSegmentSize+1000, e.name)
		require.Equal(t, e.readPageCount, f.readPageCount, e.name)
	}
}

func TestRandomEditsKeepExactRanges(t *testing.T) {
	f := newBlobFixture(t)
	f.limits.maxPayloadSize = 3 * blockSize
	random := rand.New(rand.NewPCG(1, 2))
	data := generateSparse(1, 2)
	for version := range 16 {
		sizes := []int{
			len(data), len(data), 3*blockSize + version, pageBytes, pageBytes + 5*blockSize, 2*pageBytes + version,
		}
		next := make([]byte, sizes[random.IntN(len(sizes))])
		copy(next, data)
		for range 3 {
			offset := min(random.IntN(3)*pageBytes+random.IntN(4*blockSize), len(next)-1)
			patches := [][]byte{generateBytes(version, 9000), generateText(blockSize), make([]byte, 2*blockSize)}
			copy(next[offset:], patches[random.IntN(len(patches))])
		}
		data, next[0] = next, byte(version)
		f.setFile("file", data)
		f.requireBlobsSaved()
	}
}

func (f *blobFixture) listStripeIDs(path string) (stripeIDs []uint64) {
	for _, r := range f.listRanges(f.versions[path].Hash) {
		stripeIDs = append(stripeIDs, r.OriginStripeId)
	}
	return slices.Compact(stripeIDs)
}

func TestFragmentationIsBounded(t *testing.T) {
	f := newBlobFixture(t)
	data, totalBytes := generateBytes(0, 32*blockSize), 0
	for version := range 24 {
		data = bytes.Clone(data)
		data[version*blockSize]++
		f.setFile("file", data)
		f.requireBlobsSaved()
		totalBytes += f.payloadBytes
		require.LessOrEqual(t, len(f.listStripeIDs("file")), minSourceStripeLimit+32/blocksPerSourceStripe+1)
	}
	require.Less(t, totalBytes, (32+23*3)*blockSize)
}

func TestDegradedStripesAreNotReused(t *testing.T) {
	f := newBlobFixture(t)
	f.limits.maxPayloadSize = 3 * blockSize
	data := generateSparse(1, 3)
	f.setFile("file", data)
	f.requireBlobsSaved()
	stripeIDs := f.listStripeIDs("file")
	f.degradedStripeIDs = stripeIDs[:1]
	f.setFile("file", append(data, 1))
	f.requireBlobsSaved()
	require.NotContains(t, f.listStripeIDs("file"), stripeIDs[0])
	require.Subset(t, f.listStripeIDs("file"), stripeIDs[1:])
}

func TestRefusedItemIsSentWithoutReuse(t *testing.T) {
	f := newBlobFixture(t)
	data := generateBytes(1, 4*blockSize)
	f.setFile("file", data)
	f.requireBlobsSaved()
	refuseItems := func(isRefused func(*pb.PackItem) bool) {
		f.interceptCommit = func(request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
			if index := slices.IndexFunc(request.Items, isRefused); index >= 0 && !request.Items[index].Abandoned {
				return &pb.CommitStripeResponse{RefusedItemIndexes: []uint32{uint32(index)}}, nil
			}
			return nil, nil
		}
	}
	refuseItems(func(item *pb.PackItem) bool { return len(item.Record.BaseHash) > 0 })
	f.setFile("file", append(data, 1))
	f.setFile("other", generateBytes(2, 100))
	f.requireBlobsSaved()
	require.Len(t, f.listStripeIDs("file"), 1)

	refuseItems(func(*pb.PackItem) bool { return true })
	f.setFile("refused", generateBytes(3, 100))
	f.requireBlobsSaved("refused")
}

func TestInterruptedFileResumesFromItsParts(t *testing.T) {
	f := newBlobFixture(t)
	f.limits.maxPayloadSize = 3 * blockSize
	data := generateSparse(1, 3)
	for _, hasBase := range []bool{false, true} {
		f.interceptCommit = func(request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
			if request.Items[0].Record.RootSize > 0 {
				return nil, errcode.New(errcode.Unavailable, "interrupted")
			}
			return nil, nil
		}
		if hasBase {
			data = bytes.Clone(data)
			for page := range 3 {
				copy(data[page*pageBytes+blockSize:], generateBytes(10+page, 2*blockSize))
			}
		}
		f.setFile("file", data)
		final, err := f.runBlobJob()
		require.Error(t, err)
		require.Zero(t, final.FileCount)
		f.interceptCommit = nil
		require.EqualValues(t, 1, f.requireBlobsSaved().StripeCount)
		require.Less(t, f.payloadBytes, 3*blockSize)
		require.Equal(t, hasBase, len(f.rootItems[string(f.versions["file"].Hash)].Record.BaseHash) > 0)
	}
}

// offlineSource reports every block as a hole, as a file system may for a file on tape.
type offlineSource struct{ content.Source }

type offlineReader struct{ content.BlockReader }

func (s offlineSource) OpenFile(ctx context.Context, file *pb.FileVersion) (content.BlockReader, error) {
	reader, err := s.Source.OpenFile(ctx, file)
	return offlineReader{reader}, err
}

func (offlineReader) IsHole(uint64) bool { return true }

func TestReportedHolesAreVerifiedAndNotRead(t *testing.T) {
	f := newBlobFixture(t)
	f.source = offlineSource{failingSource{f.memory, func(_ string, blockIndex uint64) error {
		if blockIndex != 1 {
			return errcode.New(errcode.Unavailable, "the hole at block %d was read", blockIndex)
		}
		return nil
	}}}
	f.setFile("file", slices.Concat(make([]byte, blockSize), generateBytes(1, blockSize), make([]byte, blockSize)))
	f.requireBlobsSaved()
}
