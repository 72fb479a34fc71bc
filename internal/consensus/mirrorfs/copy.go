package mirrorfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// copyMode selects the files that copyTree copies. Tables are written once, front to back, so
// within one generation two tables with the same name and size are equal.
type copyMode int

const (
	copyOnlyTables copyMode = iota // while the source changes
	copyEverything                 // the source must not change
)

// copySyncBytes keeps each sync of a copy much shorter than that of a disk that counts as hung.
const copySyncBytes = 16 << 20

func isTable(name string) bool      { return strings.HasSuffix(name, ".sst") }
func isMirrorFile(name string) bool { return strings.HasPrefix(name, labelName) }

func (f *FS) syncDirectory(path string) error {
	directory, err := f.base.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (f *FS) removeLabel(root string) error {
	if err := f.checkSuperseded(root); err != nil {
		return err
	}
	if err := f.base.Remove(f.base.PathJoin(root, labelName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.syncDirectory(root)
}

// clearRoot removes the label, then every file but the lock.
func (f *FS) clearRoot(root string) error {
	if err := f.removeLabel(root); err != nil {
		return err
	}
	return f.removeOthers(root, nil)
}

// removeOthers removes the entries of directory that are not in names.
func (f *FS) removeOthers(directory string, names []string) error {
	existing, err := f.base.List(directory)
	slices.Sort(names)
	for _, name := range existing {
		if _, found := slices.BinarySearch(names, name); !found && !isMirrorFile(name) {
			err = errors.Join(err, f.base.RemoveAll(f.base.PathJoin(directory, name)))
		}
	}
	return err
}

// copyAtOpen makes target, of the same generation, equal to source; after a crash they differ in what was not synced.
// Each file is replaced through the path staging, so target keeps its label and all that was synced at every step.
func (f *FS) copyAtOpen(source, target, staging string) error {
	names, err := f.base.List(source)
	if err != nil {
		return markSourceError(err)
	}
	if err := errors.Join(f.base.RemoveAll(staging), f.base.MkdirAll(target, 0o700)); err != nil {
		return err
	}
	names = slices.DeleteFunc(names, isMirrorFile)
	for _, name := range names {
		sourcePath, targetPath := f.base.PathJoin(source, name), f.base.PathJoin(target, name)
		info, err := f.base.Stat(sourcePath)
		switch {
		case err != nil:
			err = markSourceError(err)
		case info.IsDir():
			err = f.copyAtOpen(sourcePath, targetPath, staging)
		case !f.isTableOfSize(targetPath, info.Size()):
			if err = f.copyEntry(sourcePath, staging, copyEverything); err == nil {
				err = f.base.Rename(staging, targetPath)
			}
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(f.removeOthers(target, names), f.syncDirectory(target))
}

func (f *FS) isTableOfSize(path string, size int64) bool {
	if !isTable(path) {
		return false
	}
	info, err := f.base.Stat(path)
	return err == nil && info.Size() == size
}

// rebuildMember adds root to the mirror. It erases root only once the source needs nothing from it.
// Changes wait only while the write-ahead logs and the tables of the last moments are copied.
func (f *FS) rebuildMember(root string) (err error) {
	if err := f.checkOwner(root); err != nil {
		return err
	}
	if err := f.moveCopyAside(root); err != nil {
		return err
	}
	target, err := f.lockMember(root)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = target.lock.Close()
		}
	}()
	if err := f.waitForTables(root); err != nil {
		return err
	}
	source := f.getMembers()[0]
	if err := f.salvageTree(source.root, root, isMergeable); err != nil {
		return err
	}
	if err := f.checkMember(source); err != nil {
		return err
	}
	if err := f.clearRoot(root); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = f.clearRoot(root) // returns the space of a partial copy, if the disk allows
		}
	}()
	for range 2 {
		if err := f.copyTree(source.root, root, copyOnlyTables); err != nil {
			return err
		}
	}
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	if err := errors.Join(f.copyTree(source.root, root, copyEverything), f.checkMember(source)); err != nil {
		return err
	}
	f.labelMutex.Lock()
	defer f.labelMutex.Unlock()
	return f.setMembers(append(slices.Clone(f.getMembers()), target))
}

func (f *FS) copyTree(source, target string, mode copyMode) error {
	names, err := f.base.List(source)
	if err != nil {
		return markSourceError(err)
	}
	if err := errors.Join(f.base.MkdirAll(target, 0o700), f.removeOthers(target, names)); err != nil {
		return err
	}
	for _, name := range names {
		if isMirrorFile(name) {
			continue
		}
		err := f.copyEntry(f.base.PathJoin(source, name), f.base.PathJoin(target, name), mode)
		if err != nil && (mode == copyEverything || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return f.syncDirectory(target)
}

func (f *FS) copyEntry(source, target string, mode copyMode) error {
	info, err := f.base.Stat(source)
	if err != nil {
		return markSourceError(err)
	}
	if info.IsDir() {
		return f.copyTree(source, target, mode)
	}
	if f.isTableOfSize(target, info.Size()) || !isTable(source) && mode == copyOnlyTables {
		return nil
	}
	input, err := f.base.Open(source)
	if err != nil {
		return markSourceError(err)
	}
	defer input.Close()
	output, err := f.base.Create(target, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for err == nil {
		_, err = io.CopyN(output, sourceReader{input}, copySyncBytes)
		if err == nil {
			err = output.SyncData()
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, output.Sync(), output.Close())
}

func markSourceError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errSource, err)
}

// sourceReader tells read errors from write errors in a copy.
type sourceReader struct{ reader io.Reader }

func (r sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = markSourceError(err)
	}
	return count, err
}
