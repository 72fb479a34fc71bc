package mirrorfs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/pagecache"
)

// Copies of a file differ after a crash, in an unsynced tail, or when a disk has corrupted one.
// Pebble's own checksums tell which copy has more intact content. That one is right in both cases.
const (
	// maxOpenCompareBytes bounds the tables that Open compares. Scrub compares them all.
	maxOpenCompareBytes = 512 << 20
	compareChunkSize    = 256 << 10
	scrubBytesPerSecond = 20 << 20
	// unfinishedTableTimeout bounds the wait of one attempt to rebuild for a table that is being written.
	unfinishedTableTimeout = time.Minute
)

// openUncached opens a file for a verification, whose reads must come from the disk.
func (f *FS) openUncached(path string) (vfs.File, error) {
	return f.guarded.openFile(path, func() (vfs.File, error) {
		file, err := f.guarded.FS.Open(path)
		if err == nil {
			_ = pagecache.EvictPages(file) // The writer's sync reports a failed write.
		}
		return file, err
	})
}

// countIntactParts returns the number of intact records at the start of a log or manifest, 1 for an
// intact table or any other file, and -1 for a file that is corrupt or cannot be opened.
func (f *FS) countIntactParts(path string) (count int) {
	name := f.base.PathBase(path)
	if isTable(name) && !f.isTableIntact(path) {
		return -1
	}
	file, err := f.openUncached(path)
	if err != nil {
		return -1
	}
	defer file.Close()
	if !isLog(name) {
		return 1
	}
	logNumber, _ := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 64) // 0 for a manifest, as Pebble reads it
	for reader := newRecordReader(record.NewReader, file, logNumber); ; count++ {
		content, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return count
		}
	}
}

// newRecordReader converts logNumber to a type that Pebble does not export.
func newRecordReader[Number ~uint64](construct func(io.Reader, Number) *record.Reader, file io.Reader, logNumber uint64) *record.Reader {
	return construct(file, Number(logNumber))
}

// areEqual reports whether both files can be read and have the same content. It calls pace before
// each chunk.
func (f *FS) areEqual(paths [2]string, pace func() error) bool {
	var files [2]vfs.File
	var chunks [2][]byte
	for i, path := range paths {
		var err error
		if files[i], err = f.openUncached(path); err != nil {
			return false
		}
		defer files[i].Close()
		chunks[i] = make([]byte, compareChunkSize)
	}
	for pace() == nil {
		count, err := io.ReadFull(files[0], chunks[0])
		otherCount, otherErr := io.ReadFull(files[1], chunks[1])
		if !bytes.Equal(chunks[0][:count], chunks[1][:otherCount]) || !errors.Is(err, otherErr) {
			return false
		} else if err != nil {
			return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		}
	}
	return true
}

// repairTree gives source the better copy of every file of target, a member of the same
// generation, and removes the worse tables from target. Pebble ignores the obsolete files among them.
func (f *FS) repairTree(source, target string, remainingBytes *int64) error {
	names, err := f.base.List(target)
	if err != nil {
		return err
	}
	if err := f.base.MkdirAll(source, 0o700); err != nil {
		return markSourceError(err)
	}
	for _, name := range slices.DeleteFunc(names, isMirrorFile) {
		sourcePath, targetPath := f.base.PathJoin(source, name), f.base.PathJoin(target, name)
		info, err := f.base.Stat(targetPath)
		if err == nil && info.IsDir() {
			err = f.repairTree(sourcePath, targetPath, remainingBytes)
		} else if err == nil {
			err = f.repairFile(sourcePath, targetPath, info.Size(), remainingBytes)
		}
		if err != nil {
			return err
		}
	}
	return markSourceError(f.syncDirectory(source))
}

func (f *FS) repairFile(source, target string, size int64, remainingBytes *int64) error {
	info, statErr := f.base.Stat(source)
	if statErr == nil && isTable(source) && info.Size() == size {
		if *remainingBytes -= size; *remainingBytes < 0 {
			return nil
		}
	}
	if f.areEqual([2]string{source, target}, func() error { return nil }) {
		return nil
	}
	if isMergeable(source) {
		_ = f.mergeCopies(source, target, true) // What remains is decided below.
	}
	if f.countIntactParts(source) >= f.countIntactParts(target) {
		if isTable(target) {
			return f.base.Remove(target)
		}
		return nil
	}
	f.logger.Info("taking the other disk's copy of a metadata file", "path", source)
	temporary := f.base.PathJoin(f.base.PathDir(source), stagingName)
	err := f.copyEntry(target, temporary, copyEverything)
	if errors.Is(err, errSource) { // here that is target
		return fmt.Errorf("read %q: %s", target, err.Error())
	} else if err == nil {
		err = f.base.Rename(temporary, source)
	}
	return markSourceError(err)
}

