package consensus

import (
	"math"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// A call of GetHashes wakes both cores twice. So a core also announces its hashes in envelopes that it sends
// anyway, and an announcement that agrees in every group replaces the next periodic call. Any other is ignored.

const (
	// announcementInterval is just below the interval of the pings between a voter and a learner.
	announcementInterval = 900 * time.Millisecond
	// announcementJitter lets the pings between learners, one per comparisonInterval, arrive in time.
	announcementJitter = protocol.TickInterval
)

// listAnnouncedHashes returns nil while this replica knows a mismatch, so that the others call and learn it.
func (n *Node) listAnnouncedHashes() (hashes []*pb.RaftHash) {
	n.comparison.mutex.Lock()
	defer n.comparison.mutex.Unlock()
	if n.GetRollbackVersion() < version.V2 || len(n.comparison.mismatches) > 0 {
		return nil
	}
	for _, g := range n.groups {
		hashes = append(hashes, g.hashes.getHash(math.MaxUint64))
	}
	return hashes
}

func (n *Node) compareAnnouncedHashes(site string, hashes []*pb.RaftHash) {
	if n.GetRollbackVersion() < version.V2 || len(hashes) != len(n.groups) {
		return
	}
	n.updateComparison(func() {
		expected := make([]*pb.RaftHash, len(hashes))
		for i, g := range n.groups {
			expected[i] = g.hashes.getHash(hashes[i].GetIndex())
		}
		n.comparison.recordAnnouncement(site, hashes, expected)
	})
}

// recordAnnouncement takes this replica's hashes at the indexes of actual, or at lower ones if it lags.
func (c *comparison) recordAnnouncement(site string, actual, expected []*pb.RaftHash) {
	other := c.getPeer(site)
	if other.hasFailed || len(c.mismatches)+len(other.reportedMismatches) > 0 {
		return
	}
	for i, hash := range actual {
		// An envelope can be older than the last answer, and must not lower its agreed index.
		isCurrent := hash.GetIndex() >= max(1, other.agreedIndexes[raftgroup.ID(i)])
		if !isCurrent || hash.GetIndex() != expected[i].GetIndex() || hash.GetHash() != expected[i].GetHash() {
			return
		}
	}
	for i, hash := range actual {
		c.recordHash(site, raftgroup.ID(i), hash, expected[i])
	}
	other.announcementTime = time.Now()
}
