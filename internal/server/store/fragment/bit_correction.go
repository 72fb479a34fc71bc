package fragment

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// correctedFile reads a fragment file as it was before its bits flipped.
type correctedFile struct {
	disk.File
	// correctedBytes has the original value of each damaged byte, by file offset.
	correctedBytes map[int64]byte
}

func (f correctedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	for byteOffset, value := range f.correctedBytes {
		if index := byteOffset - offset; index >= 0 && index < int64(size) {
			buffer[index] = value
		}
	}
	return size, err
}

// correctBits returns a verified reader of a file with up to one flipped bit in each cell and header section.
func correctBits(source disk.File, location Location, fragmentIndex int) (*fragmentReader, error) {
	corrected := correctedFile{source, map[int64]byte{}}
	if err := corrected.correctHeader(location.Geometry); err != nil {
		return nil, err
	}
	header, err := readMatchingHeader(corrected, location, fragmentIndex)
	if err == nil {
		err = corrected.correctCells(header)
	}
	if err != nil {
		return nil, err
	}
	return verifyCorrectedFile(corrected, location, fragmentIndex)
}

func (f correctedFile) correctHeader(geometry erasure.Geometry) error {
	encoded := make([]byte, geometry.GetHeaderSize())
	if err := readFull(f.File, encoded, 0); err != nil {
		return err
	}
	stored := string(encoded)
	erasure.CorrectHeader(encoded)
	for offset, value := range encoded {
		if value != stored[offset] {
			f.correctedBytes[int64(offset)] = value
		}
	}
	return nil
}

func (f correctedFile) correctCells(header *erasure.Header) error {
	buffer := make([]byte, header.Geometry.GetRow(0).CellSize)
	for rowIndex, checksum := range header.Checksums {
		cell, offset := buffer[:header.Geometry.GetRow(rowIndex).CellSize], header.Geometry.GetCellOffset(rowIndex)
		if err := readFull(f.File, cell, offset); err != nil {
			return err
		}
		if erasure.GetChecksum(cell) == checksum {
			continue
		}
		bitIndex, isFound := erasure.LocateFlippedBit(cell, checksum)
		if !isFound {
			return errcode.New(errcode.Corrupt, "cell of row %d differs in more than one bit", rowIndex)
		}
		erasure.InvertBit(cell, bitIndex)
		f.correctedBytes[offset+int64(bitIndex/8)] = cell[bitIndex/8]
	}
	return nil
}
