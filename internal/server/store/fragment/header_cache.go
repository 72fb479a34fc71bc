package fragment

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/fedstore/fedstore/internal/server/store/disk"
	"lukechampine.com/blake3"
)

const (
	HeaderCacheName = "fedstore-headers.cache"
	fingerprintSize = 8
)

// HeaderCache has a fingerprint of each file whose header a reconciliation has found to match its manifest.
// It saves a seek for every unchanged file (journal/reconciliation.md). It lies on the disk that it describes,
// so an old image of the disk has an old cache. A damaged or foreign entry matches no file, so the cache
// needs no checksum and no version.
type HeaderCache struct {
	path string
	// previous is sorted, and is from the last pass. Current has what this pass has confirmed.
	previous, Current []uint64
}

// getFingerprint changes if the file is written or replaced, or if the manifest expects something else of it.
func getFingerprint(info fs.FileInfo, location Location, fragmentIndex int) uint64 {
	inode, changeNanos := getFileVersion(info)
	encoded := make([]byte, 0, 128)
	for _, field := range []uint64{
		inode, uint64(changeNanos), uint64(info.ModTime().UnixNano()), uint64(info.Size()),
		location.StripeID, uint64(location.GroupIndex), uint64(fragmentIndex), location.Group.GetGeneration(),
	} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	digest := blake3.Sum256(append(encoded, location.Group.GetFragments()[fragmentIndex].GetHash()...))
	return binary.LittleEndian.Uint64(digest[:])
}

// LoadHeaderCache returns as much of the disk's cache as can be read.
func LoadHeaderCache(files disk.FileSystem, source *disk.Disk) *HeaderCache {
	cache := &HeaderCache{path: filepath.Join(source.Path, HeaderCacheName)}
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

// CheckFragment is openFragment with a check of the file's size, and reads nothing of an unchanged file.
// It returns the file's fingerprint, and may be called concurrently.
func (c *HeaderCache) CheckFragment(
	files disk.FileSystem, source *disk.Disk, location Location, fragmentIndex int,
) (fingerprint uint64, err error) {
	info, err := statFragment(files, source, location)
	if errors.Is(err, fs.ErrNotExist) && disk.RecoverFile(files, source.GetFragmentPath(location.StripeID)) {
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
		if err := checkFileSize(info, location.Geometry.GetFileSize(reader.header.Format)); err != nil {
			return 0, err
		}
	}
	return fingerprint, nil
}

// SaveChanges replaces the cache on the disk with c.current.
func (c *HeaderCache) SaveChanges(files disk.FileSystem) error {
	slices.Sort(c.Current)
	if slices.Equal(c.Current, c.previous) {
		return nil
	}
	var encoded []byte
	for _, fingerprint := range c.Current {
		encoded = binary.LittleEndian.AppendUint64(encoded, fingerprint)
	}
	return disk.ReplaceFile(files, c.path, encoded)
}
