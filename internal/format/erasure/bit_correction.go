package erasure

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// LocateFlippedBit returns the index of the one bit whose inversion gives data expectedChecksum. Bit 0 is the
// lowest of the first byte. The index is unique, since CRC32C has Hamming distance 4 up to 256 MiB. Damage to three
// bits or more can have the checksum of a single flip, so the caller verifies the result with a hash.
func LocateFlippedBit(data []byte, expectedChecksum uint32) (bitIndex int, isFound bool) {
	syndrome := GetChecksum(data) ^ expectedChecksum
	// The CRC is linear: a flip changes it by the register that the bit leaves if only zeros follow.
	register := uint32(1)
	for bitIndex = 8*len(data) - 1; bitIndex >= 0 && syndrome != 0; bitIndex-- {
		register = shiftRegister(register)
		if register == syndrome {
			return bitIndex, true
		}
	}
	return 0, false
}

// LocateFlippedPair is LocateFlippedBit for two bits, of which the second has the index getPartner(bitIndex).
func LocateFlippedPair(data []byte, expectedChecksum uint32, getPartner func(bitIndex int) int) (bitIndex int, isFound bool) {
	syndrome, registers, register := GetChecksum(data)^expectedChecksum, make([]uint32, 8*len(data)), uint32(1)
	for bitIndex := len(registers) - 1; bitIndex >= 0; bitIndex-- {
		register = shiftRegister(register)
		registers[bitIndex] = register
	}
	for bitIndex, register := range registers {
		if partner := getPartner(bitIndex); partner >= 0 && partner < len(registers) && register^registers[partner] == syndrome {
			return bitIndex, true
		}
	}
	return 0, false
}

// shiftRegister feeds one zero bit to the CRC.
func shiftRegister(register uint32) uint32 { return (register >> 1) ^ (register&1)*crc32.Castagnoli }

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
