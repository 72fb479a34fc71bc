package coreclient

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// currentStatusTimeout bounds the search for a current core. It exceeds a core's own wait for a majority.
const currentStatusTimeout = 2500 * time.Millisecond

// GetFederationStatus returns the status of the preferred core. If that is stale, as it stays without a link to one
// leader, it returns that of a current voter if there is one, with the stale core's warnings about its own site.
func (c *Connection) GetFederationStatus(ctx context.Context) (*pb.FederationStatus, error) {
	status, err := pb.NewDurabilityClient(c).GetFederationStatus(ctx, &pb.Empty{})
	if err != nil || status.Current {
		return status, err
	}
	current := c.findCurrentStatus(ctx, status)
	if current == nil {
		return status, nil
	}
	reported := current.Warnings
	for _, warning := range status.Warnings {
		isRepeated := func(other *pb.Warning) bool { return other.Kind == warning.Kind && other.Node == warning.Node }
		if strings.HasSuffix(warning.Node, "@"+status.Site) && !slices.ContainsFunc(reported, isRepeated) {
			current.Warnings = append(current.Warnings, warning)
		}
	}
	return current, nil
}

// findCurrentStatus asks the other voters of stale once, and returns nil if none is current.
func (c *Connection) findCurrentStatus(ctx context.Context, stale *pb.FederationStatus) *pb.FederationStatus {
	ctx, cancel := context.WithTimeout(ctx, currentStatusTimeout)
	defer cancel()
	var current atomic.Pointer[pb.FederationStatus]
	var calls sync.WaitGroup
	for _, core := range c.getEndpoints() {
		if site := core.target.Peer.Site; site == stale.Site || !slices.Contains(stale.Voters, site) {
			continue
		}
		calls.Go(func() {
			connection, err := c.dialer.GetConnection(core.target, c.lane)
			if err != nil {
				return
			}
			if status, _ := pb.NewDurabilityClient(connection).GetFederationStatus(ctx, &pb.Empty{}); status.GetCurrent() {
				current.Store(status)
				cancel()
			}
		})
	}
	calls.Wait()
	return current.Load()
}
