package destination

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/content"
)

// copyStepSize is the number of bytes that are copied between two reports of progress.
const copyStepSize = 64 << 20

// ErrNoSource means that CopyFrom could not open its source, and has changed nothing.
var ErrNoSource = errors.New("the source of a local copy cannot be opened")

// CopyFrom completes and commits a regular file with the content of sourcePath, a child of
// sourceParent. It verifies the copy. After an error, the caller must call Discard before it writes blocks,
// unless the error is ErrNoSource.
func (f *File) CopyFrom(ctx context.Context, sourceParent *Directory, sourcePath []byte) error {
	var source *os.File
	err := sourceParent.withOpen(openReadOnly, func(parent *openDirectory) error {
		info, err := parent.root.Lstat(path.Base(string(sourcePath)))
		if err == nil && !info.Mode().IsRegular() {
			err = errcode.New(errcode.Corrupt, "%q is not a regular file", sourcePath)
		}
		if err == nil {
			source, err = parent.openRegular(info, os.O_RDONLY)
		}
		return err
	})
	if err != nil {
		return errors.Join(ErrNoSource, err)
	}
	return f.copyFile(ctx, source)
}

// copyFile closes source.
func (f *File) copyFile(ctx context.Context, source *os.File) error {
	defer source.Close()
	info, err := source.Stat()
	if err != nil || uint64(info.Size()) != f.version.GetSize() {
		return errors.Join(ErrNoSource, err)
	}
	copyStep := f.copyRange
	if isSparse(info) {
		copyStep = f.copySparseRange
	}
	if f.hasManyBlocks() {
		err = f.copyToPartial(ctx, source, copyStep)
	} else {
		err = f.copyBlock(source)
	}
	if err != nil {
		return err
	}
	return f.Commit(ctx)
}

func (f *File) copyBlock(source *os.File) error {
	data := bufferpool.Get(int(f.version.GetSize()))
	defer bufferpool.Put(data)
	if _, err := io.ReadFull(source, data); err != nil {
		return err
	}
	if hash := content.Sum(data); !bytes.Equal(hash[:], f.version.GetHash()) {
		return errcode.New(errcode.Corrupt, "%q has hash %x, expected %x", source.Name(), hash, f.version.GetHash())
	}
	f.tree.options.Progress.ReportProgress()
	return f.WriteBlock(0, data)
}

// copyRange lets the kernel copy the next size bytes, which shares the extents where the file system can.
func (f *File) copyRange(source *os.File, _, size int64) error {
	_, err := io.CopyN(f.partial, source, size)
	return err
}

// copySparseRange keeps the holes, which the kernel's copy may fill.
func (f *File) copySparseRange(source *os.File, offset, size int64) error {
	buffer := bufferpool.Get(content.BlockSize)
	defer bufferpool.Put(buffer)
	for end := offset + size; offset < end; offset += content.BlockSize {
		block := buffer[:min(end-offset, content.BlockSize)]
		if _, err := io.ReadFull(source, block); err != nil {
			return err
		}
		if err := f.writeContent(uint64(offset/content.BlockSize), block); err != nil {
			return err
		}
	}
	return f.extendPartial()
}

// copyToPartial writes to a private file, because the bytes are not verified yet.
func (f *File) copyToPartial(
	ctx context.Context, source *os.File, copyStep func(source *os.File, offset, size int64) error,
) error {
	f.Discard()
	f.isPrivate = true
	err := f.openPartial()
	for offset, size := int64(0), int64(f.version.GetSize()); offset < size && err == nil; offset += copyStepSize {
		if err = copyStep(source, offset, min(size-offset, copyStepSize)); err == nil {
			startWriteback(f.partial)
			f.tree.options.Progress.ReportProgress()
			err = context.Cause(ctx)
		}
	}
	if err != nil {
		return err
	}
	if isCorrect, err := f.matchesHash(ctx, f.partial); !isCorrect {
		return cmp.Or(err, errcode.New(errcode.Corrupt, "%q does not have hash %x", source.Name(), f.version.GetHash()))
	}
	return nil
}
