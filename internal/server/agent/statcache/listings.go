package statcache

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// Listing describes a directory as the running command last listed it. Listings are on disk because a collection
// may have millions of directories.
type Listing struct {
	// CtimeNanos and Inode were read before the entries.
	CtimeNanos int64
	Inode      uint64
	// Digest covers the names and inode numbers of the entries.
	Digest uint64
	// IsTrusted means that any later change of the entries also changes CtimeNanos.
	IsTrusted bool
}

// StoreListing replaces the listing of the directory at path.
func (c Collection) StoreListing(path string, listing Listing) error {
	value, _ := binary.Append(nil, binary.LittleEndian, listing) // A Listing has a fixed size.
	return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Set(c.getKey(keyListing, path), value, nil) })
}

// VisitListings visits the listings that were stored before the call.
func (c Collection) VisitListings(visit func(path string, listing Listing) error) error {
	prefix := c.getKey(keyListing, "")
	return c.scanRange(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) error {
		var listing Listing
		if _, err := binary.Decode(value, binary.LittleEndian, &listing); err != nil {
			return c.database.recordError(err)
		}
		return visit(string(key[keyPrefixSize:]), listing)
	})
}

// DeleteListings deletes all listings.
func (c Collection) DeleteListings() error {
	return c.database.commitBatch(func(batch *pebble.Batch) { c.deleteKeys(batch, keyListing) })
}
