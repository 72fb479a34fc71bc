// Package mirrorstate stores what `fetch --mirror` has written: a log of pb.MirrorRecord with an index in memory, of
// about 50 bytes a path. docs/reference/fetch.md has the file's layout.
//
// A record only permits the removal of a file that still has its hash. So a lost or damaged record costs a conflict,
// and never a file.
package mirrorstate

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// LogName is the file of the records.
	LogName          = "records"
	rewrittenLogName = "records.new"
	headerPrefix     = "fedstore mirror 1 "
	frameHeaderSize  = 8
	// maxRecordSize exceeds a record with the longest path.
	maxRecordSize = 16 << 10
	// usualFrameSize is what the first read of a record takes.
	usualFrameSize = 320
	bufferSize     = 256 << 10
	// A scan reads scanWindowSize bytes at a time, and one goroutine decodes decodeBatchSize of their records.
	scanWindowSize, decodeBatchSize = 2 << 20, 2048
	// An offset of State.offsetsByPath has listedBit if the current listing has its path, and otherwise earlierBit if an earlier one had.
	listedBit, earlierBit = 1 << 63, 1 << 62
	flagBits              = listedBit | earlierBit
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// State is safe for concurrent use. After a failed write, Sync and Close fail.
type State struct {
	directory *os.Root
	header    string
	source    Source
	seed      maphash.Seed

	mutex sync.RWMutex
	// file is nil if a read-only State has no log.
	file *os.File
	// buffer follows the fileSize bytes of file.
	fileSize uint64
	// syncedSize is fileSize at the last sync.
	syncedSize             uint64
	buffer                 []byte
	isUnsynced, hasChanged bool
	err                    error
	frameCount             int
	// The keys are hashes, so each record is compared after it has been read.
	offsetsByPath, offsetsByContent map[uint64]uint64
}

