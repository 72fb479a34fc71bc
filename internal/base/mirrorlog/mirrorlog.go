// Package mirrorlog stores append-only files with one copy on each of a node's metadata disks. An
// append is durable once one disk has synced it, and a failed or hung disk costs only its own copy.
// Nothing is truncated or overwritten, so a crash can tear only the end of a copy.
//
// A log appends in one of two ways:
//   - With a Writer. Each copy of a file is a prefix of the longest one, so Format.ReadFile can
//     continue in another copy after damage, and ExtendCopies can fill a replaced disk.
//   - With ApplyToDisks and AppendToCopy. The copies are independent, and the reader takes their union.
package mirrorlog

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/diskguard"
)

// Log is a directory of the same name on each disk. It is safe for concurrent use.
type Log struct {
	directories []string
	disks       []diskguard.Directory
	// owners is nil without WithOwnerCheck.
	owners *ownerCheck
}

// File is one file of a Log.
type File struct {
	Name string
	// Copies is not empty, and begins with the longest copy.
	Copies []Copy
}

// Copy is a File on one disk.
type Copy struct {
	Path string
	Size int64
	disk diskguard.Directory
}

// New returns the log in the subdirectory name of each of stateDirectories, without touching them. An
// append creates the subdirectory only if its parent exists, which is not so on an absent mount.
func New(stateDirectories []string, name string) *Log {
	log := &Log{}
	for _, directory := range stateDirectories {
		log.directories = append(log.directories, filepath.Join(directory, name))
		log.disks = append(log.disks, diskguard.Directory{Path: directory, Alternatives: stateDirectories})
	}
	return log
}

// ApplyToDisks calls operation for all disks concurrently. It returns the number of calls that
// succeeded, and the errors of the others. A call on a hung disk may outlive it.
func (l *Log) ApplyToDisks(operation func(diskIndex int, directory string) error) (successCount int, _ error) {
	return l.runOnOwnDisks(func(diskIndex int, directory string) error {
		return l.disks[diskIndex].RunCall(func() error { return operation(diskIndex, directory) })
	})
}

// runOnOwnDisks is ApplyToDisks for an operation that guards its own calls.
func (l *Log) runOnOwnDisks(operation func(diskIndex int, directory string) error) (successCount int, _ error) {
	return l.runConcurrently(func(diskIndex int, directory string) error {
		if err := l.checkOwner(diskIndex); err != nil {
			return err
		}
		return operation(diskIndex, directory)
	})
}

// runConcurrently is runOnOwnDisks for an operation on open files, which stay on their disks.
func (l *Log) runConcurrently(operation func(diskIndex int, directory string) error) (successCount int, _ error) {
	failures := make([]error, len(l.directories))
	var group sync.WaitGroup
	for diskIndex, directory := range l.directories {
		group.Go(func() { failures[diskIndex] = operation(diskIndex, directory) })
	}
	group.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	return len(l.directories) - len(failures), errors.Join(failures...)
}

// ListFiles returns the files of the readable disks, in order of name.
func (l *Log) ListFiles() []File {
	files, _ := l.ListFilesAndHungDisks()
	return files
}

// ListFilesAndHungDisks is ListFiles that also returns diskguard.ErrHung for each hung disk, which may have further copies.
func (l *Log) ListFilesAndHungDisks() (files []File, hungErr error) {
	copiesByName := map[string][]Copy{}
	for diskIndex, directory := range l.directories {
		infos, err := l.listDisk(diskIndex)
		if errors.Is(err, diskguard.ErrHung) {
			hungErr = errors.Join(hungErr, err)
		}
		for _, info := range infos {
			name := info.Name()
			copiesByName[name] = append(copiesByName[name], Copy{filepath.Join(directory, name), info.Size(), l.disks[diskIndex]})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(copiesByName)) {
		copies := copiesByName[name]
		slices.SortStableFunc(copies, func(a, b Copy) int { return cmp.Compare(b.Size, a.Size) })
		files = append(files, File{name, copies})
	}
	return files, hungErr
}

func (l *Log) listDisk(diskIndex int) ([]fs.FileInfo, error) {
	if err := l.checkOwner(diskIndex); err != nil {
		return nil, err
	}
	return diskguard.CallIn(l.disks[diskIndex], func() (infos []fs.FileInfo, _ error) {
		entries, err := os.ReadDir(l.directories[diskIndex])
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				infos = append(infos, info)
			}
		}
		return infos, err
	})
}

// RemoveCopies removes every copy of f.
func (f File) RemoveCopies() (err error) {
	for _, fileCopy := range f.Copies {
		err = errors.Join(err, fileCopy.disk.RunCall(func() error { return os.Remove(fileCopy.Path) }))
	}
	return err
}

// RemoveFilesBefore removes every copy of the files whose names sort before firstRetainedName.
func (l *Log) RemoveFilesBefore(firstRetainedName string) error {
	var failures []error
	for _, file := range l.ListFiles() {
		if file.Name >= firstRetainedName {
			break
		}
		failures = append(failures, file.RemoveCopies())
	}
	return errors.Join(failures...)
}

// ExtendCopies appends to each disk's copy of files what it lacks of the longest copy. It keeps the
// existing bytes, which may be the only intact ones, and skips the rest of a disk after its first error.
// It may run beside a Writer, provided that files omits the Writer's file.
func (l *Log) ExtendCopies(files []File) error {
	_, err := l.runOnOwnDisks(func(diskIndex int, directory string) error {
		for _, file := range files {
			if err := extendCopy(l.disks[diskIndex], filepath.Join(directory, file.Name), file.Copies[0]); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
