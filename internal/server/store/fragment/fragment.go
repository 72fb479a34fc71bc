// Package fragment reads and writes the fragment files of groups.
//
// Every read is verified, and every write is synced before it is acknowledged. A View of the durability log decides
// which files of a stripe are dead.
package fragment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// Location is one placement of one group at this store.
type Location struct {
	StripeID   uint64
	GroupIndex int
	Geometry   erasure.Geometry
	Group      *pb.Group // has geometry.GetFragmentCount() fragments
}

// newHeader returns the header of one of the group's fragments, without hash and checksums.
func (l Location) newHeader(fragmentIndex int, format erasure.FragmentFormat) *erasure.Header {
	return &erasure.Header{
		Format: format, StripeID: l.StripeID, Generation: l.Group.GetGeneration(),
		GroupIndex: l.GroupIndex, FragmentIndex: fragmentIndex, Geometry: l.Geometry,
	}
}

// readFull fills buffer from offset. A file that is too short is Corrupt.
func readFull(source disk.File, buffer []byte, offset int64) error {
	size, err := source.ReadAt(buffer, offset)
	switch {
	case size == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return errcode.New(errcode.Corrupt, "fragment is truncated: expected %d bytes at offset %d, actual %d", len(buffer), offset, size)
	}
	return err
}

// ReadHeaderPrefix identifies the fragment at path, from its trailer if its first sector is bad. The error wraps
// fs.ErrNotExist if there is none.
func ReadHeaderPrefix(files disk.FileSystem, path string) (*erasure.Header, error) {
	source, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	encoded := make([]byte, erasure.HeaderPrefixSize)
	var header *erasure.Header
	if err = readFull(source, encoded, 0); err == nil {
		header, err = erasure.ParseHeaderPrefix(encoded)
	}
	if !disk.IsDamage(err) {
		return header, err
	}
	info, recoveryError := files.Stat(path)
	if recoveryError == nil {
		header, recoveryError = recoverHeaderPrefix(source, info.Size())
	}
	if recoveryError == nil || disk.IsResourceError(recoveryError) {
		return header, recoveryError
	}
	return nil, err
}

// statFragment returns Corrupt if the disk's file of the stripe is too short for a fragment of location.
func statFragment(files disk.FileSystem, source *disk.Disk, location Location) (fs.FileInfo, error) {
	info, err := files.Stat(source.GetFragmentPath(location.StripeID))
	if err != nil {
		return nil, err
	}
	return info, checkFileSize(info, location.Geometry.GetBodySize())
}

func checkFileSize(info fs.FileInfo, minSize uint64) error {
	if uint64(info.Size()) < minSize {
		return errcode.New(errcode.Corrupt, "fragment is truncated: expected %d bytes, actual %d", minSize, info.Size())
	}
	return nil
}

// fragmentReader reads the cells of a complete fragment.
type fragmentReader struct {
	file             disk.File
	header           *erasure.Header
	prefetchedEndRow int
}

// openFragment opens one fragment of location, and checks that its header names that position and,
// if the manifest has one, its hash. The generation may differ: it does not affect the content.
func openFragment(files disk.FileSystem, source *disk.Disk, location Location, fragmentIndex int) (*fragmentReader, error) {
	opened, err := files.Open(source.GetFragmentPath(location.StripeID))
	if err != nil {
		return nil, err
	}
	header, err := readMatchingHeader(opened, location, fragmentIndex)
	if err != nil {
		_ = opened.Close()
		return nil, err
	}
	return &fragmentReader{file: opened, header: header}, nil
}

