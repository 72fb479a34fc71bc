package peerhealth

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Rank orders candidates by its fields in turn. The zero value is the best.
type Rank struct {
	Severity Severity
	Load     int64
	// IsUnconfirmed states that there is no recent evidence that the peer is up.
	IsUnconfirmed bool
}

func compareRanks(a, b Rank) int {
	if order := cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Load, b.Load)); order != 0 {
		return order
	}
	switch {
	case a.IsUnconfirmed == b.IsUnconfirmed:
		return 0
	case b.IsUnconfirmed:
		return -1
	default:
		return 1
	}
}

// SortCandidates returns the indexes of candidates, best first and in index order among equals. It calls
// getRank once for each, so concurrent observations cannot make the order inconsistent.
func SortCandidates[Candidate any](candidates []Candidate, getRank func(Candidate) Rank) []int {
	order, ranks := make([]int, len(candidates)), make([]Rank, len(candidates))
	for index, candidate := range candidates {
		order[index], ranks[index] = index, getRank(candidate)
	}
	slices.SortStableFunc(order, func(a, b int) int { return compareRanks(ranks[a], ranks[b]) })
	return order
}

// Table holds peers by name or address. It evicts none, so its keys must come from the site registry.
type Table struct {
	mutex sync.Mutex // guards peers
	peers map[string]*Peer
	// claimMutex makes each claim see the load of all earlier ones.
	claimMutex sync.Mutex
}

// GetPeer creates the record of key at its first use.
func (t *Table) GetPeer(key string) *Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers == nil {
		t.peers = map[string]*Peer{}
	}
	if t.peers[key] == nil {
		t.peers[key] = &Peer{}
	}
	return t.peers[key]
}

// ListPenalized returns the keys of the peers with a penalty, worst first and then in order of key.
func (t *Table) ListPenalized() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	severities := map[string]Severity{}
	for key, peer := range t.peers {
		if penalty := peer.GetPenalty(); penalty != nil {
			severities[key] = penalty.Severity
		}
	}
	return slices.SortedFunc(maps.Keys(severities), func(a, b string) int {
		return cmp.Or(cmp.Compare(severities[b], severities[a]), cmp.Compare(a, b))
	})
}

// ClaimBest adds load to the peer of the first of the best candidates, so that concurrent callers spread over
// equal peers. candidates must not be empty, and describe returns a peer of table and its rank. The caller
// calls release once, when its request has ended.
func ClaimBest[Candidate any](
	table *Table, candidates []Candidate, load int, describe func(Candidate) (*Peer, Rank),
) (best Candidate, release func()) {
	table.claimMutex.Lock()
	defer table.claimMutex.Unlock()
	best = candidates[0]
	bestPeer, bestRank := describe(best)
	for _, candidate := range candidates[1:] {
		if peer, rank := describe(candidate); compareRanks(rank, bestRank) < 0 {
			best, bestPeer, bestRank = candidate, peer, rank
		}
	}
	bestPeer.AddLoad(load)
	return best, func() { bestPeer.AddLoad(-load) }
}
