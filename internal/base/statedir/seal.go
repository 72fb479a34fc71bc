package statedir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// MinSealedDiskCount disks keep a sealed file readable when one is lost.
	MinSealedDiskCount = 3
	// PublicName is the one file that is never sealed, because a single disk must tell its federation.
	PublicName = "directory"
	// CredentialsName is the file with the key that authenticates a node.
	CredentialsName = "credentials"
	// sharePrefix and a key's ID name the file with a directory's own share. It is not mirrored.
	sharePrefix = ".share-"
	// sharingName is the file with the ID of the sealing key and the number of shares that were made of it.
	sharingName = "sealing"
	// shareDirectoriesName is the file with every directory that has had a share, separated by NUL.
	shareDirectoriesName = "share-directories"
)

// ErrSealed means that too few directories have a share of the key of a sealed file.
var ErrSealed = errors.New("it is sealed, and needs two of the node's disks; check that they are mounted")

// isSecret reports whether Seal encrypts the file name.
func (s *Store) isSecret(name string) bool {
	if s.SecretName == "" {
		return name != PublicName
	}
	return name == s.SecretName || name == sharingName || name == shareDirectoriesName
}

// getFileKey returns the key that seals a write of name, or nil. It requires s.mutex.
func (s *Store) getFileKey(name string) *sealingKey {
	if !s.isSecret(name) {
		return nil
	}
	return s.key
}

func (s *Store) getMinShareCount() int {
	if s.SecretName == "" {
		return MinSealedDiskCount
	}
	return max(MinSealedDiskCount+1, s.primaryCount+2)
}

// openRecord requires s.mutex. The key stays in memory, so that a running node outlives any loss of disks.
func (s *Store) openRecord(name string, content record) ([]byte, error) {
	if !content.isSealed {
		return content.data, nil
	}
	key := s.findKey(content.getKeyID())
	if key == nil {
		return nil, s.wrapReadError(name, ErrSealed)
	}
	s.key = key
	return s.key.aead.Open(nil, nil, content.data[keyIDSize:], []byte(name))
}

// findKey returns nil unless the key with id is in memory, or has two shares. It requires s.mutex.
func (s *Store) findKey(id string) *sealingKey {
	if id == s.key.getID() {
		return s.key
	}
	shares := slices.Collect(maps.Values(s.readShares(id)))
	// A spare may have been taken out of use while the node was stopped.
	for _, directory := range s.listUnusedSpares() {
		if len(shares) == 1 {
			if share, err := s.readCopy(directory, sharePrefix+id); err == nil {
				shares = append(shares, share.data)
			}
		}
	}
	return combineShares(id, shares)
}

// canOpen requires s.mutex.
func (s *Store) canOpen(content record) bool {
	return !content.isSealed || s.findKey(content.getKeyID()) != nil
}

// readShares returns the intact shares of the key with id, by directory.
func (s *Store) readShares(id string) map[string][]byte {
	shares := map[string][]byte{}
	for _, directory := range s.directories {
		if share, err := s.readCopy(directory, sharePrefix+id); err == nil {
			shares[directory] = share.data
		}
	}
	return shares
}

