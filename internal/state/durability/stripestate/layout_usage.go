package stripestate

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxCountedStripesPerEntry bounds the manifests of earlier versions that one log entry reads, to about 50 ms.
const maxCountedStripesPerEntry = 4096

// AddLayoutUsage counts stripe if sign is 1, and removes it if sign is -1.
func (t *Transaction) AddLayoutUsage(stripe *pb.Stripe, sign int) error {
	isUncounted := stripe.Id > t.Header.LastCountedStripeId && stripe.Id <= t.Header.LastUncountedStripeId
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err == nil && t.Table.IsFenced && !isUncounted {
		t.Header.LayoutUsages = placement.AddLayoutUsage(t.Header.LayoutUsages, stripe, fragmentBytes, sign)
		t.Table.Usages = t.Header.LayoutUsages
	}
	return err
}

// CountEarlierStripes adds the next stripes that predate version.V3 to header.LayoutUsages.
func CountEarlierStripes(reader kv.Reader, header *pb.DurabilityHeader) error {
	if header.LastCountedStripeId == header.LastUncountedStripeId {
		return nil
	}
	lower := keyspace.EncodeKey(keyspace.PrefixStripe, header.LastCountedStripeId+1)
	upper := keyspace.EncodeKey(keyspace.PrefixStripe, header.LastUncountedStripeId+1)
	header.LastCountedStripeId = header.LastUncountedStripeId
	stripeCount := 0
	return kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		stripe, err := DecodeStripe(keyspace.DecodeNumber(key, 0), value)
		if err != nil {
			return err
		}
		fragmentBytes, err := placement.GetFragmentBytes(stripe)
		if err != nil {
			return err
		}
		header.LayoutUsages = placement.AddLayoutUsage(header.LayoutUsages, stripe, fragmentBytes, 1)
		stripeCount++
		if stripeCount == maxCountedStripesPerEntry {
			header.LastCountedStripeId = stripe.Id
			return kv.ErrStopScan
		}
		return nil
	})
}
