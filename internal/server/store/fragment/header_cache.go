package fragment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"lukechampine.com/blake3"
)

const (
	HeaderCacheName = "fedstore-headers.cache"
	// The file is cacheMagic, the cursor, isSuspect, and then the two fingerprints of each fragment, each in wordSize
	// bytes. That of 6960906 has only the fingerprints of inodes.
	cacheMagic      = 0x3265686361637366
	cacheHeaderSize = 3 * wordSize
	wordSize        = 8
)

// fingerprints identify a file whose complete header has matched its manifest. Both change if the manifest expects
// something else of it. name changes if the file is replaced, and inode also if it is written.
type fingerprints struct{ name, inode uint64 }

func compareNames(a, b fingerprints) int { return cmp.Compare(a.name, b.name) }

// HeaderCache lets a reconciliation accept a known file by its directory entry, or else by its inode, without reading it
// (journal/decisions/known-files.md). It lies on the disk that it describes, so an old image of the disk has an old cache.
// A damaged or foreign entry matches no file, so the cache needs no checksum.
type HeaderCache struct {
	files  disk.FileSystem
	source *disk.Disk
	// salt changes if the disk's files are restored one by one, which can repeat inode numbers.
	salt uint64
	// previous is from the last pass, sorted by name. current has what this pass has confirmed.
	previous, current []fingerprints
	// legacyInodes is sorted.
	legacyInodes []uint64
	// The pass reads the inodes of the files above the stripe ID cursor, and the next one those above nextCursor.
	cursor, nextCursor                  uint64
	inodeCheckCount, maxInodeCheckCount int
	// isSuspect makes the pass read every inode.
	isSuspect, hasSkippedInodes bool
}

// NewHeaderCache returns an empty cache of source.
func NewHeaderCache(files disk.FileSystem, source *disk.Disk) *HeaderCache {
	return &HeaderCache{files: files, source: source}
}

func (c *HeaderCache) getPath() string { return filepath.Join(c.source.Path, HeaderCacheName) }

