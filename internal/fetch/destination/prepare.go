package destination

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// Request describes one entry to be written.
type Request struct {
	// Path is relative to the output directory.
	Path    []byte
	Version *pb.FileVersion
	// ReportProgress is called while an existing file is read.
	ReportProgress func()
	// ReportPresent is called by Prepare for each block that an interrupted fetch has written.
	ReportPresent func(blockIndex uint64)
}

// Prepare inspects the request's path without creating anything. It returns nil if the path
// already holds the version, and errcode.Conflict if it holds something that may not be replaced.
func (r *Root) Prepare(ctx context.Context, request Request) (*File, error) {
	filePath := string(request.Path)
	if err := validatePath(request.Path); err != nil {
		return nil, err
	}
	file := &File{root: r, path: filePath, version: request.Version, reportProgress: request.ReportProgress}
	if r.wasEmpty {
		return file, nil
	}
	isCorrect := false
	err := r.withDirectory(path.Dir(filePath), openExisting, func(parent *directory) (err error) {
		if isCorrect, err = file.inspectExisting(ctx, parent); err == nil && !isCorrect && file.hasManyBlocks() {
			file.findPresentBlocks(ctx, parent, request.ReportPresent)
		}
		return err
	})
	if isCorrect || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return file, nil
}

// validatePath refuses a path that could leave the output directory. It comes from the index, so
// its error is no usage error.
func validatePath(entryPath []byte) error {
	if err := names.ValidatePath(entryPath); err != nil {
		return errcode.New(errcode.Other, "%w", err)
	}
	if filepath.Separator != '/' && (strings.ContainsAny(string(entryPath), `\:`) || !filepath.IsLocal(string(entryPath))) {
		return errcode.New(errcode.Other, "path %q is not valid on this operating system", entryPath)
	}
	return nil
}

// inspectExisting reports whether the final name holds the version, and otherwise decides on replacing it.
func (f *File) inspectExisting(ctx context.Context, parent *directory) (isCorrect bool, err error) {
	info, err := parent.root.Lstat(f.getName())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	switch entryType := f.version.GetType(); {
	case info.IsDir() && entryType == pb.EntryType_ENTRY_TYPE_DIRECTORY:
		return true, nil
	case info.IsDir():
		return false, errcode.New(errcode.Conflict, "a directory is at this path of the output directory; remove it first")
	case info.Mode().Type() == fs.ModeSymlink && entryType == pb.EntryType_ENTRY_TYPE_SYMLINK:
		var target string
		target, err = parent.root.Readlink(f.getName())
		hash := content.Sum([]byte(target))
		isCorrect = err == nil && bytes.Equal(hash[:], f.version.GetHash())
	case info.Mode().IsRegular() && entryType == pb.EntryType_ENTRY_TYPE_FILE && uint64(info.Size()) == f.version.GetSize():
		isCorrect, err = f.inspectContent(ctx, parent, info)
	}
	switch {
	case isCorrect || ctx.Err() != nil:
		return isCorrect, errors.Join(err, context.Cause(ctx))
	case f.root.overwrite:
		f.replace = true
		return false, nil
	case err != nil:
		return false, err
	default:
		return false, errcode.New(errcode.Conflict, "%s with other content is at this path of the output directory; --overwrite replaces it", describeType(info))
	}
}

// inspectContent hashes an existing file. Size and mtime prove nothing about its content.
func (f *File) inspectContent(ctx context.Context, parent *directory, info fs.FileInfo) (isCorrect bool, err error) {
	existing, err := parent.openRegular(info, os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer existing.Close()
	if isCorrect, err = f.matchesHash(ctx, existing); !isCorrect {
		return false, err
	}
	if f.root.overwrite && !isHardLinked(info) && (info.Mode().Perm() != f.getMode() || !info.ModTime().Equal(f.getModificationTime())) {
		err = f.setAttributes(existing, parent, info.Name())
	}
	return true, err
}

func (f *File) matchesHash(ctx context.Context, file *os.File) (bool, error) {
	hash, err := content.HashFile(ctx, file, f.version.GetSize(), content.HashOptions{ReportProgress: func(int) { f.reportProgress() }})
	return err == nil && bytes.Equal(hash[:], f.version.GetHash()), err
}

// findPresentBlocks scans the partial file of an interrupted fetch. A block is written front to
// back into a hole, so it is complete if its tail is not zero. The guess is safe because Commit
// hashes a resumed file; a block that really ends in zeros is fetched again.
func (f *File) findPresentBlocks(ctx context.Context, parent *directory, reportPresent func(blockIndex uint64)) {
	info, err := parent.root.Lstat(f.getPartialName())
	if err != nil || !info.Mode().IsRegular() {
		return
	}
	partial, err := parent.openRegular(info, os.O_RDONLY)
	if err != nil {
		return
	}
	defer partial.Close()
	f.isResumed = true
	var tail, zeros [512]byte
	// The last block is always fetched, so that every file is completed by a write.
	for blockIndex := range content.GetBlockCount(f.version.GetSize()) - 1 {
		if _, err := partial.ReadAt(tail[:], int64(blockIndex+1)*content.BlockSize-int64(len(tail))); err != nil || ctx.Err() != nil {
			return
		}
		f.reportProgress()
		if tail != zeros {
			reportPresent(blockIndex)
		}
	}
}
