package erasure

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

func newTestGeometry(t require.TestingT, dataGroupCount, dataFragmentCount int, payloadSize uint64) Geometry {
	geometry, err := NewGeometry(&pb.Layout{DataGroupCount: uint32(dataGroupCount), DataFragmentCount: uint32(dataFragmentCount)}, payloadSize)
	require.NoError(t, err)
	return geometry
}

func generateBytes(seed uint8, size uint64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// encodeStreams returns the k+2 group streams of payload.
func encodeStreams(t require.TestingT, geometry Geometry, payload []byte) [][]byte {
	streams := make([][]byte, geometry.GetGroupCount())
	for groupIndex := range streams {
		streams[groupIndex] = make([]byte, geometry.GetGroupSize())
	}
	for span := range geometry.GetSpans(0, geometry.GetPayloadSize()) {
		copy(streams[span.GroupIndex][span.GroupOffset:], payload[span.PayloadOffset:][:span.Size])
	}
	require.NoError(t, geometry.Encode(streams))
	return streams
}

// loseFragment returns stream as rebuilt after the loss of one of its fragments.
func loseFragment(geometry Geometry, stream []byte, fragmentIndex int) (rebuilt []byte) {
	encoder := NewLocalEncoder(geometry)
	for rowIndex := range geometry.GetRowCount() {
		row := geometry.GetRow(rowIndex)
		data := stream[row.GroupOffset:][:row.CellSize*geometry.GetDataFragmentCount()]
		cells := slices.Concat(data, encoder.AddRow(data))
		copy(cells[fragmentIndex*row.CellSize:], bytes.Repeat([]byte{0xA5}, row.CellSize))
		RebuildCell(cells, row.CellSize, fragmentIndex)
		rebuilt = append(rebuilt, cells[:len(data)]...)
	}
	return rebuilt
}

func TestEverySitePairWithOneDiskAtEveryOtherSite(t *testing.T) {
	for k := MinDataGroupCount; k <= MaxDataGroupCount; k++ {
		t.Run(fmt.Sprintf("%d data groups", k), func(t *testing.T) {
			t.Parallel()
			for r := MinDataFragmentCount; r <= MaxDataFragmentCount; r++ {
				geometry := newTestGeometry(t, k, r, uint64(k*r*19-1))
				streams := encodeStreams(t, geometry, generateBytes(uint8(r), geometry.GetPayloadSize()))
				// rebuilt is by group, and then by lost fragment.
				rebuilt := make([][][]byte, len(streams))
				for groupIndex, stream := range streams {
					for fragmentIndex := range r + 1 {
						rebuilt[groupIndex] = append(rebuilt[groupIndex], loseFragment(geometry, stream, fragmentIndex))
						require.Equal(t, stream, rebuilt[groupIndex][fragmentIndex])
					}
				}
				random := rand.New(rand.NewPCG(uint64(k), uint64(r)))
				for first := range streams {
					for second := range first {
						remaining := make([][]byte, len(streams))
						for groupIndex := range streams {
							if groupIndex != first && groupIndex != second {
								remaining[groupIndex] = rebuilt[groupIndex][random.IntN(r+1)]
							}
						}
						beyondTolerance := slices.Clone(remaining)
						beyondTolerance[slices.IndexFunc(remaining, func(stream []byte) bool { return stream != nil })] = nil
						require.Equal(t, errcode.Unavailable, errcode.Get(geometry.Reconstruct(beyondTolerance)))

						require.NoError(t, geometry.Reconstruct(remaining))
						require.True(t, slices.EqualFunc(streams, remaining, bytes.Equal), "r=%d, lost groups %d and %d", r, first, second)
					}
				}
			}
		})
	}
}

func TestRangesDecodeAcrossRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		k, r := rapid.IntRange(2, 4).Draw(t, "k"), rapid.IntRange(1, 3).Draw(t, "r")
		size := max(1, rapid.IntRange(0, 2).Draw(t, "rowCount")*k*r*MaxCellSize+rapid.IntRange(-70, 70).Draw(t, "remainder"))
		geometry, payload := newTestGeometry(t, k, r, uint64(size)), generateBytes(1, uint64(size))
		require.Less(t, geometry.GetGroupSize()*uint64(k)-uint64(size), uint64(k*r), "padding")

		streams := encodeStreams(t, geometry, payload)
		for groupIndex := range streams {
			streams[groupIndex] = loseFragment(geometry, streams[groupIndex], rapid.IntRange(0, r).Draw(t, "fragment"))
		}
		streams[rapid.IntRange(0, k+1).Draw(t, "first")], streams[rapid.IntRange(0, k+1).Draw(t, "second")] = nil, nil
		require.NoError(t, geometry.ReconstructData(streams))

		offset := rapid.IntRange(0, size-1).Draw(t, "offset")
		length := rapid.IntRange(1, size-offset).Draw(t, "length")
		var actual []byte
		for span := range geometry.GetSpans(uint64(offset), uint64(length)) {
			require.Equal(t, geometry.GetRowIndex(span.PayloadOffset), geometry.GetGroupRowIndex(span.GroupOffset))
			actual = append(actual, streams[span.GroupIndex][span.GroupOffset:][:span.Size]...)
		}
		require.True(t, bytes.Equal(payload[offset:offset+length], actual))
	})
}

