package chaos

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

func TestOnlyAPrefixOfItsTrailerMayFollowAFragmentOfFormat1(t *testing.T) {
	for _, cellSize := range []int{1, 100000, 3300000} {
		geometry, err := erasure.NewGeometry(&pb.Layout{DataGroupCount: 2, DataFragmentCount: 1}, uint64(2*cellSize))
		require.NoError(t, err)
		header, cells := &erasure.Header{Format: 1, StripeID: 7, Generation: 9, Geometry: geometry}, bytes.Repeat([]byte{1, 2, 3}, cellSize)[:cellSize]
		for cell := range slices.Chunk(cells, erasure.MaxCellSize) {
			header.Checksums = append(header.Checksums, erasure.GetChecksum(cell))
		}
		body, cellParity := slices.Concat(header.Encode(), cells), make(erasure.FileParity, geometry.GetParitySize())
		cellParity.AddBytes(cells, geometry.GetCellOffset(0))
		header.Format = erasure.FragmentFormatWithTrailer
		data := slices.Concat(body, header.EncodeTrailer(cellParity))
		for _, size := range []int{len(body), len(body) + 1, len(data) - 1, len(data)} {
			require.True(t, hasPartialTrailer(data[:size], len(body)), "%d of %d bytes", size, len(data))
		}
		require.False(t, hasPartialTrailer(append(data, 0), len(body)))
		require.False(t, hasPartialTrailer(append(body, 1), len(body)))
		data[len(data)-1] ^= 1
		require.False(t, hasPartialTrailer(data, len(body)))
	}
}
