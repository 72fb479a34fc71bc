package consensus

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	// comparisonInterval separates the comparisons with one core while no caller waits for them, and
	// minComparisonInterval their starts while one does.
	comparisonInterval    = 2 * time.Second
	minComparisonInterval = 5 * time.Millisecond
	comparisonTimeout     = 3 * time.Second
	// maxHashWait is how long a core delays its answer to apply an awaited index.
	maxHashWait = 250 * time.Millisecond
)

// GetHashes answers with the running hashes at the caller's indexes.
func (s server) GetHashes(ctx context.Context, request *pb.RaftHashRequest) (*pb.RaftHashResponse, error) {
	n := s.node
	if _, err := n.authorizeCore(ctx); err != nil {
		return nil, err
	}
	if len(request.GetIndexes()) != len(n.groups) {
		return nil, errcode.New(errcode.Invalid, "the request has %d indexes, expected %d", len(request.GetIndexes()), len(n.groups))
	}
	ctx, cancel := context.WithTimeout(ctx, maxHashWait)
	defer cancel()
	response := &pb.RaftHashResponse{}
	for i, g := range n.groups {
		if slices.Contains(request.GetAwaitedGroups(), g.id) {
			_ = n.WaitApplied(ctx, g.id, request.Indexes[i]) // The answer names the index that it has.
		}
		if g.checkLeaderLink() != nil {
			response.DisconnectedGroups = append(response.DisconnectedGroups, g.id)
		}
		response.Hashes = append(response.Hashes, g.hashes.getHash(request.Indexes[i]))
	}
	n.comparison.mutex.Lock()
	defer n.comparison.mutex.Unlock()
	response.Mismatches = n.comparison.mismatches
	return response, nil
}

// compareHashes compares this replica with that of siteID until ctx ends.
func (n *Node) compareHashes(ctx context.Context, siteID uint32, connection grpc.ClientConnInterface) {
	client := pb.NewRaftClient(connection)
	for ctx.Err() == nil {
		startTime, delay := time.Now(), activationCheckInterval
		if n.GetRollbackVersion() >= version.V2 && n.compareOnce(ctx, client, n.getSiteName(siteID)) {
			delay = minComparisonInterval - time.Since(startTime)
		}
		_ = timing.Sleep(ctx, delay)
		n.waitForDemand(ctx, n.getSiteName(siteID))
	}
}

// waitForDemand returns once a caller waits for the agreement of site, or after comparisonInterval
// without an announcement that agrees.
func (n *Node) waitForDemand(ctx context.Context, site string) {
	c := &n.comparison
	for timeout := comparisonInterval; timeout > 0 && ctx.Err() == nil; {
		waitContext, cancel := context.WithTimeout(ctx, timeout)
		err := c.waitUntil(waitContext, &c.demanded, func() bool { return len(c.listAwaitedGroups(site)) > 0 })
		cancel()
		if err == nil {
			return
		}
		c.mutex.Lock()
		timeout = time.Until(c.getPeer(site).announcementTime.Add(comparisonInterval + announcementJitter))
		c.mutex.Unlock()
	}
}

// compareOnce reports whether site answered.
func (n *Node) compareOnce(ctx context.Context, client pb.RaftClient, site string) bool {
	n.comparison.mutex.Lock()
	request := &pb.RaftHashRequest{AwaitedGroups: n.comparison.listAwaitedGroups(site)}
	n.comparison.mutex.Unlock()
	for _, g := range n.groups {
		request.Indexes = append(request.Indexes, g.appliedIndex.Load())
	}
	callContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	response, err := client.GetHashes(callContext, request)
	hasAnswered := err == nil && len(response.GetHashes()) == len(n.groups)
	if ctx.Err() != nil {
		return false
	}
	n.updateComparison(func() {
		other := n.comparison.getPeer(site)
		other.hasFailed, other.reportedMismatches = !hasAnswered, response.GetMismatches()
		for i := 0; hasAnswered && i < len(n.groups); i++ {
			actual := response.Hashes[i]
			n.comparison.recordHash(site, raftgroup.ID(i), actual, n.groups[i].hashes.getHash(actual.GetIndex()))
		}
		for _, group := range response.GetDisconnectedGroups() {
			other.emptyGroups[group] = true
		}
	})
	return hasAnswered
}
