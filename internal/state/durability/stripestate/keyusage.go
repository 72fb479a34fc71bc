package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// AddKeyUsage counts stripe under its key if sign is 1, and removes it if sign is -1. The first key has
// no counters, because version 1 kept none.
func AddKeyUsage(header *pb.DurabilityHeader, stripe *pb.Stripe, sign int64) error {
	if stripe.KeyId == 0 {
		return nil
	}
	storedBytes, err := placement.GetStoredBytes(stripe)
	if err != nil {
		return err
	}
	usage := FindKeyUsage(header, stripe.KeyId)
	if usage == nil {
		usage = &pb.KeyUsage{KeyId: stripe.KeyId}
		header.KeyUsages = append(header.KeyUsages, usage)
	}
	usage.StripeCount += uint64(sign)
	usage.StoredBytes += uint64(sign) * storedBytes
	return nil
}

func FindKeyUsage(header *pb.DurabilityHeader, keyID uint64) *pb.KeyUsage {
	index := slices.IndexFunc(header.KeyUsages, func(usage *pb.KeyUsage) bool { return usage.KeyId == keyID })
	if index < 0 {
		return nil
	}
	return header.KeyUsages[index]
}

// GetKeyUsage returns the usage of the key with keyID. table is the site table of reader.
func GetKeyUsage(reader kv.Reader, table *keyspace.SiteTable, keyID uint64) (*pb.KeyUsage, error) {
	header, err := keyspace.GetHeader(reader)
	if err != nil {
		return nil, err
	}
	if keyID != 0 {
		usage := FindKeyUsage(header, keyID)
		return &pb.KeyUsage{KeyId: keyID, StripeCount: usage.GetStripeCount(), StoredBytes: usage.GetStoredBytes()}, nil
	}
	remainder := &pb.KeyUsage{StripeCount: header.CommittedStripeCount + header.ReservedStripeCount}
	for _, site := range table.Sites {
		remainder.StoredBytes += site.UsedBytes - site.ReleasingBytes
	}
	for _, usage := range header.KeyUsages {
		remainder.StripeCount -= usage.StripeCount
		remainder.StoredBytes -= usage.StoredBytes
	}
	return remainder, nil
}