// Open loads the log in directory, which must be that of source. A read-only State
// must not be changed, and its directory may be nil.
func Open(directory *os.Root, source Source, isReadOnly bool) (*State, error) {
	s := &State{
		directory: directory, header: source.formatHeader(), source: source, seed: maphash.MakeSeed(),
		offsetsByPath: map[uint64]uint64{}, offsetsByContent: map[uint64]uint64{},
	}
	flag, err := os.O_RDWR, fs.ErrNotExist
	if isReadOnly {
		flag = os.O_RDONLY
	}
	if directory != nil {
		s.file, err = directory.OpenFile(LogName, flag, 0)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if isReadOnly {
			return s, nil
		} else if source == AnySource {
			return nil, err
		}
		_ = directory.Remove(identityName) // It was that of a log that has been deleted.
		if err = s.rewriteLog(); err == nil {
			s.file, err = directory.OpenFile(LogName, flag, 0)
		}
	}
	if err != nil {
		return nil, err
	}
	if err = s.loadIndex(source); err == nil && !isReadOnly {
		err = s.file.Truncate(int64(s.fileSize))
	}
	if err == nil && !isReadOnly && source != AnySource {
		err = s.bindSource(source)
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

func (s *State) loadIndex(source Source) error {
	s.header, _ = bufio.NewReader(io.NewSectionReader(s.file, 0, maxRecordSize)).ReadString('\n')
	err := s.loadSource()
	if err == nil && source != AnySource {
		err = s.CheckSource(source)
	}
	if err != nil {
		return err
	}
	s.fileSize = uint64(len(s.header))
	return s.scanFrames(1<<62, func(record *pb.MirrorRecord, offset uint64, frame []byte) error {
		s.indexRecord(record, offset, 0)
		s.fileSize = offset + uint64(len(frame))
		return nil
	})
}

// scanFrames visits the records before endOffset, up to the first that is torn or damaged.
func (s *State) scanFrames(endOffset uint64, visit func(record *pb.MirrorRecord, offset uint64, frame []byte) error) error {
	window := make([]byte, scanWindowSize)
	for offset := uint64(len(s.header)); offset < endOffset; {
		readSize, err := s.file.ReadAt(window[:min(scanWindowSize, endOffset-offset)], int64(offset))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		frames := splitFrames(window[:readSize])
		if len(frames) == 0 {
			return nil
		}
		for i, record := range decodeFrames(frames) {
			if record == nil {
				return nil
			}
			if err := visit(record, offset, frames[i]); err != nil {
				return err
			}
			offset += uint64(len(frames[i]))
		}
	}
	return nil
}

func getFrameSize(header []byte) int {
	return frameHeaderSize + int(min(binary.LittleEndian.Uint32(header), maxRecordSize+1))
}

// splitFrames omits a frame that ends beyond data.
func splitFrames(data []byte) (frames [][]byte) {
	for len(data) >= frameHeaderSize && getFrameSize(data) <= len(data) {
		size := getFrameSize(data)
		frames, data = append(frames, data[:size]), data[size:]
	}
	return frames
}

// decodeFrames is decodeFrame on several cores, since decoding is most of the time of a scan.
func decodeFrames(frames [][]byte) []*pb.MirrorRecord {
	records := make([]*pb.MirrorRecord, len(frames))
	var workers sync.WaitGroup
	for firstIndex := 0; firstIndex < len(frames); firstIndex += decodeBatchSize {
		workers.Go(func() {
			for i := firstIndex; i < min(firstIndex+decodeBatchSize, len(frames)); i++ {
				records[i], _ = decodeFrame(frames[i])
			}
		})
	}
	workers.Wait()
	return records
}

// decodeFrame returns nil unless data begins with an intact frame.
func decodeFrame(data []byte) (_ *pb.MirrorRecord, size int) {
	if len(data) < frameHeaderSize {
		return nil, 0
	}
	size, record := getFrameSize(data), &pb.MirrorRecord{}
	if size > len(data) || crc32.Checksum(data[frameHeaderSize:size], castagnoliTable) != binary.LittleEndian.Uint32(data[4:]) ||
		proto.Unmarshal(data[frameHeaderSize:size], record) != nil || len(record.Path) == 0 {
		return nil, size
	}
	return record, size
}

func (s *State) getKey(data []byte) uint64 { return maphash.Bytes(s.seed, data) }

func (s *State) indexRecord(record *pb.MirrorRecord, offset, flags uint64) {
	s.frameCount++
	if record.Version == nil && record.Pending == nil {
		delete(s.offsetsByPath, s.getKey(record.Path))
		return
	}
	s.offsetsByPath[s.getKey(record.Path)] = offset | flags
	if version := record.Version; version.GetType() == pb.EntryType_ENTRY_TYPE_FILE && version.GetSize() > 0 {
		s.offsetsByContent[s.getKey(version.Hash)] = offset
	}
}

// readRecord returns nil if offsets lacks key, or the log cannot be read.
func (s *State) readRecord(offsets map[uint64]uint64, key []byte) *pb.MirrorRecord {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	offset, exists := offsets[s.getKey(key)]
	if offset &^= flagBits; !exists {
		return nil
	} else if offset >= s.fileSize {
		record, _ := decodeFrame(s.buffer[offset-s.fileSize:])
		return record
	}
	var usual [usualFrameSize]byte
	readSize, _ := s.file.ReadAt(usual[:], int64(offset))
	record, size := decodeFrame(usual[:readSize])
	if size > usualFrameSize {
		data := make([]byte, size)
		readSize, _ = s.file.ReadAt(data, int64(offset))
		record, _ = decodeFrame(data[:readSize])
	}
	return record
}

// GetRecord returns nil if path has none.
func (s *State) GetRecord(path string) *pb.MirrorRecord {
	if record := s.readRecord(s.offsetsByPath, []byte(path)); string(record.GetPath()) == path {
		return record
	}
	return nil
}

// FindPath returns a path that has held a file with hash, or "".
func (s *State) FindPath(hash []byte) string {
	if record := s.readRecord(s.offsetsByContent, hash); bytes.Equal(record.GetVersion().GetHash(), hash) {
		return string(record.GetPath())
	}
	return ""
}

// SetRecord replaces the record of its path, which then counts as listed.
func (s *State) SetRecord(record *pb.MirrorRecord) {
	encoded, _ := proto.Marshal(record) // It has no string, and so cannot fail.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return
	}
	s.indexRecord(record, s.fileSize+uint64(len(s.buffer)), listedBit)
	s.buffer = binary.LittleEndian.AppendUint32(s.buffer, uint32(len(encoded)))
	s.buffer = append(binary.LittleEndian.AppendUint32(s.buffer, crc32.Checksum(encoded, castagnoliTable)), encoded...)
	if s.isUnsynced, s.hasChanged = true, true; len(s.buffer) >= bufferSize {
		s.flushBuffer()
	}
}

// flushBuffer requires s.mutex.
func (s *State) flushBuffer() {
	if s.err == nil && len(s.buffer) > 0 {
		if _, s.err = s.file.WriteAt(s.buffer, int64(s.fileSize)); s.err == nil {
			s.fileSize, s.buffer = s.fileSize+uint64(len(s.buffer)), s.buffer[:0]
		}
	}
}

// Sync returns once the earlier records are on the disk.
func (s *State) Sync() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.flushBuffer(); s.err == nil && s.isUnsynced {
		s.err, s.isUnsynced = s.file.Sync(), false
	}
	if s.err != nil {
		return fmt.Errorf("record the mirror's state: %w", s.err)
	}
	s.syncedSize = s.fileSize
	return nil
}

