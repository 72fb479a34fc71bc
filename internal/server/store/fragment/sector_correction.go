package fragment

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

const (
	// parityReadSize is the size in bytes of the reads that compute the parity of a whole file.
	parityReadSize = 1 << 20
	// logicalSectorSize is the least size in bytes of a disk's sector. A run of bad ones starts at a multiple of it.
	logicalSectorSize = 512
)

// patchedFile reads patch in place of the file's bytes at patchOffset, which may be unreadable.
type patchedFile struct {
	disk.File
	patch       []byte
	patchOffset int64
}

func (f patchedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	getIndex := func(fileOffset int64) int { return int(min(max(fileOffset-offset, 0), int64(len(buffer)))) }
	start, end := getIndex(f.patchOffset), getIndex(f.patchOffset+int64(len(f.patch)))
	if start == end {
		return f.File.ReadAt(buffer, offset)
	}
	if size, err := f.File.ReadAt(buffer[:start], offset); size < start {
		return size, err
	}
	copy(buffer[start:end], f.patch[offset+int64(start)-f.patchOffset:])
	size, err := f.File.ReadAt(buffer[end:], offset+int64(end))
	return end + size, err
}

// readSyndrome reads a file with a trailer, whose damage lies in the sectors from offset start up to end. It returns
// those sectors, with zeros for unreadable ones, and the parity of the file as it was read.
func readSyndrome(source disk.File, fileSize int64, paritySize int, start, end int64) ([]byte, erasure.FileParity, error) {
	_ = pagecache.EvictPages(source) // A failed write of other pages does not prevent a correction.
	pagecache.DisableReadAhead(source)
	sectors, unreadableSize := make([]byte, min(end, fileSize)-start), 0
	for index := 0; index < len(sectors); index += erasure.SectorSize {
		sector := sectors[index:][:erasure.SectorSize]
		if err := readFull(source, sector, start+int64(index)); err != nil {
			// A failed read can take seconds, so none follows once a correction is impossible.
			if unreadableSize += len(sector); !disk.IsMediaError(err) || unreadableSize > paritySize {
				return nil, nil, err
			}
			clear(sector)
		}
	}
	syndrome, buffer := make(erasure.FileParity, paritySize), make([]byte, min(fileSize, parityReadSize))
	for offset := int64(0); offset < fileSize; offset += parityReadSize {
		chunk := buffer[:min(fileSize-offset, parityReadSize)]
		if err := readFull(patchedFile{source, sectors, start}, chunk, offset); err != nil {
			return nil, nil, err
		}
		syndrome.AddBytes(chunk, offset)
	}
	return sectors, syndrome, nil
}

// recoverHeaderPrefix computes the header prefix of a file of fileSize bytes from its other sectors.
func recoverHeaderPrefix(source disk.File, fileSize int64) (*erasure.Header, error) {
	paritySize, mayHaveTrailer := erasure.InferParitySize(fileSize)
	if !mayHaveTrailer {
		return nil, errcode.New(errcode.Corrupt, "a fragment file of %d bytes has no trailer", fileSize)
	}
	sectors, syndrome, err := readSyndrome(source, fileSize, paritySize, 0, int64(paritySize))
	if err != nil {
		return nil, err
	}
	syndrome.CorrectBytes(sectors, 0)
	return erasure.ParseHeaderPrefix(sectors)
}

// damagedSection is the header or a cell, from file offset start up to end.
type damagedSection struct {
	start, end int64
	// verify reads the section from source.
	verify func(source disk.File) error
	// correctBits is correctedFile.correctHeader or correctedFile.correctCell for the section.
	correctBits func(file correctedFile, runOffset int64) error
}

// findDamagedSection returns the first section of a fragment file that is unreadable or has a wrong checksum. It
// returns an empty section if there is none.
func findDamagedSection(source disk.File, location Location, fragmentIndex int) (damagedSection, error) {
	geometry := location.Geometry
	var header *erasure.Header
	section := damagedSection{0, int64(geometry.GetHeaderSize()), func(source disk.File) (err error) {
		header, err = readMatchingHeader(source, location, fragmentIndex)
		return err
	}, func(file correctedFile, _ int64) error { return file.correctHeader(geometry) }}
	buffer := make([]byte, geometry.GetRow(0).CellSize)
	err := section.verify(source)
	for rowIndex := 0; rowIndex < geometry.GetRowCount() && err == nil; rowIndex++ {
		cell, offset := buffer[:geometry.GetRow(rowIndex).CellSize], geometry.GetCellOffset(rowIndex)
		section = damagedSection{offset, offset + int64(len(cell)), func(source disk.File) error {
			return (&fragmentReader{file: source, header: header}).readCell(rowIndex, cell)
		}, func(file correctedFile, runOffset int64) error {
			return file.correctCell(header, rowIndex, buffer, &runOffset)
		}}
		err = section.verify(source)
	}
	if !disk.IsDamage(err) {
		return damagedSection{}, err
	}
	return section, nil
}

