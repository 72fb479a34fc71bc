package content

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"
)

const (
	// vectorSize is the number of bytes that the library compresses in one SIMD call.
	vectorSize = guts.MaxSIMD * guts.ChunkSize
	// maxSerialWriteSize is the largest write for which blake3.Hasher neither allocates nor starts
	// goroutines.
	maxSerialWriteSize = 4 * vectorSize
)

// Sum returns the BLAKE3 hash of data. It runs on the calling goroutine and does not allocate.
func Sum(data []byte) Hash {
	return getRootHash(compressSubtree(data, 0))
}

// Hasher computes the BLAKE3 hash of a stream on the calling goroutine.
type Hasher struct {
	state *blake3.Hasher
}

// NewHasher returns a Hasher of the empty stream.
func NewHasher() *Hasher {
	return &Hasher{state: blake3.New(HashSize, nil)}
}

// Write appends data to the stream. It never fails.
func (h *Hasher) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += maxSerialWriteSize {
		_, _ = h.state.Write(data[offset:min(offset+maxSerialWriteSize, len(data))])
	}
	return len(data), nil
}

// Sum returns the hash of the bytes written so far.
func (h *Hasher) Sum() (hash Hash) {
	h.state.Sum(hash[:0])
	return hash
}

// Reset empties the stream.
func (h *Hasher) Reset() { h.state.Reset() }

func compressBlock(blockIndex uint64, data []byte) guts.Node {
	return compressSubtree(data, blockIndex*(BlockSize/guts.ChunkSize))
}

// compressSubtree returns the top node of the subtree over data, which starts at firstChunk.
func compressSubtree(data []byte, firstChunk uint64) guts.Node {
	if len(data) <= vectorSize {
		return guts.CompressSlice(data, &guts.IV, firstChunk, 0)
	}
	leftSize := 1 << (bits.Len(uint(len(data)-1)) - 1)
	left := guts.ChainingValue(compressSubtree(data[:leftSize], firstChunk))
	right := guts.ChainingValue(compressSubtree(data[leftSize:], firstChunk+uint64(leftSize/guts.ChunkSize)))
	return guts.ParentNode(left, right, &guts.IV, 0)
}

func joinNodes(left, right Hash) guts.Node {
	return guts.ParentNode(decodeWords(left), decodeWords(right), &guts.IV, 0)
}

func getRootHash(node guts.Node) Hash {
	node.Flags |= guts.FlagRoot
	return getChainingValue(node)
}

func getChainingValue(node guts.Node) (value Hash) {
	for i, word := range guts.ChainingValue(node) {
		binary.LittleEndian.PutUint32(value[4*i:], word)
	}
	return value
}

func decodeWords(value Hash) (words [8]uint32) {
	for i := range words {
		words[i] = binary.LittleEndian.Uint32(value[4*i:])
	}
	return words
}