// SyncRecord is Sync unless the record of path is on the disk already.
func (s *State) SyncRecord(path string) error {
	s.mutex.RLock()
	offset, exists := s.offsetsByPath[s.getKey([]byte(path))]
	isSynced := exists && offset&^flagBits < s.syncedSize
	s.mutex.RUnlock()
	if isSynced {
		return nil
	}
	return s.Sync()
}

// BeginListing makes every path unlisted.
func (s *State) BeginListing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, offset := range s.offsetsByPath {
		if offset&listedBit != 0 {
			s.offsetsByPath[key] = offset&^listedBit | earlierBit
		}
	}
}

// KeepEarlierListings makes each path listed that any listing since Open has had.
func (s *State) KeepEarlierListings() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, offset := range s.offsetsByPath {
		if offset&earlierBit != 0 {
			s.offsetsByPath[key] = offset | listedBit
		}
	}
}

// MarkListed records that the source has path.
func (s *State) MarkListed(path []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if offset, exists := s.offsetsByPath[s.getKey(path)]; exists {
		s.offsetsByPath[s.getKey(path)] = offset | listedBit
	}
}

// ScanUnlisted visits the records of the paths that are not listed. visit may call the other methods.
func (s *State) ScanUnlisted(visit func(*pb.MirrorRecord) error) error {
	if err := s.Sync(); err != nil {
		return err
	}
	s.mutex.RLock()
	hasUnlisted, endOffset := false, s.fileSize
	for _, offset := range s.offsetsByPath {
		if hasUnlisted = offset&listedBit == 0; hasUnlisted {
			break
		}
	}
	s.mutex.RUnlock()
	if !hasUnlisted {
		return nil
	}
	return s.scanFrames(endOffset, func(record *pb.MirrorRecord, offset uint64, _ []byte) error {
		s.mutex.RLock()
		isUnlisted := s.offsetsByPath[s.getKey(record.Path)]&^earlierBit == offset
		s.mutex.RUnlock()
		if !isUnlisted {
			return nil
		}
		return visit(record)
	})
}

// Close syncs the log, and drops its replaced records once those are a third of it.
func (s *State) Close() error {
	if s.file == nil {
		return nil
	}
	err := s.Sync()
	if err == nil && s.hasChanged && 2*s.frameCount > 3*len(s.offsetsByPath) {
		_ = s.rewriteLog() // The longer log stays valid.
	}
	return errors.Join(err, s.file.Close())
}

// rewriteLog atomically replaces the log by its current records.
func (s *State) rewriteLog() error {
	_ = s.directory.Remove(rewrittenLogName)
	file, err := s.directory.OpenFile(rewrittenLogName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, bufferSize)
	if _, err = writer.WriteString(s.header); s.file != nil {
		err = s.scanFrames(s.fileSize, func(record *pb.MirrorRecord, offset uint64, frame []byte) (err error) {
			if s.offsetsByPath[s.getKey(record.Path)]&^flagBits == offset {
				_, err = writer.Write(frame)
			}
			return err
		})
	}
	if err = errors.Join(err, writer.Flush(), file.Sync(), file.Close()); err != nil {
		_ = s.directory.Remove(rewrittenLogName)
		return err
	}
	return s.directory.Rename(rewrittenLogName, LogName)
}
