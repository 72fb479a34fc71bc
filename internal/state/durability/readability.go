package durability

import (
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/downtime"
)

// maxSampleScanCount bounds the index entries that one pass of SampleStripe visits.
const maxSampleScanCount = 64

func (t *transaction) setStoreDown(site *pb.StorageSite, store *pb.StorageStore, isDown bool) {
	isAnnounced := t.table.IsFenced && site.State == pb.SiteState_SITE_STATE_AWAY
	if isDown && !store.Down {
		store.DownSinceNs = t.entry.TimeNanos
	} else if !isDown && store.Down && t.entry.Version >= version.V2 && !isAnnounced {
		t.recordStoreOutage(store)
	}
	store.Down = isDown
}

// recordStoreOutage ends the running outage of store.
func (t *transaction) recordStoreOutage(store *pb.StorageStore) {
	gracePeriod := time.Duration(t.header.RepairGracePeriodNs)
	store.Outages = downtime.RecordOutage(store.Outages, store.DownSinceNs, t.entry.TimeNanos, gracePeriod)
	if t.table.IsFenced {
		store.UrgentOutages = t.appendUrgentOutage(store.UrgentOutages, store.DownSinceNs, t.entry.TimeNanos)
	}
}

// appendUrgentOutage serves a separate list, because that of the grace period merges outages over an hour apart.
func (t *transaction) appendUrgentOutage(outages []*pb.Outage, noticedNanos, endNanos int64) []*pb.Outage {
	delay := min(time.Duration(t.header.RepairGracePeriodNs), downtime.MaxUrgentDelay)
	return downtime.RecordOutage(outages, noticedNanos, endNanos, delay)
}

// recordDowntime accounts for the change of site from previousState to the state of update. An announced absence
// interrupts the outage of a store, and no other change does.
func (t *transaction) recordDowntime(site *pb.StorageSite, previousState pb.SiteState, update *pb.StorageSite) {
	if !t.table.IsFenced || previousState == update.State {
		return
	}
	if previousState == pb.SiteState_SITE_STATE_UNREACHABLE {
		site.UrgentOutages = t.appendUrgentOutage(site.UrgentOutages, site.StateSinceNs, update.StateSinceNs)
	}
	for _, store := range site.Stores {
		if store.Down && update.State == pb.SiteState_SITE_STATE_AWAY {
			t.recordStoreOutage(store)
		} else if store.Down && previousState == pb.SiteState_SITE_STATE_AWAY {
			store.DownSinceNs = t.entry.TimeNanos
		}
	}
}

// setStoreUnreadable records the result of the probes. A store that is readable again stays down
// until its next heartbeat.
func (t *transaction) setStoreUnreadable(site *pb.StorageSite, store *pb.StorageStore, command *pb.UpdateStoreCommand,
) error {
	if store == nil || store.Address != command.Store.Address {
		return errcode.New(errcode.Conflict, "site %q has no store %q at %q",
			site.Name, command.Store.Name, command.Store.Address)
	}
	t.changedSites[site.Name] = true
	store.Unreadable = command.GetUnreadable()
	t.setStoreDown(site, store, store.Down || store.Unreadable)
	return nil
}

// SampleStripe returns a stripe whose group at store is not known to be damaged, preferably one with
// an ID above startAfter. It returns 0 if it finds none, and its cost does not depend on the number of stripes.
func SampleStripe(reader kv.Reader, table *SiteTable, store *pb.StorageStore, startAfter uint64) (uint64, error) {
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
