package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// checkKeyUsages compares the counters of header with those of the stripes.
func (c *Checker) checkKeyUsages(header *pb.DurabilityHeader) {
	for _, usage := range slices.Concat(header.KeyUsages, c.expected.Header.KeyUsages) {
		actual, expected := stripestate.FindKeyUsage(header, usage.KeyId), stripestate.FindKeyUsage(c.expected.Header, usage.KeyId)
		if actual.GetStripeCount() != expected.GetStripeCount() ||
			actual.GetStoredBytes() != expected.GetStoredBytes() {
			c.reportViolation("key %d has %d stripes of %d bytes, but the counters are %d and %d", usage.KeyId,
				expected.GetStripeCount(), expected.GetStoredBytes(), actual.GetStripeCount(), actual.GetStoredBytes())
			return
		}
	}
}
