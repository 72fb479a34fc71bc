package agent

import (
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// Compact implements pb.AgentServer.
func (a *agent) Compact(request *pb.CompactRequest, stream pb.Agent_CompactServer) error {
	ctx := stream.Context()
	if err := a.requireOwner(ctx); err != nil {
		return err
	}
	collection := a.registry.GetCollection(request.CollectionId)
	if collection == nil {
		return errcode.New(errcode.NotFound, "agent %q does not publish collection %d",
			a.runtime.Principal.GetAddress(), request.CollectionId)
	}
	state := a.registry.GetState(collection.Name)
	var mutex sync.Mutex
	var lastWorkCount uint64
	sendProgress := func(progress *pb.CompactProgress) {
		mutex.Lock()
		defer mutex.Unlock()
		if progress.WorkCount = state.WorkCount.Load(); progress.WorkCount != lastWorkCount || progress.Position != nil {
			lastWorkCount = progress.WorkCount
			_ = stream.Send(progress) // A broken stream cancels ctx.
		}
	}
	defer timing.RepeatInBackground(progressInterval, func() { sendProgress(&pb.CompactProgress{}) })()
	return a.compactor.CompactCollection(ctx, collection, sendProgress)
}
