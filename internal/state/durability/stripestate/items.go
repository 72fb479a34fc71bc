package stripestate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// The items of a stripe are one value: the collection ID, then for each item the integers below as
// unsigned varints, the path suffix and the hash. Every replica receives it through the log, so
// paths, offsets and times are stored as differences from the previous item. The items of
// format 2 start with recordMarker, and each ends with the output of appendRecord. Those of format 1 with label
// salts start with saltMarker, and each ends with its salt.
const (
	fieldSharedPathLength = iota
	fieldSuffixLength
	fieldSize
	fieldMode
	fieldTypeAndAbandoned // 2 × type + abandoned
	fieldMtimeDifference  // zigzag
	fieldOffsetDifference
	fieldFirstBlock
	fieldBlockCount
	itemFieldCount
)

// The markers are varints that are not minimal, so no collection ID starts with them.
const recordMarker, saltMarker = "\x80\x00", "\x80\x80\x00"

var ErrMalformedItems = errors.New("pack items are malformed")

// EncodeItems encodes the items of one stripe of CollectionID. Every hash must be 32 bytes long, and either no extent
// or each must have a label salt.
func EncodeItems(collectionID uint64, items []*pb.PackItem) []byte {
	encoded, hasRecords := make([]byte, 0, 64*len(items)), len(items) > 0 && items[0].GetRecord() != nil
	if hasRecords {
		encoded = append(encoded, recordMarker...)
	} else if len(items) > 0 && len(items[0].GetExtent().GetLabelSalt()) > 0 {
		encoded = append(encoded, saltMarker...)
	}
	encoded = binary.AppendUvarint(encoded, collectionID)
	var previous *pb.PackItem
	for _, item := range items {
		file, extent := item.GetFile(), item.GetExtent()
		path, previousPath := file.GetPath(), previous.GetFile().GetPath()
		sharedLength := 0
		for sharedLength < min(len(path), len(previousPath)) && path[sharedLength] == previousPath[sharedLength] {
			sharedLength++
		}
		mtimeDifference := file.GetMtimeNs() - previous.GetFile().GetMtimeNs()
		fields := [itemFieldCount]uint64{
			fieldSharedPathLength: uint64(sharedLength),
			fieldSuffixLength:     uint64(len(path) - sharedLength),
			fieldSize:             file.GetSize(),
			fieldMode:             uint64(file.GetMode()),
			fieldTypeAndAbandoned: 2 * uint64(uint32(file.GetType())),
			fieldMtimeDifference:  uint64(mtimeDifference<<1 ^ mtimeDifference>>63),
			fieldOffsetDifference: extent.GetOffset() - previous.GetExtent().GetOffset(),
			fieldFirstBlock:       extent.GetFirstBlock(),
			fieldBlockCount:       extent.GetBlockCount(),
		}
		if item.GetAbandoned() {
			fields[fieldTypeAndAbandoned]++
		}
		for _, field := range fields {
			encoded = binary.AppendUvarint(encoded, field)
		}
		encoded = append(append(encoded, path[sharedLength:]...), file.GetHash()...)
		if hasRecords {
			encoded = appendRecord(encoded, item.GetRecord())
		} else {
			encoded = append(encoded, extent.GetLabelSalt()...)
		}
		previous = item
	}
	return encoded
}

// appendRecord appends the size of record, the offset of its root, and the length and the protobuf of its
// other fields but the salt, of which a small file has at most one.
func appendRecord(encoded []byte, record *pb.BlobRecord) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(record.GetSize()))
	encoded = binary.AppendUvarint(encoded, uint64(record.GetSize()-record.GetRootSize()))
	rest := proto.CloneOf(cmp.Or(record, &pb.BlobRecord{}))
	rest.Size, rest.RootSize, rest.LabelSalt = 0, 0, nil
	value, _ := proto.MarshalOptions{Deterministic: true}.Marshal(rest) // It has no string, so this cannot fail.
	return protowire.AppendBytes(encoded, value)
}

// ListLabelSalts returns what EncodeItems omits: the salts by item index, up to the last item that has one.
func ListLabelSalts(items []*pb.PackItem) (salts [][]byte) {
	for i, item := range items {
		if salt := item.GetRecord().GetLabelSalt(); len(salt) > 0 {
			salts = append(append(salts, make([][]byte, i-len(salts))...), salt)
		}
	}
	return salts
}

// SetLabelSalts adds the output of ListLabelSalts to the decoded items.
func SetLabelSalts(items []*pb.PackItem, salts [][]byte) {
	for i, item := range items {
		if i < len(salts) && item.Record.GetRootSize() > 0 {
			item.Record.LabelSalt = salts[i]
		}
	}
}

// encodedItem is one item before it is decoded. Its slices are valid until the scan moves on.
type encodedItem struct {
	collectionID, offset uint64
	mtimeNanos           int64
	fields               [itemFieldCount]uint64
	// path is a buffer of the scan. The other slices are parts of the encoded items.
	path, hash, salt []byte
	hasRecord        bool
	// recordSizes has the record's size and the offset of its root, and recordFields the protobuf of the rest.
	recordSizes  [2]uint32
	recordFields []byte
}

