package callers

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// RequireNarrowedCollection is RequireOwnCollection, except that the agent of a transferred collection may repeat a
// narrowing for request.Subject, the new owner, until that user has confirmed the collection after a restore.
func (a *Authorizer) RequireNarrowedCollection(ctx context.Context, request *pb.NarrowRegionRequest) (*pb.Collection, error) {
	isRepetition := request.IsRepeated && !request.IsForPublish && request.Step == pb.NarrowingStep_NARROWING_STEP_BEGIN
	if request.Subject == nil || !isRepetition || len(request.Paths) > region.MaxBatchSize {
		return a.RequireOwnCollection(ctx, request.CollectionId, len(request.Paths))
	}
	publisher, err := a.RequirePublisher(ctx)
	if err != nil {
		return nil, err
	}
	access, user := a.replica.GetReader(raftgroup.Access), principal.FromSubject(request.Subject)
	registry, err := membership.GetRegistry(access)
	if err != nil {
		return nil, err
	}
	collection, err := sharing.GetCollection(access, request.CollectionId)
	if err != nil {
		return nil, err
	}
	isSuspended, err := sharing.IsSuspended(access, registry.History, collection.Id)
	if err != nil {
		return nil, err
	}
	if !isSuspended || collection.PublisherId != publisher.Id || collection.Owner != user.GetAddress() {
		return nil, errcode.New(errcode.Denied, "collection %d is no suspended collection of %s at agent %q",
			collection.Id, user.GetAddress(), publisher.Name)
	}
	return collection, membership.VerifyAccess(access, user, collection.Owner)
}
