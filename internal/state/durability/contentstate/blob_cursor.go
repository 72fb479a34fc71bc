package contentstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// BlobCursor reads many headers faster than GetBlob does. It does not observe later writes.
type BlobCursor struct {
	reader kv.Reader
	// iterator is opened at first use.
	iterator kv.Iterator
	key      blobKey
	// loaded has the results of LoadBlobs: encoded headers, and nil for absent ones.
	loaded map[blobKey][]byte
}

// NewBlobCursor returns a cursor that the caller must close.
func NewBlobCursor(reader kv.Reader) *BlobCursor { return &BlobCursor{reader: reader} }

// sortHashes also removes duplicates.
func sortHashes(hashes []content.Hash) []content.Hash {
	slices.SortFunc(hashes, func(a, b content.Hash) int { return compareHashes(a[:], b[:]) })
	return slices.Compact(hashes)
}

// compareHashes is bytes.Compare for whole hashes, whose first word nearly always decides.
func compareHashes(a, b []byte) int {
	if first, second := binary.BigEndian.Uint64(a), binary.BigEndian.Uint64(b); first != second {
		return cmp.Compare(first, second)
	}
	return bytes.Compare(a, b)
}

// LoadBlobs speeds up later calls of GetBlob for hashes, which it reorders. Hashes are spread over all tables of the
// database, and only in ascending order does a lookup find its tables open.
func (c *BlobCursor) LoadBlobs(collectionID uint64, hashes []content.Hash) error {
	if c.loaded == nil {
		c.loaded = make(map[blobKey][]byte, len(hashes))
	}
	for _, hash := range sortHashes(hashes) {
		c.key = newBlobKey(collectionID, hash[:])
		value, err := c.readValue()
		if err != nil {
			return err
		}
		c.loaded[c.key] = bytes.Clone(value)
	}
	return nil
}

// LoadFileBlobs is LoadBlobs for the hashes of those of files that belong to collectionID.
func (c *BlobCursor) LoadFileBlobs(collectionID uint64, files []*pb.FileVersion) error {
	return c.LoadBlobs(collectionID, listFileHashes(collectionID, files))
}

func listFileHashes(collectionID uint64, files []*pb.FileVersion) []content.Hash {
	hashes := make([]content.Hash, 0, len(files))
	for _, file := range files {
		if file.CollectionId == collectionID && len(file.Hash) == keyspace.HashSize {
			hashes = append(hashes, content.Hash(file.Hash))
		}
	}
	return hashes
}

// loadItemBlobs is LoadBlobs for the items of a stripe that have a record.
func (c *BlobCursor) loadItemBlobs(collectionID uint64, items []*pb.PackItem) error {
	hashes := make([]content.Hash, 0, len(items))
	for _, item := range items {
		if item.Record != nil {
			hashes = append(hashes, content.Hash(item.File.Hash))
		}
	}
	return c.LoadBlobs(collectionID, hashes)
}

// readValue returns the value of c.key, which is valid until the next call, or nil. No header is empty.
func (c *BlobCursor) readValue() (_ []byte, err error) {
	if c.iterator == nil {
		if c.iterator, err = c.reader.NewIterator([]byte{keyspace.PrefixBlob}, []byte{keyspace.PrefixBlob + 1}); err != nil {
			return nil, err
		}
	}
	if !c.iterator.SeekExact(c.key[:]) {
		return nil, c.iterator.GetError()
	}
	return c.iterator.Value(), nil
}

// GetBlob returns nil if the collection has no blob with hash.
func (c *BlobCursor) GetBlob(collectionID uint64, hash []byte) (_ *Blob, err error) {
	if len(hash) != keyspace.HashSize {
		return nil, nil
	}
	c.key = newBlobKey(collectionID, hash)
	value, isLoaded := c.loaded[c.key]
	if !isLoaded {
		value, err = c.readValue()
	}
	if value == nil {
		return nil, err
	}
	return decodeBlob(collectionID, bytes.Clone(hash), value)
}

// ListCopyStripeIDs is the function of that name, with the cursor's headers.
func (c *BlobCursor) ListCopyStripeIDs(durableCopy *pb.DurableCopy) ([]uint64, error) {
	if !durableCopy.GetIsBlob() {
		return ListCopyStripeIDs(c.reader, durableCopy)
	}
	blob, err := c.GetBlob(durableCopy.File.CollectionId, durableCopy.File.Hash)
	if blob == nil {
		return nil, err
	}
	return blob.ListStripeIDs(c.reader)
}

// Close releases the iterator. GetBlob has already reported its errors.
func (c *BlobCursor) Close() {
	if c.iterator != nil {
		_ = c.iterator.Close()
	}
}
