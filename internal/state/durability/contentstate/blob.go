package contentstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// Blob is the header of the blob of one hash. Its methods must read the view from which it came.
type Blob struct {
	*pb.StoredBlob
	CollectionID uint64
	Hash         []byte
}

// GetBlob returns nil if the collection has no blob with hash. It takes one lookup.
func GetBlob(reader kv.Reader, collectionID uint64, hash []byte) (*Blob, error) {
	if len(hash) != keyspace.HashSize {
		return nil, nil
	}
	value, found, err := reader.Get(keyspace.EncodeHashKey(keyspace.PrefixBlob, collectionID, hash))
	if !found {
		return nil, err
	}
	return decodeBlob(collectionID, hash, value)
}

func decodeBlob(collectionID uint64, hash, value []byte) (*Blob, error) {
	blob := &Blob{StoredBlob: &pb.StoredBlob{}, CollectionID: collectionID, Hash: hash}
	if err := proto.Unmarshal(value, blob.StoredBlob); err != nil {
		return nil, fmt.Errorf("decode blob %x of collection %d: %w", hash, collectionID, err)
	}
	return blob, nil
}

// blobKey is the key of a header. Unlike a slice, it takes no allocation for each small file.
type blobKey [9 + keyspace.HashSize]byte

func newBlobKey(collectionID uint64, hash []byte) (key blobKey) {
	key[0] = keyspace.PrefixBlob
	binary.BigEndian.PutUint64(key[1:], collectionID)
	copy(key[9:], hash)
	return key
}

func (b *Blob) encodeKey(originStripeIDs ...uint64) []byte {
	return keyspace.AppendNumbers(keyspace.EncodeHashKey(keyspace.PrefixBlob, b.CollectionID, b.Hash), originStripeIDs...)
}

// GetRangeStripeID returns the stripe that holds blobRange now.
func GetRangeStripeID(blobRange *pb.BlobRange) uint64 {
	return cmp.Or(blobRange.GetStripeId(), blobRange.GetOriginStripeId())
}

// ScanRanges calls visit with the ranges of each origin stripe, by origin address. They include the root.
// visit may keep them, and may return kv.ErrStopScan.
func (b *Blob) ScanRanges(reader kv.Reader, visit func(ranges []*pb.BlobRange) error) error {
	if !b.Blob.HasMoreRanges {
		return ignoreStop(visit(b.Blob.Ranges))
	}
	return kv.ScanRange(reader, b.encodeKey(0), kv.GetPrefixEnd(b.encodeKey()), func(key, value []byte) error {
		stored := &pb.Blob{}
		if err := proto.Unmarshal(value, stored); err != nil {
			return fmt.Errorf("decode the ranges with key %x: %w", key, err)
		}
		return visit(stored.Ranges)
	})
}

func ignoreStop(err error) error {
	if errors.Is(err, kv.ErrStopScan) {
		return nil
	}
	return err
}

// ListRanges returns all ranges, by origin address.
func (b *Blob) ListRanges(reader kv.Reader) (all []*pb.BlobRange, _ error) {
	err := b.ScanRanges(reader, func(ranges []*pb.BlobRange) error {
		all = append(all, ranges...)
		return nil
	})
	return all, err
}

// GetRanges returns the ranges of one origin stripe, by offset. It takes at most one lookup.
func (b *Blob) GetRanges(reader kv.Reader, originStripeID uint64) ([]*pb.BlobRange, error) {
	if !b.Blob.HasMoreRanges && b.Blob.Root.OriginStripeId == originStripeID {
		return b.Blob.Ranges, nil
	} else if !b.Blob.HasMoreRanges {
		return nil, nil
	}
	stored := &pb.Blob{}
	_, err := kv.GetMessage(reader, b.encodeKey(originStripeID), stored)
	return stored.Ranges, err
}

// NeedsUserKey is false for the stripe in which a blob of one record was written, whose items name the blob.
func (b *Blob) NeedsUserKey(stripeID uint64) bool {
	return b.Blob.HasMoreRanges || stripeID != b.Blob.Root.OriginStripeId
}

// UsesStripe reports whether stripeID holds one of the ranges now. It takes at most one lookup.
func (b *Blob) UsesStripe(reader kv.Reader, stripeID uint64) (bool, error) {
	if !b.Blob.HasMoreRanges {
		isInStripe := func(blobRange *pb.BlobRange) bool { return GetRangeStripeID(blobRange) == stripeID }
		return slices.ContainsFunc(b.Blob.Ranges, isInStripe), nil
	}
	_, found, err := reader.Get(keyspace.EncodeHashKey(keyspace.PrefixBlobUser, stripeID, b.Hash))
	return found, err
}

