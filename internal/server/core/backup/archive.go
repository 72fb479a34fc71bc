package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

const (
	archiveDirectoryName = "backups"
	maxArchivedCount     = 7
	// The backups on a disk take at most one part in capacityDivisor of it, and a new one at most one
	// part in freeSpaceDivisor of what is free.
	capacityDivisor  = 4
	freeSpaceDivisor = 2
	// A name has a sequence number and the time. Only the number orders the backups, so a wrong clock
	// cannot make the newest one look expendable.
	nameFormat = "%d-%s"
	timeLayout = "20060102T150405Z.backup"
)

// archive keeps a core's own backups, on its metadata disks in turn.
type archive struct {
	stateDirectories []string
	getDiskUsage     func(path string) (vfs.DiskUsage, error)
	// unreleasedIndex is a log index of the present history while its restore is not released, and otherwise 0.
	unreleasedIndex uint64
}

type archivedFile struct {
	path      string
	sequence  int
	time      time.Time
	sizeBytes int64
}

// listFiles returns the backups on the disks that can be read, oldest first.
func (a archive) listFiles() (files []archivedFile) {
	for _, stateDirectory := range a.stateDirectories {
		directory := filepath.Join(stateDirectory, archiveDirectoryName)
		// A backup that cannot be listed does not count.
		listed, _ := diskguard.CallIn(a.getDisk(directory), func() ([]archivedFile, error) {
			return listDirectory(directory)
		})
		files = append(files, listed...)
	}
	slices.SortFunc(files, func(a, b archivedFile) int { return cmp.Compare(a.sequence, b.sequence) })
	return files
}

// listRemovableFiles is listFiles without the backups of other histories that an unreleased restore preserves, because
// only they may name the preserved fragments. Those count towards no limit.
func (a archive) listRemovableFiles() []archivedFile {
	return slices.DeleteFunc(a.listFiles(), func(file archivedFile) bool {
		if a.unreleasedIndex == 0 {
			return false
		}
		logIndex, err := diskguard.CallIn(a.getDisk(filepath.Dir(file.path)), func() (uint64, error) { return readFirstIndex(file.path) })
		return err != nil || !raftgroup.IsSameHistory(logIndex, a.unreleasedIndex)
	})
}

func listDirectory(directory string) (files []archivedFile, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		file, timeText := archivedFile{path: filepath.Join(directory, entry.Name())}, ""
		_, nameErr := fmt.Sscanf(entry.Name(), nameFormat, &file.sequence, &timeText)
		parsed, timeErr := time.Parse(timeLayout, timeText)
		if info, err := entry.Info(); cmp.Or(nameErr, timeErr, err) == nil && file.sequence > 0 && info.Size() > 0 {
			file.time, file.sizeBytes = parsed, info.Size()
			files = append(files, file)
		}
	}
	return files, err
}

// getDisk returns the guard of directory, which is the archive's directory on one disk.
func (a archive) getDisk(directory string) diskguard.Directory {
	return diskguard.Directory{Path: filepath.Dir(directory), Alternatives: a.stateDirectories}
}

func (a archive) removeFile(path string) error {
	return a.getDisk(filepath.Dir(path)).RunCall(func() error { return os.Remove(path) })
}

// getNewest returns the zero value if there is no backup.
func (a archive) getNewest() archivedFile {
	files := append([]archivedFile{{}}, a.listFiles()...)
	return files[len(files)-1]
}

// addFile writes a backup to the next disk that takes it, and removes those beyond the limits. An error in that removal
// comes with a result.
func (a archive) addFile(header *pb.BackupHeader, source Source) (*fullBackup, error) {
	if len(a.stateDirectories) == 0 {
		return nil, errors.New("each metadata disk belongs to another federation or site")
	}
	newest := a.getNewest()
	name := fmt.Sprintf(nameFormat, newest.sequence+1, time.Unix(0, header.GetTimeNs()).UTC().Format(timeLayout))
	var failures []error
	for i := range a.stateDirectories {
		added := &fullBackup{path: filepath.Join(a.stateDirectories[(newest.sequence+i)%len(a.stateDirectories)], archiveDirectoryName, name)}
		err := a.writeWithinLimits(added, header, source, newest)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		files := a.listRemovableFiles()
		for _, file := range files[:max(0, len(files)-maxArchivedCount)] {
			err = errors.Join(err, a.removeFile(file.path))
		}
		return added, err
	}
	return nil, errors.Join(failures...)
}

// removeIntermediateFile removes the backup before the newest if it followed its own predecessor within
// interval, so that requested backups do not displace the periodic ones.
func (a archive) removeIntermediateFile(interval time.Duration) error {
	files := a.listRemovableFiles()
	if len(files) < 3 {
		return nil
	}
	earlier, intermediate := files[len(files)-3], files[len(files)-2]
	if gap := intermediate.time.Sub(earlier.time); gap < 0 || gap >= interval {
		return nil
	}
	return a.removeFile(intermediate.path)
}

// writeWithinLimits makes room by removing the oldest backups on the disk of added.path, but never newest. It completes added.
func (a archive) writeWithinLimits(added *fullBackup, header *pb.BackupHeader, source Source, newest archivedFile) error {
	directory := filepath.Dir(added.path)
	recordingSource := func(send func(*pb.RaftSnapshotChunk) error) error {
		added.states = nil
		return source(func(chunk *pb.RaftSnapshotChunk) error {
			added.states = AppendState(added.states, chunk)
			return send(chunk)
		})
	}
	disk := a.getDisk(directory)
	if err := disk.RunCall(func() error { return prepareDirectory(directory) }); err != nil {
		return err
	}
	for {
		usage, err := diskguard.CallIn(disk, func() (vfs.DiskUsage, error) { return a.getDiskUsage(directory) })
		if err != nil {
			return err
		}
		files := slices.DeleteFunc(a.listRemovableFiles(), func(file archivedFile) bool {
			return filepath.Dir(file.path) != directory
		})
		maxBytes := int64(usage.TotalBytes / capacityDivisor)
		for _, file := range files {
			maxBytes -= file.sizeBytes
		}
		maxBytes = max(0, min(maxBytes, int64(usage.AvailBytes/freeSpaceDivisor)))
		canRemove := len(files) > 0 && files[0].path != newest.path
		if maxBytes >= newest.sizeBytes || !canRemove {
			if added.writtenFile, err = writeToDisk(disk, added.path, header, recordingSource, maxBytes); !errors.Is(err, ErrTooLarge) {
				return err
			} else if !canRemove {
				return fmt.Errorf("%q has room for %s: %w", directory, humanize.IBytes(uint64(maxBytes)), err)
			}
		}
		if err := a.removeFile(files[0].path); err != nil {
			return err
		}
	}
}

// prepareDirectory creates directory, but not its parent, whose disk may be unmounted. It removes the
// files of interrupted backups.
func prepareDirectory(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if isTemporary, _ := filepath.Match(temporaryPattern, entry.Name()); isTemporary {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return errors.Join(err, statedir.SyncDirectory(filepath.Dir(directory)))
}
