package erasure

import (
	"crypto/subtle"
	"fmt"

	"github.com/klauspost/reedsolomon"

	"github.com/fedstore/fedstore/internal/format/content"
)

// LocalEncoder computes the local parity and the fragment hashes of one group stream. The writer
// and the store each run one, and a stripe commits only if their hashes agree.
type LocalEncoder struct {
	coder   reedsolomon.Encoder
	hashers []*content.Hasher // by fragment index
	parity  []byte
	cells   [][]byte // of the current row, by fragment index
}

// NewLocalEncoder returns an encoder that is at the start of a group stream.
func NewLocalEncoder(geometry Geometry) *LocalEncoder {
	encoder := &LocalEncoder{
		coder:  localCoders[geometry.dataFragmentCount].getEncoder(geometry.dataFragmentCount, 1),
		parity: make([]byte, geometry.GetRow(0).CellSize), cells: make([][]byte, geometry.GetFragmentCount()),
	}
	for range geometry.GetFragmentCount() {
		encoder.hashers = append(encoder.hashers, content.NewHasher())
	}
	return encoder
}

// AddRow takes the group's r cells of the next row. It returns the row's parity cell, which is
// valid until the next call.
func (e *LocalEncoder) AddRow(cells []byte) (parity []byte) {
	dataFragmentCount := len(e.hashers) - 1
	cellSize := len(cells) / dataFragmentCount
	parity = e.parity[:cellSize]
	for fragmentIndex := range dataFragmentCount {
		e.cells[fragmentIndex] = cells[fragmentIndex*cellSize:][:cellSize]
	}
	e.cells[dataFragmentCount] = parity
	// Parity comes first: its sequential reads load the row into the cache, which doubles the rate of hashing.
	if err := e.coder.Encode(e.cells); err != nil {
		panic(fmt.Sprintf("encode %d cells of %d bytes: %v", dataFragmentCount, cellSize, err))
	}
	for fragmentIndex, hasher := range e.hashers {
		_, _ = hasher.Write(e.cells[fragmentIndex]) // never fails
	}
	return parity
}

// GetHashes returns the hash of each fragment, once every row has been added.
func (e *LocalEncoder) GetHashes() []content.Hash {
	hashes := make([]content.Hash, len(e.hashers))
	for fragmentIndex, hasher := range e.hashers {
		hashes[fragmentIndex] = hasher.Sum()
	}
	return hashes
}

// RebuildCell overwrites one cell with the XOR of the others. cells holds the r+1 cells of one row
// of a group, each of cellSize bytes.
func RebuildCell(cells []byte, cellSize, fragmentIndex int) {
	target := cells[fragmentIndex*cellSize:][:cellSize]
	clear(target)
	for offset := 0; offset < len(cells); offset += cellSize {
		if offset != fragmentIndex*cellSize {
			subtle.XORBytes(target, target, cells[offset:][:cellSize])
		}
	}
}
