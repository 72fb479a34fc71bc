package stripestate

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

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
	hashes, found, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixHashes, stripe.Id))
	if !found {
		return false, err
	}
	for _, group := range groups {
		offset := slices.Index(stripe.Groups, group) * len(group.Fragments) * keyspace.HashSize
		for _, fragment := range group.Fragments {
			fragment.Hash, offset = hashes[offset:offset+keyspace.HashSize:offset+keyspace.HashSize], offset+keyspace.HashSize
		}
	}
	return true, nil
}

// GetStripeWithoutHashes is GetStripe for callers that need only the placement.
func GetStripeWithoutHashes(reader kv.Reader, stripeID uint64) (*pb.Stripe, error) {
	value, found, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixStripe, stripeID))
	if !found {
		return nil, err
	}
	return DecodeStripe(stripeID, value)
}

// ScanStripes calls visit for each stripe with an ID above startAfter, in order.
func ScanStripes(reader kv.Reader, startAfter uint64, visit func(*pb.Stripe) error) error {
	lower, hashReader := append(keyspace.EncodeKey(keyspace.PrefixStripe, startAfter), 0), keyspace.NewBatchReader(reader)
	defer hashReader.Close()
	return kv.ScanRange(reader, lower, []byte{keyspace.PrefixStripe + 1}, func(key, value []byte) error {
		stripe, err := DecodeStripe(keyspace.DecodeNumber(key, 0), value)
		if err != nil {
			return err
		}
		if found, err := LoadHashes(hashReader, stripe, stripe.Groups...); !found {
			return err
		}
		return visit(stripe)
	})
}

func DecodeStripe(stripeID uint64, value []byte) (*pb.Stripe, error) {
	stored := &pb.StoredStripe{}
	if err := proto.Unmarshal(value, stored); err != nil {
		return nil, fmt.Errorf("decode stripe %d: %w", stripeID, err)
	}
	stripe, fragmentCount := stored.Stripe, int(stored.Stripe.GetLayout().GetDataFragmentCount())+1
	if len(stored.DiskIds) == 0 || len(stored.DiskIds) != len(stripe.GetGroups())*fragmentCount {
		return nil, fmt.Errorf("stripe %d has %d disks for %d groups of %d", stripeID, len(stored.DiskIds), len(stripe.GetGroups()), fragmentCount)
	}
	fragments, pointers := make([]pb.Fragment, len(stored.DiskIds)), make([]*pb.Fragment, len(stored.DiskIds))
	for i, diskID := range stored.DiskIds {
		fragments[i].DiskId, pointers[i] = diskID, &fragments[i]
	}
	for _, group := range stripe.Groups {
		group.Fragments, pointers = pointers[:fragmentCount:fragmentCount], pointers[fragmentCount:]
	}
	return stripe, nil
}

// SaveStripe stores stripe without its fragment hashes.
func (t *Transaction) SaveStripe(stripe *pb.Stripe) error {
	stored := &pb.StoredStripe{Stripe: stripe, DiskIds: make([]uint64, 0, len(stripe.Groups)*len(stripe.Groups[0].Fragments))}
	fragmentsByGroup := make([][]*pb.Fragment, len(stripe.Groups))
	for i, group := range stripe.Groups {
		for _, fragment := range group.Fragments {
			stored.DiskIds = append(stored.DiskIds, fragment.DiskId)
		}
		fragmentsByGroup[i], group.Fragments = group.Fragments, nil
	}
	err := t.SetMessage(keyspace.EncodeKey(keyspace.PrefixStripe, stripe.Id), stored)
	for i, group := range stripe.Groups {
		group.Fragments = fragmentsByGroup[i]
	}
	return err
}
