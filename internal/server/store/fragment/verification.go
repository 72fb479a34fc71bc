package fragment

import (
	"bytes"
	"context"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// uncachedFileSystem opens files whose reads come from the disk, and leave nothing in the page cache.
type uncachedFileSystem struct{ disk.FileSystem }

type uncachedFile struct{ disk.File }

func (f uncachedFileSystem) Open(path string) (disk.File, error) {
	opened, err := f.FileSystem.Open(path)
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
	return f.File.Close()
}

// verifyFragmentFile verifies every byte of one fragment of location, as it is on the disk.
func verifyFragmentFile(
	ctx context.Context, files disk.FileSystem, source *disk.Disk, location Location, fragmentIndex int,
) (*Verified, error) {
	reader, err := openFragment(uncachedFileSystem{files}, source, location, fragmentIndex)
	if err != nil {
		return nil, err
	}
	pagecache.PrefetchRange(reader.file, 0, min(int64(location.Geometry.GetFileSize(reader.header.Format)), maxPrefetchedFileSize))
	cellParity, err := reader.verifyFile(ctx)
	_ = reader.file.Close()
	return &Verified{reader.header, cellParity}, err
}

// Verified describes an intact fragment file.
type Verified struct {
	Header     *erasure.Header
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

// VerifyGroup reads the fragments of location concurrently, and returns each one's error.
func VerifyGroup(ctx context.Context, disks *disk.Set, location Location) []error {
	return CollectFragmentErrors(location, func(fragmentIndex int) error {
		_, err := Verify(ctx, disks, location, fragmentIndex)
		return err
	})
}

// CollectFragmentErrors calls check concurrently for each fragment of location.
func CollectFragmentErrors(location Location, check func(fragmentIndex int) error) []error {
	failures := make([]error, len(location.Group.GetFragments()))
	var verifying sync.WaitGroup
	for fragmentIndex := range failures {
		verifying.Go(func() { failures[fragmentIndex] = check(fragmentIndex) })
	}
	verifying.Wait()
	return failures
}

// Verify reads one fragment of location. The error is Unavailable if its disk has failed.
func Verify(ctx context.Context, disks *disk.Set, location Location, fragmentIndex int) (*Verified, error) {
	diskID := location.Group.GetFragments()[fragmentIndex].GetDiskId()
	source, err := disks.GetReadable(diskID)
	if err != nil {
		return nil, err
	}
	verified, err := disk.Call(ctx, disks, diskID, func() (*Verified, error) {
		return verifyFragmentFile(ctx, disks.Files, source, location, fragmentIndex)
	})
	disks.Problems.AddIfResourceError(err)
	return verified, err
}