// waitForTables returns once every table of which former has a part is complete, and can be verified.
func (f *FS) waitForTables(former string) error {
	for name, closed := range f.unfinishedTables.Range {
		if !f.exists(f.base.PathJoin(former, name.(string))) {
			continue
		}
		select {
		case <-closed.(chan struct{}):
		case <-time.After(unfinishedTableTimeout):
			return fmt.Errorf("table %q is still being written after %v", name, unfinishedTableTimeout)
		}
	}
	return nil
}

// salvageTree repairs the files of source that isSelected from the copies in former, which is not
// a member. It fails if erasing former would still lose the only intact copy of a block.
func (f *FS) salvageTree(source, former string, isSelected func(name string) bool) error {
	names, _ := f.base.List(former) // What cannot be listed repairs nothing.
	for _, name := range slices.DeleteFunc(names, isMirrorFile) {
		sourcePath, formerPath := f.base.PathJoin(source, name), f.base.PathJoin(former, name)
		info, err := f.base.Stat(sourcePath)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			err = nil
		case err != nil:
		case info.IsDir():
			err = f.salvageTree(sourcePath, formerPath, isSelected)
		case isSelected(name):
			err = f.salvageFile(sourcePath, formerPath)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *FS) salvageFile(source, former string) error {
	if isTable(source) && f.isTableIntact(source) {
		return nil
	}
	err := f.mergeCopies(source, former, false)
	if errors.Is(err, errNotWritten) || err != nil && isTable(source) && f.isTableIntact(former) && f.exists(source) {
		return fmt.Errorf("%q is damaged or incomplete, and was not repaired from %q: %w", source, former, err)
	}
	return nil
}

// RepairFile repairs the damaged blocks of a table or log in place, from the other members or else
// from a former one. It drops a member whose copy of a table stays damaged while another is intact.
func (f *FS) RepairFile(name string) (err error) {
	members := f.getMembers()
	path := f.getPath(members[0], name)
	err = errNoIntactCopy
	for _, other := range members[1:] {
		err = f.mergeCopies(path, f.getPath(other, name), true)
		if err != nil && isTable(name) {
			dropErr := f.dropCorruptMember(name, members[0], other)
			if dropErr != nil || len(f.getMembers()) < len(members) {
				return dropErr
			}
		}
	}
	for _, d := range f.guarded.listDisks() {
		if err != nil && !f.isMember(d.root) && f.mergeCopies(path, f.base.PathJoin(d.root, name), false) == nil {
			return nil
		}
	}
	return err
}

// Scrub compares the members' tables and logs at a limited rate, and repairs those that differ.
func (f *FS) Scrub(ctx context.Context) {
	limiter := rate.NewLimiter(scrubBytesPerSecond, compareChunkSize)
	f.scrubDirectory(ctx, "", func() error { return limiter.WaitN(ctx, compareChunkSize) })
}

func (f *FS) scrubDirectory(ctx context.Context, directory string, pace func() error) {
	names, _ := f.List(directory) // what cannot be listed is not a directory, or Check reports it
	for _, name := range slices.DeleteFunc(names, isMirrorFile) {
		path, members := f.base.PathJoin(directory, name), f.getMembers()
		if len(members) < 2 || ctx.Err() != nil {
			break
		}
		if directory == "" {
			f.scrubDirectory(ctx, path, pace)
		}
		isDifferent := func(other *member) bool {
			return !f.areEqual([2]string{f.getPath(members[0], path), f.getPath(other, path)}, pace)
		}
		if isMergeable(name) && slices.ContainsFunc(members[1:], isDifferent) {
			_ = f.RepairFile(path) // It fails for a file that is being written or deleted.
		}
	}
}

// dropCorruptMember drops the member whose copy of a table is corrupt while the other's is intact.
// A table that is being written or deleted is intact on neither while changes are excluded.
func (f *FS) dropCorruptMember(name string, first, second *member) error {
	if _, err := f.Stat(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	firstCount, secondCount := f.countIntactParts(f.getPath(first, name)), f.countIntactParts(f.getPath(second, name))
	cause := fmt.Errorf("its copy of %q is corrupt", name)
	if firstCount < secondCount {
		return f.dropMember(first, cause)
	} else if secondCount < firstCount {
		return f.dropMember(second, cause)
	}
	return nil
}
