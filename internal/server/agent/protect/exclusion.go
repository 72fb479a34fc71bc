package protect

import (
	"slices"
	"sync"
)

// exclusionAttemptCount uploads of a group take over 10 s, by which time the cores have noticed a stopped store.
const exclusionAttemptCount = 7

// siteExclusions lists the sites that a job cannot upload to, although the cores may reach them. It is safe for
// concurrent use.
type siteExclusions struct {
	mutex sync.Mutex
	// sites only grows.
	sites []string
	// plannedCounts has, by stripe ID, the length that sites had when the stripe was reserved.
	plannedCounts map[uint64]int
}

func (e *siteExclusions) listSites() []string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.sites)
}

func (e *siteExclusions) recordStripe(stripeID uint64, excludedCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.plannedCounts == nil {
		e.plannedCounts = map[uint64]int{}
	}
	e.plannedCounts[stripeID] = excludedCount
}

// addSites reports whether a new reservation would exclude more sites than that of stripeID did.
func (e *siteExclusions) addSites(stripeID uint64, sites []string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sites = slices.Compact(slices.Sorted(slices.Values(append(e.sites, sites...))))
	plannedCount, isRecorded := e.plannedCounts[stripeID]
	return isRecorded && len(e.sites) > plannedCount
}
