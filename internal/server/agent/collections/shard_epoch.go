package collections

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
)

// A collection that has moved to this agent stays in its shard, where the agent needs a separate epoch. That epoch
// and its parent, the epoch in the agent's own shard, end together. So a restore ends all of them, and any refused
// batch makes the agent list its collections again.

var ErrOtherShard = errors.New("the collection is in another shard than the epoch")

// GetCollectionEpoch returns the epoch for the batches of collection, which may be nil.
func (r *Registry) GetCollectionEpoch(ctx context.Context, parent *Epoch, collection *pb.Collection) (*Epoch, error) {
	if parent.CoversCollection(collection) {
		return parent, nil
	}
	r.mutex.Lock()
	current := r.shardEpochs[collection.Shard]
	// A caller whose parent has ended must not replace the child of a later one.
	if current == nil || current.parent != parent && !parent.HasEnded() {
		previous, next := current, newEpoch()
		next.parent, next.shard = parent, collection.Shard
		if !r.StartBackground(func(ctx context.Context) { r.runShardEpoch(ctx, next, previous) }) {
			r.mutex.Unlock()
			return nil, errStopping
		}
		current, r.shardEpochs[collection.Shard] = next, next
	}
	r.mutex.Unlock()
	return current, current.waitUntilBegun(ctx)
}

// CoversCollection reports whether collection, which may be nil, is in the shard of e.
func (e *Epoch) CoversCollection(collection *pb.Collection) bool {
	if collection.GetMoveCount() == 0 {
		return e.parent == nil
	}
	return collection.Shard == e.shard
}

// runShardEpoch begins current once previous, which may be nil, can no longer write to the cache.
func (r *Registry) runShardEpoch(ctx context.Context, current, previous *Epoch) {
	if previous != nil {
		<-previous.ended
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		<-current.parent.ended
		cancel()
	}()
	defer current.parent.stop()
	r.runEpoch(ctx, current, r.beginShardSession)
}

func (r *Registry) beginShardSession(ctx context.Context, current *Epoch) (*publisher.Session, error) {
	session, response, err := publisher.BeginInShard(ctx, r.Publishing, &current.shard)
	if err != nil {
		return nil, err
	}
	return session, r.resumeCache(current, response)
}
