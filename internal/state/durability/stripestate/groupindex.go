package stripestate

import (
	"encoding/binary"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// The group index lists the committed stripes of each store in the order of their IDs. A value is
// the group index and damagedFlag in one byte, then the disk ID of each fragment. It is also the index of each
// disk: a group uses so many of its store's disks that filtering is cheaper than a key per fragment.

const damagedFlag = 0x80

func EncodeIndexedGroup(groupIndex int, group *pb.Group) []byte {
	value := append(make([]byte, 0, 1+8*len(group.Fragments)), byte(groupIndex))
	if group.Damaged {
		value[0] |= damagedFlag
	}
	for _, fragment := range group.Fragments {
		value = keyspace.AppendNumbers(value, fragment.DiskId)
	}
	return value
}

func (t *Transaction) indexGroup(stripe *pb.Stripe, groupIndex int) error {
	group := stripe.Groups[groupIndex]
	store := t.EditStore(group)
	if group.Damaged {
		store.DamagedGroupCount++
	}
	return t.SetValue(keyspace.EncodeKey(keyspace.PrefixStoreGroup, uint64(store.Id), stripe.Id), EncodeIndexedGroup(groupIndex, group))
}

func (t *Transaction) unindexGroup(stripe *pb.Stripe, groupIndex int) error {
	store := t.EditStore(stripe.Groups[groupIndex])
	if stripe.Groups[groupIndex].Damaged {
		store.DamagedGroupCount--
	}
	return t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixStoreGroup, uint64(store.Id), stripe.Id))
}

func (t *Transaction) IndexStripe(stripe *pb.Stripe) error {
	t.AddSharedStripeCounts(stripe, 1)
	for groupIndex := range stripe.Groups {
		if err := t.indexGroup(stripe, groupIndex); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) UnindexStripe(stripe *pb.Stripe) error {
	t.AddSharedStripeCounts(stripe, -1)
	for groupIndex := range stripe.Groups {
		if err := t.unindexGroup(stripe, groupIndex); err != nil {
			return err
		}
	}
	return nil
}

// AddSharedStripeCounts adds change to the counter of every pair of the stores of stripe.
func (t *Transaction) AddSharedStripeCounts(stripe *pb.Stripe, change int64) {
	stores := make([]*pb.StorageStore, len(stripe.Groups))
	for i, group := range stripe.Groups {
		stores[i] = t.EditStore(group)
	}
	for _, store := range stores {
		for len(store.SharedStripeCounts) <= int(t.Header.LastStoreId) {
			store.SharedStripeCounts = append(store.SharedStripeCounts, 0)
		}
		for _, other := range stores {
			store.SharedStripeCounts[other.Id] += uint64(change)
		}
	}
}

// GetSharedStripeCount returns the number of committed stripes with a group in both stores, which
// may be the same store.
func GetSharedStripeCount(store, other *pb.StorageStore) uint64 {
	if int(other.Id) >= len(store.SharedStripeCounts) {
		return 0
	}
	return store.SharedStripeCounts[other.Id]
}

// IndexedGroup is one entry of the group index.
type IndexedGroup struct {
	Site  *pb.StorageSite
	Store *pb.StorageStore
	value []byte
}

// GetGroupIndex returns the position of the group in its stripe.
func (g IndexedGroup) GetGroupIndex() int { return int(g.value[0] &^ damagedFlag) }

// IsReadable is placement.Table.IsReadable for an entry of the index.
func (g IndexedGroup) IsReadable() bool {
	return placement.IsStoreOnline(g.Site, g.Store) && g.isIntact()
}

// MayHaveReadableRows is IsReadable, except that it accepts a damaged group, of which a single row may be lost.
func (g IndexedGroup) MayHaveReadableRows() bool {
	return placement.IsStoreOnline(g.Site, g.Store) && g.CountDisks((*pb.StorageDisk).GetFailed) <= 1
}

func (g IndexedGroup) isIntact() bool {
	return g.value[0]&damagedFlag == 0 && g.CountDisks((*pb.StorageDisk).GetFailed) <= 1
}

// CountDisks returns the number of the group's fragments whose disk satisfies match.
func (g IndexedGroup) CountDisks(match func(*pb.StorageDisk) bool) int {
	count := 0
	for diskIDs := g.value[1:]; len(diskIDs) > 0; diskIDs = diskIDs[8:] {
		if match(placement.GetDisk(g.Store, binary.BigEndian.Uint64(diskIDs))) {
			count++
		}
	}
	return count
}

// ScanGroups merges the indexes of the stores that satisfy include. It calls visit for each stripe
// above startAfter that has a group in one of them, in the order of IDs, with those groups, which
// are valid during the call. visit may return kv.ErrStopScan.
func ScanGroups(reader kv.Reader, table *keyspace.SiteTable, include func(*pb.StorageSite, *pb.StorageStore) bool, startAfter uint64,
	visit func(stripeID uint64, groups []IndexedGroup) error,
) (err error) {
	type cursor struct {
		IndexedGroup
		iterator kv.Iterator
		// stripeID is 0 at the end of the index.
		stripeID uint64
	}
	var cursors []*cursor
	defer func() {
		if errors.Is(err, kv.ErrStopScan) {
			err = nil
		}
		for _, cursor := range cursors {
			err = errors.Join(err, cursor.iterator.Close())
		}
	}()
	loadEntry := func(cursor *cursor, valid bool) {
		cursor.stripeID = 0
		if valid {
			cursor.stripeID, cursor.value = keyspace.DecodeNumber(cursor.iterator.Key(), 1), cursor.iterator.Value()
		}
	}
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			if GetSharedStripeCount(store, store) == 0 || !include(site, store) {
				continue
			}
			storeID := uint64(store.Id)
			iterator, err := reader.NewIterator(append(keyspace.EncodeKey(keyspace.PrefixStoreGroup, storeID, startAfter), 0), keyspace.EncodeKey(keyspace.PrefixStoreGroup, storeID+1))
			if err != nil {
				return err
			}
			cursors = append(cursors, &cursor{IndexedGroup: IndexedGroup{Site: site, Store: store}, iterator: iterator})
			loadEntry(cursors[len(cursors)-1], iterator.First())
		}
	}
	var groups []IndexedGroup
	for {
		var stripeID uint64
		for _, cursor := range cursors {
			// A stripe must not be visited without the group of a cursor that has failed.
			if cursor.stripeID == 0 && cursor.iterator.GetError() != nil {
				return cursor.iterator.GetError()
			}
			if cursor.stripeID != 0 && (stripeID == 0 || cursor.stripeID < stripeID) {
				stripeID, groups = cursor.stripeID, groups[:0]
			}
			if cursor.stripeID == stripeID {
				groups = append(groups, cursor.IndexedGroup)
			}
		}
		if stripeID == 0 {
			return nil
		}
		if err := visit(stripeID, groups); err != nil {
			return err
		}
		for _, cursor := range cursors {
			if cursor.stripeID == stripeID {
				loadEntry(cursor, cursor.iterator.Next())
			}
		}
	}
}