func readMatchingHeader(source disk.File, location Location, fragmentIndex int) (*erasure.Header, error) {
	encoded := make([]byte, location.Geometry.GetHeaderSize())
	if err := readFull(source, encoded, 0); err != nil {
		return nil, err
	}
	header, err := erasure.ParseHeader(encoded)
	if err != nil {
		return nil, err
	}
	expectedHash := location.Group.GetFragments()[fragmentIndex].GetHash()
	switch {
	case header.StripeID != location.StripeID || header.GroupIndex != location.GroupIndex ||
		header.FragmentIndex != fragmentIndex || header.Geometry != location.Geometry:
		return nil, errcode.New(errcode.Corrupt, "file holds fragment %d of group %d of stripe %d with %d payload bytes",
			header.FragmentIndex, header.GroupIndex, header.StripeID, header.Geometry.GetPayloadSize())
	case !header.IsComplete():
		return nil, errcode.New(errcode.Corrupt, "fragment was not completely written")
	case len(expectedHash) > 0 && !bytes.Equal(expectedHash, header.Hash[:]):
		return nil, errcode.New(errcode.Corrupt, "fragment has hash %x, expected %x", header.Hash, expectedHash)
	}
	return header, nil
}

// readCell fills cell, which has the row's cell size, and verifies its checksum.
func (r *fragmentReader) readCell(rowIndex int, cell []byte) error {
	if err := readFull(r.file, cell, r.header.Geometry.GetCellOffset(rowIndex)); err != nil {
		return err
	}
	if expected, actual := r.header.Checksums[rowIndex], erasure.GetChecksum(cell); expected != actual {
		return errcode.New(errcode.Corrupt, "cell of row %d has checksum %08x, expected %08x", rowIndex, actual, expected)
	}
	return nil
}

// verifyCells reads every cell, and compares their hash with the header's. It adds them to cellParity, which
// may be nil.
func (r *fragmentReader) verifyCells(ctx context.Context, cellParity erasure.FileParity) error {
	geometry, hasher := r.header.Geometry, content.NewHasher()
	buffer := make([]byte, geometry.GetRow(0).CellSize)
	for rowIndex := range geometry.GetRowCount() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		cell := buffer[:geometry.GetRow(rowIndex).CellSize]
		if err := r.readCell(rowIndex, cell); err != nil {
			return err
		}
		_, _ = hasher.Write(cell) // never fails
		if cellParity != nil {
			cellParity.AddBytes(cell, geometry.GetCellOffset(rowIndex))
		}
	}
	if actual := hasher.Sum(); actual != r.header.Hash {
		return errcode.New(errcode.Corrupt, "cells have hash %x, expected %x", actual, r.header.Hash)
	}
	return nil
}

// fragmentWriter writes one fragment under its final name. The header comes first without a hash,
// which identifies the file after a crash, and again at the end with hash and checksums.
type fragmentWriter struct {
	disks  *disk.Set
	lock   *disk.StripeLock
	disk   *disk.Disk
	diskID uint64
	path   string
	header *erasure.Header
	file   disk.File
	// cellParity is nil unless the writer has created a file that gets a trailer.
	cellParity erasure.FileParity
	// isRetained means that an earlier upload of the same generation left the fragment intact. It may
	// have been acknowledged, so it is synced but never written or removed.
	isRetained bool
	// isReplacing means that the new file is verified and synced under a temporary name: path has a complete copy of
	// the fragment, parts of which may be needed, or a manifest counts on it.
	isReplacing bool
	isRenamed   bool
}

func (w *fragmentWriter) getCreationPath() string {
	if w.isReplacing {
		return w.path + disk.ReplacementSuffix
	}
	return w.path
}

func (w *fragmentWriter) createFile() error {
	create := func() (err error) {
		w.file, err = w.disks.Files.Create(w.getCreationPath())
		return err
	}
	err := w.disks.ChangeName(w.lock, w.disk, create)
	if errors.Is(err, fs.ErrNotExist) {
		if err = w.disks.MakeDirectory(w.disk, filepath.Dir(w.path)); err == nil {
			err = w.disks.ChangeName(w.lock, w.disk, create)
		}
	}
	if err == nil {
		if geometry := w.header.Geometry; geometry.HasAlignedCells() {
			w.file.Preallocate(int64(geometry.GetFileSize(w.header.Format)))
		}
		if w.header.Format == erasure.FragmentFormatWithTrailer {
			w.cellParity = make(erasure.FileParity, w.header.Geometry.GetParitySize())
		}
		_, err = w.file.WriteAt(w.header.Encode(), 0)
	}
	return w.recordError(err)
}

