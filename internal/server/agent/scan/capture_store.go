package scan

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/diskspace"
)

// maxCapturedBytes bounds the captured content in the memory of an agent.
const maxCapturedBytes = 256 << 20

// CaptureBudget is shared by the Captures of an agent. Content beyond its memory is spooled to a state directory. It is
// safe for concurrent use.
type CaptureBudget struct {
	directories               []string
	maxMemoryBytes            int64
	memoryBytes, spooledBytes atomic.Int64
}

// NewCaptureBudget returns an unused budget.
func NewCaptureBudget(stateDirectories []string) *CaptureBudget {
	return &CaptureBudget{directories: stateDirectories, maxMemoryBytes: maxCapturedBytes}
}

// hasRoom reports whether all spools, with size more bytes, take at most half of the free space of directory.
func (b *CaptureBudget) hasRoom(directory string, size int64) bool {
	space, err := diskspace.GetSpace(directory)
	return err == nil && uint64(b.spooledBytes.Load()+2*size) <= space.FreeBytes
}

// captureStore holds the content of one Captures. It is safe for concurrent use.
type captureStore struct {
	budget *CaptureBudget

	mutex                     sync.Mutex
	spool                     *spoolFile
	memoryBytes, spooledBytes int64
	isClosed                  bool
}

// addContent takes ownership of data. It returns nil if neither memory nor a state directory has room.
func (s *captureStore) addContent(data []byte) io.ReaderAt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size := int64(len(data))
	if s.isClosed { // The scan has been abandoned.
		return nil
	}
	if s.budget.memoryBytes.Add(size) <= s.budget.maxMemoryBytes {
		s.memoryBytes += size
		return bytes.NewReader(data)
	}
	s.budget.memoryBytes.Add(-size)
	for _, directory := range s.budget.directories {
		if s.spool == nil && s.budget.hasRoom(directory, size) {
			s.spool = createSpoolFile(directory)
		}
	}
	offset := s.spooledBytes
	if s.spool == nil || !s.budget.hasRoom(s.spool.directory, size) {
		return nil
	}
	// A failed write keeps its range, so that no part of the key stream is used twice.
	s.spooledBytes += size
	s.budget.spooledBytes.Add(size)
	s.spool.applyKeyStream(data, offset)
	if _, err := s.spool.file.WriteAt(data, offset); err != nil {
		return nil
	}
	return io.NewSectionReader(s.spool, offset, size)
}

func (s *captureStore) closeStore() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.spool != nil {
		_ = s.spool.file.Close() // Nothing reads it any more.
	}
	s.budget.memoryBytes.Add(-s.memoryBytes)
	s.budget.spooledBytes.Add(-s.spooledBytes)
	s.spool, s.memoryBytes, s.spooledBytes, s.isClosed = nil, 0, 0, true
}

// spoolFile has no name, and is encrypted with a key that stays in memory, because a state directory must not keep the
// content of a collection. Its readers verify the content against its hash.
type spoolFile struct {
	file      *os.File
	directory string
	key       cipher.Block
}

// createSpoolFile returns nil if directory accepts no file.
func createSpoolFile(directory string) *spoolFile {
	secret := make([]byte, 32)
	_, _ = rand.Read(secret)        // never fails
	key, _ := aes.NewCipher(secret) // accepts 32 bytes
	file, err := os.CreateTemp(directory, "capture-")
	if err != nil {
		return nil
	}
	if os.Remove(file.Name()) != nil {
		_ = file.Close()
		return nil
	}
	return &spoolFile{file, directory, key}
}

func (f *spoolFile) applyKeyStream(data []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.key, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(data, data)
}

// ReadAt implements io.ReaderAt.
func (f *spoolFile) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.file.ReadAt(data, offset)
	f.applyKeyStream(data[:size], offset)
	return size, err
}
