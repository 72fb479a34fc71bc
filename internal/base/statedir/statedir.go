// Package statedir stores a node's small files, such as keys, on each of its metadata disks and on
// one other disk of its site. When a disk fails, a spare replaces it.
//
// A file survives the loss or corruption of all but one directory, or two once it is sealed. Each
// copy carries a checksum and a generation, so a read returns the newest intact copy and replaces the
// others. Files are readable only by their owner. docs/design/identity.md describes the format.
package statedir

import (
	"cmp"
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

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// subdirectory separates these files from a node's other state.
	subdirectory = "state"
	// KeySharesName is the file whose replaced copies are overwritten even if it is not sealed. Only its
	// node reads it, so no other process sees the zeros.
	KeySharesName = "key-shares"
	magic         = "FSST"
	// A copy has formatVersion if it is sealed, and clearFormatVersion otherwise.
	clearFormatVersion, formatVersion = 1, 2
	// headerSize is magic, version, removal flag and generation, in bytes.
	headerSize   = len(magic) + 1 + 1 + 8
	checksumSize = 4
	// minGenerationStep separates two contents of a file, since each resealing of the earlier one adds 1.
	minGenerationStep = 1 << 16
)

var (
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
	errNoSpare      = errors.New("no spare directory is usable")
	errNewerVersion = errors.New("written by a newer version of fedstore")
)

// Store is a set of mirrored files. It is safe for concurrent use.
type Store struct {
	// directories begins with the primaryCount directories that hold every file; the rest are spares.
	directories  []string
	primaryCount int
	mutex        sync.Mutex // serializes all operations
	// spares are the configured ones, of which each operation uses those that SelectSpares returns.
	spares []string
	// formerDirectories were configured earlier. They lose their superseded shares, even if they no longer are.
	formerDirectories []string
	// CheckDirectories, if set before the first use, precedes each operation, which fails with its error.
	CheckDirectories func() error
	// SelectSpares, if set before the first use, returns those of spares that may be read and written now.
	SelectSpares func(spares []string) []string
	// SecretName, if set before the first use, is the only file of the caller that Seal encrypts. Seal then
	// also needs four working disks and two working spares, so that the file survives the loss of any two disks,
	// or of all other directories.
	SecretName string
	// ListDevices, if set before the first use, returns the devices beneath path. Seal gives each at most one share.
	ListDevices func(path string) ([]string, error)
	// key seals writes. It is nil until Seal, or a sealed file, has set it.
	key *sealingKey
	// lastEviction is when Repair last bypassed the page cache.
	lastEviction time.Time
}

// record is one copy of a file. The zero value means that there is no intact copy.
type record struct {
	generation uint64
	removed    bool
	isSealed   bool
	data       []byte
}

// recordID tells the copies of a file apart. Disjoint sets of directories can reseal one generation under different keys.
type recordID struct {
	generation uint64
	keyID      string
}

func (r record) getID() recordID { return recordID{r.generation, r.getKeyID()} }

// New returns the store in directories, without touching them. A write recreates a missing
// directory only if its parent exists.
func New(directories ...string) *Store { return NewWithSpares(directories, nil) }

// NewWithSpares is New for a store that uses as many of spares, in order, as it takes to keep one
// copy more than there are directories.
func NewWithSpares(directories, spares []string) *Store {
	store := &Store{primaryCount: len(directories), spares: spares}
	for _, directory := range directories {
		store.directories = append(store.directories, filepath.Join(directory, subdirectory))
	}
	return store
}

// updateSpares begins each operation. It requires s.mutex.
func (s *Store) updateSpares() error {
	if s.CheckDirectories != nil {
		if err := s.CheckDirectories(); err != nil {
			return err
		}
	}
	spares := s.spares
	if s.SelectSpares != nil {
		spares = s.SelectSpares(spares)
	}
	s.directories = s.directories[:s.primaryCount]
	for _, spare := range spares {
		s.directories = append(s.directories, filepath.Join(spare, subdirectory))
	}
	return nil
}

// getDisk returns the guard of one of s.directories. It requires s.mutex.
func (s *Store) getDisk(directory string) diskguard.Directory {
	disk := diskguard.Directory{Path: filepath.Dir(directory)}
	for _, other := range s.directories {
		disk.Alternatives = append(disk.Alternatives, filepath.Dir(other))
	}
	return disk
}

// IsUsableSpare reports whether the parent of directory has any content but lost+found. An empty parent
// is a failed or erased disk, or an absent mount.
func IsUsableSpare(directory string) bool {
	names, _ := diskguard.CallIn(diskguard.Directory{Path: directory, IsOptional: true}, func() ([]string, error) {
		parent, err := os.Open(filepath.Dir(directory))
		if err != nil {
			return nil, err
		}
		defer parent.Close()
		return parent.Readdirnames(2)
	})
	return slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" })
}

