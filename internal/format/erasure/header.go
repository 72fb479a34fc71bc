package erasure

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	headerMagic = "FEDSFRAG"
	// HeaderPrefixSize is the size in bytes of the header's fields before the cell checksums.
	HeaderPrefixSize = 80
	checksumSize     = 4
	// The cells of a fragment with at least minAlignedRowCount rows start on a page boundary,
	// which costs at most 0.4%. Shorter fragments are not padded.
	pageSize           = 4096
	minAlignedRowCount = 16
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// GetChecksum returns the CRC32C of data.
func GetChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// FragmentFormat is the format version of a fragment file. Manifests do not depend on it.
type FragmentFormat uint32

// The formats differ only in the trailer.
const (
	FragmentFormatWithoutTrailer FragmentFormat = 1
	FragmentFormatWithTrailer    FragmentFormat = 2
)

// Header opens a fragment file. The fragment's cells follow it.
type Header struct {
	Format        FragmentFormat
	StripeID      uint64
	Generation    uint64
	GroupIndex    int
	FragmentIndex int
	Geometry      Geometry
	// Hash is the BLAKE3 of the cells. It is zero while the fragment is being written.
	Hash [32]byte
	// Checksums has the CRC32C of each row's cell.
	Checksums []uint32
}

// HasAlignedCells reports whether the cells of a fragment file start on a page boundary.
func (g Geometry) HasAlignedCells() bool { return g.rowCount >= minAlignedRowCount }

// GetHeaderSize returns the offset of the first cell in a fragment file.
func (g Geometry) GetHeaderSize() int {
	size := HeaderPrefixSize + (g.rowCount+1)*checksumSize
	if g.HasAlignedCells() {
		size = (size + pageSize - 1) / pageSize * pageSize
	}
	return size
}

// IsComplete reports whether the header was written after the fragment's last cell.
func (h *Header) IsComplete() bool { return h.Hash != [32]byte{} }

// Encode returns the header's GetHeaderSize bytes. Absent checksums are encoded as zero.
func (h *Header) Encode() []byte {
	size := h.Geometry.GetHeaderSize()
	encoded := append(make([]byte, 0, size), headerMagic...)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(h.Format))
	encoded = append(encoded, byte(h.Geometry.dataGroupCount), byte(h.Geometry.dataFragmentCount), byte(h.GroupIndex), byte(h.FragmentIndex))
	encoded = binary.LittleEndian.AppendUint64(encoded, h.StripeID)
	encoded = binary.LittleEndian.AppendUint64(encoded, h.Generation)
	encoded = binary.LittleEndian.AppendUint64(encoded, h.Geometry.payloadSize)
	encoded = append(encoded, h.Hash[:]...)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(size))
	encoded = binary.LittleEndian.AppendUint32(encoded, GetChecksum(encoded))
	for _, checksum := range h.Checksums {
		encoded = binary.LittleEndian.AppendUint32(encoded, checksum)
	}
	encoded = encoded[:size-checksumSize]
	return binary.LittleEndian.AppendUint32(encoded, GetChecksum(encoded[HeaderPrefixSize:]))
}

// ParseHeaderPrefix parses the first HeaderPrefixSize bytes of a fragment file, which have every
// field but Checksums. The error is Corrupt for damage, and Other for a newer format version.
// Every version keeps the magic number, the version and the prefix checksum at these offsets.
func ParseHeaderPrefix(encoded []byte) (*Header, error) {
	if len(encoded) < HeaderPrefixSize || string(encoded[:len(headerMagic)]) != headerMagic {
		return nil, errcode.New(errcode.Corrupt, "fragment header is missing")
	}
	if err := verifyTrailingChecksum(encoded[:HeaderPrefixSize]); err != nil {
		return nil, err
	}
	format := FragmentFormat(binary.LittleEndian.Uint32(encoded[8:]))
	if format != FragmentFormatWithoutTrailer && format != FragmentFormatWithTrailer {
		return nil, errcode.New(errcode.Other, "fragment has format version %d, but this program supports up to %d: upgrade it",
			format, FragmentFormatWithTrailer)
	}
	layout := &pb.Layout{DataGroupCount: uint32(encoded[12]), DataFragmentCount: uint32(encoded[13])}
	geometry, err := NewGeometry(layout, binary.LittleEndian.Uint64(encoded[32:]))
	if err != nil {
		return nil, errcode.New(errcode.Corrupt, "fragment header: %w", err)
	}
	header := &Header{
		Format:        format,
		StripeID:      binary.LittleEndian.Uint64(encoded[16:]),
		Generation:    binary.LittleEndian.Uint64(encoded[24:]),
		GroupIndex:    int(encoded[14]),
		FragmentIndex: int(encoded[15]),
		Geometry:      geometry,
		Hash:          [32]byte(encoded[40:]),
	}
	size := binary.LittleEndian.Uint32(encoded[72:])
	if header.GroupIndex >= geometry.GetGroupCount() || header.FragmentIndex >= geometry.GetFragmentCount() || size != uint32(geometry.GetHeaderSize()) {
		return nil, errcode.New(errcode.Corrupt, "fragment header has group %d, fragment %d and size %d, which do not fit its layout",
			header.GroupIndex, header.FragmentIndex, size)
	}
	return header, nil
}

// ParseHeader parses the whole header at the start of encoded, with the errors of ParseHeaderPrefix.
func ParseHeader(encoded []byte) (*Header, error) {
	header, err := ParseHeaderPrefix(encoded)
	if err != nil {
		return nil, err
	}
	size := header.Geometry.GetHeaderSize()
	if len(encoded) < size {
		return nil, errcode.New(errcode.Corrupt, "fragment header has %d bytes, expected %d", len(encoded), size)
	}
	if err := verifyTrailingChecksum(encoded[HeaderPrefixSize:size]); err != nil {
		return nil, err
	}
	header.Checksums = make([]uint32, header.Geometry.rowCount)
	for rowIndex := range header.Checksums {
		header.Checksums[rowIndex] = binary.LittleEndian.Uint32(encoded[HeaderPrefixSize+rowIndex*checksumSize:])
	}
	return header, nil
}

func verifyTrailingChecksum(section []byte) error {
	end := len(section) - checksumSize
	if expected, actual := binary.LittleEndian.Uint32(section[end:]), GetChecksum(section[:end]); expected != actual {
		return errcode.New(errcode.Corrupt, "fragment header has checksum %08x, expected %08x", actual, expected)
	}
	return nil
}
