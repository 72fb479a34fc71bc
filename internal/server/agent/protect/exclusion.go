package protect

import (
	"slices"
	"sync"
	"time"
)

// exclusionAttemptCount uploads of a group take over 10 s, by which time the cores have noticed a stopped store.
const exclusionAttemptCount = 7

// siteExclusions lists the sites that a job cannot upload to, although the cores may reach them. It is safe for
// concurrent use.
type siteExclusions struct {
	mutex sync.Mutex
	// sites is emptied at expiry, so that a long job returns to the widest layout after an outage.
	sites  []string
	expiry time.Time
	// plannedSites has, by stripe ID, the value that sites had when the stripe was reserved.
	plannedSites map[uint64][]string
}

func (e *siteExclusions) listSites() []string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Now().After(e.expiry) {
		e.sites = nil
	}
	return slices.Clone(e.sites)
}

func (e *siteExclusions) recordStripe(stripeID uint64, excludedSites []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.plannedSites == nil {
		e.plannedSites = map[uint64][]string{}
	}
	e.plannedSites[stripeID] = excludedSites
}

// addSites reports whether a new reservation would exclude more sites than that of stripeID did. It renews the
// exclusions of stripeID too, so that they grow with each new reservation of one payload, which bounds their number.
func (e *siteExclusions) addSites(stripeID uint64, sites []string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	plannedSites, isRecorded := e.plannedSites[stripeID]
	e.sites = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.sites, plannedSites, sites))))
	e.expiry = time.Now().Add(avoidanceDuration)
	return isRecorded && len(e.sites) > len(plannedSites)
}
