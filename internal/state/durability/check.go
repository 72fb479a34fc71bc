package durability

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// Checker verifies the key space against itself: placement rules, indexes, counters and references.
// It reads everything, in memory that does not depend on the number of stripes.
type Checker struct {
	// Reader is a point-in-time view.
	Reader kv.Reader
	// ReportViolation receives the description of each violation.
	ReportViolation func(problem string)
	// ReportProgress, if set, is called for each stripe and each copy; an error ends the check.
	ReportProgress func() error
	// ReportLostCopy, if set, receives each lost copy that has not been released.
	ReportLostCopy func(*pb.FileVersion)
	StripeCount    uint64

	indexReader *keyspace.BatchReader
	// rules belong to the collection of the last copy.
	rules *contentstate.RegionRules
	// expected accumulates the counters that the manifests imply.
	expected *stripestate.Transaction
	// referenceBalance is the sum, over all extents, parts and stripes of blobs, of a hash of the stripe ID, less the same sum
	// taken from the stripes' reference counts.
	referenceBalance uint64
	// copyBalance does the same for the copies of blobs and the blobs' counts of them.
	copyBalance uint64
	usage       *usagestate.Checker
}

func (c *Checker) reportViolation(format string, arguments ...any) {
	c.ReportViolation(fmt.Sprintf(format, arguments...))
}

func (c *Checker) reportProgress() error {
	if c.ReportProgress == nil {
		return nil
	}
	return c.ReportProgress()
}

// Run returns an error only if the check could not be completed.
func (c *Checker) Run() error {
	actual, err := keyspace.LoadSiteTable(c.Reader)
	if err != nil {
		return err
	}
	header, err := keyspace.GetHeader(c.Reader)
	if err != nil {
		return err
	}
	c.expected = &stripestate.Transaction{Transaction: keyspace.Transaction{
		Header: &pb.DurabilityHeader{LastStoreId: header.LastStoreId}, Table: clearCounters(actual), ChangedSites: map[string]bool{},
	}}
	if c.usage, err = usagestate.NewChecker(c.Reader, header); err != nil {
		return err
	}
	c.indexReader = keyspace.NewBatchReader(c.Reader)
	defer c.indexReader.Close()
	if err := stripestate.ScanStripes(c.Reader, 0, c.checkStripe); err != nil {
		return err
	}
	if counted := c.expected.Header; counted.CommittedStripeCount != header.CommittedStripeCount || counted.ReservedStripeCount != header.ReservedStripeCount {
		c.reportViolation("there are %d committed and %d reserved stripes, but the counters are %d and %d",
			counted.CommittedStripeCount, counted.ReservedStripeCount, header.CommittedStripeCount, header.ReservedStripeCount)
	}
	c.checkKeyUsages(header)
	if err := c.usage.ReportViolations(c.ReportViolation); err != nil {
		return err
	}
	for i, site := range actual.Sites {
		if err := c.checkSite(c.expected.Table.Sites[i], site); err != nil {
			return err
		}
	}
	return c.checkReferences(actual)
}

// clearCounters returns a copy of table whose counters are zero.
func clearCounters(table *keyspace.SiteTable) *keyspace.SiteTable {
	var sites []*pb.StorageSite
	for _, site := range table.Sites {
		site = proto.CloneOf(site)
		site.UsedBytes, site.RepairSendBytes, site.ReleasingBytes = 0, 0, 0
		for _, store := range site.Stores {
			store.DamagedGroupCount = 0
			clear(store.SharedStripeCounts)
			for _, load := range []*pb.RepairLoad{store.RemoteRepairs, store.LocalRepairs} {
				if load != nil {
					load.Reset()
				}
			}
			for _, disk := range store.Disks {
				disk.UsedBytes = 0
			}
		}
		sites = append(sites, site)
	}
	return table.WithSites(sites)
}

