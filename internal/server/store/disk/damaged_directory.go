package disk

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// DamagedSuffix marks a stripe directory that could not be listed, and has been replaced.
	DamagedSuffix = ".damaged"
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
func (s *Set) replaceDamagedDirectory(target *Disk, directory string) bool {
	if filepath.Dir(directory) != filepath.Join(target.Path, FragmentDirectoryName) {
		return false
	}
	replacements := &target.replacements
	replacements.mutex.Lock()
	defer replacements.mutex.Unlock()
	if replacements.lastDirectory == directory && time.Since(replacements.lastTime) < replacementGracePeriod {
		return true
	}
	_, listingError := s.Files.ListEntries(directory)
	if !IsMediaError(listingError) || s.Files.Rename(directory, directory+DamagedSuffix) != nil {
		return false
	}
	s.Logger.Error("replacing a damaged directory", "path", directory, "error", listingError)
	defer NotifyChannel(s.Attached)
	if s.MakeDirectory(target, directory) != nil {
		return false
	}
	entries, _ := s.Files.ListEntries(directory + DamagedSuffix)
	for _, entry := range entries {
		RecoverFile(s.Files, filepath.Join(directory, entry.Name))
	}
	replacements.lastDirectory, replacements.lastTime = directory, time.Now()
	return s.SyncDirectory(target, directory) == nil
}

// replaceDirectoryOf calls replaceDamagedDirectory if err is damage that an operation on a name has met.
// A failed write or sync is never the directory's fault.
func (s *Set) replaceDirectoryOf(target *Disk, err error) bool {
	var pathError *fs.PathError
	var linkError *os.LinkError
	switch {
	case !IsMediaError(err):
		return false
	case errors.As(err, &linkError):
		return s.replaceDamagedDirectory(target, filepath.Dir(linkError.New))
	case errors.As(err, &pathError) && pathError.Op != "write" && pathError.Op != "sync":
		return s.replaceDamagedDirectory(target, filepath.Dir(pathError.Path))
	}
	return false
}

// RecoverFile moves the file of the same name from the damaged directory to path, unless path exists.
// A crash may undo that, and the next reconciliation then finds the fragment missing.
func RecoverFile(files FileSystem, path string) bool {
	oldPath := filepath.Join(filepath.Dir(path)+DamagedSuffix, filepath.Base(path))
	if files.Link(oldPath, path) != nil {
		return false
	}
	_ = files.Remove(oldPath) // an administrator removes what remains
	return true
}

// ListEntries returns the entries that can be listed. A directory that does not exist, or is on a disk that has
// failed, is no reason to call skip.
func (s *Set) ListEntries(
	ctx context.Context, diskID uint64, source *Disk, directory string, skip func(error),
) []DirectoryEntry {
	entries, err := Call(ctx, s, diskID, func() ([]DirectoryEntry, error) {
		entries, err := s.Files.ListEntries(directory)
		if IsMediaError(err) && s.replaceDamagedDirectory(source, directory) {
			return s.Files.ListEntries(directory)
		}
		return entries, err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) && errcode.Get(err) != errcode.Unavailable && ctx.Err() == nil {
		skip(err)
	}
	return entries
}
