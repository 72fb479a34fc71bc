package callers

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

const (
	// jobConfirmationLifetime is how long the confirmation with which a job began serves its preparatory calls.
	jobConfirmationLifetime = 2 * time.Second
	// maxAccessStaleness exceeds the staleness of a connected replica.
	maxAccessStaleness = 2 * time.Second
)

// AgentCheck is RequireAgentCollection with its read of the access group still running.
type AgentCheck struct {
	// Publisher and Collection are those of the local replica.
	Publisher  *pb.Publisher
	Collection *pb.Collection
	// Confirm waits for the read, and repeats the check. It is safe for concurrent use.
	Confirm func() error
}

// StartAgentCheck lets other checks share the round trip of RequireAgentCollection. It waits for that at once if the
// local replica is stale.
func (a *Authorizer) StartAgentCheck(ctx context.Context, collectionID uint64) (check AgentCheck, err error) {
	if check.Publisher, err = a.RequireUnconfirmedPublisher(ctx); err != nil {
		return check, err
	}
	if check.Collection, err = a.RequireCollection(ctx, check.Publisher, collectionID); err != nil {
		return check, err
	}
	check.Confirm = once.NewValue(func() error {
		_, err := a.RequireAgentCollection(ctx, collectionID)
		return err
	})
	if a.replica.GetStaleness(raftgroup.Access) > maxAccessStaleness {
		return check, check.Confirm()
	}
	go func() { _ = check.Confirm() }()
	return check, nil
}

// RecordJobStart states that a confirmation of publisher, which began at startTime, has begun a job.
func (a *Authorizer) RecordJobStart(publisher *pb.Publisher, startTime time.Time) {
	a.jobStarts.Store(publisher.Id, startTime)
}

// RequireJobPublisher is RequirePublisher for a call that prepares a save. Shortly after RecordJobStart it checks only the
// local replica, which then has every revocation that preceded the job. The commits confirm the state again.
func (a *Authorizer) RequireJobPublisher(ctx context.Context) (*pb.Publisher, error) {
	publisher, err := a.RequireUnconfirmedPublisher(ctx)
	if err != nil {
		return nil, err
	}
	if startTime, isKnown := a.jobStarts.Load(publisher.Id); isKnown && time.Since(startTime.(time.Time)) < jobConfirmationLifetime {
		return publisher, nil
	}
	return a.RequirePublisher(ctx)
}

// RequireJobCollection is RequireAgentCollection with RequireJobPublisher.
func (a *Authorizer) RequireJobCollection(ctx context.Context, collectionID uint64) (*pb.Collection, error) {
	publisher, err := a.RequireJobPublisher(ctx)
	if err != nil {
		return nil, err
	}
	return a.RequireCollection(ctx, publisher, collectionID)
}

// StartCatchUp adds to check a read of the durability group, in the same round trip. It compares no hashes, so the caller
// must wait for the agreement on its own command, which covers the state of this read.
func (a *Authorizer) StartCatchUp(ctx context.Context, check AgentCheck) (wait func() error) {
	wait = once.NewValue(func() error {
		index, err := a.replica.GetReadIndex(ctx, raftgroup.Durability)
		if err == nil {
			err = a.replica.WaitApplied(ctx, raftgroup.Durability, index)
		}
		if err != nil {
			return err
		}
		return check.Confirm()
	})
	go func() { _ = wait() }()
	return wait
}
