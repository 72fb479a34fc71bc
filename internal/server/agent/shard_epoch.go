package agent

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
)

// A collection that has moved to this agent stays in its shard, where the agent needs a separate epoch. That epoch
// and its parent, the epoch in the agent's own shard, end together. So a restore ends all of them, and any refused
// batch makes the agent list its collections again.

var errOtherShard = errors.New("the collection is in another shard than the epoch")

// getCollectionEpoch returns the epoch for the batches of collection, which may be nil.
func (a *agent) getCollectionEpoch(ctx context.Context, parent *epoch, collection *pb.Collection) (*epoch, error) {
	if parent.coversCollection(collection) {
		return parent, nil
	}
	a.mutex.Lock()
	current := a.shardEpochs[collection.Shard]
	// A caller whose parent has ended must not replace the child of a later one.
	if current == nil || current.parent != parent && !parent.hasEnded() {
		previous, next := current, newEpoch()
		next.parent, next.shard = parent, collection.Shard
		if !a.startBackground(func(ctx context.Context) { a.runShardEpoch(ctx, next, previous) }) {
			a.mutex.Unlock()
			return nil, errStopping
		}
		current, a.shardEpochs[collection.Shard] = next, next
	}
	a.mutex.Unlock()
	return current, current.waitUntilBegun(ctx)
}

// coversCollection reports whether collection, which may be nil, is in the shard of e.
func (e *epoch) coversCollection(collection *pb.Collection) bool {
	if collection.GetMoveCount() == 0 {
		return e.parent == nil
	}
	return collection.Shard == e.shard
}

// runShardEpoch begins current once previous, which may be nil, can no longer write to the cache.
func (a *agent) runShardEpoch(ctx context.Context, current, previous *epoch) {
	if previous != nil {
		<-previous.ended
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		<-current.parent.ended
		cancel()
	}()
	defer current.parent.stop()
	a.runEpoch(ctx, current, a.beginShardSession)
}

func (a *agent) beginShardSession(ctx context.Context, current *epoch) (*publisher.Session, error) {
	session, response, err := publisher.BeginInShard(ctx, a.publishing, &current.shard)
	if err != nil {
		return nil, err
	}
	return session, a.resumeCache(current, response)
}
