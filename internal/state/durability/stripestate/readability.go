package stripestate

import (
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/downtime"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// maxSampleScanCount bounds the index entries that one pass of SampleStripe visits.
const maxSampleScanCount = 64

func (t *Transaction) setStoreDown(site *pb.StorageSite, store *pb.StorageStore, isDown bool) {
	isAnnounced := t.Table.IsFenced && site.State == pb.SiteState_SITE_STATE_AWAY
	if isDown && !store.Down {
		store.DownSinceNs = t.Entry.TimeNanos
	} else if !isDown && store.Down && t.Entry.Version >= version.V2 && !isAnnounced {
		t.recordStoreOutage(store)
	}
	store.Down = isDown
}

// recordStoreOutage ends the running outage of store.
func (t *Transaction) recordStoreOutage(store *pb.StorageStore) {
	gracePeriod := time.Duration(t.Header.RepairGracePeriodNs)
	store.Outages = downtime.RecordOutage(store.Outages, store.DownSinceNs, t.Entry.TimeNanos, gracePeriod)
	if t.Table.IsFenced {
		store.UrgentOutages = t.appendUrgentOutage(store.UrgentOutages, store.DownSinceNs, t.Entry.TimeNanos)
	}
}

// appendUrgentOutage serves a separate list, because that of the grace period merges outages over an hour apart.
func (t *Transaction) appendUrgentOutage(outages []*pb.Outage, noticedNanos, endNanos int64) []*pb.Outage {
	delay := min(time.Duration(t.Header.RepairGracePeriodNs), downtime.MaxUrgentDelay)
	return downtime.RecordOutage(outages, noticedNanos, endNanos, delay)
}

// RecordDowntime accounts for the change of site from previousState to the state of update. An announced absence
// interrupts the outage of a store, and no other change does.
func (t *Transaction) RecordDowntime(site *pb.StorageSite, previousState pb.SiteState, update *pb.StorageSite) {
	if !t.Table.IsFenced || previousState == update.State {
		return
	}
	if previousState == pb.SiteState_SITE_STATE_UNREACHABLE {
		site.UrgentOutages = t.appendUrgentOutage(site.UrgentOutages, site.StateSinceNs, update.StateSinceNs)
	}
	for _, store := range site.Stores {
		if store.Down && update.State == pb.SiteState_SITE_STATE_AWAY {
			t.recordStoreOutage(store)
		} else if store.Down && previousState == pb.SiteState_SITE_STATE_AWAY {
			store.DownSinceNs = t.Entry.TimeNanos
		}
	}
}

// setStoreUnreadable records the result of the probes. A store that is readable again stays down
// until its next heartbeat.
func (t *Transaction) setStoreUnreadable(site *pb.StorageSite, store *pb.StorageStore, command *pb.UpdateStoreCommand,
) error {
	if store == nil || store.Address != command.Store.Address {
		return errcode.New(errcode.Conflict, "site %q has no store %q at %q",
			site.Name, command.Store.Name, command.Store.Address)
	}
	t.ChangedSites[site.Name] = true
	store.Unreadable = command.GetUnreadable()
	t.setStoreDown(site, store, store.Down || store.Unreadable)
	return nil
}

// SampleStripe returns a stripe whose group at store is not known to be damaged, preferably one with
// an ID above startAfter. It returns 0 if it finds none, and its cost does not depend on the number of stripes.
func SampleStripe(reader kv.Reader, table *keyspace.SiteTable, store *pb.StorageStore, startAfter uint64) (uint64, error) {
	var sampleID uint64
	scanCount := 0
	isSelected := func(_ *pb.StorageSite, other *pb.StorageStore) bool { return other.Id == store.Id }
	err := ScanGroups(reader, table, isSelected, startAfter, func(stripeID uint64, groups []IndexedGroup) error {
		scanCount++
		if groups[0].isIntact() {
			sampleID = stripeID
		}
		if sampleID != 0 || scanCount == maxSampleScanCount {
			return kv.ErrStopScan
		}
		return nil
	})
	if err == nil && sampleID == 0 && startAfter > 0 {
		return SampleStripe(reader, table, store, 0)
	}
	return sampleID, err
}
