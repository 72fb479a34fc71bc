package audit

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

type segmentCopy struct {
	path string
	size int64
}

// segmentCopies is one segment on all disks, longest copy first.
type segmentCopies struct {
	firstNanos int64
	copies     []segmentCopy
}

// listSegments returns the segments on the readable disks, oldest first.
func listSegments(directories []string) []segmentCopies {
	copiesByTime := map[int64][]segmentCopy{}
	for _, directory := range directories {
		entries, _ := os.ReadDir(directory) // A failed disk contributes nothing.
		for _, entry := range entries {
			digits, isSegment := strings.CutSuffix(entry.Name(), segmentSuffix)
			firstNanos, parseErr := strconv.ParseInt(digits, 10, 64)
			if info, err := entry.Info(); isSegment && parseErr == nil && err == nil {
				copiesByTime[firstNanos] = append(copiesByTime[firstNanos], segmentCopy{filepath.Join(directory, entry.Name()), info.Size()})
			}
		}
	}
	var segments []segmentCopies
	for _, firstNanos := range slices.Sorted(maps.Keys(copiesByTime)) {
		copies := copiesByTime[firstNanos]
		slices.SortStableFunc(copies, func(a, b segmentCopy) int { return cmp.Compare(b.size, a.size) })
		segments = append(segments, segmentCopies{firstNanos, copies})
	}
	return segments
}

// Scan calls visit for each record from sinceNanos on, oldest first. If a segment is damaged on
// every disk, Scan visits the other segments and then returns errcode.Corrupt.
func (l *Log) Scan(sinceNanos int64, visit func(*pb.AuditRecord) error) error {
	segments := listSegments(l.directories)
	var damageErr error
	for i, segment := range segments {
		if i+1 < len(segments) && segments[i+1].firstNanos <= sinceNanos {
			continue
		}
		// Times increase within a segment, so a second copy resumes where the first one ended.
		nextNanos := sinceNanos
		var visitErr error
		visitNew := func(record *pb.AuditRecord) bool {
			if record.TimeNs >= nextNanos {
				nextNanos, visitErr = record.TimeNs+1, visit(record)
			}
			return visitErr == nil
		}
		// Only a copy of the greatest size is complete: a shorter one was on a disk that failed.
		var readErr error
		for _, segmentCopy := range segment.copies {
			err := readSegmentFile(segmentCopy.path, visitNew)
			if visitErr != nil {
				return visitErr
			}
			if segmentCopy.size == segment.copies[0].size {
				if readErr = err; err == nil {
					break
				}
			}
		}
		if readErr != nil && !errors.Is(readErr, io.ErrUnexpectedEOF) {
			damageErr = errcode.New(errcode.Corrupt, "read audit segment %q: %w", segment.copies[0].path, readErr)
		}
	}
	return damageErr
}

func readSegmentFile(path string, yield func(*pb.AuditRecord) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return readSegment(bufio.NewReaderSize(file, 256<<10), yield)
}

// readSegment returns io.ErrUnexpectedEOF if the segment ends inside a record, as it does after a
// crash and during a write.
func readSegment(reader io.Reader, yield func(*pb.AuditRecord) bool) error {
	buffer := make([]byte, len(segmentMagic)+1)
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return convertEOF(err)
	}
	if magic, version := buffer[:len(segmentMagic)], buffer[len(segmentMagic)]; string(magic) != segmentMagic || version != formatVersion {
		return fmt.Errorf("header is %q with format version %d, but this program reads %q with version %d", magic, version, segmentMagic, formatVersion)
	}
	for recordIndex := 0; ; recordIndex++ {
		var header [recordHeaderSize]byte
		if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[:]))
		if size == 0 || size > maxRecordSize {
			return fmt.Errorf("record %d has size %d, expected 1 to %d", recordIndex, size, maxRecordSize)
		}
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := io.ReadFull(reader, buffer); err != nil {
			return convertEOF(err)
		}
		if expected, actual := binary.BigEndian.Uint32(header[4:]), crc32.Checksum(buffer, checksumTable); actual != expected {
			return fmt.Errorf("record %d has checksum %08x, expected %08x", recordIndex, actual, expected)
		}
		record := &pb.AuditRecord{}
		if err := proto.Unmarshal(buffer, record); err != nil {
			return fmt.Errorf("decode record %d: %w", recordIndex, err)
		}
		if !yield(record) {
			return nil
		}
	}
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
