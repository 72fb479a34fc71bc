package usagestate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// Checker compares the counters with the stripes.
type Checker struct {
	reader kv.Reader
	header *pb.UsageHeader
	// expectedBytes is by collection ID, and nil before version.V4.
	expectedBytes map[uint64]uint64
}

// NewChecker takes a point-in-time view and its header.
func NewChecker(reader kv.Reader, header *pb.DurabilityHeader) (c *Checker, err error) {
	c = &Checker{reader: reader}
	if header.FormatVersion >= keyspace.GetFormatVersion(version.V4) {
		c.expectedBytes = map[uint64]uint64{}
		c.header, err = getHeader(reader)
	}
	return c, err
}

// AddStripe must be called for every stripe.
func (c *Checker) AddStripe(stripe *pb.Stripe) error {
	storedBytes, err := placement.GetStoredBytes(stripe)
	if c.expectedBytes != nil && !isUncounted(c.header, stripe.Id) {
		c.expectedBytes[stripe.CollectionId] += storedBytes
	}
	return err
}

// ReportViolations passes each wrong counter to report.
func (c *Checker) ReportViolations(report func(problem string)) error {
	bytesByAccount := map[string]uint64{}
	err := ScanCollections(c.reader, func(collectionID uint64, usage *pb.CollectionUsage) error {
		if expected := c.expectedBytes[collectionID]; usage.StoredBytes != expected {
			report(fmt.Sprintf("collection %d has stripes of %d bytes, but its counter is %d", collectionID, expected, usage.StoredBytes))
		}
		delete(c.expectedBytes, collectionID)
		if usage.Owner != "" {
			bytesByAccount[usage.Owner] += usage.StoredBytes
			bytesByAccount[getSite(usage.Owner)] += usage.StoredBytes
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, collectionID := range slices.Sorted(maps.Keys(c.expectedBytes)) {
		report(fmt.Sprintf("collection %d has stripes, but no counter", collectionID))
	}
	for _, name := range slices.Sorted(maps.Keys(bytesByAccount)) {
		account, err := GetAccount(c.reader, name)
		if err != nil {
			return err
		}
		if expected := bytesByAccount[name]; account.StoredBytes != expected {
			report(fmt.Sprintf("%s has collections of %d bytes, but its counter is %d", name, expected, account.StoredBytes))
		}
	}
	return nil
}