// Read returns the newest intact copy of name, or an error that matches fs.ErrNotExist. If
// copies exist and none is intact, the error is errcode.Corrupt.
func (s *Store) Read(name string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.updateSpares(); err != nil {
		return nil, err
	}
	newest, generations, err := s.findNewest(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && s.isAbsentDespiteFailure(name) {
		err = s.wrapReadError(name, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	_, _ = s.distributeRecord(name, newest, generations) // Repair reports a directory that keeps failing.
	if newest.removed {
		return nil, s.wrapReadError(name, fs.ErrNotExist)
	}
	return s.openRecord(name, newest)
}

// isAbsentDespiteFailure reports whether name is unreadable in one directory, and absent from all the others. A
// removed disk may stay configured, so it ignores spares without state, and failed ones if two directories work. It
// requires s.mutex.
func (s *Store) isAbsentDespiteFailure(name string) bool {
	failureCount, presentCount, minPresentCount := 0, 0, 1
	for i, directory := range s.directories {
		switch _, err := s.readCopy(directory, name); {
		case err == nil || errors.Is(err, errNewerVersion) || errcode.Get(err) == errcode.Corrupt:
			return false
		case !errors.Is(err, fs.ErrNotExist) && i >= s.primaryCount:
			minPresentCount = 2
		case !errors.Is(err, fs.ErrNotExist):
			failureCount++
		case s.isPresent(directory):
			presentCount++
		case i < s.primaryCount:
			return false
		}
	}
	return failureCount == 1 && presentCount >= minPresentCount
}

// Write replaces name in every working directory and syncs it. It fails only if no directory
// works; Repair reports how many do.
func (s *Store) Write(name string, data []byte) error {
	return s.replaceFile(name, record{data: data}, 1)
}

// WriteMirrored is Write, but also fails if the store has several directories and only one works.
func (s *Store) WriteMirrored(name string, data []byte) error {
	s.mutex.Lock()
	mirrorCount := s.getMirrorCount()
	s.mutex.Unlock()
	return s.replaceFile(name, record{data: data}, mirrorCount)
}

// getMirrorCount requires s.mutex.
func (s *Store) getMirrorCount() int { return min(2, s.primaryCount+len(s.spares)) }

// Remove erases the content of name. The directories record the removal, so that the file does not
// reappear with a disk that was absent.
func (s *Store) Remove(name string) error { return s.replaceFile(name, record{removed: true}, 1) }

// Repair copies every file to the directories that lack its newest generation. It returns the
// least number of copies that any file then has, and the errors of the directories that fail.
func (s *Store) Repair() (copyCount int, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.updateSpares(); err != nil {
		return 0, err
	}
	names := s.listEntryNames()
	s.evictIfDue(slices.Clone(names))
	names = slices.DeleteFunc(names, func(name string) bool { return validateName(name) != nil })
	if len(names) == 0 {
		return 0, s.wrapReadError("*", fs.ErrNotExist)
	}
	var failure error
	copyCount = len(s.directories)
	for _, name := range names {
		count := 0
		newest, generations, err := s.findNewest(name)
		if err == nil {
			count, err = s.distributeRecord(name, newest, generations)
		}
		copyCount, failure = min(copyCount, count), cmp.Or(failure, err)
	}
	return copyCount, failure
}

// listEntryNames requires s.mutex. It removes abandoned temporary files.
func (s *Store) listEntryNames() (names []string) {
	for _, directory := range s.directories {
		// An unreadable directory fails in distributeRecord.
		entries, _ := diskguard.CallIn(s.getDisk(directory), func() ([]fs.DirEntry, error) {
			entries, err := os.ReadDir(directory)
			for _, entry := range entries {
				removeIfAbandoned(directory, entry)
			}
			return entries, err
		})
		for _, entry := range entries {
			if entry.Name() != siteName && !slices.Contains(names, entry.Name()) {
				names = append(names, entry.Name())
			}
		}
	}
	return names
}

func (s *Store) replaceFile(name string, next record, minCopyCount int) error {
	if err := validateName(name); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.updateSpares(); err != nil {
		return err
	}
	if newest, _, err := s.findNewest(name); err == nil {
		_, _ = s.openRecord(name, newest) // This loads its key, so that a sealed file stays sealed.
	}
	return s.replaceRecord(name, next, minCopyCount)
}

// replaceRecord requires s.mutex. It seals next under s.key. Unless next has a generation, it becomes the newest.
func (s *Store) replaceRecord(name string, next record, minCopyCount int) error {
	_, generations, err := s.findNewest(name)
	if errors.Is(err, errNewerVersion) {
		return err
	}
	generation := next.generation
	if generation == 0 {
		// The clock orders two writes that reached disjoint sets of directories.
		generation = uint64(time.Now().UnixNano())
		for _, id := range generations {
			generation = max(generation, id.generation+minGenerationStep)
		}
	}
	if !next.removed {
		next = s.getFileKey(name).sealRecord(name, next.data)
	}
	next.generation = generation
	if copyCount, err := s.distributeRecord(name, next, generations); copyCount < minCopyCount {
		return fmt.Errorf("state file %q was written to %d disks, expected at least %d: %w", name, copyCount, minCopyCount, cmp.Or(err, errNoSpare))
	}
	return nil
}

// findNewest requires s.mutex. It prefers a record that can be opened to any that cannot, since a disk may be
// newer than all others that have a share of its key. It also returns the ID in each directory, or the zero value.
func (s *Store) findNewest(name string) (newest record, generations []recordID, _ error) {
	if err := validateName(name); err != nil {
		return record{}, nil, err
	}
	generations = make([]recordID, len(s.directories))
	failure := fs.ErrNotExist
	var records []record
	for i, directory := range s.directories {
		current, err := s.readCopy(directory, name)
		if errors.Is(err, errNewerVersion) {
			return record{}, nil, err
		}
		// A failing spare may never have held the file.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && (i < s.primaryCount || errcode.Get(err) == errcode.Corrupt) {
			failure = err
		}
		generations[i] = current.getID()
		if current.generation != 0 {
			records = append(records, current)
		}
	}
	if len(records) == 0 {
		return record{}, generations, s.wrapReadError(name, failure)
	}
	slices.SortStableFunc(records, func(a, b record) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(b.getKeyID(), a.getKeyID()))
	})
	records = slices.CompactFunc(records, func(a, b record) bool { return a.getID() == b.getID() })
	return records[max(0, slices.IndexFunc(records, s.canOpen))], generations, nil
}

