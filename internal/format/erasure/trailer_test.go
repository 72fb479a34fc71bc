package erasure

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The digests are those of docs/design/format.md, from an implementation that shares no code with this one.
func TestFragmentFormatWithTrailerIsFrozen(t *testing.T) {
	for _, vector := range []struct {
		fragmentSize, fileSize uint64
		digest                 string
	}{
		{1, 8192, "714b6a004a6ce4e82b5bde7d9c4fd8e963e2ebbb05c7e004a0b02ac026ca449d"},
		{100000, 106496, "17af7c468738874851eaad1ee6cbc3786c8470da51b4765c1a9396f0a9e9a3a0"},
		{3300000, 3317760, "adb71f5bb3cb0fd78105c8c92be62121f39b16b2e2bcbf80c52c6406b178f094"},
	} {
		geometry, cells := newTestGeometry(t, 2, 1, 2*vector.fragmentSize), make([]byte, vector.fragmentSize)
		for index := range cells {
			cells[index] = byte(index % 251)
		}
		header := &Header{
			Format: FragmentFormatWithTrailer, StripeID: 7, Generation: 9, GroupIndex: 3, FragmentIndex: 1,
			Geometry: geometry, Hash: [32]byte(bytes.Repeat([]byte{1}, 32)),
		}
		for cell := range slices.Chunk(cells, MaxCellSize) {
			header.Checksums = append(header.Checksums, GetChecksum(cell))
		}
		cellParity := make(FileParity, geometry.GetParitySize())
		cellParity.AddBytes(cells, geometry.GetCellOffset(0))
		encoded := slices.Concat(header.Encode(), cells, header.EncodeTrailer(cellParity))
		require.Equal(t, vector.fileSize, geometry.GetFileSize(FragmentFormatWithTrailer))
		require.Equal(t, vector.digest, fmt.Sprintf("%x", sha256.Sum256(encoded)))
	}
}

func TestParitySizeFollowsFromEveryFileSize(t *testing.T) {
	for payloadSize := uint64(1); payloadSize <= MaxPayloadSize; payloadSize += 2 * SectorSize {
		geometry := newTestGeometry(t, 2, 1, payloadSize)
		actual, _ := InferParitySize(int64(geometry.GetFileSize(FragmentFormatWithTrailer)))
		require.Equal(t, geometry.GetParitySize(), actual, "payload size %d", payloadSize)
	}
}

func BenchmarkFileParity(b *testing.B) {
	parity, cell := make(FileParity, MaxCellSize), generateBytes(1, MaxCellSize)
	b.SetBytes(MaxCellSize)
	for b.Loop() {
		parity.AddBytes(cell, SectorSize)
	}
}
