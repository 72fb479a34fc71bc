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

func newCorrectedFile(source disk.File) correctedFile { return correctedFile{source, map[int64]byte{}} }

// correctBits inverts up to one flipped bit in each cell and header section, and leaves other damage. It fails only
// with an error that is no damage. The caller verifies the result.
func correctBits(source disk.File, location Location, fragmentIndex int) (correctedFile, error) {
	corrected := newCorrectedFile(source)
	var header *erasure.Header
	err := corrected.correctHeader(location.Geometry)
	if err == nil {
		header, err = readMatchingHeader(corrected, location, fragmentIndex)
	}
	if err == nil {
		err = corrected.correctCells(header)
	}
	if disk.IsDamage(err) {
		err = nil
	}
	return corrected, err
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

// correctCells skips as many other damaged cells as one run of bad sectors can touch. A failed read can take seconds.
func (f correctedFile) correctCells(header *erasure.Header) error {
	buffer := make([]byte, header.Geometry.GetRow(0).CellSize)
	maxSkippedCount := header.Geometry.GetParitySize()/len(buffer) + 2
	for rowIndex, skippedCount := 0, 0; rowIndex < len(header.Checksums); rowIndex++ {
		if err := f.correctCell(header, rowIndex, buffer, nil); err != nil {
			if skippedCount++; skippedCount > maxSkippedCount || !disk.IsDamage(err) {
				return err
			}
		}
	}
	return nil
}

// correctCell inverts one bit of a cell with a wrong checksum. If the trailer has corrected the range at the file offset
// *runOffset, it may instead invert a bit and its copy in that range.
func (f correctedFile) correctCell(header *erasure.Header, rowIndex int, buffer []byte, runOffset *int64) error {
	cell, offset := buffer[:header.Geometry.GetRow(rowIndex).CellSize], header.Geometry.GetCellOffset(rowIndex)
	checksum := header.Checksums[rowIndex]
	if err := readFull(f.File, cell, offset); err != nil || erasure.GetChecksum(cell) == checksum {
		return err
	}
	var bitIndexes []int
	if bitIndex, isFound := erasure.LocateFlippedBit(cell, checksum); isFound {
		bitIndexes = []int{bitIndex}
	} else if runOffset != nil {
		bitIndexes = erasure.LocateFlippedPair(cell, checksum, int(*runOffset-offset), header.Geometry.GetParitySize())
	}
	if len(bitIndexes) == 0 {
		return errcode.New(errcode.Corrupt, "cell of row %d differs in more than one bit", rowIndex)
	}
	for _, bitIndex := range bitIndexes {
		erasure.InvertBit(cell, bitIndex)
		f.correctedBytes[offset+int64(bitIndex/8)] = cell[bitIndex/8]
	}
	return nil
}