func (s *Store) readCopy(directory, name string) (record, error) {
	return diskguard.CallIn(s.getDisk(directory), func() (record, error) {
		return readRecord(filepath.Join(directory, name))
	})
}

func (s *Store) wrapReadError(name string, err error) error {
	return fmt.Errorf("state file %q in %q: %w", name, s.directories[:s.primaryCount], err)
}

// distributeRecord requires s.mutex. It brings content to the primary directories and the spares in use,
// adds spares while copies are missing, and returns the number of copies. It writes no content that cannot be
// opened, because a copy that it would replace may become readable when another disk returns.
func (s *Store) distributeRecord(name string, content record, generations []recordID) (copyCount int, _ error) {
	var outdated, unusedSpares []string
	// A spare that is present for its share needs no copy of the other files, which may change often.
	needsEverySpare := name == PublicName || s.isSecret(name)
	for i, directory := range s.directories {
		if generations[i] == content.getID() {
			copyCount++
		} else if i < s.primaryCount || generations[i].generation != 0 || needsEverySpare && s.isPresent(directory) {
			outdated = append(outdated, directory)
		} else {
			unusedSpares = append(unusedSpares, directory)
		}
	}
	if !s.canOpen(content) {
		return copyCount, nil
	}
	writtenCount, err := s.writeCopies(outdated, name, content)
	copyCount += writtenCount
	for _, spare := range unusedSpares {
		if copyCount <= s.primaryCount && IsUsableSpare(filepath.Dir(spare)) {
			writtenCount, _ = s.writeCopies([]string{spare}, name, content) // The next spare is tried.
			copyCount += writtenCount
		}
	}
	return copyCount, err
}

func (s *Store) isPresent(directory string) bool {
	_, err := diskguard.CallIn(s.getDisk(directory), func() (fs.FileInfo, error) { return os.Stat(directory) })
	return err == nil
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
	return record{
		removed: header[1] != 0, isSealed: header[0] == formatVersion,
		generation: binary.BigEndian.Uint64(header[2:]), data: encoded[headerSize:end],
	}, nil
}

func encodeRecord(content record) []byte {
	encoded := append([]byte(magic), clearFormatVersion, 0)
	if content.isSealed {
		encoded[len(magic)] = formatVersion
	}
	if content.removed {
		encoded[len(magic)+1] = 1
	}
	encoded = append(binary.BigEndian.AppendUint64(encoded, content.generation), content.data...)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

// writeCopies writes to all directories in parallel and returns how many succeeded.
func (s *Store) writeCopies(directories []string, name string, content record) (int, error) {
	encoded := encodeRecord(content)
	failures := make([]error, len(directories))
	var group sync.WaitGroup
	for i, directory := range directories {
		group.Go(func() {
			failures[i] = s.getDisk(directory).RunCall(func() error { return writeCopy(directory, name, encoded) })
		})
	}
	group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return len(directories) - len(failures), errors.Join(failures...)
}

func writeCopy(directory, name string, encoded []byte) error {
	for _, path := range []string{filepath.Dir(directory), directory} {
		if err := CreateDirectory(path); err != nil {
			return err
		}
	}
	if name == KeySharesName || encoded[len(magic)] == formatVersion {
		return replaceSecretFile(filepath.Join(directory, name), encoded)
	}
	return WriteFile(filepath.Join(directory, name), encoded)
}