// addCell takes the cell of each row in order, for the header and the trailer.
func (w *fragmentWriter) addCell(rowIndex int, cell []byte) {
	w.header.Checksums = append(w.header.Checksums, erasure.GetChecksum(cell))
	if w.cellParity != nil {
		w.cellParity.AddBytes(cell, w.header.Geometry.GetCellOffset(rowIndex))
	}
}

// startWrite writes the cells of consecutive rows, as file.StartWrite does.
func (w *fragmentWriter) startWrite(firstRow int, cells [][]byte) (wait func() error) {
	waitForFile := w.file.StartWrite(cells, w.header.Geometry.GetCellOffset(firstRow))
	return func() error { return w.recordError(waitForFile()) }
}

// finishFragment writes the trailer, completes the header, and makes the file and its name durable.
func (w *fragmentWriter) finishFragment(hash content.Hash) error {
	if w.isRetained && hash != w.header.Hash {
		return errcode.New(errcode.Conflict, "fragment %d of generation %d is stored with hash %x, but was uploaded again with hash %x",
			w.header.FragmentIndex, w.header.Generation, w.header.Hash, hash)
	}
	if !w.isRetained {
		w.header.Hash = hash
		if w.cellParity != nil {
			trailer := w.header.EncodeTrailer(w.cellParity)
			if _, err := w.file.WriteAt(trailer, int64(w.header.Geometry.GetBodySize())); err != nil {
				return w.recordError(err)
			}
		}
		// An image of the disk must not have a complete header without the cells. The file's size does
		// not show that they are missing, if it is preallocated or reaches the disk before the data.
		if !w.isReplacing {
			if err := w.file.Sync(); err != nil {
				return w.recordError(err)
			}
		}
		if _, err := w.file.WriteAt(w.header.Encode(), 0); err != nil {
			return w.recordError(err)
		}
	}
	syncDirectory := func() error { return w.disks.SyncDirectory(w.disk, filepath.Dir(w.path)) }
	if !w.isReplacing {
		// Neither sync depends on the other.
		return w.recordError(disk.RunConcurrently([]func() error{w.file.Sync, syncDirectory}, func(sync func() error) error { return sync() }))
	}
	err := w.file.Sync()
	if err == nil {
		err = w.disks.ChangeName(w.lock, w.disk, func() error { return w.disks.Files.Rename(w.getCreationPath(), w.path) })
	}
	if w.isRenamed = err == nil; w.isRenamed {
		err = syncDirectory()
	}
	return w.recordError(err)
}

// confirmPresent guards against a disk that was erased or unmounted during the upload, since
// writing and syncing an unlinked file succeeds.
func (w *fragmentWriter) confirmPresent() error {
	if _, err := w.disks.Files.Stat(w.path); err != nil {
		return w.recordError(err)
	}
	// After a revocation, the file at w.path may be that of a later holder.
	return cmp.Or(w.disks.ConfirmAttached(w.disk, w.diskID), w.disks.ConfirmHeld(w.lock))
}

// discardFile removes a file that this writer created. A removal that fails or is undone by a crash
// leaves an unacknowledged file, which a deletion or a reconciliation removes later.
func (w *fragmentWriter) discardFile() {
	if w.file != nil && !w.isRetained && !w.isRenamed {
		_ = w.disks.RemoveFile(w.lock, w.disk, w.getCreationPath())
	}
}

func (w *fragmentWriter) recordError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("fragment %d: %w", w.header.FragmentIndex, w.disks.RecordWriteError(w.disk, err))
}
