package stripestate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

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

// decodeRecord returns nil if encoded does not start with a record.
func decodeRecord(encoded []byte) (_ *pb.BlobRecord, remainder []byte) {
	var sizes [2]uint32
	for i := range sizes {
		size, length := binary.Uvarint(encoded)
		if length <= 0 || size > math.MaxUint32 {
			return nil, nil
		}
		sizes[i], encoded = uint32(size), encoded[length:]
	}
	rest, length := protowire.ConsumeBytes(encoded)
	record := &pb.BlobRecord{}
	if length < 0 || len(rest) > 0 && proto.Unmarshal(rest, record) != nil {
		return nil, nil
	}
	record.Size, record.RootSize = sizes[0], sizes[0]-sizes[1]
	return record, encoded[length:]
}

// DecodeItems calls visit with each item of encoded. visit may keep the item.
func DecodeItems(encoded []byte, stripeID uint64, visit func(*pb.PackItem) error) error {
	return ScanEncodedItems(encoded, stripeID, func(item *pb.PackItem, _ []byte) error { return visit(item) })
}

// ScanEncodedItems is DecodeItems, and also passes the slice of encoded that holds each item's hash.
func ScanEncodedItems(encoded []byte, stripeID uint64, visit func(_ *pb.PackItem, encodedHash []byte) error) error {
	encoded, hasRecords := bytes.CutPrefix(encoded, []byte(recordMarker))
	encoded, hasSalts := bytes.CutPrefix(encoded, []byte(saltMarker))
	collectionID, length := binary.Uvarint(encoded)
	if length <= 0 {
		return ErrMalformedItems
	}
	encoded = encoded[length:]
	var (
		path       []byte
		mtimeNanos int64
		offset     uint64
	)
	for len(encoded) > 0 {
		var fields [itemFieldCount]uint64
		for i := range fields {
			if fields[i], length = binary.Uvarint(encoded); length <= 0 {
				return ErrMalformedItems
			}
			encoded = encoded[length:]
		}
		sharedLength, suffixLength := fields[fieldSharedPathLength], fields[fieldSuffixLength]
		if sharedLength > uint64(len(path)) || len(encoded) < keyspace.HashSize || suffixLength > uint64(len(encoded)-keyspace.HashSize) {
			return ErrMalformedItems
		}
		pathLength := sharedLength + suffixLength
		pathAndHash := append(make([]byte, 0, pathLength+keyspace.HashSize), path[:sharedLength]...)
		pathAndHash = append(pathAndHash, encoded[:suffixLength+keyspace.HashSize]...)
		encodedHash := encoded[suffixLength : suffixLength+keyspace.HashSize]
		encoded = encoded[suffixLength+keyspace.HashSize:]
		path = pathAndHash[:pathLength:pathLength]
		mtimeNanos += int64(fields[fieldMtimeDifference]>>1) ^ -int64(fields[fieldMtimeDifference]&1)
		offset += fields[fieldOffsetDifference]
		var record *pb.BlobRecord
		var salt []byte
		if hasSalts {
			if len(encoded) < pack.LabelSaltSize {
				return ErrMalformedItems
			}
			salt, encoded = bytes.Clone(encoded[:pack.LabelSaltSize]), encoded[pack.LabelSaltSize:]
		}
		if hasRecords {
			if record, encoded = decodeRecord(encoded); record == nil {
				return ErrMalformedItems
			}
		}
		err := visit(&pb.PackItem{
			File: &pb.FileVersion{
				CollectionId: collectionID, Path: path, Hash: pathAndHash[pathLength:], Size: fields[fieldSize],
				Type: pb.EntryType(fields[fieldTypeAndAbandoned] / 2), Mode: uint32(fields[fieldMode]), MtimeNs: mtimeNanos,
			},
			Extent:    &pb.Extent{StripeId: stripeID, Offset: offset, FirstBlock: fields[fieldFirstBlock], BlockCount: fields[fieldBlockCount], LabelSalt: salt},
			Abandoned: fields[fieldTypeAndAbandoned]%2 == 1,
			Record:    record,
		}, encodedHash)
		if err != nil {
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