// correctSectors returns a verified reader of a file with one run of bad sectors that is no longer than its parity.
func correctSectors(source disk.File, location Location, fragmentIndex int) (*fragmentReader, error) {
	section, err := findDamagedSection(source, location, fragmentIndex)
	if err != nil {
		return nil, err
	}
	geometry := location.Geometry
	fileSize, paritySize := int64(geometry.GetFileSize(erasure.FragmentFormatWithTrailer)), geometry.GetParitySize()
	firstOffset, lastOffset := section.start/erasure.SectorSize*erasure.SectorSize, (section.end-1)/logicalSectorSize*logicalSectorSize
	endOffset := (lastOffset+erasure.SectorSize-1)/erasure.SectorSize*erasure.SectorSize + int64(paritySize)
	sectors, syndrome, err := readSyndrome(source, fileSize, paritySize, firstOffset, endOffset)
	if err != nil {
		return nil, err
	}
	// The parity copies each flipped bit that no checksum could locate into the corrected range, to the offset that is equal
	// modulo its size. The search for such bits is slow, so it comes second.
	for _, hasFlippedBits := range []bool{false, true} {
		// The run starts in the section. A range that starts later leaves its first sector wrong.
		for offset := lastOffset; offset >= firstOffset && section.verify != nil; offset -= logicalSectorSize {
			patched := patchedFile{source, slices.Clone(sectors), firstOffset}
			run := patched.patch[offset-firstOffset:]
			syndrome.CorrectBytes(run[:min(len(run), paritySize)], offset)
			corrected := newCorrectedFile(patched)
			if hasFlippedBits && section.correctBits(corrected, offset) != nil || section.verify(corrected) != nil {
				continue
			}
			// A checksum can suggest flipped bits by chance, so only an exact match ends the search.
			if _, reader, err := correctAndVerifyBits(corrected, location, fragmentIndex); !disk.IsDamage(err) {
				return reader, err
			} else if len(corrected.correctedBytes) == 0 {
				break
			}
		}
	}
	return nil, errcode.New(errcode.Corrupt, "the trailer does not correct the damage at offset %d", section.start)
}

// correctAndVerifyBits returns the result of correctBits, and a reader if no other damage is left.
func correctAndVerifyBits(source disk.File, location Location, fragmentIndex int) (correctedFile, *fragmentReader, error) {
	corrected, err := correctBits(source, location, fragmentIndex)
	if err != nil {
		return corrected, nil, err
	}
	reader, err := verifyCorrectedFile(corrected, location, fragmentIndex)
	return corrected, reader, err
}

// verifyCorrectedFile reads all cells, because only the fragment's hash proves that a correction is right.
func verifyCorrectedFile(corrected disk.File, location Location, fragmentIndex int) (*fragmentReader, error) {
	header, err := readMatchingHeader(corrected, location, fragmentIndex)
	if err != nil {
		return nil, err
	}
	reader := &fragmentReader{file: corrected, header: header}
	return reader, reader.verifyCells(context.Background(), nil)
}

// openCorrectedFragment is openFragment for a file with damage that correctBits and correctSectors correct.
func openCorrectedFragment(
	files disk.FileSystem, source *disk.Disk, location Location, fragmentIndex int,
) (*fragmentReader, error) {
	opened, err := files.Open(source.GetFragmentPath(location.StripeID))
	if err != nil {
		return nil, err
	}
	corrected, reader, err := correctAndVerifyBits(opened, location, fragmentIndex)
	if disk.IsDamage(err) {
		reader, err = correctSectors(corrected, location, fragmentIndex)
	}
	if disk.IsDamage(err) && len(corrected.correctedBytes) > 0 {
		// A bad sector has the checksum of a flipped bit in one of 8,192 cases.
		reader, err = correctSectors(opened, location, fragmentIndex)
	}
	if err != nil {
		_ = opened.Close()
		return nil, err
	}
	return reader, nil
}