// ListRangesInStripe returns the ranges that stripeID holds now, by origin address.
func (b *Blob) ListRangesInStripe(reader kv.Reader, stripeID uint64) (ranges []*pb.BlobRange, _ error) {
	if ranges = slices.Clone(b.Blob.Ranges); b.Blob.HasMoreRanges {
		originIDs, _, err := reader.Get(keyspace.EncodeHashKey(keyspace.PrefixBlobUser, stripeID, b.Hash))
		if err != nil {
			return nil, err
		}
		for _, originID := range keyspace.DecodeNumbers(originIDs) {
			more, err := b.GetRanges(reader, originID)
			if err != nil {
				return nil, err
			}
			ranges = append(ranges, more...)
		}
	}
	return slices.DeleteFunc(ranges, func(other *pb.BlobRange) bool { return GetRangeStripeID(other) != stripeID }), nil
}

// ListStripeIDs returns the stripes that hold the ranges now, in ascending order.
func (b *Blob) ListStripeIDs(reader kv.Reader) ([]uint64, error) {
	ranges, err := b.ListRanges(reader)
	return ListRangeStripeIDs(ranges), err
}

func ListRangeStripeIDs(ranges []*pb.BlobRange) []uint64 {
	stripeIDs := make([]uint64, len(ranges))
	for i, blobRange := range ranges {
		stripeIDs[i] = GetRangeStripeID(blobRange)
	}
	slices.Sort(stripeIDs)
	return slices.Compact(stripeIDs)
}

// GetCopyBlob returns the blob of durableCopy, or nil if the copy is nil, is of format 1, or has been
// deleted since it was read.
func GetCopyBlob(reader kv.Reader, durableCopy *pb.DurableCopy) (*Blob, error) {
	if !durableCopy.GetIsBlob() {
		return nil, nil
	}
	return GetBlob(reader, durableCopy.File.CollectionId, durableCopy.File.Hash)
}

// GetCopyRegion returns the recorded region of a copy. A blob may have been narrowed since its copy was saved.
func GetCopyRegion(reader kv.Reader, durableCopy *pb.DurableCopy) (string, error) {
	blob, err := GetCopyBlob(reader, durableCopy)
	if blob == nil {
		return durableCopy.GetRegion(), err
	}
	return blob.Region, nil
}

// ListCopyStripeIDs returns the stripes of a copy of either format, which may be nil, in ascending order.
func ListCopyStripeIDs(reader kv.Reader, durableCopy *pb.DurableCopy) (stripeIDs []uint64, _ error) {
	if blob, err := GetCopyBlob(reader, durableCopy); err != nil {
		return nil, err
	} else if blob != nil {
		return blob.ListStripeIDs(reader)
	}
	for _, extent := range durableCopy.GetExtents() {
		stripeIDs = append(stripeIDs, extent.StripeId)
	}
	slices.Sort(stripeIDs)
	return slices.Compact(stripeIDs), nil
}

// ScanStripeBlobs calls visit for each blob that uses a stripe of CollectionID, by hash. visit may keep
// the blob, and may return kv.ErrStopScan. It must not write blobs.
func ScanStripeBlobs(reader kv.Reader, collectionID, stripeID uint64, visit func(*Blob) error) error {
	var hashes []content.Hash
	err := stripestate.ScanPackItems(reader, stripeID, func(item *pb.PackItem) error {
		if item.Record.GetRootSize() > 0 && !item.Abandoned {
			hashes = append(hashes, content.Hash(item.File.Hash))
		}
		return nil
	})
	err = errors.Join(err, kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixBlobUser, stripeID), func(key, _ []byte) error {
		hashes = append(hashes, content.Hash(key[len(key)-keyspace.HashSize:]))
		return nil
	}))
	cursor := NewBlobCursor(reader)
	defer cursor.Close()
	for _, hash := range sortHashes(hashes) {
		var blob *Blob
		if err == nil {
			blob, err = cursor.GetBlob(collectionID, hash[:])
		}
		isUser := false
		if blob != nil {
			isUser, err = blob.UsesStripe(reader, stripeID)
		}
		if isUser {
			err = visit(blob)
		}
	}
	return ignoreStop(err)
}

// ScanBlobs calls visit for each blob of every collection. visit may keep the blob.
func ScanBlobs(reader kv.Reader, visit func(*Blob) error) error {
	return kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixBlob), func(key, value []byte) error {
		if len(key) != 9+keyspace.HashSize {
			return nil
		}
		blob, err := decodeBlob(keyspace.DecodeNumber(key, 0), bytes.Clone(key[9:]), value)
		if err != nil {
			return err
		}
		return visit(blob)
	})
}

// ListParts returns the parts of a hash, by stripe and offset.
func ListParts(reader kv.Reader, collectionID uint64, hash []byte) (parts []*pb.BlobPart, _ error) {
	err := kv.ScanPrefix(reader, keyspace.EncodeHashKey(keyspace.PrefixBlobPart, collectionID, hash), func(_, value []byte) error {
		part := &pb.BlobPart{}
		parts = append(parts, part)
		return proto.Unmarshal(value, part)
	})
	return parts, err
}