// cutRecord reports false if encoded does not start with a record.
func (e *encodedItem) cutRecord(encoded []byte) (remainder []byte, isValid bool) {
	for i := range e.recordSizes {
		size, length := binary.Uvarint(encoded)
		if length <= 0 || size > math.MaxUint32 {
			return nil, false
		}
		e.recordSizes[i], encoded = uint32(size), encoded[length:]
	}
	var length int
	if e.recordFields, length = protowire.ConsumeBytes(encoded); length < 0 {
		return nil, false
	}
	return encoded[length:], true
}

// decodeItem takes two allocations for a small file.
func (e *encodedItem) decodeItem(stripeID uint64) (*pb.PackItem, error) {
	decoded := new(struct {
		item   pb.PackItem
		file   pb.FileVersion
		extent pb.Extent
		record pb.BlobRecord
	})
	item, file, extent, record := &decoded.item, &decoded.file, &decoded.extent, &decoded.record
	pathAndHash, pathLength := slices.Concat(e.path, e.hash), len(e.path)
	file.CollectionId, file.Path, file.Hash = e.collectionID, pathAndHash[:pathLength:pathLength], slices.Clip(pathAndHash[pathLength:])
	file.Size, file.Mode, file.MtimeNs = e.fields[fieldSize], uint32(e.fields[fieldMode]), e.mtimeNanos
	file.Type = pb.EntryType(e.fields[fieldTypeAndAbandoned] / 2)
	extent.StripeId, extent.Offset, extent.LabelSalt = stripeID, e.offset, bytes.Clone(e.salt)
	extent.FirstBlock, extent.BlockCount = e.fields[fieldFirstBlock], e.fields[fieldBlockCount]
	item.File, item.Extent, item.Abandoned = file, extent, e.fields[fieldTypeAndAbandoned]%2 == 1
	if !e.hasRecord {
		return item, nil
	}
	if len(e.recordFields) > 0 && proto.Unmarshal(e.recordFields, record) != nil {
		return nil, ErrMalformedItems
	}
	item.Record, record.Size, record.RootSize = record, e.recordSizes[0], e.recordSizes[0]-e.recordSizes[1]
	return item, nil
}

// DecodeItems calls visit with each item of encoded. visit may keep the item.
func DecodeItems(encoded []byte, stripeID uint64, visit func(*pb.PackItem) error) error {
	return scanEncodedItems(encoded, func(e *encodedItem) error {
		item, err := e.decodeItem(stripeID)
		if err != nil {
			return err
		}
		return visit(item)
	})
}

// ScanItemHashes calls visit with each item's path, which is valid during the call, and the slice of encoded that holds its
// hash. It fails where DecodeItems does.
func ScanItemHashes(encoded []byte, visit func(path, encodedHash []byte) error) error {
	var record pb.BlobRecord
	return scanEncodedItems(encoded, func(e *encodedItem) error {
		if len(e.recordFields) > 0 && proto.Unmarshal(e.recordFields, &record) != nil {
			return ErrMalformedItems
		}
		return visit(e.path, e.hash)
	})
}

func scanEncodedItems(encoded []byte, visit func(*encodedItem) error) error {
	var e encodedItem
	encoded, e.hasRecord = bytes.CutPrefix(encoded, []byte(recordMarker))
	encoded, hasSalts := bytes.CutPrefix(encoded, []byte(saltMarker))
	var length int
	if e.collectionID, length = binary.Uvarint(encoded); length <= 0 {
		return ErrMalformedItems
	}
	for encoded = encoded[length:]; len(encoded) > 0; {
		for i := range e.fields {
			if e.fields[i], length = binary.Uvarint(encoded); length <= 0 {
				return ErrMalformedItems
			}
			encoded = encoded[length:]
		}
		sharedLength, suffixLength := e.fields[fieldSharedPathLength], e.fields[fieldSuffixLength]
		if sharedLength > uint64(len(e.path)) || len(encoded) < keyspace.HashSize || suffixLength > uint64(len(encoded)-keyspace.HashSize) {
			return ErrMalformedItems
		}
		e.path = append(e.path[:sharedLength], encoded[:suffixLength]...)
		e.hash, encoded = encoded[suffixLength:][:keyspace.HashSize], encoded[suffixLength+keyspace.HashSize:]
		e.mtimeNanos += int64(e.fields[fieldMtimeDifference]>>1) ^ -int64(e.fields[fieldMtimeDifference]&1)
		e.offset += e.fields[fieldOffsetDifference]
		if hasSalts {
			if len(encoded) < pack.LabelSaltSize {
				return ErrMalformedItems
			}
			e.salt, encoded = encoded[:pack.LabelSaltSize], encoded[pack.LabelSaltSize:]
		}
		if e.hasRecord {
			var isValid bool
			if encoded, isValid = e.cutRecord(encoded); !isValid {
				return ErrMalformedItems
			}
		}
		if err := visit(&e); err != nil {
			return err
		}
	}
	return nil
}

// ScanPackItems calls visit for each item of a committed stripe, in payload order; visit may keep
// the item and may return kv.ErrStopScan. A committed stripe has at least one item, and any other
// has none.
func ScanPackItems(reader kv.Reader, stripeID uint64, visit func(*pb.PackItem) error) error {
	encoded, found, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixItems, stripeID))
	if !found {
		return err
	}
	switch err := DecodeItems(encoded, stripeID, visit); {
	case errors.Is(err, kv.ErrStopScan):
		return nil
	case errors.Is(err, ErrMalformedItems):
		return fmt.Errorf("read stripe %d: %w", stripeID, err)
	default:
		return err
	}
}
