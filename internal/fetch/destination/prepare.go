package destination

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// Request describes one file or symbolic link to be written.
type Request struct {
	// Path is relative to the output directory, and Version is the indexed content.
	Path    []byte
	Version *pb.FileVersion
	// ArchivedMtimeNanos is pb.Entry.archived_mtime_ns, which a mirror records.
	ArchivedMtimeNanos *int64
	// IsPrivate writes to a partial file that no other fetch uses or resumes.
	IsPrivate bool
	// ReportPresent is called by Prepare for each block that an interrupted fetch has written.
	ReportPresent func(blockIndex uint64)
	// ReportDurable is called when the file is on the disk, before Wait returns nil.
	ReportDurable func(*File)
}

// Prepare inspects the request's path, a child of d, without creating anything. It waits while another
// fetch writes the same version. It returns errcode.Conflict if the path holds something that may not
// be replaced.
func (d *Directory) Prepare(ctx context.Context, request Request) (*File, error) {
	f := &File{tree: d.tree, parent: d, path: string(request.Path), version: request.Version}
	f.reportDurable, f.isPrivate = request.ReportDurable, request.IsPrivate || !f.hasManyBlocks()
	f.archivedMtimeNanos = request.ArchivedMtimeNanos
	if d.tree.isExclusive.Load() {
		f.recordSymlinkIntent()
		return f, nil
	}
	err := d.withOpen(openExisting, func(parent *openDirectory) error {
		if f.hasManyBlocks() {
			f.waitForWriter(ctx, parent)
		}
		err := f.inspectExisting(ctx, parent)
		if ignoreError(err, fs.ErrNotExist) == nil && !f.IsPresent && !f.isPrivate {
			f.findPresentBlocks(ctx, parent, request.ReportPresent)
		}
		return err
	})
	if ignoreError(err, fs.ErrNotExist) != nil {
		return nil, f.classifyError(err)
	}
	f.recordSymlinkIntent()
	return f, nil
}

func (f *File) waitForWriter(ctx context.Context, parent *openDirectory) {
	if partial, err := parent.openName(f.getSharedName(), os.O_RDONLY); err == nil {
		defer partial.Close()
		f.isPrivate = !f.tree.waitForUnlock(ctx, partial) || f.isPrivate
	}
}

// inspectExisting sets f.IsPresent if the final name holds the version, and otherwise decides on replacing it.
func (f *File) inspectExisting(ctx context.Context, parent *openDirectory) error {
	info, err := parent.root.Lstat(f.getName())
	if err != nil {
		return err
	}
	f.IsOwn = f.tree.writeLog.hasFile(f.path, info)
	if f.tree.Mirror != nil {
		if isDecided, err := f.inspectMirrored(ctx, parent, info); isDecided {
			return err
		}
	}
	switch entryType := f.version.GetType(); {
	case f.known != nil && !hasEqualContent(f.known.Version, f.version):
	case info.Mode().Type() == fs.ModeSymlink && entryType == pb.EntryType_ENTRY_TYPE_SYMLINK:
		err = f.inspectSymlink(parent, info)
	case info.Mode().IsRegular() && entryType == pb.EntryType_ENTRY_TYPE_FILE && uint64(info.Size()) == f.version.GetSize():
		err = f.inspectContent(ctx, parent, info)
	}
	// Overwrite also replaces a file that cannot be read.
	ignoresError := f.tree.options.Overwrite && ctx.Err() == nil && errcode.Get(err) != errcode.Conflict
	if f.IsPresent || err != nil && !ignoresError {
		return err
	}
	if f.known.GetIsOwn() {
		f.replace = true
		return nil
	}
	if isRemoved, err := f.tree.removeOwnEntry(parent, f.path, nil); isRemoved || err != nil {
		return err
	}
	if err := f.parent.checkStoredName(parent, f.getName()); err != nil {
		return err
	}
	if !f.tree.options.Overwrite {
		if info.IsDir() {
			if err := parent.requireEmptySubtree(f.path, info); err != nil {
				return err
			}
		}
		return newConflictError(info)
	}
	f.replace, f.replacesDirectory = true, info.IsDir()
	return nil
}

func newConflictError(existing fs.FileInfo) error {
	return errcode.New(errcode.Conflict,
		"%s with other content is at this path of the output directory; --overwrite replaces it", describeType(existing))
}

func (f *File) correctsAttributes() bool {
	return f.tree.options.Overwrite || f.IsOwn || f.hasChangedAttributes()
}

func (f *File) hasAttributes(info fs.FileInfo, mode fs.FileMode) bool {
	return (info.Mode().Perm() == mode || !info.Mode().IsRegular()) && info.ModTime().Equal(f.getModificationTime())
}

