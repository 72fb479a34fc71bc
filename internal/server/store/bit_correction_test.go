package store

import (
	"encoding/binary"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

func TestFlippedBitAndLostFragmentAreCorrectedLocally(t *testing.T) {
	t.Run("without trailers", func(t *testing.T) { testFlippedBitAndLostFragment(t, version.V3) })
	t.Run("with trailers", func(t *testing.T) { testFlippedBitAndLostFragment(t, version.V4) })
}

func testFlippedBitAndLostFragment(t *testing.T, federationVersion uint32) {
	f := startMaintenanceFixture(t, federationVersion)
	stripe := f.commitStripe(threeRowSize, false)
	geometry, err := erasure.GetStripeGeometry(stripe)
	require.NoError(t, err)
	stream, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: geometry.GetGroupSize()})
	require.NoError(t, err)
	expected, headerSize := f.takeImage(), geometry.GetHeaderSize()
	lastOffset := int(geometry.GetBodySize()) - 1
	for name, offsets := range map[string][]int{
		"magic number": {0}, "generation": {31}, "hash": {50}, "prefix checksum": {erasure.HeaderPrefixSize - 1},
		"cell checksum": {erasure.HeaderPrefixSize}, "header checksum": {headerSize - 1},
		"first cell": {headerSize}, "last cell": {lastOffset},
		"every section": {20, erasure.HeaderPrefixSize, headerSize, headerSize + erasure.MaxCellSize, lastOffset},
	} {
		for _, flippedIndex := range []int{0, 3} {
			t.Logf("%s of fragment %d", name, flippedIndex)
			image, path := maps.Clone(expected), f.getFragmentPath(stripe, flippedIndex)
			damaged := []byte(image[path])
			for _, offset := range offsets {
				damaged[offset] ^= 1 << (offset % 8)
			}
			image[path] = string(damaged)
			delete(image, f.getFragmentPath(stripe, 1))
			f.restoreImage(image)
			f.requireReadable(stripe, stream)
			require.NoError(t, f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.CorrectAll))
			require.False(t, f.hasStartedRepair())
			require.True(t, maps.Equal(expected, f.takeImage()))
		}
	}
}

func TestDamageWithTheChecksumOfOneFlipIsNotServed(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	image, path := f.takeImage(), f.getFragmentPath(stripe, 0)
	damaged := []byte(image[path])
	header, err := erasure.ParseHeader(damaged)
	require.NoError(t, err)
	cell := damaged[header.Geometry.GetHeaderSize():header.Geometry.GetBodySize()]
	clear(damaged[header.Geometry.GetBodySize():]) // The trailer would correct the cell.
	const generatorPolynomial = 0x1_05ec_76f1      // Adding it leaves the CRC32C unchanged.
	binary.LittleEndian.PutUint64(cell, binary.LittleEndian.Uint64(cell)^generatorPolynomial)
	cell[100] ^= 1
	bitIndex, isFound := erasure.LocateFlippedBit(cell, header.Checksums[0])
	require.True(t, isFound)
	require.Equal(t, 800, bitIndex)
	image[path] = string(damaged)
	delete(image, f.getFragmentPath(stripe, 1))
	f.restoreImage(image)
	actual, err := f.readRanges(stripe, storetest.ReadableName, &pb.ByteRange{Length: 8})
	require.ErrorContains(t, err, "two unreadable cells")
	require.Empty(t, actual)
}
