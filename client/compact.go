package client

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// CompactResult counts what a call of Compact has done.
type CompactResult struct {
	ReplacedStripeCount, WrittenStripeCount uint64
	// ReplacedBytes and WrittenBytes are the sizes of those stripes on disk, with parity.
	ReplacedBytes, WrittenBytes uint64
}

// GetFreedBytes returns by how much the collection's fragments have shrunk.
func (r CompactResult) GetFreedBytes() uint64 {
	return r.ReplacedBytes - min(r.ReplacedBytes, r.WrittenBytes)
}

// Compact has the agent of one of the user's collections rewrite its small stripes, and those with bytes whose
// retention has ended. It returns once no reachable store has a fragment of a replaced stripe; a store that is down
// deletes its fragments when it returns. Agents do the same by themselves, but later.
func (c *Client) Compact(ctx context.Context, name string) (result CompactResult, _ error) {
	if err := names.ValidateName(name); err != nil {
		return result, err
	}
	info, err := c.getName(ctx, name)
	if err != nil {
		return result, err
	}
	if info.GetProject() != nil || len(info.GetCollections()) != 1 {
		return result, errcode.New(errcode.Invalid, "%q is a project; compact takes a collection", name)
	}
	collection := info.GetCollections()[0]
	if collection.GetOwner() != c.GetUser() {
		return result, errcode.New(errcode.Denied, "only the owner of collection %q, %s, may compact it",
			name, collection.GetOwner())
	}
	err = agentCall[pb.CompactProgress]{
		site: collection.GetAgentSite(), name: collection.GetAgentName(), target: name,
		open: func(ctx context.Context, agent pb.AgentClient) (pb.Agent_CompactClient, error) {
			return agent.Compact(ctx, &pb.CompactRequest{CollectionId: collection.GetId()})
		},
		visit: func(progress *pb.CompactProgress) (uint64, error) {
			if progress.GetPosition() == nil {
				return progress.GetWorkCount(), nil
			}
			result.ReplacedStripeCount += progress.GetReplacedStripeCount()
			result.WrittenStripeCount += progress.GetWrittenStripeCount()
			result.ReplacedBytes += progress.GetReplacedBytes()
			result.WrittenBytes += progress.GetWrittenBytes()
			return progress.GetWorkCount(), c.positions.recordPositions([]*pb.Position{progress.GetPosition()})
		},
		getDurableWork: func() uint64 { return result.ReplacedStripeCount },
	}.runCall(ctx, c)
	return result, err
}