func (f *File) inspectSymlink(parent *openDirectory, info fs.FileInfo) error {
	target, err := parent.root.Readlink(f.getName())
	if hash := content.Sum([]byte(target)); err != nil || !bytes.Equal(hash[:], f.version.GetHash()) {
		return err
	}
	if f.correctsAttributes() && !info.ModTime().Equal(f.getModificationTime()) {
		if err := f.beginAttributeChange(); err != nil {
			return err
		}
		if err := parent.setSymlinkTime(f.getName(), f.getModificationTime()); err != nil {
			return err
		}
	} else if !info.ModTime().Equal(f.getModificationTime()) && info.ModTime().UnixNano() == getCtimeNanos(info) {
		// Its mtime was never set, as after a kill within createSymlink. Another user's link keeps it.
		_ = parent.setSymlinkTime(f.getName(), f.getModificationTime())
	}
	f.tree.syncer.addSymlink(parent)
	f.IsPresent = true
	f.finishFile(nil)
	return nil
}

// inspectContent hashes an existing file, and syncs it if it is correct. Size and mtime prove nothing
// about its content.
func (f *File) inspectContent(ctx context.Context, parent *openDirectory, info fs.FileInfo) error {
	existing, err := parent.openRegular(info, os.O_RDONLY)
	if errors.Is(err, fs.ErrPermission) && f.known.GetIsOwn() {
		return nil // The mirror replaces it. A chmod would change the stamp that proves its ownership.
	} else if errors.Is(err, fs.ErrPermission) && (info.Mode()|f.getMode())&ownerReadBit == 0 {
		existing, err = parent.openUnreadable(info)
	}
	if err != nil {
		return err
	}
	isCorrect, err := f.matchesStoredHash(ctx, existing)
	mode := f.getMode()
	if !f.IsOwn && !f.known.GetIsOwn() {
		mode = f.parent.getExistingChildMode(f.version, existing, info.Mode())
	}
	if isCorrect && !f.hasAttributes(info, mode) && f.correctsAttributes() {
		if isHardLinked(info) {
			isCorrect = false // A new inode replaces it, so that its other names keep their attributes.
		} else if err = f.parent.checkStoredName(parent, f.getName()); err == nil && f.tree.Mirror != nil && !parent.isUnchanged(info) {
			err = ErrContended // The indexed mtime would hide that write from later runs.
		} else if err == nil {
			if err = f.beginAttributeChange(); err == nil {
				err = f.setAttributes(existing, parent, f.getName(), mode)
			}
		}
	}
	if !isCorrect || err != nil {
		_ = existing.Close()
		return err
	}
	f.IsPresent = true
	f.syncs.Add(1)
	f.tree.syncer.addItem(&syncItem{file: existing, device: getDevice(info), finish: func(err error) {
		defer f.syncs.Done()
		f.finishFile(f.classifyError(err))
	}})
	return nil
}

// matchesStoredHash hashes what the disk has of file. After a failed writeback, the page cache keeps
// the bytes that were lost, and a later fsync succeeds.
func (f *File) matchesStoredHash(ctx context.Context, file *os.File) (bool, error) {
	if err := pagecache.EvictPages(file); err != nil {
		return false, err
	}
	return f.matchesHash(ctx, file)
}

func (f *File) matchesHash(ctx context.Context, file *os.File) (bool, error) {
	options := content.HashOptions{ReportProgress: func(int) { f.tree.options.Progress.ReportProgress() }}
	hash, err := content.HashFile(ctx, file, f.version.GetSize(), options)
	return err == nil && bytes.Equal(hash[:], f.version.GetHash()), err
}

// findPresentBlocks scans the partial file of an interrupted fetch.
func (f *File) findPresentBlocks(ctx context.Context, parent *openDirectory, reportPresent func(blockIndex uint64)) {
	partial, err := parent.openName(f.getSharedName(), os.O_RDWR)
	if err != nil {
		return
	}
	defer partial.Close()
	f.partialName, f.isResumed = f.getSharedName(), true
	var tail, zeros [tailSize]byte
	markers := f.readMarkers(parent)
	// The last block is always fetched, so that every file is completed by a write.
	for blockIndex := range content.GetBlockCount(f.version.GetSize()) - 1 {
		if _, err := partial.ReadAt(tail[:], int64(blockIndex+1)*content.BlockSize-int64(len(tail))); err != nil || ctx.Err() != nil {
			return
		}
		f.tree.options.Progress.ReportProgress()
		if tail != zeros || markers[blockIndex] != 0 {
			reportPresent(blockIndex)
		}
	}
}