// Seal encrypts SecretName, or else every file but PublicName, under a key of which each directory and usable
// spare holds a share: any two of them yield the files, and one does not. Later writes are sealed too. It returns
// the number of shares, or 0 while the files are in the clear for lack of working disks.
//
// It replaces the key if renewsKey is set, a working directory has no share, or a share is absent or read-only, so
// that disks discarded at different times do not combine. Only one process may call it at a time.
func (s *Store) Seal(renewsKey bool) (shareCount int, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.updateSpares(); err != nil {
		return 0, err
	}
	entryNames := s.listEntryNames()
	if len(entryNames) == 0 {
		return 0, s.wrapReadError("*", fs.ErrNotExist) // s.key may be needed for the first disk that returns.
	}
	// A file that cannot be opened now keeps its record and the shares of its key.
	contents, recordIDs, retainedIDs := map[string][]byte{}, map[string]recordID{}, map[string]bool{}
	for _, name := range entryNames {
		newest, _, err := s.findNewest(name)
		if err != nil && validateName(name) == nil && errcode.Get(err) != errcode.Corrupt {
			return 0, err // The file's key is unknown, so no share may be erased.
		}
		if err != nil || newest.removed || name == PublicName {
			continue
		}
		if data, err := s.openRecord(name, newest); err == nil {
			contents[name], recordIDs[name] = data, newest.getID()
		} else {
			retainedIDs[newest.getKeyID()] = true
		}
	}
	var createdID string
	shareDirectories, isListed := contents[shareDirectoriesName]
	s.loadFormerDirectories(string(shareDirectories))
	if s.primaryCount+len(s.spares) >= s.getMinShareCount() {
		isShareMissing := string(contents[sharingName]) != s.formatSharing(len(s.readShares(s.key.getID())))
		createdID, shareCount = s.updateKey(renewsKey || isShareMissing || !isListed)
	}
	if shareCount < s.getMinShareCount() {
		s.key, shareCount = nil, 0 // The loss of one more disk would destroy a sealed file.
	} else if createdID == s.key.id {
		contents[sharingName] = []byte(s.formatSharing(shareCount))
		contents[shareDirectoriesName] = []byte(strings.Join(s.listKnownDirectories(), "\x00"))
	}
	if createdID != "" && createdID != s.key.getID() {
		s.eraseShares(sharePrefix + createdID)
	}
	var failure error
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		var err error
		if recordIDs[name].keyID != s.getFileKey(name).getID() {
			next := record{data: contents[name]}
			if name != sharingName && name != shareDirectoriesName {
				next.generation = recordIDs[name].generation + 1 // An absent disk may have newer content.
			}
			err = s.replaceRecord(name, next, s.getMirrorCount())
		} else if s.isSecret(name) && slices.ContainsFunc(entryNames, s.isSupersededShare) {
			err = s.requireMirrored(name) // A crash may have interrupted its replacement.
		}
		if err == nil && name == s.SecretName {
			s.eraseUnusedCopies(name, contents[name])
		}
		failure = cmp.Or(failure, err)
	}
	if failure != nil {
		return shareCount, failure
	}
	for _, name := range entryNames {
		if s.isSupersededShare(name) && !retainedIDs[strings.TrimPrefix(name, sharePrefix)] {
			s.eraseShares(name)
		}
	}
	if s.key != nil && createdID != "" && createdID != s.key.id {
		s.eraseUnusedShares() // Full disks have prevented the replacement of the key.
	}
	return shareCount, nil
}

// eraseUnusedShares erases the shares of s.key in the directories that are out of use. It requires s.mutex.
func (s *Store) eraseUnusedShares() {
	for _, directory := range s.listKnownDirectories() {
		if !slices.Contains(s.directories, directory) && !s.isAlias(directory) {
			_ = s.getDisk(directory).RunCall(func() error { return eraseFile(filepath.Join(directory, sharePrefix+s.key.id)) })
		}
	}
}

// formatSharing returns the content of the file sharingName for shareCount shares of s.key.
func (s *Store) formatSharing(shareCount int) string {
	return fmt.Sprintf("%s %d", s.key.getID(), shareCount)
}

// SetSpares replaces the configured spare directories.
func (s *Store) SetSpares(spares []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.formerDirectories = s.listKnownDirectories()
	s.spares = spares
}

// listKnownDirectories returns the directories that may have a share, sorted. It requires s.mutex.
func (s *Store) listKnownDirectories() []string {
	directories := slices.Concat(s.directories[:s.primaryCount], s.formerDirectories)
	for _, spare := range s.spares {
		directories = append(directories, filepath.Join(spare, subdirectory))
	}
	slices.Sort(directories)
	return slices.Compact(directories)
}

// loadFormerDirectories takes the content of the file shareDirectoriesName. A copy of the state at other paths
// ignores it, because the original still needs those shares. It requires s.mutex.
func (s *Store) loadFormerDirectories(content string) {
	recorded := strings.Split(content, "\x00")
	isRecorded := func(directory string) bool { return slices.Contains(recorded, directory) }
	if slices.ContainsFunc(s.directories[:s.primaryCount], isRecorded) {
		s.formerDirectories = append(s.formerDirectories, recorded...)
		s.formerDirectories = s.listKnownDirectories()
	}
}

func (s *Store) isSupersededShare(name string) bool {
	id, isShare := strings.CutPrefix(name, sharePrefix)
	return isShare && id != "" && id != s.key.getID()
}

func (s *Store) requireMirrored(name string) error {
	newest, generations, err := s.findNewest(name)
	if err != nil {
		return err
	}
	if copyCount, err := s.distributeRecord(name, newest, generations); copyCount < s.getMirrorCount() {
		return fmt.Errorf("state file %q is on %d disks: %w", name, copyCount, cmp.Or(err, errNoSpare))
	}
	return nil
}

