package collections

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

var ErrSuspended = errors.New("it was not scanned")

// Repetition has a log index of the history in which a collection's recorded narrowings were last begun again.
type Repetition struct {
	Mutex    sync.Mutex
	LogIndex uint64
}

// VerifyNotSuspended fails with ErrSuspended until the owner has confirmed collection after a restore. The core would
// refuse its batches, and so end the epoch of the other collections. It requires the update lock.
func (r *Registry) VerifyNotSuspended(ctx context.Context, current *Epoch, collection *pb.Collection) error {
	isRestored := raftgroup.IsLaterHistory(r.accessIndex.Load(), collection.Id)
	if !isRestored || collection.Id == 0 || r.GetState(collection.Name).confirmedEpoch == current {
		return nil
	}
	request := &pb.CheckCollectionRequest{CollectionId: collection.Id}
	_, err := protect.CallCore(ctx, pb.NewSuspensionClient(r.Runtime.Core).CheckCollection, request)
	switch {
	case errcode.Get(err) == errcode.Denied:
		return fmt.Errorf("%w; %w", errcode.FromRPC(err), ErrSuspended)
	case err != nil && !errcode.IsUnimplemented(err): // A core of federation version 3 suspends nothing.
		return errcode.FromRPC(err)
	}
	// A confirmation by sites, or with --without-agent, has not asked this agent.
	if r.RepeatNarrowings != nil {
		if err := r.RepeatNarrowings(ctx, collection, r.accessIndex.Load()); err != nil {
			r.Runtime.Logger.Warn("cannot repeat the narrowings after a restore until the next scan", "collection", collection.Name, "error", err)
			return ctx.Err()
		}
	}
	r.GetState(collection.Name).confirmedEpoch = current
	return nil
}

// WaitForHistory returns once an epoch of the history that begins at firstIndex has repeated the registrations.
func (r *Registry) WaitForHistory(ctx context.Context, firstIndex uint64) error {
	_, err := r.GetEpoch(ctx)
	if err != nil || raftgroup.IsSameHistory(r.accessIndex.Load(), firstIndex) {
		return err
	}
	// firstIndex is the caller's claim, and must not end an epoch of the current history.
	if err := r.Runtime.Core.RefreshRegistry(ctx); err != nil {
		return errcode.FromRPC(err)
	}
	if raftgroup.IsSameHistory(r.Runtime.Trust.GetRegistry().GetVersion(), firstIndex) {
		r.replaceEpoch(ctx)
		if _, err := r.GetEpoch(ctx); err != nil {
			return err
		}
	}
	if accessIndex := r.accessIndex.Load(); !raftgroup.IsSameHistory(accessIndex, firstIndex) {
		return errcode.New(errcode.Unavailable, "the agent's core has log index %d, which is not of the history "+
			"that begins at %d", accessIndex, firstIndex)
	}
	return nil
}

// GetRestoredCollection returns the collection of request, with the options that the agent has recorded.
func (r *Registry) GetRestoredCollection(ctx context.Context, request *pb.RestoreRecordRequest) (*pb.Collection, error) {
	if err := r.WaitForHistory(ctx, request.FirstIndex); err != nil {
		return nil, err
	}
	collection := r.FindCollection(request.Collection)
	if collection == nil {
		return nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %.80q",
			r.Runtime.Principal.GetAddress(), request.Collection)
	}
	if refusal := r.GetState(collection.Name).registrationError.Load(); refusal != nil {
		current, err := r.readCollection(ctx, collection.Name)
		if err != nil {
			return nil, err
		} else if !current.GetUnpublished() {
			return nil, fmt.Errorf("%w; or run 'fedstore unpublish'", *refusal)
		}
	}
	return collection, nil
}
