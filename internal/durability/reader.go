package durability

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/kv"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/placement"
)

// FormatVersion is the version of the key space and of the commands.
const FormatVersion = 1

// SiteTable is the view of sites, stores and disks that LoadSiteTable returns.
type SiteTable = placement.Table

// GetHeader returns the counters of the key space. It fails if the format is newer than FormatVersion.
func GetHeader(reader kv.Reader) (*pb.DurabilityHeader, error) {
	header := &pb.DurabilityHeader{}
	if _, err := kv.GetMessage(reader, encodeKey(prefixHeader), header); err != nil {
		return nil, err
	}
	if header.FormatVersion > FormatVersion {
		return nil, fmt.Errorf("durability state has format version %d; this build supports up to %d", header.FormatVersion, FormatVersion)
	}
	return header, nil
}

// LoadSiteTable returns a private copy of the site table.
func LoadSiteTable(reader kv.Reader) (*SiteTable, error) {
	header, err := GetHeader(reader)
	if err != nil {
		return nil, err
	}
	sites := make([]*pb.StorageSite, len(header.SiteIds))
	for i, siteID := range header.SiteIds {
		sites[i] = &pb.StorageSite{}
		if _, err := kv.GetMessage(reader, encodeKey(prefixSite, uint64(siteID)), sites[i]); err != nil {
			return nil, err
		}
	}
	return placement.NewTable(sites), nil
}

// GetStripe returns a reservation or a manifest, or nil if there is none with stripeID.
func GetStripe(reader kv.Reader, stripeID uint64) (*pb.Stripe, error) {
	stripe, err := GetStripeWithoutHashes(reader, stripeID)
	if stripe == nil {
		return nil, err
	}
	if found, err := LoadHashes(reader, stripe, stripe.Groups...); !found {
		return nil, err
	}
	return stripe, nil
}

// LoadHashes sets the fragment hashes of groups, which are elements of stripe.Groups. It reports
// false if the stripe has been deleted since it was read.
func LoadHashes(reader kv.Reader, stripe *pb.Stripe, groups ...*pb.Group) (bool, error) {
	if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED {
		return true, nil
	}
	hashes, found, err := reader.Get(encodeKey(prefixHashes, stripe.Id))
	if !found {
		return false, err
	}
	for _, group := range groups {
		offset := slices.Index(stripe.Groups, group) * len(group.Fragments) * hashSize
		for _, fragment := range group.Fragments {
			fragment.Hash, offset = hashes[offset:offset+hashSize:offset+hashSize], offset+hashSize
		}
	}
	return true, nil
}

// GetStripeWithoutHashes is GetStripe for callers that need only the placement.
func GetStripeWithoutHashes(reader kv.Reader, stripeID uint64) (*pb.Stripe, error) {
	stripe := &pb.Stripe{}
	if found, err := kv.GetMessage(reader, encodeKey(prefixStripe, stripeID), stripe); !found {
		return nil, err
	}
	return stripe, nil
}

// ScanStripes calls visit for each stripe with an ID above startAfter, in order.
func ScanStripes(reader kv.Reader, startAfter uint64, visit func(*pb.Stripe) error) error {
	lower := append(encodeKey(prefixStripe, startAfter), 0)
	return kv.ScanRange(reader, lower, []byte{prefixStripe + 1}, func(key, value []byte) error {
		stripe := &pb.Stripe{}
		if err := proto.Unmarshal(value, stripe); err != nil {
			return fmt.Errorf("decode stripe %d: %w", decodeNumber(key, 0), err)
		}
		if found, err := LoadHashes(reader, stripe, stripe.Groups...); !found {
			return err
		}
		return visit(stripe)
	})
}

// GetCopy returns the durable copy of a file version, or nil if there is none.
func GetCopy(reader kv.Reader, collectionID uint64, path, hash []byte) (*pb.DurableCopy, error) {
	if len(hash) != hashSize {
		return nil, nil
	}
	key := encodeCopyKey(collectionID, path, hash)
	value, found, err := reader.Get(key)
	if !found {
		return nil, err
	}
	return decodeCopy(key, value)
}

// HasCopy reports whether a file version has a durable copy, without decoding it.
func HasCopy(reader kv.Reader, collectionID uint64, path, hash []byte) (bool, error) {
	_, found, err := reader.Get(encodeCopyKey(collectionID, path, hash))
	return found, err
}

func splitCopyKey(key []byte) (path, hash []byte) {
	hashOffset := len(key) - hashSize
	return key[9 : hashOffset-1 : hashOffset-1], key[hashOffset:]
}

// decodeCopy returns a copy that refers to key.
func decodeCopy(key, value []byte) (*pb.DurableCopy, error) {
	durableCopy := &pb.DurableCopy{}
	if err := proto.Unmarshal(value, durableCopy); err != nil {
		return nil, fmt.Errorf("decode durable copy with key %q: %w", key, err)
	}
	if durableCopy.File == nil {
		durableCopy.File = &pb.FileVersion{}
	}
	durableCopy.File.CollectionId = decodeNumber(key, 0)
	durableCopy.File.Path, durableCopy.File.Hash = splitCopyKey(key)
	return durableCopy, nil
}

// CopyCursor visits the durable copies of one collection in the order of (path, hash).
type CopyCursor struct {
	iterator     kv.Iterator
	collectionID uint64
}

// NewCopyCursor returns an unpositioned cursor, which the caller must close.
func NewCopyCursor(reader kv.Reader, collectionID uint64) (*CopyCursor, error) {
	prefix := encodeKey(prefixCopy, collectionID)
	iterator, err := reader.NewIterator(prefix, kv.GetPrefixEnd(prefix))
	if err != nil {
		return nil, err
	}
	return &CopyCursor{iterator: iterator, collectionID: collectionID}, nil
}

// Seek moves to the first copy whose path is at least path, and reports whether there is one.
func (c *CopyCursor) Seek(path []byte) bool {
	// A zero byte at the end of path asks for the successor of the rest, whose own keys must not match.
	if end := bytes.IndexByte(path, 0); end >= 0 {
		path = append(path[:end:end], 1)
	}
	return c.iterator.SeekGE(append(encodeKey(prefixCopy, c.collectionID), path...))
}

// Next moves to the next copy, and reports whether there is one.
func (c *CopyCursor) Next() bool { return c.iterator.Next() }

// GetVersion returns the path and hash of the current copy. They are valid until the cursor moves.
func (c *CopyCursor) GetVersion() (path, hash []byte) { return splitCopyKey(c.iterator.Key()) }

// GetCopy decodes the current copy. The caller may keep it.
func (c *CopyCursor) GetCopy() (*pb.DurableCopy, error) {
	return decodeCopy(bytes.Clone(c.iterator.Key()), c.iterator.Value())
}

// Close returns the error, if any, that ended the iteration.
func (c *CopyCursor) Close() error { return c.iterator.Close() }