// updateKey replaces s.key if that is due and enough directories store a share of the new one. createdID
// names any key of which it has written a share, and shareCount is that of s.key.
func (s *Store) updateKey(renewsKey bool) (createdID string, shareCount int) {
	shares := s.readShares(s.key.getID())
	key, newShare := generateSealingKey()
	writeShare := func(directory string) int {
		count, _ := s.writeCopies([]string{directory}, sharePrefix+key.id, record{generation: 1, data: newShare()})
		return count // Repair reports a directory that fails.
	}
	// A device gets one share, since the mount points of absent disks are all on the system disk. Spares come
	// first, so that they outlast the loss of the primary directories.
	var usedDevices []string
	isUsed := func(device string) bool { return slices.Contains(usedDevices, device) }
	for _, directory := range slices.Backward(s.directories) {
		if shares[directory] == nil {
			continue
		}
		// A read-only disk has failed, and takes no mark of its removal, so it may be gone at the next start.
		if devices := s.listDirectoryDevices(directory); slices.ContainsFunc(devices, isUsed) || !s.canEraseShare(directory) {
			delete(shares, directory)
			renewsKey = true
		} else {
			usedDevices = append(usedDevices, devices...)
		}
	}
	writtenCount := 0
	for i, directory := range slices.Backward(s.directories) {
		if shares[directory] == nil && (i < s.primaryCount || IsUsableSpare(filepath.Dir(directory))) {
			if devices := s.listDirectoryDevices(directory); !slices.ContainsFunc(devices, isUsed) && writeShare(directory) == 1 {
				usedDevices = append(usedDevices, devices...)
				writtenCount++
			}
		}
	}
	if writtenCount == 0 && !renewsKey {
		return "", len(shares)
	}
	for directory := range shares {
		writtenCount += writeShare(directory)
	}
	if writtenCount < s.getMinShareCount() {
		return key.id, len(shares)
	}
	s.key = key
	return key.id, writtenCount
}

// canEraseShare reports whether the share of s.key in directory is writable. It requires s.mutex.
func (s *Store) canEraseShare(directory string) bool {
	path := filepath.Join(directory, sharePrefix+s.key.getID())
	return s.getDisk(directory).RunCall(func() error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return file.Close()
	}) == nil
}

// listDirectoryDevices returns the devices that a write to one of s.directories reaches, or nil if they are unknown.
func (s *Store) listDirectoryDevices(directory string) []string {
	if s.ListDevices == nil {
		return nil
	}
	devices, _ := diskguard.CallIn(s.getDisk(directory), func() ([]string, error) {
		path := filepath.Dir(directory)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			path = filepath.Dir(path) // A write creates it there.
		}
		return s.ListDevices(path)
	})
	return devices
}

// eraseShares overwrites and removes the file name in every directory, also of spares that are no longer used.
// The next Seal repeats a failure in a directory that is.
func (s *Store) eraseShares(name string) {
	for _, directory := range s.listKnownDirectories() {
		_ = s.getDisk(directory).RunCall(func() error { return eraseFile(filepath.Join(directory, name)) })
	}
}

// eraseUnusedCopies erases the clear copies of a mirrored file in the directories that are out of use. Only those with
// content are this node's. The next Seal repeats a failure. It requires s.mutex.
func (s *Store) eraseUnusedCopies(name string, content []byte) {
	for _, directory := range s.listKnownDirectories() {
		if slices.Contains(s.directories, directory) {
			continue
		}
		found, err := s.readCopy(directory, name)
		isOwnClearCopy := err == nil && !found.isSealed && !found.removed && bytes.Equal(found.data, content)
		if isOwnClearCopy && !s.isAlias(directory) && s.requireMirrored(name) == nil {
			_ = s.getDisk(directory).RunCall(func() error { return eraseFile(filepath.Join(directory, name)) })
		}
	}
}

// isAlias reports whether directory is another path of one of s.directories. It requires s.mutex.
func (s *Store) isAlias(directory string) bool {
	statDirectory := func(path string) fs.FileInfo {
		info, _ := diskguard.CallIn(s.getDisk(path), func() (fs.FileInfo, error) { return os.Stat(path) })
		return info // os.SameFile is false for nil.
	}
	info := statDirectory(directory)
	return slices.ContainsFunc(s.directories, func(used string) bool { return os.SameFile(info, statDirectory(used)) })
}

// listUnusedSpares returns the directories of the configured spares that are not in s.directories.
func (s *Store) listUnusedSpares() (directories []string) {
	for _, spare := range s.spares {
		if directory := filepath.Join(spare, subdirectory); !slices.Contains(s.directories, directory) {
			directories = append(directories, directory)
		}
	}
	return directories
}

// EraseAllShares overwrites and removes every share in directory, a state or spare directory that its node no longer
// reaches. It does nothing to any other directory.
func EraseAllShares(directory string) error {
	directory = filepath.Join(directory, subdirectory)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), sharePrefix) && entry.Type().IsRegular() {
			err = errors.Join(err, eraseFile(filepath.Join(directory, entry.Name())), SyncDirectory(directory))
		}
	}
	return err
}
