package stripereader

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// penaltyDuration is how long a slow or failed store is avoided before it is tried again.
	penaltyDuration = 20 * time.Second
	// initialHedgeDelay applies until a latency has been measured. A first request takes about five
	// round trips, of up to 150 ms each.
	initialHedgeDelay = time.Second
	// minHedgeDelay keeps scheduling noise on fast links from doubling requests.
	minHedgeDelay = 250 * time.Millisecond
)

// penalty orders stores from most to least preferred.
type penalty int

const (
	penaltyNone penalty = iota
	penaltySlow
	penaltyDown
)

type storeHealth struct {
	penalty    penalty
	penaltyEnd time.Time
	// pendingSize is the size of the store's unfinished reads.
	pendingSize int
}

// healthTable holds recent observations of stores. It affects only the order in which groups are
// tried.
type healthTable struct {
	mutex sync.Mutex
	// stores is keyed by address.
	stores map[string]*storeHealth
	// latency is a moving average of the time to the first byte of a response.
	latency time.Duration
}

// getStore requires h.mutex.
func (h *healthTable) getStore(group *pb.Group) *storeHealth {
	store := h.stores[group.GetStoreAddress()]
	if store == nil {
		if h.stores == nil {
			h.stores = map[string]*storeHealth{}
		}
		store = &storeHealth{}
		h.stores[group.GetStoreAddress()] = store
	}
	return store
}

// rankGroups returns the indexes of groups in order of preference: healthy ones in index order,
// which puts data before parity; then slow ones, the least busy first; then failed ones.
func (h *healthTable) rankGroups(groups []*pb.Group) []int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	order, observed := make([]int, len(groups)), make([]storeHealth, len(groups))
	for groupIndex, group := range groups {
		order[groupIndex] = groupIndex
		if store := h.getStore(group); group.GetUnavailable() {
			observed[groupIndex].penalty = penaltyDown
		} else if now.Before(store.penaltyEnd) {
			observed[groupIndex] = *store
		}
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(observed[a].penalty, observed[b].penalty), cmp.Compare(observed[a].pendingSize, observed[b].pendingSize))
	})
	return order
}

func (h *healthTable) setPenalty(group *pb.Group, level penalty) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	store := h.getStore(group)
	store.penalty, store.penaltyEnd = level, time.Now().Add(penaltyDuration)
}

func (h *healthTable) hasPenalty(group *pb.Group) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return group.GetUnavailable() || time.Now().Before(h.getStore(group).penaltyEnd)
}

func (h *healthTable) addPendingSize(group *pb.Group, size int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.getStore(group).pendingSize += size
}

func (h *healthTable) recordLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.latency == 0 {
		h.latency = latency
	}
	h.latency += (latency - h.latency) / 8
}

// getHedgeDelay returns the time without a byte after which a read is duplicated elsewhere.
func (h *healthTable) getHedgeDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.latency == 0 {
		return initialHedgeDelay
	}
	return minHedgeDelay + 3*h.latency
}
