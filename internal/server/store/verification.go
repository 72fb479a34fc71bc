package store

import (
	"bytes"
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// uncachedFileSystem opens files whose reads come from the disk, and leave nothing in the page cache.
type uncachedFileSystem struct{ fileSystem }

type uncachedFile struct{ file }

func (f uncachedFileSystem) Open(path string) (file, error) {
	opened, err := f.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	if err := pagecache.EvictPages(opened); err != nil {
		_ = opened.Close()
		return nil, err
	}
	return uncachedFile{opened}, nil
}

func (f uncachedFile) Close() error {
	_ = pagecache.EvictPages(f) // This only frees memory.
	return f.file.Close()
}

// verifyFragmentFile verifies every byte of one fragment of location, as it is on the disk.
func verifyFragmentFile(
	ctx context.Context, files fileSystem, source *disk, location groupLocation, fragmentIndex int,
) (*verifiedFragment, error) {
	reader, err := openFragment(uncachedFileSystem{files}, source, location, fragmentIndex)
	if err != nil {
		return nil, err
	}
	cellParity, err := reader.verifyFile(ctx)
	_ = reader.file.Close()
	return &verifiedFragment{reader.header, cellParity}, err
}

// verifiedFragment describes an intact fragment file.
type verifiedFragment struct {
	header     *erasure.Header
	cellParity erasure.FileParity
}

// verifyFile is verifyCells, and also compares the trailer if the file has one. It returns the parity of the cells.
func (r *fragmentReader) verifyFile(ctx context.Context) (erasure.FileParity, error) {
	cellParity := make(erasure.FileParity, r.header.Geometry.GetParitySize())
	if err := r.verifyCells(ctx, cellParity); err != nil || r.header.Format != erasure.FragmentFormatWithTrailer {
		return cellParity, err
	}
	expected := r.header.EncodeTrailer(cellParity)
	actual := make([]byte, len(expected))
	if err := readFull(r.file, actual, int64(r.header.Geometry.GetBodySize())); err != nil {
		return nil, err
	}
	if !bytes.Equal(expected, actual) {
		return nil, errcode.New(errcode.Corrupt, "the trailer is not the parity of the header and the cells")
	}
	return cellParity, nil
}
