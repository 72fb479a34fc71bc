package mirrorlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	recordHeaderSize = 8
	readBufferSize   = 256 << 10
	// sectorSize is the smallest unit that a disk writes.
	sectorSize = 512
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Format describes a file of Magic, Version and records. A record is the size and the CRC32C of its
// payload (4 bytes each, big-endian), then the payload.
type Format struct {
	Magic          string
	Version        byte
	MaxPayloadSize int
}

// GetRecordSize returns the bytes that payload takes in a file.
func GetRecordSize(payload []byte) int { return recordHeaderSize + len(payload) }

// GetHeader returns the bytes that precede the first record.
func (f Format) GetHeader() []byte { return append([]byte(f.Magic), f.Version) }

// AppendRecord appends the record of payload to destination, which it returns unchanged on failure.
func (f Format) AppendRecord(destination, payload []byte) ([]byte, error) {
	if len(payload) == 0 || len(payload) > f.MaxPayloadSize {
		return destination, errcode.New(errcode.Invalid, "record has %d bytes, expected 1 to %d",
			len(payload), f.MaxPayloadSize)
	}
	destination = binary.BigEndian.AppendUint32(destination, uint32(len(payload)))
	destination = binary.BigEndian.AppendUint32(destination, crc32.Checksum(payload, checksumTable))
	return append(destination, payload...), nil
}

// ReadFile yields each payload of file once, in order, until yield returns false. A payload is valid during
// the call. After damage it continues in the next copy, and fails only if no complete copy is intact. A
// record that a crash may have torn ends the file without an error, so the caller must know how many were synced.
func (f Format) ReadFile(file File, yield func(payload []byte) bool) error {
	yieldedCount, isStopped := 0, false
	var readErr error
	for _, fileCopy := range file.Copies {
		readCount := 0
		reader := bufio.NewReaderSize(io.NewSectionReader(fileCopy, 0, math.MaxInt64), readBufferSize)
		err := f.readRecords(reader, func(payload []byte) bool {
			readCount++
			if readCount > yieldedCount {
				yieldedCount, isStopped = readCount, !yield(payload)
			}
			return !isStopped
		})
		// Only a copy of the greatest size is complete: a shorter one was on a disk that failed.
		isComplete := fileCopy.Size == file.Copies[0].Size
		if isStopped || isComplete && err == nil {
			return nil
		}
		if isComplete {
			readErr = err
		}
	}
	if errors.Is(readErr, io.ErrUnexpectedEOF) {
		return nil
	}
	return readErr
}

// readRecords returns io.ErrUnexpectedEOF if reader ends inside the header or a record, as it does after a
// crash and during a write, or if an invalid one has an unwritten sector.
func (f Format) readRecords(reader io.Reader, yield func(payload []byte) bool) error {
	buffer := make([]byte, len(f.Magic)+1)
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return convertEOF(err)
	}
	if magic, version := buffer[:len(f.Magic)], buffer[len(f.Magic)]; string(magic) != f.Magic || version != f.Version {
		return classifyDamage(buffer, 0, fmt.Errorf("header is %q with format version %d, but this program reads %q with version %d",
			magic, version, f.Magic, f.Version))
	}
	var header [recordHeaderSize]byte
	for recordIndex, offset := 0, len(buffer); ; recordIndex, offset = recordIndex+1, offset+GetRecordSize(buffer) {
		if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size := int64(binary.BigEndian.Uint32(header[:]))
		if size == 0 || size > int64(f.MaxPayloadSize) {
			return classifyDamage(header[:], offset, fmt.Errorf("record %d has size %d, expected 1 to %d", recordIndex, size, f.MaxPayloadSize))
		}
		buffer = slices.Grow(buffer[:0], int(size))[:size]
		if _, err := io.ReadFull(reader, buffer); err != nil {
			return convertEOF(err)
		}
		expected, actual := binary.BigEndian.Uint32(header[4:]), crc32.Checksum(buffer, checksumTable)
		if actual != expected {
			return classifyDamage(slices.Concat(header[:], buffer), offset,
				fmt.Errorf("record %d has checksum %08x, expected %08x", recordIndex, actual, expected))
		}
		if !yield(buffer) {
			return nil
		}
	}
}

// classifyDamage adds io.ErrUnexpectedEOF to cause if the part of invalid in one sector is all zeros. invalid begins at
// offset. After a power loss, a file can have the size of an unsynced append without all of its sectors.
func classifyDamage(invalid []byte, offset int, cause error) error {
	for size := sectorSize - offset%sectorSize; len(invalid) > 0; invalid, size = invalid[size:], sectorSize {
		if size = min(size, len(invalid)); slices.Max(invalid[:size]) == 0 {
			return fmt.Errorf("%w: %w", cause, io.ErrUnexpectedEOF)
		}
	}
	return cause
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
