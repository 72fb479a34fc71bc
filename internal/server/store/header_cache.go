package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"lukechampine.com/blake3"
)

const (
	headerCacheName = "fedstore-headers.cache"
	fingerprintSize = 8
)

// headerCache has a fingerprint of each file whose header a reconciliation has found to match its manifest.
// It saves a seek for every unchanged file (journal/reconciliation.md). It lies on the disk that it describes,
// so an old image of the disk has an old cache. A damaged or foreign entry matches no file, so the cache
// needs no checksum and no version.
type headerCache struct {
	path string
	// previous is sorted, and is from the last pass. current has what this pass has confirmed.
	previous, current []uint64
}

// getFingerprint changes if the file is written or replaced, or if the manifest expects something else of it.
func getFingerprint(info fs.FileInfo, location groupLocation, fragmentIndex int) uint64 {
	inode, changeNanos := getFileVersion(info)
	encoded := make([]byte, 0, 128)
	for _, field := range []uint64{
		inode, uint64(changeNanos), uint64(info.ModTime().UnixNano()), uint64(info.Size()),
		location.stripeID, uint64(location.groupIndex), uint64(fragmentIndex), location.group.GetGeneration(),
	} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	digest := blake3.Sum256(append(encoded, location.group.GetFragments()[fragmentIndex].GetHash()...))
	return binary.LittleEndian.Uint64(digest[:])
}

// loadHeaderCache returns as much of the disk's cache as can be read.
func loadHeaderCache(files fileSystem, source *disk) *headerCache {
	cache := &headerCache{path: filepath.Join(source.path, headerCacheName)}
	opened, err := files.Open(cache.path)
	if err != nil {
		return cache
	}
	defer opened.Close()
	encoded, _ := io.ReadAll(io.NewSectionReader(opened, 0, math.MaxInt32))
	for ; len(encoded) >= fingerprintSize; encoded = encoded[fingerprintSize:] {
		cache.previous = append(cache.previous, binary.LittleEndian.Uint64(encoded))
	}
	slices.Sort(cache.previous)
	return cache
}

// checkFragment is openFragment with a check of the file's size, and reads nothing of an unchanged file.
// It returns the file's fingerprint, and may be called concurrently.
func (c *headerCache) checkFragment(
	files fileSystem, source *disk, location groupLocation, fragmentIndex int,
) (fingerprint uint64, err error) {
	info, err := statFragment(files, source, location)
	if errors.Is(err, fs.ErrNotExist) && recoverFile(files, source.getFragmentPath(location.stripeID)) {
		info, err = statFragment(files, source, location)
	}
	if err != nil {
		return 0, err
	}
	fingerprint = getFingerprint(info, location, fragmentIndex)
	if _, isCached := slices.BinarySearch(c.previous, fingerprint); !isCached {
		reader, err := openFragment(uncachedFileSystem{files}, source, location, fragmentIndex)
		if err != nil {
			return 0, err
		}
		_ = reader.file.Close()
		if err := checkFileSize(info, location.geometry.GetFileSize(reader.header.Format)); err != nil {
			return 0, err
		}
	}
	return fingerprint, nil
}

// saveChanges replaces the cache on the disk with c.current.
func (c *headerCache) saveChanges(files fileSystem) error {
	slices.Sort(c.current)
	if slices.Equal(c.current, c.previous) {
		return nil
	}
	var encoded []byte
	for _, fingerprint := range c.current {
		encoded = binary.LittleEndian.AppendUint64(encoded, fingerprint)
	}
	return replaceFile(files, c.path, encoded)
}

// replaceFile syncs the file, but not its directory.
func replaceFile(files fileSystem, path string, encoded []byte) error {
	temporaryPath := path + replacementSuffix
	_ = files.Remove(temporaryPath) // Create fails if it remains
	created, err := files.Create(temporaryPath)
	if err != nil {
		return err
	}
	_, err = created.WriteAt(encoded, 0)
	if err := errors.Join(err, created.Sync(), created.Close()); err != nil {
		return err
	}
	return files.Rename(temporaryPath, path)
}
