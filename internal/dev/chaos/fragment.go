package chaos

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// The fragment file format of docs/design/format.md, parsed here independently of the store.
const (
	fragmentMagic           = "FEDSFRAG"
	fragmentPrefixSize      = 80
	formatOffset            = 8
	dataGroupCountOffset    = 12
	dataFragmentCountOffset = 13
	groupOffset             = 14
	indexOffset             = 15
	stripeOffset            = 16
	generationOffset        = 24
	payloadSizeOffset       = 32
	hashOffset              = 40
	headerSizeOffset        = 72
	prefixChecksumOffset    = 76
	formatWithTrailer       = 2
	sectorSize              = 4096
	sectorsPerParitySector  = 256
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// fragmentFile is a file with an intact header. Its Hash is the header's.
type fragmentFile struct {
	history.Fragment
	stripeID    uint64
	payloadSize uint64
	path        string
	headerSize  int
	// dataCellCount is the number of payload cells in a row.
	dataCellCount int
}

// isComplete reports whether the last cell has been written, until which the hash is zero.
func (f fragmentFile) isComplete() bool { return strings.Trim(f.Hash, "0") != "" }

// getKey identifies one write of a fragment to a disk.
func (f fragmentFile) getKey() string {
	return fmt.Sprintln(f.Disk, f.stripeID, f.Group, f.Index, f.Generation)
}

// openWithoutBlocking fails on a hung disk, so that the observers continue with the others.
func openWithoutBlocking(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// readAvailableFile returns nil if the file cannot be opened at once.
func readAvailableFile(path string) []byte {
	file, err := openWithoutBlocking(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // A partial result matches no hash.
	return data
}

func readLabel(diskPath string) []byte {
	return readAvailableFile(filepath.Join(diskPath, "fedstore-disk.json"))
}

// readDiskID returns the ID in the label of the disk mounted at diskPath, or "" if it has none.
func readDiskID(diskPath string) string {
	var label struct {
		ID uint64 `json:"id"`
	}
	if json.Unmarshal(readLabel(diskPath), &label) != nil {
		return ""
	}
	return fmt.Sprint(label.ID)
}

// readFragmentFiles returns the fragments on the disk mounted at diskPath, omitting unreadable files.
func readFragmentFiles(diskPath string) []fragmentFile {
	diskID := readDiskID(diskPath)
	paths, _ := filepath.Glob(filepath.Join(diskPath, "fragments", "*", "*"))
	var files []fragmentFile
	for _, path := range paths {
		if file, isIntact := readFragmentHeader(path); isIntact {
			file.Disk = diskID
			files = append(files, file)
		}
	}
	return files
}

func readFragmentHeader(path string) (fragmentFile, bool) {
	file, err := openWithoutBlocking(path)
	if err != nil {
		return fragmentFile{}, false
	}
	defer file.Close()
	var prefix [fragmentPrefixSize]byte
	if _, err := io.ReadFull(file, prefix[:]); err != nil || string(prefix[:len(fragmentMagic)]) != fragmentMagic ||
		crc32.Checksum(prefix[:prefixChecksumOffset], castagnoliTable) != binary.LittleEndian.Uint32(prefix[prefixChecksumOffset:]) {
		return fragmentFile{}, false
	}
	return fragmentFile{
		Fragment: history.Fragment{
			Group: int(prefix[groupOffset]), Index: int(prefix[indexOffset]),
			Generation: binary.LittleEndian.Uint64(prefix[generationOffset:]), Hash: hex.EncodeToString(prefix[hashOffset:headerSizeOffset]),
		},
		stripeID: binary.LittleEndian.Uint64(prefix[stripeOffset:]), path: path,
		payloadSize:   binary.LittleEndian.Uint64(prefix[payloadSizeOffset:]),
		headerSize:    int(binary.LittleEndian.Uint32(prefix[headerSizeOffset:])),
		dataCellCount: int(prefix[dataGroupCountOffset]) * int(prefix[dataFragmentCountOffset]),
	}, true
}

// computeCellHash returns the hash of the cells, or "" if the file cannot be read, or has a wrong size or trailer. A store
// upgrades a file in place: it appends the trailer, and then changes the header's format.
func (f fragmentFile) computeCellHash() string {
	data := readAvailableFile(f.path)
	bodySize := f.headerSize + (int(f.payloadSize)+f.dataCellCount-1)/f.dataCellCount
	if len(data) < bodySize {
		return ""
	}
	if binary.LittleEndian.Uint32(data[formatOffset:]) == formatWithTrailer {
		if !hasIntactTrailer(data, bodySize) {
			return ""
		}
	} else if !hasPartialTrailer(data, bodySize) {
		return ""
	}
	return computeHash(data[f.headerSize:bodySize])
}

func getTrailerLayout(bodySize int) (paddedSize, paritySize int) {
	bodySectorCount := (bodySize + sectorSize - 1) / sectorSize
	return bodySectorCount * sectorSize, max(1, bodySectorCount/sectorsPerParitySector) * sectorSize
}

func hasIntactTrailer(data []byte, bodySize int) bool {
	paddedSize, paritySize := getTrailerLayout(bodySize)
	parity := make([]byte, paritySize)
	for chunk := range slices.Chunk(data, len(parity)) {
		subtle.XORBytes(parity, parity, chunk)
	}
	return len(data) == paddedSize+paritySize && bytes.Count(parity, []byte{0}) == len(parity)
}

// hasPartialTrailer reports whether what follows the cells of a file of format 1 is a prefix of the trailer of its upgrade.
// That trailer covers the header of formatWithTrailer.
func hasPartialTrailer(data []byte, bodySize int) bool {
	paddedSize, paritySize := getTrailerLayout(bodySize)
	upgraded := make([]byte, paddedSize+paritySize)
	copy(upgraded, data[:bodySize])
	binary.LittleEndian.PutUint32(upgraded[formatOffset:], formatWithTrailer)
	binary.LittleEndian.PutUint32(upgraded[prefixChecksumOffset:], crc32.Checksum(upgraded[:prefixChecksumOffset], castagnoliTable))
	for offset, value := range upgraded[:bodySize] {
		upgraded[paddedSize+(offset+paritySize-paddedSize%paritySize)%paritySize] ^= value
	}
	return bytes.HasPrefix(upgraded[bodySize:], data[bodySize:])
}
