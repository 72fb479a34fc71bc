package durability

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxCountedStripesPerEntry bounds the manifests of earlier versions that one log entry reads, to about 50 ms.
const maxCountedStripesPerEntry = 4096

// addLayoutUsage counts stripe if sign is 1, and removes it if sign is -1.
func (t *transaction) addLayoutUsage(stripe *pb.Stripe, sign int) error {
	isUncounted := stripe.Id > t.header.LastCountedStripeId && stripe.Id <= t.header.LastUncountedStripeId
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err == nil && t.table.IsFenced && !isUncounted {
		t.header.LayoutUsages = placement.AddLayoutUsage(t.header.LayoutUsages, stripe, fragmentBytes, sign)
		t.table.Usages = t.header.LayoutUsages
	}
	return err
}

// countEarlierStripes adds the next stripes that predate version.V3 to header.LayoutUsages.
func countEarlierStripes(reader kv.Reader, header *pb.DurabilityHeader) error {
	if header.LastCountedStripeId == header.LastUncountedStripeId {
		return nil
	}
	lower := encodeKey(prefixStripe, header.LastCountedStripeId+1)
	upper := encodeKey(prefixStripe, header.LastUncountedStripeId+1)
	header.LastCountedStripeId = header.LastUncountedStripeId
	stripeCount := 0
	return kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		stripe, err := decodeStripe(decodeNumber(key, 0), value)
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