func (c *Checker) checkStripe(stripe *pb.Stripe) error {
	c.StripeCount++
	table := c.expected.Table
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err == nil {
		err = placement.Validate(stripe, table)
	}
	if err != nil {
		c.ReportViolation(err.Error())
		return c.reportProgress()
	}
	if err := errors.Join(stripestate.AddKeyUsage(c.expected.Header, stripe, 1), c.usage.AddStripe(stripe)); err != nil {
		return err
	}
	c.referenceBalance -= stripe.ReferenceCount * hashStripeID(stripe.Id)
	for _, group := range stripe.Groups {
		table.AddUsage(group, int64(fragmentBytes))
	}
	if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED {
		c.expected.Header.ReservedStripeCount++
		return c.reportProgress()
	}
	c.expected.Header.CommittedStripeCount++
	c.expected.AddSharedStripeCounts(stripe, 1)
	for _, pending := range stripe.PendingGroups {
		table.AddUsage(placement.SubtractGroup(pending.Group, stripe.Groups[pending.GroupIndex]), int64(fragmentBytes))
		placement.AddRepairLoad(table, stripe, pending, fragmentBytes, 1)
	}
	for groupIndex, group := range stripe.Groups {
		store := table.GetStore(group.Site, group.Store)
		if group.Damaged {
			store.DamagedGroupCount++
		}
		value, _, err := c.indexReader.Get(keyspace.EncodeKey(keyspace.PrefixStoreGroup, uint64(store.Id), stripe.Id))
		if err != nil {
			return err
		}
		if !bytes.Equal(value, stripestate.EncodeIndexedGroup(groupIndex, group)) {
			c.reportViolation("the index of site %q does not match group %d of stripe %d", group.Site, groupIndex, stripe.Id)
		}
	}
	return c.reportProgress()
}

func (c *Checker) checkSite(expected, actual *pb.StorageSite) error {
	for i, store := range actual.Stores {
		var indexedCount, repairCount uint64
		for prefix, count := range map[byte]*uint64{keyspace.PrefixStoreGroup: &indexedCount, keyspace.PrefixRepair: &repairCount} {
			if err := kv.ScanPrefix(c.Reader, keyspace.EncodeKey(prefix, uint64(store.Id)), func(_, _ []byte) error { *count++; return nil }); err != nil {
				return err
			}
		}
		if indexedCount != stripestate.GetSharedStripeCount(store, store) || repairCount != stripestate.CountRepairs(store) {
			c.reportViolation("store %q of site %q has %d indexed groups and %d queued repairs, but its counters are %d and %d",
				store.Name, actual.Name, indexedCount, repairCount, stripestate.GetSharedStripeCount(store, store), stripestate.CountRepairs(store))
		}
		// The counters of stores that joined later are stored only once they are needed.
		for _, store := range []*pb.StorageStore{store, expected.Stores[i]} {
			store.SharedStripeCounts = slices.Concat(store.SharedStripeCounts, make([]uint64, int(c.expected.Header.LastStoreId)+1-len(store.SharedStripeCounts)))
		}
	}
	if !proto.Equal(expected, actual) {
		c.reportViolation("the counters of site %q differ from its manifests, which use %d bytes; it records %d", actual.Name, expected.UsedBytes, actual.UsedBytes)
	}
	return nil
}

func (c *Checker) checkReferences(table *keyspace.SiteTable) error {
	losses, canHaveLosses := contentstate.LossDetector{Reader: c.Reader, Table: table}, contentstate.CanHaveUnreadableCopies(table)
	err := kv.ScanPrefix(c.Reader, keyspace.EncodeKey(keyspace.PrefixCopy), func(key, value []byte) error {
		durableCopy, err := contentstate.DecodeCopy(key, value)
		if err != nil {
			return err
		}
		for _, extent := range durableCopy.Extents {
			c.referenceBalance += hashStripeID(extent.StripeId)
		}
		if durableCopy.IsBlob {
			c.copyBalance += hashBlobID(durableCopy.File.CollectionId, durableCopy.File.Hash)
		}
		if err := c.checkCopyRegions(table, durableCopy); err != nil {
			return err
		}
		if c.ReportLostCopy != nil && canHaveLosses && durableCopy.DeleteAfterNs == 0 {
			if isLost, err := losses.IsCopyLost(durableCopy); err != nil {
				return err
			} else if isLost {
				c.ReportLostCopy(durableCopy.File)
			}
		}
		return c.reportProgress()
	})
	if err != nil {
		return err
	}
	err = kv.ScanPrefix(c.Reader, keyspace.EncodeKey(keyspace.PrefixPartialExtent), func(_, value []byte) error {
		extent := &pb.Extent{}
		err := proto.Unmarshal(value, extent)
		c.referenceBalance += hashStripeID(extent.StripeId)
		return err
	})
	if err == nil {
		err = c.checkBlobs()
	}
	if err == nil && c.referenceBalance != 0 {
		c.reportViolation("the extents of the durable copies differ from the reference counts of the stripes")
	}
	return err
}

// hashStripeID is the finalizer of SplitMix64.
func hashStripeID(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
