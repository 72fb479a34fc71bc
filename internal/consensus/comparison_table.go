package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// comparison is what this replica knows about the states of the others. Its methods require mutex.
type comparison struct {
	mutex sync.Mutex
	peers map[string]*peerComparison
	// mismatches were found by this replica. It is stored on disk, and replaced on a change. An element
	// stays until its site has the same hash again, or has left or been declared lost.
	mismatches []*pb.ReplicaMismatch
	// demands has no empty queue, and each is sorted by index.
	demands map[demandKey][]*demand
	// expiredDemand is the last one for full agreement that timed out, or nil.
	expiredDemand *demand
	// demanded follows each new demand.
	demanded broadcast
}

// broadcast is closed at the next event. It is nil while nobody waits.
type broadcast chan struct{}

func (b *broadcast) wakeWaiters() {
	if *b != nil {
		close(*b)
		*b = nil
	}
}

type peerComparison struct {
	hasFailed bool // the last comparison got no answer
	// announcementTime is when the peer last announced hashes that were all equal to this replica's.
	announcementTime time.Time
	// agreedIndexes has the highest index of each group at which the hashes were equal.
	agreedIndexes map[raftgroup.ID]uint64
	// emptyGroups are those that the peer has not received or cannot receive, and so has no opinion about.
	emptyGroups        map[raftgroup.ID]bool
	reportedMismatches []*pb.ReplicaMismatch
}

func (c *comparison) getPeer(site string) *peerComparison {
	if c.peers[site] == nil {
		c.peers[site] = &peerComparison{agreedIndexes: map[raftgroup.ID]uint64{}, emptyGroups: map[raftgroup.ID]bool{}}
	}
	return c.peers[site]
}

func findMismatch(mismatches []*pb.ReplicaMismatch, site string, group raftgroup.ID) *pb.ReplicaMismatch {
	for _, mismatch := range mismatches {
		if mismatch.GetSite() == site && mismatch.GetGroup() == group {
			return mismatch
		}
	}
	return nil
}

func (c *comparison) removeMismatches(matches func(*pb.ReplicaMismatch) bool) {
	c.mismatches = slices.DeleteFunc(slices.Clone(c.mismatches), matches)
}

// recordHash compares the hash of site with this replica's at the same index.
func (c *comparison) recordHash(site string, group raftgroup.ID, actual, expected *pb.RaftHash) {
	other, index := c.getPeer(site), actual.GetIndex()
	other.emptyGroups[group] = actual.GetIsEmpty()
	switch known := findMismatch(c.mismatches, site, group); {
	case index == 0 || index != expected.GetIndex():
	case actual.GetHash() == expected.GetHash():
		other.agreedIndexes[group] = index
		if known != nil && !isConflict(known) && index >= known.GetIndex() {
			c.removeMismatches(func(m *pb.ReplicaMismatch) bool { return m == known })
		}
	case known == nil:
		other.agreedIndexes[group] = min(other.agreedIndexes[group], index-1)
		c.mismatches = append(slices.Clip(c.mismatches), &pb.ReplicaMismatch{Site: site, Group: group, Index: index})
	}
}

// waitUntil takes mutex itself, and holds it during each call of condition.
func (c *comparison) waitUntil(ctx context.Context, event *broadcast, condition func() bool) error {
	for {
		c.mutex.Lock()
		if *event == nil {
			*event = make(broadcast)
		}
		changed, isMet := *event, condition()
		c.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// isOutvoted reports whether voters that differ from ownSite in group, and may agree with each other,
// are more than those that may be on its side. In a tie, the side with the first voter by name wins.
func (c *comparison) isOutvoted(ownSite string, group raftgroup.ID, voters []string) bool {
	var divergenceIndex uint64
	for _, m := range c.mismatches {
		if m.GetGroup() == group {
			divergenceIndex = min(cmp.Or(divergenceIndex, m.GetIndex()), m.GetIndex())
		}
	}
	var ownSide, opponents []string
	for _, site := range voters {
		if other := c.getPeer(site); findMismatch(c.mismatches, site, group) != nil {
			opponents = append(opponents, site)
		} else if site == ownSite || !other.hasFailed || other.agreedIndexes[group] >= divergenceIndex {
			ownSide = append(ownSide, site)
		}
	}
	return slices.ContainsFunc(opponents, func(opponent string) bool {
		side := slices.DeleteFunc(slices.Clone(opponents), func(site string) bool {
			return findMismatch(c.getPeer(opponent).reportedMismatches, site, group) != nil ||
				findMismatch(c.getPeer(site).reportedMismatches, opponent, group) != nil
		})
		return cmp.Or(cmp.Compare(len(side), len(ownSide)), slices.Compare(ownSide, side)) > 0
	})
}

// listMismatches adds to its own mismatches those that cores on its side have reported.
func (c *comparison) listMismatches(ownSite string) []*pb.ReplicaMismatch {
	all := slices.Clone(c.mismatches)
	for site, other := range c.peers {
		for _, reported := range other.reportedMismatches {
			isOpposed := findMismatch(other.reportedMismatches, ownSite, reported.GetGroup()) != nil
			if isOpposed || isConflict(reported) || findMismatch(c.mismatches, site, reported.GetGroup()) != nil {
				reported = &pb.ReplicaMismatch{Site: site, Group: reported.GetGroup(), Index: reported.GetIndex()}
			}
			all = append(all, reported)
		}
	}
	compareKeys := func(a, b *pb.ReplicaMismatch) int {
		return cmp.Or(cmp.Compare(a.GetSite(), b.GetSite()), cmp.Compare(a.GetGroup(), b.GetGroup()))
	}
	slices.SortFunc(all, func(a, b *pb.ReplicaMismatch) int {
		return cmp.Or(compareKeys(a, b), cmp.Compare(a.GetIndex(), b.GetIndex()))
	})
	return slices.CompactFunc(all, func(a, b *pb.ReplicaMismatch) bool { return compareKeys(a, b) == 0 })
}