// A change of this value, such as by a new default matrix in the library, makes stored stripes unreadable.
func TestFormatIsFrozen(t *testing.T) {
	geometry := newTestGeometry(t, 8, 8, 8*8*MaxCellSize+1000)
	payload := make([]byte, geometry.GetPayloadSize())
	for index := range payload {
		payload[index] = byte(index % 251)
	}
	digest := content.NewHasher()
	for groupIndex, stream := range encodeStreams(t, geometry, payload) {
		encoder := NewLocalEncoder(geometry)
		encoder.AddRow(stream[:8*MaxCellSize])
		encoder.AddRow(stream[8*MaxCellSize:])
		for fragmentIndex, hash := range encoder.GetHashes() {
			header := Header{Format: FragmentFormatWithoutTrailer, StripeID: 7, Generation: 9, GroupIndex: groupIndex, FragmentIndex: fragmentIndex, Geometry: geometry, Hash: hash, Checksums: []uint32{1, 2}}
			_, _ = digest.Write(header.Encode())
		}
	}
	actual := digest.Sum()
	require.Equal(t, "59735963f8a52827f4fd866bc98bd0888144b6219f7ef259b4b4fd3cedc5c5fe", hex.EncodeToString(actual[:]))
}

func TestGeometryBounds(t *testing.T) {
	for _, invalid := range [][3]uint64{{1, 1, 1}, {17, 1, 1}, {2, 0, 1}, {2, 17, 1}, {8, 8, 0}, {8, 8, MaxPayloadSize + 1}} {
		_, err := NewGeometry(&pb.Layout{DataGroupCount: uint32(invalid[0]), DataFragmentCount: uint32(invalid[1])}, invalid[2])
		require.Equal(t, errcode.Invalid, errcode.Get(err), "%v", invalid)
	}
	_, err := GetStripeGeometry(&pb.Stripe{FormatVersion: MaxStripeFormatVersion + 1})
	require.ErrorContains(t, err, "upgrade")
	for _, size := range []uint64{6_000_000, 64 << 20, MaxPayloadSize} {
		require.Less(t, float64(90*newTestGeometry(t, 8, 8, size).GetBodySize())/float64(size), 1.415)
	}
	require.Less(t, float64(90*newTestGeometry(t, 8, 8, MaxPayloadSize).GetFileSize(FragmentFormatWithTrailer))/MaxPayloadSize, 1.413)
}

func TestHeaderDetectsEveryFlippedBit(t *testing.T) {
	expected := &Header{Format: FragmentFormatWithTrailer, StripeID: 1 << 60, Generation: 5, GroupIndex: 3, FragmentIndex: 1, Hash: [32]byte{1},
		Geometry: newTestGeometry(t, 2, 1, 300_000), Checksums: []uint32{1, 2, 3}}
	encoded := expected.Encode()
	actual, err := ParseHeader(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for bitIndex := range len(encoded) * 8 {
		damaged := slices.Clone(encoded)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := ParseHeader(damaged)
		require.Equal(t, errcode.Corrupt, errcode.Get(err), "bit %d", bitIndex)
	}
}

func TestHeaderOfNewerVersionIsRefusedButNotCorrupt(t *testing.T) {
	encoded := (&Header{Format: FragmentFormatWithTrailer, Geometry: newTestGeometry(t, 2, 1, 1)}).Encode()
	encoded[8]++
	checksum := GetChecksum(encoded[:HeaderPrefixSize-checksumSize])
	for index := range checksumSize {
		encoded[HeaderPrefixSize-checksumSize+index] = byte(checksum >> (8 * index))
	}
	_, err := ParseHeader(encoded)
	require.ErrorContains(t, err, "format version 3")
	require.NotEqual(t, errcode.Corrupt, errcode.Get(err))
}

func FuzzParseHeader(f *testing.F) {
	f.Add((&Header{Format: FragmentFormatWithTrailer, Geometry: newTestGeometry(f, 2, 1, 300_000), Checksums: []uint32{1, 2, 3}}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if header, err := ParseHeader(encoded); err == nil {
			reparsed, err := ParseHeader(header.Encode())
			require.NoError(t, err)
			require.Equal(t, header, reparsed)
		}
	})
}

func BenchmarkLocalEncoder(b *testing.B) {
	encoder, cells := NewLocalEncoder(newTestGeometry(b, 8, 8, MaxPayloadSize)), generateBytes(1, 8*MaxCellSize)
	b.SetBytes(int64(len(cells)))
	for b.Loop() {
		encoder.AddRow(cells)
	}
}
