package index

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// A packed version is a header, the hash, the modification time (8 bytes, big-endian) and the size
// (uvarint). The header is 2 bytes, big-endian: 5 bits of format version, 2 of type and 9 of mode.
const (
	formatVersion = 1
	versionShift  = 11
	typeShift     = 9
	typeMask      = 3
	modeMask      = 0o777

	hashSize      = 32
	hashOffset    = 2
	mtimeOffset   = hashOffset + hashSize
	sizeOffset    = mtimeOffset + 8
	maxPackedSize = sizeOffset + binary.MaxVarintLen64
)

const (
	// MaxBatchChangeCount and MaxBatchPathBytes bound a batch, and so the time for which it delays
	// the other publishers of its shard.
	MaxBatchChangeCount = 4096
	MaxBatchPathBytes   = 1 << 20
)

// ValidateFile accepts what a group of federationVersion may hold.
func ValidateFile(file *pb.FileVersion, federationVersion uint32) error {
	isParent := file.GetType() == pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
	if !isParent || len(file.Path) > 0 {
		if err := names.ValidatePath(file.GetPath()); err != nil {
			return err
		}
	}
	maxType := pb.EntryType_ENTRY_TYPE_SYMLINK
	if federationVersion >= version.V2 {
		maxType = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY
	}
	switch {
	case len(file.Hash) != hashSize:
		return errcode.New(errcode.Invalid, "hash of %q has %d bytes, expected %d", file.Path, len(file.Hash), hashSize)
	case file.Mode > modeMask:
		return errcode.New(errcode.Invalid, "mode of %q is %#o, expected at most %#o", file.Path, file.Mode, modeMask)
	case file.Type < pb.EntryType_ENTRY_TYPE_FILE || file.Type > maxType:
		return errcode.New(errcode.Invalid, "type %d of %q is unknown", file.Type, file.Path)
	case file.Size > math.MaxInt64, file.Type.IsDirectory() && file.Size != 0:
		return errcode.New(errcode.Invalid, "size %d of %q is out of range for type %s", file.Size, file.Path, file.Type)
	}
	return nil
}

// AppendVersion packs file, which ValidateFile has accepted.
func AppendVersion(destination []byte, file *pb.FileVersion) []byte {
	header := formatVersion<<versionShift | uint16(file.Type)<<typeShift | uint16(file.Mode)
	destination = binary.BigEndian.AppendUint16(destination, header)
	destination = append(destination, file.Hash...)
	destination = binary.BigEndian.AppendUint64(destination, uint64(file.MtimeNs))
	return binary.AppendUvarint(destination, file.Size)
}

func checkVersion(value []byte) error {
	if len(value) <= sizeOffset {
		return fmt.Errorf("index value has %d bytes, expected more than %d", len(value), sizeOffset)
	}
	if version := binary.BigEndian.Uint16(value) >> versionShift; version != formatVersion {
		return fmt.Errorf("index value has format version %d, but this program reads version %d", version, formatVersion)
	}
	if _, fieldSize := binary.Uvarint(value[sizeOffset:]); fieldSize != len(value)-sizeOffset {
		return fmt.Errorf("index value has the malformed size field %x", value[sizeOffset:])
	}
	return nil
}

// getType requires a value that checkVersion has accepted.
func getType(value []byte) pb.EntryType {
	return pb.EntryType(binary.BigEndian.Uint16(value) >> typeShift & typeMask)
}

// DecodeVersion sets the fields of file that value holds. file.Hash aliases value.
func DecodeVersion(value []byte, file *pb.FileVersion) error {
	if err := checkVersion(value); err != nil {
		return fmt.Errorf("decode version of %q: %w", file.Path, err)
	}
	file.Type = getType(value)
	file.Mode = uint32(binary.BigEndian.Uint16(value) & modeMask)
	file.Hash = value[hashOffset:mtimeOffset:mtimeOffset]
	file.MtimeNs = int64(binary.BigEndian.Uint64(value[mtimeOffset:]))
	file.Size, _ = binary.Uvarint(value[sizeOffset:])
	return nil
}

// PackChanges validates the changes of batch and encodes them for pb.IndexChanges, so that every
// replica applies them without decoding a message per file. Each change is the size of the prefix
// shared with the previous path (uvarint), the size of the rest (uvarint), the rest, the size of
// the packed version (1 byte; 0 for a deletion) and the packed version. Apply does not examine
// types, so the proposer withholds those that the shard's federation version lacks.
func PackChanges(batch *pb.ChangeBatch) ([]byte, error) {
	changeCount, pathBytes := len(batch.DeletedPaths)+len(batch.Files), 0
	for _, path := range batch.DeletedPaths {
		if err := names.ValidatePath(path); err != nil {
			return nil, err
		}
		pathBytes += len(path)
	}
	for _, file := range batch.Files {
		if err := ValidateFile(file, version.Supported); err != nil {
			return nil, err
		}
		pathBytes += len(file.Path)
	}
	if changeCount > MaxBatchChangeCount || pathBytes > MaxBatchPathBytes {
		return nil, errcode.New(errcode.Invalid, "batch %d has %d changes and %d bytes of paths, expected at most %d and %d",
			batch.Sequence, changeCount, pathBytes, MaxBatchChangeCount, MaxBatchPathBytes)
	}
	packed := make([]byte, 0, pathBytes+changeCount*maxPackedSize)
	var previous, value []byte
	for _, path := range batch.DeletedPaths {
		packed, previous = AppendChange(packed, previous, path, nil), path
	}
	for _, file := range batch.Files {
		value = AppendVersion(value[:0], file)
		packed, previous = AppendChange(packed, previous, file.Path, value), file.Path
	}
	return packed, nil
}

// AppendChange appends a change whose value has at most 255 bytes. previousPath is that of the last change.
func AppendChange(packed, previousPath, path, value []byte) []byte {
	sharedSize := 0
	for sharedSize < min(len(path), len(previousPath)) && path[sharedSize] == previousPath[sharedSize] {
		sharedSize++
	}
	packed = binary.AppendUvarint(packed, uint64(sharedSize))
	packed = binary.AppendUvarint(packed, uint64(len(path)-sharedSize))
	return append(append(append(packed, path[sharedSize:]...), byte(len(value))), value...)
}

// ScanChanges decodes the output of PackChanges. It calls visit with keyPrefix followed by each
// path, and with an empty value for a deletion.
func ScanChanges(packed, keyPrefix []byte, visit func(key, value []byte) error) error {
	key := keyPrefix
	for offset := 0; offset < len(packed); {
		sharedSize, firstSize := binary.Uvarint(packed[offset:])
		restSize, secondSize := binary.Uvarint(packed[offset+max(firstSize, 0):])
		restOffset := offset + firstSize + secondSize
		if firstSize <= 0 || secondSize <= 0 || sharedSize > uint64(len(key)-len(keyPrefix)) || restSize >= uint64(len(packed)-restOffset) {
			return errcode.New(errcode.Invalid, "packed change at offset %d has a malformed path", offset)
		}
		valueOffset := restOffset + int(restSize) + 1
		end := valueOffset + int(packed[valueOffset-1])
		if end > len(packed) {
			return errcode.New(errcode.Invalid, "packed change at offset %d ends at %d, past the size %d", offset, end, len(packed))
		}
		key = append(key[:len(keyPrefix)+int(sharedSize)], packed[restOffset:valueOffset-1]...)
		if err := visit(key, packed[valueOffset:end]); err != nil {
			return err
		}
		offset = end
	}
	return nil
}
