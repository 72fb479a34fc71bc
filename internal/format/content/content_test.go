package content

import (
	"bytes"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

type pageMap map[PageID][]byte

func (m pageMap) storePage(id PageID, page []byte) error { m[id] = bytes.Clone(page); return nil }
func (m pageMap) loadPage(id PageID) ([]byte, error)     { return m[id], nil }

func indexData(t testing.TB, data []byte) (*pb.FileVersion, pageMap) {
	pages := pageMap{}
	hash, err := HashFile(t.Context(), bytes.NewReader(data), uint64(len(data)), HashOptions{StorePage: pages.storePage})
	require.NoError(t, err)
	return &pb.FileVersion{Path: []byte("file"), Hash: hash[:], Size: uint64(len(data))}, pages
}

func TestEveryBlockVerifiesAtBoundarySizes(t *testing.T) {
	allData := generateData((pageWidth+2)*BlockSize + 1)
	for _, boundary := range []int{1, 64, 1024, vectorSize, BlockSize, 2 * BlockSize, 3 * BlockSize, 7 * BlockSize, pageWidth * BlockSize, (pageWidth + 2) * BlockSize} {
		for size := boundary - 1; size <= boundary+1; size++ {
			data := allData[:size]
			expected := blake3.Sum256(data)
			file, pages := indexData(t, data)
			require.Equal(t, expected[:], file.Hash, "size %d", size)
			require.Equal(t, expected, Sum(data), "size %d", size)
			require.Len(t, pages, len(slices.Collect(ListPageIDs(file.Size))))

			prover := NewProver(file, pages.loadPage)
			frame := make([]byte, MaxFrameSize)
			for blockIndex := range GetBlockCount(file.Size) {
				require.NoError(t, ReadFrame(file, bytes.NewReader(data), prover, blockIndex, frame[:GetFrameSize(file.Size, blockIndex)]))
			}
		}
	}
}

func TestHashEqualsB3sum(t *testing.T) {
	if _, err := exec.LookPath("b3sum"); err != nil {
		t.Skip("b3sum is not installed")
	}
	for _, size := range []int{0, 1, BlockSize, 21*BlockSize + 17} {
		data := generateData(size)
		command := exec.Command("b3sum", "--no-names")
		command.Stdin = bytes.NewReader(data)
		output, err := command.Output()
		require.NoError(t, err)
		file, _ := indexData(t, data)
		require.Equal(t, strings.TrimSpace(string(output)), hex.EncodeToString(file.Hash))
	}
}

// The leaves are synthetic, because three tiers need over 16 GiB of content.
func TestProofsOfThreeTierTree(t *testing.T) {
	const blockCount = pageWidth*pageWidth + pageWidth + 1
	block := generateData(BlockSize)
	blockIndexes := []uint64{0, pageWidth, pageWidth*pageWidth - 1, pageWidth * pageWidth, blockCount - 1}
	pages := pageMap{}
	builder := newTreeBuilder(blockCount*BlockSize, pages.storePage)
	for blockIndex := range uint64(blockCount) {
		leaf := Hash{byte(blockIndex), byte(blockIndex >> 8)}
		if slices.Contains(blockIndexes, blockIndex) {
			leaf = getChainingValue(compressBlock(blockIndex, block))
		}
		require.NoError(t, builder.addNode(0, leaf))
	}
	file := &pb.FileVersion{Hash: builder.root[:], Size: blockCount * BlockSize}
	proof := make([]byte, GetProofSize(file.Size))
	prover := NewProver(file, pages.loadPage)
	for _, blockIndex := range blockIndexes {
		require.NoError(t, prover.WriteProof(blockIndex, proof))
		require.NoError(t, VerifyBlock(file, blockIndex, proof, block))
	}
	for _, id := range []PageID{{0, 0}, {1, 0}, {2, 0}} {
		pages[id][0] ^= 1
		require.ErrorIs(t, NewProver(file, pages.loadPage).WriteProof(0, proof), ErrTreeMissing)
		pages[id][0] ^= 1
	}
	delete(pages, PageID{0, 1})
	require.ErrorIs(t, NewProver(file, pages.loadPage).WriteProof(pageWidth, proof), ErrTreeMissing)
}

func TestAlteredFrameIsRejected(t *testing.T) {
	allData := generateData(6 * BlockSize)
	rapid.Check(t, func(r *rapid.T) {
		data := allData[:rapid.IntRange(0, 5).Draw(r, "fullBlockCount")*BlockSize+rapid.IntRange(1, BlockSize).Draw(r, "tailSize")]
		file, pages := indexData(t, data)
		blockIndex := rapid.Uint64Range(0, GetBlockCount(file.Size)-1).Draw(r, "blockIndex")
		frame := make([]byte, GetFrameSize(file.Size, blockIndex))
		require.NoError(r, ReadFrame(file, bytes.NewReader(data), NewProver(file, pages.loadPage), blockIndex, frame))

		requireCorrupt := func(blockIndex uint64, frame []byte) {
			_, err := VerifyFrame(file, blockIndex, frame)
			require.Equal(r, errcode.Corrupt, errcode.Get(err))
		}
		requireCorrupt(blockIndex+1, frame)
		requireCorrupt(blockIndex, frame[:len(frame)-1])
		requireCorrupt(blockIndex, append(bytes.Clone(frame), 0))
		offsets := []int{rapid.IntRange(0, len(frame)-1).Draw(r, "offset")}
		for offset := 0; offset < GetProofSize(file.Size); offset += HashSize {
			offsets = append(offsets, offset)
		}
		for _, offset := range offsets {
			frame[offset] ^= 1
			requireCorrupt(blockIndex, frame)
			frame[offset] ^= 1
		}
	})
}

func TestHasherEqualsSumForAnyWriteSizes(t *testing.T) {
	data := generateData(1 << 20)
	rapid.Check(t, func(r *rapid.T) {
		hasher, offset := NewHasher(), 0
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 200_000), 0, 5).Draw(r, "writeSizes") {
			_, _ = hasher.Write(data[offset : offset+size])
			offset += size
		}
		require.Equal(r, Sum(data[:offset]), hasher.Sum())
	})
}

func TestHashingDoesNotAllocate(t *testing.T) {
	data := generateData(4 * BlockSize)
	file, pages := indexData(t, data)
	frame := make([]byte, GetFrameSize(file.Size, 1))
	source, prover, hasher := bytes.NewReader(data), NewProver(file, pages.loadPage), NewHasher()
	require.Zero(t, testing.AllocsPerRun(10, func() {
		Sum(data)
		_, _ = hasher.Write(data[1:])
		if err := ReadFrame(file, source, prover, 1, frame); err != nil {
			t.Error(err)
		}
	}))
}

func TestHashFileReportsTruncation(t *testing.T) {
	for _, size := range []int{10, 40 * BlockSize} {
		_, err := HashFile(t.Context(), bytes.NewReader(make([]byte, size/2)), uint64(size), HashOptions{})
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func BenchmarkSumBlock(b *testing.B) {
	data := generateData(BlockSize)
	b.SetBytes(BlockSize)
	for b.Loop() {
		Sum(data)
	}
}

// BenchmarkLibrarySumBlock is the reference for BenchmarkSumBlock.
func BenchmarkLibrarySumBlock(b *testing.B) {
	data := generateData(BlockSize)
	b.SetBytes(BlockSize)
	for b.Loop() {
		blake3.Sum256(data)
	}
}
