package erasure

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"
)

// getBitSyndromes returns, for each bit of MaxCellSize bytes, how its inversion changes their checksum. The CRC is linear, so
// that is the register that the bit leaves if only zeros follow, and shorter data has the table's end.
var getBitSyndromes = sync.OnceValue(func() []uint32 {
	syndromes, register := make([]uint32, 8*MaxCellSize), uint32(1)
	for bitIndex := len(syndromes) - 1; bitIndex >= 0; bitIndex-- {
		register = (register >> 1) ^ (register&1)*crc32.Castagnoli
		syndromes[bitIndex] = register
	}
	return syndromes
})

// LocateFlippedBit returns the index of the one bit whose inversion gives data, of at most MaxCellSize bytes, expectedChecksum.
// Bit 0 is the lowest of the first byte. The index is unique, since CRC32C has Hamming distance 4 up to 256 MiB. Damage to three
// bits or more can have the checksum of a single flip, so the caller verifies the result with a hash.
func LocateFlippedBit(data []byte, expectedChecksum uint32) (bitIndex int, isFound bool) {
	bitIndex = slices.Index(getBitSyndromes()[8*(MaxCellSize-len(data)):], GetChecksum(data)^expectedChecksum)
	return max(bitIndex, 0), bitIndex >= 0
}

// LocateFlippedPair is LocateFlippedBit for two bits. The first is in the period bytes from offset, which may lie partly outside
// data, and the second is a multiple of period bytes away.
func LocateFlippedPair(data []byte, expectedChecksum uint32, offset, period int) (bitIndexes []int) {
	syndromes, expected := getBitSyndromes()[8*(MaxCellSize-len(data)):], GetChecksum(data)^expectedChecksum
	for distance := -len(data) / period * period; distance < len(data); distance += period {
		start, end := 8*max(offset, 0, -distance), 8*min(offset+period, len(data), len(data)-distance)
		if start >= end || distance == 0 {
			continue
		}
		partners := syndromes[start+8*distance : end+8*distance]
		for i, syndrome := range syndromes[start:end] {
			if syndrome^partners[i] == expected {
				return []int{start + i, start + i + 8*distance}
			}
		}
	}
	return nil
}

// InvertBit inverts the bit of data that has bitIndex, as LocateFlippedBit counts.
func InvertBit(data []byte, bitIndex int) { data[bitIndex/8] ^= 1 << (bitIndex % 8) }

// CorrectHeader inverts up to one flipped bit in each of the two checksummed sections of encoded, which has
// GetHeaderSize bytes.
func CorrectHeader(encoded []byte) {
	for _, section := range [][]byte{encoded[:HeaderPrefixSize], encoded[HeaderPrefixSize:]} {
		data, trailer := section[:len(section)-checksumSize], section[len(section)-checksumSize:]
		expected, actual := binary.LittleEndian.Uint32(trailer), GetChecksum(data)
		if bits.OnesCount32(expected^actual) == 1 {
			binary.LittleEndian.PutUint32(trailer, actual)
		} else if bitIndex, isFound := LocateFlippedBit(data, expected); isFound {
			InvertBit(data, bitIndex)
		}
	}
}
