package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

// A segment is segmentMagic, one byte of format version, and records. A record is its size and its
// CRC32C (4 bytes each, big-endian), then a pb.AuditRecord. The file name is the time of the first
// record in nanoseconds.
const (
	segmentMagic     = "fedstore audit\n"
	formatVersion    = 1
	segmentSuffix    = ".audit"
	recordHeaderSize = 8
	// maxRecordSize is above the largest request, whose paths a record repeats.
	maxRecordSize = 128 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// appendRecord returns destination unchanged on failure.
func appendRecord(destination []byte, record *pb.AuditRecord) ([]byte, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend(append(destination, make([]byte, recordHeaderSize)...), record)
	if err != nil {
		return destination, fmt.Errorf("encode audit record: %w", err)
	}
	header, payload := data[len(destination):], data[len(destination)+recordHeaderSize:]
	if len(payload) > maxRecordSize {
		return destination, errcode.New(errcode.Invalid, "audit record has %d bytes, expected at most %d", len(payload), maxRecordSize)
	}
	binary.BigEndian.PutUint32(header, uint32(len(payload)))
	binary.BigEndian.PutUint32(header[4:], crc32.Checksum(payload, checksumTable))
	return data, nil
}

// segmentWriter is the current segment. Each of files holds everything written to it.
type segmentWriter struct {
	files      []*os.File
	firstNanos int64
	size       int
}

// createFiles starts a segment in every directory that works, and returns the errors of the others.
func (s *segmentWriter) createFiles(directories []string, firstNanos int64) error {
	*s = segmentWriter{files: make([]*os.File, len(directories)), firstNanos: firstNanos}
	return s.applyToFiles(func(i int) (err error) {
		if err := statedir.CreateDirectory(directories[i]); err != nil {
			return err
		}
		path := filepath.Join(directories[i], fmt.Sprintf("%020d%s", firstNanos, segmentSuffix))
		if s.files[i], err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		if _, err := s.files[i].Write(append([]byte(segmentMagic), formatVersion)); err != nil {
			return err
		}
		return statedir.SyncDirectory(directories[i])
	})
}

func (s *segmentWriter) writeData(data []byte) error {
	s.size += len(data)
	return s.applyToFiles(func(i int) error {
		if _, err := s.files[i].Write(data); err != nil {
			return err
		}
		if err := s.files[i].Sync(); err != nil {
			return err
		}
		// Writes to a deleted file succeed, but are not durable.
		_, err := os.Stat(s.files[i].Name())
		return err
	})
}

// applyToFiles runs operation on all disks at once, and drops the files on which it fails.
func (s *segmentWriter) applyToFiles(operation func(fileIndex int) error) error {
	failures := make([]error, len(s.files))
	var group sync.WaitGroup
	for i := range s.files {
		group.Go(func() {
			if failures[i] = operation(i); failures[i] != nil {
				_ = s.files[i].Close()
				s.files[i] = nil
			}
		})
	}
	group.Wait()
	s.files = slices.DeleteFunc(s.files, func(file *os.File) bool { return file == nil })
	return errors.Join(failures...)
}

// closeFiles ignores errors, because every acknowledged record has been synced.
func (s *segmentWriter) closeFiles() {
	for _, file := range s.files {
		_ = file.Close()
	}
	s.files = nil
}

// extendSegment appends to targetPath what it lacks of sourcePath. It keeps the existing bytes, which
// may be the only intact ones.
func extendSegment(sourcePath, targetPath string) error {
	if err := statedir.CreateDirectory(filepath.Dir(targetPath)); err != nil {
		return err
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	size, err := target.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = io.Copy(target, io.NewSectionReader(source, size, math.MaxInt64))
	}
	return errors.Join(err, target.Sync(), target.Close(), statedir.SyncDirectory(filepath.Dir(targetPath)))
}
