// Package statedir stores a node's small files, such as keys, on each of its metadata disks.
//
// A file survives the loss or corruption of all but one directory. Each copy carries a checksum
// and a generation, so a read returns the newest intact copy and replaces the others. Files are
// readable only by their owner. docs/identity.md describes the format.
package statedir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/errcode"
)

const (
	// subdirectory separates these files from a node's other state.
	subdirectory  = "state"
	magic         = "FSST"
	formatVersion = 1
	// headerSize is magic, version, removal flag and generation, in bytes.
	headerSize   = len(magic) + 1 + 1 + 8
	checksumSize = 4
)

var (
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
	errNewerVersion = errors.New("written by a newer version of fedstore")
)

// Store is a set of mirrored files. It is safe for concurrent use.
type Store struct {
	directories []string
	mutex       sync.Mutex // serializes all operations
}

// record is one copy of a file. The zero value means that there is no intact copy.
type record struct {
	generation uint64
	removed    bool
	data       []byte
}

// New returns the store in directories, without touching them. A write recreates a missing
// directory only if its parent exists.
func New(directories ...string) *Store {
	store := &Store{}
	for _, directory := range directories {
		store.directories = append(store.directories, filepath.Join(directory, subdirectory))
	}
	return store
}

// Read returns the newest intact copy of name, or an error that matches fs.ErrNotExist. If
// copies exist and none is intact, the error is errcode.Corrupt.
func (s *Store) Read(name string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest, outdated, err := s.findNewest(name)
	if err != nil {
		return nil, err
	}
	_, _ = writeCopies(outdated, name, newest) // Repair reports a directory that keeps failing.
	if newest.removed {
		return nil, fmt.Errorf("state file %q in %q: %w", name, s.directories, fs.ErrNotExist)
	}
	return newest.data, nil
}

// Write replaces name in every working directory and syncs it. It fails only if no directory
// works; Repair reports whether all of them do.
func (s *Store) Write(name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.replace(name, record{data: data})
	return err
}

// Remove erases name. While a directory is failing, the others record the removal, so that the
// file does not reappear with that directory.
func (s *Store) Remove(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copyCount, err := s.replace(name, record{removed: true})
	if copyCount == len(s.directories) {
		for _, directory := range s.directories {
			_ = os.Remove(filepath.Join(directory, name)) // A remaining record also reads as absent.
		}
	}
	return err
}

// Repair copies every file to the directories that lack its newest generation. It returns nil if
// all directories then hold all files.
func (s *Store) Repair() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var names []string
	for _, directory := range s.directories {
		entries, _ := os.ReadDir(directory) // An unreadable directory fails in writeCopies.
		for _, entry := range entries {
			if validateName(entry.Name()) == nil && !slices.Contains(names, entry.Name()) {
				names = append(names, entry.Name())
			}
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("no state file in %q: %w", s.directories, fs.ErrNotExist)
	}
	var failures []error
	for _, name := range names {
		newest, outdated, err := s.findNewest(name)
		if err == nil {
			_, err = writeCopies(outdated, name, newest)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// replace requires s.mutex. It returns the number of copies written, and an error if that is 0.
func (s *Store) replace(name string, next record) (int, error) {
	if err := validateName(name); err != nil {
		return 0, err
	}
	newest, _, err := s.findNewest(name)
	if errors.Is(err, errNewerVersion) {
		return 0, err
	}
	// The clock orders two writes that reached disjoint sets of directories.
	next.generation = max(newest.generation+1, uint64(time.Now().UnixNano()))
	copyCount, err := writeCopies(s.directories, name, next)
	if copyCount == 0 {
		return 0, fmt.Errorf("write state file %q: %w", name, err)
	}
	return copyCount, nil
}

// findNewest requires s.mutex. It also returns the directories that lack the newest copy.
func (s *Store) findNewest(name string) (newest record, outdated []string, err error) {
	if err := validateName(name); err != nil {
		return record{}, nil, err
	}
	generations := make([]uint64, len(s.directories))
	failure := fs.ErrNotExist
	for i, directory := range s.directories {
		current, err := readRecord(filepath.Join(directory, name))
		if errors.Is(err, errNewerVersion) {
			return record{}, nil, err
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
		if generations[i] = current.generation; current.generation > newest.generation {
			newest = current
		}
	}
	if newest.generation == 0 {
		return record{}, nil, fmt.Errorf("state file %q in %q: %w", name, s.directories, failure)
	}
	for i, generation := range generations {
		if generation != newest.generation {
			outdated = append(outdated, s.directories[i])
		}
	}
	return newest, outdated, nil
}

func validateName(name string) error {
	if name == "" || name[0] == '.' || strings.ContainsAny(name, `/\`) {
		return fmt.Errorf("state file name %q must be one path component that does not begin with a period", name)
	}
	return nil
}

func readRecord(path string) (record, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return record{}, err
	}
	end := len(encoded) - checksumSize
	if end < headerSize || string(encoded[:len(magic)]) != magic ||
		crc32.Checksum(encoded[:end], checksumTable) != binary.BigEndian.Uint32(encoded[end:]) {
		return record{}, errcode.New(errcode.Corrupt, "%q is corrupt", path)
	}
	header := encoded[len(magic):]
	if header[0] > formatVersion {
		return record{}, fmt.Errorf("%q has format version %d, expected at most %d: %w", path, header[0], formatVersion, errNewerVersion)
	}
	return record{removed: header[1] != 0, generation: binary.BigEndian.Uint64(header[2:]), data: encoded[headerSize:end]}, nil
}

// writeCopies writes to all directories in parallel and returns how many succeeded.
func writeCopies(directories []string, name string, content record) (int, error) {
	encoded := append([]byte(magic), formatVersion, 0)
	if content.removed {
		encoded[len(magic)+1] = 1
	}
	encoded = append(binary.BigEndian.AppendUint64(encoded, content.generation), content.data...)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))

	failures := make([]error, len(directories))
	var group sync.WaitGroup
	for i, directory := range directories {
		group.Go(func() {
			failures[i] = createDirectory(filepath.Dir(directory))
			if failures[i] == nil {
				failures[i] = createDirectory(directory)
			}
			if failures[i] == nil {
				failures[i] = WriteFile(filepath.Join(directory, name), encoded)
			}
		})
	}
	group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return len(directories) - len(failures), errors.Join(failures...)
}
