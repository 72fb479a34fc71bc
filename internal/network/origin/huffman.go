package origin

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// Fields of a zstd frame, from RFC 8878, section 3.1.1.
const (
	zstdMagicNumber = 0xfd2fb528
	// zstdFrameDescriptor selects a single segment and a content size of 4 bytes.
	zstdFrameDescriptor = 0xa0
	zstdMaxBlockSize    = 128 << 10
	zstdBlockRaw        = 0
	zstdBlockCompressed = 2
	// zstdLiteralsFormat selects four Huffman streams with their own table, and two sizes of 18 bits.
	zstdLiteralsFormat     = 2 | 3<<2
	zstdLiteralsHeaderSize = 5
)

// minHuffmanBlockSize is the size in bytes below which a block is stored raw.
const minHuffmanBlockSize = 1024

var huffmanPool = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone, WantLogLess: 4} }}

// appendHuffmanFrame appends a zstd frame that has only literals, which package zstd has no level
// for. data is not empty.
func appendHuffmanFrame(output, data []byte) []byte {
	scratch := huffmanPool.Get().(*huff0.Scratch)
	defer huffmanPool.Put(scratch)
	output = append(binary.LittleEndian.AppendUint32(output, zstdMagicNumber), zstdFrameDescriptor)
	output = binary.LittleEndian.AppendUint32(output, uint32(len(data)))
	remainingSize := len(data)
	for block := range slices.Chunk(data, zstdMaxBlockSize) {
		remainingSize -= len(block)
		literals, err := []byte(nil), huff0.ErrIncompressible
		if len(block) >= minHuffmanBlockSize {
			literals, _, err = huff0.Compress4X(block, scratch)
		}
		if err != nil {
			output = append(appendBlockHeader(output, zstdBlockRaw, len(block), remainingSize == 0), block...)
			continue
		}
		output = appendBlockHeader(output, zstdBlockCompressed, zstdLiteralsHeaderSize+len(literals)+1, remainingSize == 0)
		output = appendLittleEndian(output, zstdLiteralsFormat|uint64(len(block))<<4|uint64(len(literals))<<22, zstdLiteralsHeaderSize)
		output = append(append(output, literals...), 0) // The block has no sequences.
	}
	return output
}

func appendBlockHeader(output []byte, blockType uint64, size int, isLast bool) []byte {
	header := blockType<<1 | uint64(size)<<3
	if isLast {
		header |= 1
	}
	return appendLittleEndian(output, header, 3)
}

func appendLittleEndian(output []byte, value uint64, byteCount int) []byte {
	return binary.LittleEndian.AppendUint64(output, value)[:len(output)+byteCount]
}
