// Package usagestate counts the allocated bytes of each collection, user and site in the durability group, and
// checks reservations against their quotas. It writes nothing before version.V4.
//
// A collection's bytes are those of its stripes, reserved ones included. They are also in the accounts of its
// recorded owner and of that owner's site.
package usagestate

import (
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// The second byte of the keys with keyspace.PrefixUsage.
const (
	kindHeader     = 'h' // → UsageHeader
	kindCollection = 'c' // COLLECTION → CollectionUsage
	kindAccount    = 'a' // NAME@SITE or SITE → UsageAccount
	kindExcess     = 'x' // STRIPE → the refusal that its reservation was spared
)

// MaxOwnerBatchSize bounds the owners of one pb.SyncUsageCommand.
const MaxOwnerBatchSize = 1024

func encodeKey(kind byte, numbers ...uint64) []byte {
	return keyspace.AppendNumbers([]byte{keyspace.PrefixUsage, kind}, numbers...)
}

func encodeAccountKey(name string) []byte { return append(encodeKey(kindAccount), name...) }

// getSite returns the site of a user, or name itself if that is a site.
func getSite(name string) string { return name[strings.LastIndexByte(name, '@')+1:] }

// IsUser reports whether name is that of a user's account, and not of a site's.
func IsUser(name string) bool { return getSite(name) != name }

// GetCollectionUsage returns the zero value for a collection that has never had a stripe.
func GetCollectionUsage(reader kv.Reader, collectionID uint64) (*pb.CollectionUsage, error) {
	usage := &pb.CollectionUsage{}
	_, err := kv.GetMessage(reader, encodeKey(kindCollection, collectionID), usage)
	return usage, err
}

// ScanCollections visits the collections that have had a stripe. visit may return kv.ErrStopScan.
func ScanCollections(reader kv.Reader, visit func(collectionID uint64, usage *pb.CollectionUsage) error) error {
	return kv.ScanPrefix(reader, encodeKey(kindCollection), func(key, value []byte) error {
		usage := &pb.CollectionUsage{}
		if err := proto.Unmarshal(value, usage); err != nil {
			return err
		}
		return visit(keyspace.DecodeFinalNumber(key), usage)
	})
}

// GetAccount returns the zero value for a user or site without usage and quota.
func GetAccount(reader kv.Reader, name string) (*pb.UsageAccount, error) {
	account := &pb.UsageAccount{}
	_, err := kv.GetMessage(reader, encodeAccountKey(name), account)
	return account, err
}

// ListUsers returns, in order, the users who have had usage or a quota.
func ListUsers(reader kv.Reader) (users []string, err error) {
	prefix := encodeKey(kindAccount)
	err = kv.ScanPrefix(reader, prefix, func(key, _ []byte) error {
		if name := string(key[len(prefix):]); IsUser(name) {
			users = append(users, name)
		}
		return nil
	})
	return users, err
}

// AddStripe counts stripe if sign is 1, and removes it if sign is -1.
func AddStripe(t *keyspace.Transaction, stripe *pb.Stripe, sign int64) error {
	if t.Entry.Version < version.V4 {
		return nil
	}
	header, err := getHeader(t.Tx)
	if err != nil || isUncounted(header, stripe.Id) {
		return err
	}
	return addStripeBytes(t, stripe, sign)
}

func addStripeBytes(t *keyspace.Transaction, stripe *pb.Stripe, sign int64) error {
	storedBytes, err := placement.GetStoredBytes(stripe)
	if err != nil {
		return err
	}
	usage, err := GetCollectionUsage(t.Tx, stripe.CollectionId)
	if err != nil {
		return err
	}
	change := sign * int64(storedBytes)
	usage.StoredBytes += uint64(change)
	return errors.Join(t.SetMessage(encodeKey(kindCollection, stripe.CollectionId), usage), addOwnerBytes(t, usage.Owner, change))
}

// addOwnerBytes changes the accounts of owner, which may be empty, and of its site.
func addOwnerBytes(t *keyspace.Transaction, owner string, change int64) error {
	if owner == "" || change == 0 {
		return nil
	}
	for _, name := range []string{owner, getSite(owner)} {
		account, err := GetAccount(t.Tx, name)
		if err != nil {
			return err
		}
		account.StoredBytes += uint64(change)
		if err := t.SetMessage(encodeAccountKey(name), account); err != nil {
			return err
		}
	}
	return nil
}

// setOwner moves a collection's bytes to the accounts of its owner, unless a later owner is recorded.
func setOwner(t *keyspace.Transaction, record *pb.CollectionOwner) error {
	usage, err := GetCollectionUsage(t.Tx, record.CollectionId)
	if err != nil || record.AccessIndex <= usage.AccessIndex {
		return err
	}
	if usage.Owner != record.Owner {
		storedBytes := int64(usage.StoredBytes)
		err = errors.Join(addOwnerBytes(t, usage.Owner, -storedBytes), addOwnerBytes(t, record.Owner, storedBytes))
	}
	usage.Owner, usage.AccessIndex = record.Owner, record.AccessIndex
	return errors.Join(err, t.SetMessage(encodeKey(kindCollection, record.CollectionId), usage))
}

func validateOwner(record *pb.CollectionOwner) error {
	if !IsUser(record.Owner) {
		return errcode.New(errcode.Invalid, "the owner of collection %d is %.80q; expected NAME@SITE", record.CollectionId, record.Owner)
	}
	return nil
}

// SetOwners records the owners of a pb.SyncUsageCommand. It is never refused for a quota.
func SetOwners(t *keyspace.Transaction, owners []*pb.CollectionOwner) error {
	if len(owners) > MaxOwnerBatchSize {
		return errcode.New(errcode.Invalid, "a command names %d owners; the maximum is %d", len(owners), MaxOwnerBatchSize)
	}
	for _, record := range owners {
		if err := validateOwner(record); err != nil {
			return err
		}
	}
	for _, record := range owners {
		if err := setOwner(t, record); err != nil {
			return err
		}
	}
	return nil
}