func hashFields(location Location, fragmentIndex int, fields ...uint64) uint64 {
	encoded := make([]byte, 0, 128)
	for _, field := range fields {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	for _, field := range []uint64{location.StripeID, uint64(location.GroupIndex), uint64(fragmentIndex), location.Group.GetGeneration()} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	digest := blake3.Sum256(append(encoded, location.Group.GetFragments()[fragmentIndex].GetHash()...))
	return binary.LittleEndian.Uint64(digest[:])
}

// LoadHeaderCache returns as much of the disk's cache as can be read.
func LoadHeaderCache(files disk.FileSystem, source *disk.Disk) *HeaderCache {
	cache := NewHeaderCache(files, source)
	if info, err := files.Stat(filepath.Join(source.Path, disklabel.FileName)); err == nil {
		inode, changeNanos := getFileVersion(info)
		cache.salt = inode<<32 ^ uint64(changeNanos)
	}
	opened, err := files.Open(cache.getPath())
	if err != nil {
		return cache
	}
	defer opened.Close()
	encoded, _ := io.ReadAll(io.NewSectionReader(opened, 0, math.MaxInt32))
	getWord := func(offset int) uint64 { return binary.LittleEndian.Uint64(encoded[offset:]) }
	if len(encoded) < cacheHeaderSize || getWord(0) != cacheMagic {
		for offset := 0; offset+wordSize <= len(encoded); offset += wordSize {
			cache.legacyInodes = append(cache.legacyInodes, getWord(offset))
		}
		slices.Sort(cache.legacyInodes)
		return cache
	}
	cache.cursor, cache.isSuspect = getWord(wordSize), getWord(2*wordSize) != 0
	cache.previous = make([]fingerprints, 0, len(encoded)/(2*wordSize))
	for offset := cacheHeaderSize; offset+2*wordSize <= len(encoded); offset += 2 * wordSize {
		cache.previous = append(cache.previous, fingerprints{getWord(offset), getWord(offset + wordSize)})
	}
	slices.SortFunc(cache.previous, compareNames)
	return cache
}

func (c *HeaderCache) findName(name uint64) (known fingerprints, isKnown bool) {
	index, isKnown := slices.BinarySearchFunc(c.previous, fingerprints{name: name}, compareNames)
	if isKnown {
		known = c.previous[index]
	}
	return known, isKnown
}

// ReconcileFragment is CheckFragment for the next entry of a pass, and reads no inode of most known files. It records a
// file that matches.
func (c *HeaderCache) ReconcileFragment(entry *InventoryEntry, diskID uint64, fragmentIndex int) error {
	inode := entry.getInode(diskID)
	if known, isKnown := c.findName(hashFields(*entry.Location, fragmentIndex, c.salt, inode)); isKnown && inode != 0 && !c.isSuspect {
		if entry.StripeID <= c.cursor || c.inodeCheckCount == c.maxInodeCheckCount {
			c.current, c.hasSkippedInodes = append(c.current, known), true
			return nil
		}
		if c.inodeCheckCount++; c.inodeCheckCount == c.maxInodeCheckCount {
			c.nextCursor = entry.StripeID
		}
	}
	checked, err := c.checkFile(*entry.Location, fragmentIndex)
	if err == nil {
		c.current = append(c.current, checked)
	}
	return err
}

// CheckFragment is openFragment with a check of the file's size, and reads only the inode of an unchanged file. It may
// be called concurrently.
func (c *HeaderCache) CheckFragment(location Location, fragmentIndex int) error {
	_, err := c.checkFile(location, fragmentIndex)
	return err
}

func (c *HeaderCache) checkFile(location Location, fragmentIndex int) (checked fingerprints, _ error) {
	info, err := statFragment(c.files, c.source, location)
	if errors.Is(err, fs.ErrNotExist) && disk.RecoverFile(c.files, c.source.GetFragmentPath(location.StripeID)) {
		info, err = statFragment(c.files, c.source, location)
	}
	if err != nil {
		return checked, err
	}
	inode, changeNanos := getFileVersion(info)
	checked = fingerprints{
		hashFields(location, fragmentIndex, c.salt, inode),
		hashFields(location, fragmentIndex, inode, uint64(changeNanos), uint64(info.ModTime().UnixNano()), uint64(info.Size())),
	}
	known, _ := c.findName(checked.name)
	if _, isLegacy := slices.BinarySearch(c.legacyInodes, checked.inode); known == checked || isLegacy {
		return checked, nil
	}
	reader, err := openFragment(uncachedFileSystem{c.files}, c.source, location, fragmentIndex)
	if err != nil {
		return checked, err
	}
	_ = reader.file.Close()
	return checked, checkFileSize(info, location.Geometry.GetFileSize(reader.header.Format))
}

// HasSkippedInodes reports whether the pass has accepted a file by its directory entry alone.
func (c *HeaderCache) HasSkippedInodes() bool { return c.hasSkippedInodes }

// LimitInodeChecks sets the number of known files whose inodes the pass reads. It precedes ReconcileFragment.
func (c *HeaderCache) LimitInodeChecks(maxCount int) {
	c.maxInodeCheckCount = maxCount
	if len(c.previous) <= maxCount {
		c.cursor = 0
	}
}

// RequireAllInodes makes the pass read the inode of every file.
func (c *HeaderCache) RequireAllInodes() { c.isSuspect = true }

// SaveChanges replaces the cache on the disk with the result of the pass. isSuspect applies RequireAllInodes to the next.
func (c *HeaderCache) SaveChanges(isSuspect bool) error {
	slices.SortFunc(c.current, compareNames)
	if slices.Equal(c.current, c.previous) && c.nextCursor == c.cursor && !isSuspect && !c.isSuspect {
		return nil
	}
	encoded := make([]byte, cacheHeaderSize, cacheHeaderSize+2*wordSize*len(c.current))
	binary.LittleEndian.PutUint64(encoded, cacheMagic)
	binary.LittleEndian.PutUint64(encoded[wordSize:], c.nextCursor)
	if isSuspect {
		encoded[2*wordSize] = 1
	}
	for _, known := range c.current {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, known.name), known.inode)
	}
	return disk.ReplaceFile(c.files, c.getPath(), encoded)
}
