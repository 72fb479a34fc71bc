package collections

import (
	"cmp"
	"context"
	"maps"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// Epoch is one attempt to begin a publishing session.
type Epoch struct {
	// begun is closed when exactly one of session and err has been set.
	begun   chan struct{}
	Session *publisher.Session
	err     error
	// stop ends the session, and ended is closed when it has ended.
	stop  context.CancelFunc
	ended chan struct{}
	// shard is valid once the epoch has begun. parent is nil in the agent's own shard.
	shard  uint32
	parent *Epoch
}

func newEpoch() *Epoch { return &Epoch{begun: make(chan struct{}), ended: make(chan struct{})} }

// GetEpoch returns an epoch whose session has not failed, beginning one if necessary.
func (r *Registry) GetEpoch(ctx context.Context) (*Epoch, error) {
	r.mutex.Lock()
	if r.epoch == nil || r.epoch.HasEnded() {
		next := newEpoch()
		if !r.StartBackground(func(ctx context.Context) { r.runEpoch(ctx, next, r.beginSession) }) {
			r.mutex.Unlock()
			return nil, errStopping
		}
		r.epoch = next
	}
	current := r.epoch
	r.mutex.Unlock()
	return current, current.waitUntilBegun(ctx)
}

func (e *Epoch) waitUntilBegun(ctx context.Context) error {
	select {
	case <-e.begun:
		return e.err
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "the agent has not reached the metadata core: %w", ctx.Err())
	}
}

func (e *Epoch) HasEnded() bool {
	select {
	case <-e.begun:
		return e.err != nil || e.Session.GetError() != nil
	default:
		return false
	}
}

func (r *Registry) runEpoch(
	ctx context.Context, current *Epoch, beginSession func(context.Context, *Epoch) (*publisher.Session, error),
) {
	defer close(current.ended)
	ctx, current.stop = context.WithCancel(ctx)
	defer current.stop()
	current.Session, current.err = beginSession(ctx, current)
	close(current.begun)
	if current.err != nil {
		return
	}
	if err := current.Session.Run(ctx); ctx.Err() == nil {
		r.Runtime.Logger.Warn("the publishing epoch ended; the next change begins another", "error", err)
	}
}

func (r *Registry) beginSession(ctx context.Context, current *Epoch) (*publisher.Session, error) {
	r.mutex.Lock()
	known := maps.Clone(r.collections)
	r.mutex.Unlock()
	session, response, err := publisher.Begin(ctx, r.Publishing)
	if err != nil {
		return nil, err
	}
	isRestored, err := r.repeatRegistrations(ctx, response)
	if err != nil {
		return nil, err
	}
	r.accessIndex.Store(response.AccessIndex)
	if isRestored {
		r.Runtime.Logger.Warn("the metadata was restored from a backup; publishing every collection again")
	}
	for _, collection := range response.Collections {
		r.SetCollection(collection, 0)
		if isRestored && r.Observer != nil {
			r.Observer.RescanCollection(collection.Name)
		}
	}
	r.markMovedCollections(known, response.Collections)
	current.shard = response.GetPublisher().GetShard()
	r.mutex.Lock()
	r.owner = response.GetPublisher().GetOwner()
	r.mutex.Unlock()
	return session, r.resumeCache(current, response)
}

func (r *Registry) resumeCache(current *Epoch, response *pb.BeginEpochResponse) error {
	database, err := r.Cache.Acquire()
	if err != nil {
		return err
	}
	defer database.Release()
	// An error fails the database, and its empty replacement has nothing to resume.
	_ = database.Resume(r.NewCheckpoint(current, response.LastBatchEpoch, response.LastBatchSequence))
	return nil
}

func (r *Registry) NewCheckpoint(current *Epoch, epochNumber, sequence uint64) statcache.Checkpoint {
	name := r.Runtime.Trust.GetRegistry().GetFederationId() + "/" + r.Runtime.Principal.GetAddress()
	checkpoint := statcache.Checkpoint{Publisher: name, Epoch: epochNumber, Sequence: sequence}
	if current.parent != nil {
		checkpoint.Shard = &current.shard
	}
	return checkpoint
}

// WaitUntilParentEnded returns at once unless e has ended. The agent's next epoch then lists its collections again.
func (e *Epoch) WaitUntilParentEnded() {
	if e.HasEnded() {
		<-cmp.Or(e.parent, e).ended
	}
}

// RunInEpoch calls run unless current has ended. No later epoch begins meanwhile.
func (r *Registry) RunInEpoch(current *Epoch, run func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current.HasEnded() {
		return current.Session.GetError()
	}
	return run()
}
