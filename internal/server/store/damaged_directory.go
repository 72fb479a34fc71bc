package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// damagedSuffix marks a stripe directory that could not be listed, and has been replaced.
	damagedSuffix = ".damaged"
	// replacementGracePeriod covers the operations that failed in a directory just before its replacement.
	replacementGracePeriod = time.Minute
)

// directoryReplacements serializes the replacements of one disk's directories.
type directoryReplacements struct {
	mutex         sync.Mutex
	lastDirectory string
	lastTime      time.Time
}

// replaceDamagedDirectory sets aside a stripe directory of target if it cannot be listed, and moves the files
// that it still names to a new one. That confines the damage to the other files, which a reconciliation
// recovers by name or rebuilds. It reports whether the directory has just been replaced.
func (s *diskSet) replaceDamagedDirectory(target *disk, directory string) bool {
	if filepath.Dir(directory) != filepath.Join(target.path, fragmentDirectoryName) {
		return false
	}
	replacements := &target.replacements
	replacements.mutex.Lock()
	defer replacements.mutex.Unlock()
	if replacements.lastDirectory == directory && time.Since(replacements.lastTime) < replacementGracePeriod {
		return true
	}
	_, listingError := s.files.ListNames(directory)
	if !isMediaError(listingError) || s.files.Rename(directory, directory+damagedSuffix) != nil {
		return false
	}
	s.logger.Error("replacing a damaged directory", "path", directory, "error", listingError)
	defer notifyChannel(s.attached)
	if s.makeDirectory(target, directory) != nil {
		return false
	}
	names, _ := s.files.ListNames(directory + damagedSuffix)
	for _, name := range names {
		recoverFile(s.files, filepath.Join(directory, name))
	}
	replacements.lastDirectory, replacements.lastTime = directory, time.Now()
	return s.syncDirectory(target, directory) == nil
}

// replaceDirectoryOf calls replaceDamagedDirectory if err is damage that an operation on a name has met.
// A failed write or sync is never the directory's fault.
func (s *diskSet) replaceDirectoryOf(target *disk, err error) bool {
	var pathError *fs.PathError
	var linkError *os.LinkError
	switch {
	case !isMediaError(err):
		return false
	case errors.As(err, &linkError):
		return s.replaceDamagedDirectory(target, filepath.Dir(linkError.New))
	case errors.As(err, &pathError) && pathError.Op != "write" && pathError.Op != "sync":
		return s.replaceDamagedDirectory(target, filepath.Dir(pathError.Path))
	}
	return false
}

// recoverFile moves the file of the same name from the damaged directory to path, unless path exists.
// A crash may undo that, and the next reconciliation then finds the fragment missing.
func recoverFile(files fileSystem, path string) bool {
	oldPath := filepath.Join(filepath.Dir(path)+damagedSuffix, filepath.Base(path))
	if files.Link(oldPath, path) != nil {
		return false
	}
	_ = files.Remove(oldPath) // an administrator removes what remains
	return true
}
