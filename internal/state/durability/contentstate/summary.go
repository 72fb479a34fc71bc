package contentstate

import (
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// Summaries index the stripes by collection and region, deleted ones included until their stores have
// confirmed the deletion. A narrowing thus reads only the wider stripes of its own collection.

// One pb.SummarizeStripesCommand ends after this many stripes, or once it has read this many items.
const (
	maxMigratedStripeCount = 4096
	maxMigratedItemCount   = 1 << 17
)

func encodeSummaryPrefix(collectionID uint64, stripeRegion string) []byte {
	return append(append(keyspace.EncodeKey(keyspace.PrefixSummary, collectionID), stripeRegion...), 0)
}

func encodeSummaryKey(stripe *pb.Stripe) []byte {
	return keyspace.AppendNumbers(encodeSummaryPrefix(stripe.CollectionId, stripe.Region), stripe.Id)
}

func getItemRange(items []*pb.PackItem) *pb.PathRange {
	paths := &pb.PathRange{}
	for _, item := range items {
		region.ExtendRange(paths, item.File.Path)
	}
	return paths
}

// saveSummary records that stripe may hold paths.
func (t *Transaction) saveSummary(stripe *pb.Stripe, paths *pb.PathRange) error {
	if t.Entry.Version < version.V2 {
		return nil
	}
	rules, err := LoadRegionRules(t.Tx, t.Table, stripe.CollectionId)
	if err == nil && !slices.Contains(rules.Regions, stripe.Region) {
		err = t.SaveRegions(rules, stripe.Region)
	}
	if err != nil {
		return err
	}
	summary := &pb.StripeSummary{
		Paths: paths, CollectionRegion: stripe.CollectionRegion, IsCompacted: stripe.IsCompacted,
	}
	return t.SetMessage(encodeSummaryKey(stripe), summary)
}

// addMissingSummary gives a stripe of version 1 its summary, and returns how many items it has read.
func (t *Transaction) addMissingSummary(stripe *pb.Stripe) (itemCount int, _ error) {
	if _, found, err := t.Tx.Get(encodeSummaryKey(stripe)); found || err != nil {
		return 0, err
	}
	paths := &pb.PathRange{}
	err := stripestate.ScanPackItems(t.Tx, stripe.Id, func(item *pb.PackItem) error {
		itemCount++
		region.ExtendRange(paths, item.File.Path)
		return nil
	})
	if err == nil && itemCount > 0 {
		err = t.indexOriginalStripe(stripe, itemCount)
	}
	if err != nil {
		return 0, err
	}
	return itemCount, t.saveSummary(stripe, paths)
}

// NeedsSummaries reports whether version 2 is active and some stripe of version 1 may lack its summary.
func NeedsSummaries(reader kv.Reader) (bool, error) {
	_, found, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixSummary))
	return found, err
}

// NewSummarizeCommand returns the command that summarizes the next stripes of version 1.
func NewSummarizeCommand() *pb.DurabilityCommand {
	return &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_SummarizeStripes{SummarizeStripes: &pb.SummarizeStripesCommand{}},
	}
}

func (t *Transaction) SummarizeStripes() error {
	cursor, found, err := t.Tx.Get(keyspace.EncodeKey(keyspace.PrefixSummary))
	if !found {
		return err
	}
	lastID, stripeCount, itemCount, hasMore := binary.BigEndian.Uint64(cursor), 0, 0, false
	err = kv.ScanRange(t.Tx, keyspace.EncodeKey(keyspace.PrefixStripe, lastID+1), []byte{keyspace.PrefixStripe + 1}, func(key, value []byte) error {
		if hasMore = stripeCount == maxMigratedStripeCount || itemCount >= maxMigratedItemCount; hasMore {
			return kv.ErrStopScan
		}
		lastID = keyspace.DecodeNumber(key, 0)
		stripe, err := stripestate.DecodeStripe(lastID, value)
		if err != nil {
			return err
		}
		readCount, err := t.addMissingSummary(stripe)
		stripeCount, itemCount = stripeCount+1, itemCount+readCount
		return err
	})
	if err != nil {
		return err
	}
	if !hasMore {
		return t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSummary))
	}
	return t.SetValue(keyspace.EncodeKey(keyspace.PrefixSummary), keyspace.AppendNumbers(nil, lastID))
}

