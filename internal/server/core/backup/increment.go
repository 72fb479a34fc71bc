package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// An increment is a backup with the log entries since a full one, its base. It has the name of the base with a number and
// incrementSuffix added, and lies beside it. Each backup supersedes the increment that its process wrote before.
const (
	incrementFormatVersion = 2
	incrementSuffix        = ".increment"
	// A full backup below minBaseBytes takes about as long as its syncs, so it is simply taken again.
	minBaseBytes = 2 << 20
	// An increment has at most one part in baseDivisor of its base's size. That bounds what repeated requests write twice.
	baseDivisor = 4
)

// fullBackup is one that this process has written.
type fullBackup struct {
	writtenFile
	path           string
	states         []*pb.RaftAppliedState
	incrementCount int
}

// guardedReader reads a file on disk until ctx ends. It must not be used after an error, since an abandoned call still
// writes to the caller's buffer.
type guardedReader struct {
	ctx  context.Context
	disk diskguard.Directory
	file *os.File
}

func (r guardedReader) Read(data []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return diskguard.CallIn(r.disk, func() (int, error) { return r.file.Read(data) })
}

// verifyBase fails unless the disk still has the bytes that were written for base.
func (a archive) verifyBase(ctx context.Context, base *fullBackup) (err error) {
	disk := a.getDisk(filepath.Dir(base.path))
	file, err := disk.OpenFile(func() (*os.File, error) { return os.Open(base.path) })
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.CloseFile(file)) }()
	if err := disk.RunCall(func() error { return pagecache.EvictPages(file) }); err != nil {
		return err
	}
	checksum, err := verifyChecksum(base.path, guardedReader{ctx, disk, file}, base.sizeBytes-sha256.Size)
	if err == nil && !bytes.Equal(checksum, base.checksum) {
		return fmt.Errorf("%q has checksum %x; expected %x", base.path, checksum, base.checksum)
	}
	return err
}

// addIncrement writes an increment of base, which verifyBase has accepted, and returns its path. It changes header.
func (a archive) addIncrement(base *fullBackup, header *pb.BackupHeader, source Source) (string, error) {
	disk := a.getDisk(filepath.Dir(base.path))
	usage, err := diskguard.CallIn(disk, func() (vfs.DiskUsage, error) { return a.getDiskUsage(base.path) })
	if err != nil {
		return "", err
	}
	base.incrementCount++
	path := fmt.Sprintf("%s.%d%s", base.path, base.incrementCount, incrementSuffix)
	header.FormatVersion, header.BaseName, header.BaseChecksum = incrementFormatVersion, filepath.Base(base.path), base.checksum
	if _, err := writeToDisk(disk, path, header, source, min(base.sizeBytes/baseDivisor, int64(usage.AvailBytes/freeSpaceDivisor))); err != nil {
		return "", err
	}
	return path, nil
}

// getBasePath returns path itself unless that is an increment in the archive.
func getBasePath(path string) string {
	if numberedPath, isIncrement := strings.CutSuffix(path, incrementSuffix); isIncrement {
		return strings.TrimSuffix(numberedPath, filepath.Ext(numberedPath))
	}
	return path
}

// listIncrements returns the paths of those on the disks that can be read, by ascending number.
func (a archive) listIncrements() (paths []string) {
	for _, stateDirectory := range a.stateDirectories {
		directory := filepath.Join(stateDirectory, archiveDirectoryName)
		entries, _ := diskguard.CallIn(a.getDisk(directory), func() ([]os.DirEntry, error) { return os.ReadDir(directory) })
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), incrementSuffix) {
				paths = append(paths, filepath.Join(directory, entry.Name()))
			}
		}
	}
	getNumber := func(path string) int {
		number, _ := strconv.Atoi(strings.TrimPrefix(filepath.Ext(strings.TrimSuffix(path, incrementSuffix)), "."))
		return number
	}
	slices.SortFunc(paths, func(a, b string) int { return cmp.Compare(getNumber(a), getNumber(b)) })
	return paths
}

// listPaths returns the full backups, oldest first, each followed by its increments.
func (a archive) listPaths() (paths []string) {
	increments := a.listIncrements()
	for _, file := range a.listFiles() {
		paths = append(paths, file.path)
		for _, path := range increments {
			if getBasePath(path) == file.path {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// removeSupersededIncrements removes the one at previousPath, which this process wrote before its newest backup, and those
// without a base. That of an earlier process stays as long as its base, because a restore may have left its history.
func (a archive) removeSupersededIncrements(previousPath string) (err error) {
	for _, path := range a.listIncrements() {
		_, baseErr := diskguard.CallIn(a.getDisk(filepath.Dir(path)), func() (os.FileInfo, error) { return os.Stat(getBasePath(path)) })
		if path == previousPath || errors.Is(baseErr, fs.ErrNotExist) {
			err = errors.Join(err, a.removeFile(path))
		}
	}
	return err
}

// readBase verifies the base of the increment at path, which has header.
func readBase(path string, header *pb.BackupHeader, read func(*Reader) error) error {
	basePath := filepath.Join(filepath.Dir(path), filepath.Base(header.BaseName))
	if _, err := os.Stat(basePath); err != nil {
		return errcode.New(errcode.Invalid, "%q is an increment, and needs the backup %q in its directory: %w", path, header.BaseName, err)
	}
	return readFile(basePath, func(base *Reader) error {
		if !bytes.Equal(base.checksum, header.BaseChecksum) {
			return errcode.New(errcode.Invalid, "%q has checksum %x, but the increment %q continues a backup with %x",
				basePath, base.checksum, path, header.BaseChecksum)
		}
		return read(base)
	})
}

// sendIncrementGroup sends the increment's header of group, the pairs of its base, and then its entries.
func (r *Reader) sendIncrementGroup(path string, group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
	return r.sendGroup(group, func(chunk *pb.RaftSnapshotChunk) error {
		if err := send(chunk); err != nil || chunk.Header == nil {
			return err
		}
		return readBase(path, r.Header, func(base *Reader) error {
			return base.sendGroup(group, func(chunk *pb.RaftSnapshotChunk) error {
				if chunk.Header != nil {
					return nil
				}
				return send(chunk)
			})
		})
	})
}
