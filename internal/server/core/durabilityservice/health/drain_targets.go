package health

import (
	"fmt"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// drainTargets holds, on the leader, the stores that other sites have read since the current drains
// began. A move deletes its source, so a store that is merely not yet known to be unreadable will not do.
type drainTargets struct {
	mutex sync.Mutex
	// drains is the result of describeDrains that this core has seen since firstSeen.
	drains    string
	firstSeen time.Time
	stores    map[probeKey]bool
}

// describeDrains returns a text that changes when a drain begins or ends, and "" while there is none.
func describeDrains(table *keyspace.SiteTable) (drains string) {
	for _, site := range table.Sites {
		if site.State == pb.SiteState_SITE_STATE_DRAINING && site.UsedBytes > 0 {
			drains += fmt.Sprintln(site.Id, site.StateSinceNs)
		}
	}
	return drains
}

// recordTally takes a tally whose collection began at start.
func (d *drainTargets) recordTally(table *keyspace.SiteTable, tally ProbeTally, start time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if drains := describeDrains(table); drains != d.drains {
		d.drains, d.firstSeen = drains, start
	}
	d.stores = map[probeKey]bool{}
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			d.stores[getProbeKey(store)] = tally.wasRead(site.Name, store, start.Sub(d.firstSeen))
		}
	}
}

// clearTargets discards the evidence, which only the leader keeps current.
func (d *drainTargets) clearTargets() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stores = nil
}

// listWithheldStores implements repair.Input.ListWithheldStores.
func (d *drainTargets) listWithheldStores(table *keyspace.SiteTable) (withheld []*pb.StorageStore) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	drains := describeDrains(table)
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			if drains != "" && (drains != d.drains || !d.stores[getProbeKey(store)]) {
				withheld = append(withheld, store)
			}
		}
	}
	return withheld
}