// saveDeletedStripe keeps the summary and the items of stripe, whose deletions have just been queued.
func (t *Transaction) saveDeletedStripe(stripe *pb.Stripe) error {
	if t.Entry.Version < version.V2 {
		return nil
	}
	if _, err := t.addMissingSummary(stripe); err != nil {
		return err
	}
	if err := t.unindexForCompaction(stripe); err != nil {
		return err
	}
	items, found, err := t.Tx.Get(keyspace.EncodeKey(keyspace.PrefixItems, stripe.Id))
	if found {
		err = t.SetValue(keyspace.EncodeKey(keyspace.PrefixDeletedItems, stripe.Id), items)
	}
	if err != nil {
		return err
	}
	return t.pruneDeletedStripe(&pb.Stripe{
		Id: stripe.Id, CollectionId: stripe.CollectionId, Region: stripe.Region, RetiredGroups: stripe.RetiredGroups,
		ReplacedLogIndex: stripe.ReplacedLogIndex,
	}, "")
}

// updateDeletedStripe follows a confirmation by site.
func (t *Transaction) updateDeletedStripe(stripeID uint64, site string) error {
	deleted := &pb.Stripe{}
	if found, err := kv.GetMessage(t.Tx, keyspace.EncodeKey(keyspace.PrefixDeletedStripe, stripeID), deleted); !found || err != nil {
		return err
	}
	return t.pruneDeletedStripe(deleted, site)
}

// pruneDeletedStripe stores deleted without the groups of site, or of any site if that is empty, that
// have no queued deletion. With the last group it drops all records of the stripe.
func (t *Transaction) pruneDeletedStripe(deleted *pb.Stripe, site string) error {
	var remaining []*pb.GroupPlacement
	for _, retired := range deleted.RetiredGroups {
		if site == "" || site == retired.Group.Site {
			if isQueued, err := isDeletionQueued(t.Tx, t.Table, deleted.Id, retired.Group); err != nil {
				return err
			} else if !isQueued {
				continue
			}
		}
		remaining = append(remaining, retired)
	}
	key := keyspace.EncodeKey(keyspace.PrefixDeletedStripe, deleted.Id)
	if deleted.RetiredGroups = remaining; len(remaining) > 0 {
		return t.SetMessage(key, deleted)
	}
	for _, key := range [][]byte{key, keyspace.EncodeKey(keyspace.PrefixDeletedItems, deleted.Id), encodeSummaryKey(deleted)} {
		if err := t.DeleteKey(key); err != nil {
			return err
		}
	}
	return t.scheduleTraceSweep(deleted.CollectionId)
}

// isDeletionQueued reports whether the store of group has yet to confirm the deletion of one of its fragments.
func isDeletionQueued(reader kv.Reader, table *keyspace.SiteTable, stripeID uint64, group *pb.Group) (bool, error) {
	diskIDs, err := listQueuedDiskIDs(reader, table, stripeID, group)
	return len(diskIDs) > 0, err
}

// listQueuedDiskIDs returns the disks of group on which the deletion of its fragment is queued.
func listQueuedDiskIDs(reader kv.Reader, table *keyspace.SiteTable, stripeID uint64, group *pb.Group) ([]uint64, error) {
	storeID := uint64(table.GetStore(group.Site, group.Store).GetId())
	var diskIDs []uint64
	for _, fragment := range group.Fragments {
		_, found, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixDeletion, storeID, fragment.DiskId, stripeID, group.Generation))
		if err != nil {
			return nil, err
		}
		if found {
			diskIDs = append(diskIDs, fragment.DiskId)
		}
	}
	return diskIDs, nil
}
