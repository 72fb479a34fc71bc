package destination

import (
	"bytes"
	"context"
	"io"
	"os"
	"path"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/content"
)

// copyStepSize is the number of bytes that are copied between two reports of progress.
const copyStepSize = 64 << 20

// CopyFrom completes and commits a regular file with the content of sourcePath, another file of the
// output directory. It verifies the copy. After an error, the caller must call Discard before it
// writes blocks.
func (f *File) CopyFrom(ctx context.Context, sourcePath []byte) error {
	if err := validatePath(sourcePath); err != nil {
		return err
	}
	return f.root.withDirectory(path.Dir(string(sourcePath)), openExisting, func(parent *directory) error {
		info, err := parent.root.Lstat(path.Base(string(sourcePath)))
		if err != nil {
			return err
		}
		if !info.Mode().IsRegular() || uint64(info.Size()) != f.version.GetSize() {
			return errcode.New(errcode.Corrupt, "%q is not a file of %d bytes", sourcePath, f.version.GetSize())
		}
		source, err := parent.openRegular(info, os.O_RDONLY)
		if err != nil {
			return err
		}
		defer source.Close()
		if f.hasManyBlocks() {
			err = f.copyToPartial(ctx, source)
		} else {
			err = f.copyBlock(source)
		}
		if err != nil {
			return err
		}
		return f.Commit(ctx)
	})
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
	f.reportProgress()
	return f.WriteBlock(0, data)
}

// copyToPartial lets the kernel copy, which shares the extents where the file system can.
func (f *File) copyToPartial(ctx context.Context, source *os.File) error {
	partial, err := f.getPartial()
	f.isResumed = true
	for remaining := int64(f.version.GetSize()); remaining > 0 && err == nil; remaining -= copyStepSize {
		if _, err = io.CopyN(partial, source, min(remaining, copyStepSize)); err == nil {
			f.reportProgress()
			err = context.Cause(ctx)
		}
	}
	return err
}
