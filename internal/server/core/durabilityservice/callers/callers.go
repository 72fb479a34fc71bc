package callers

import (
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/jobstatus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// RequireOwnCollection returns a collection of the calling agent, if the request has a legal fileCount.
func (a *Authorizer) RequireOwnCollection(
	ctx context.Context, collectionID uint64, fileCount int,
) (*pb.Collection, error) {
	if err := CheckPathCount(fileCount); err != nil {
		return nil, err
	}
	return a.RequireAgentCollection(ctx, collectionID)
}

// CheckPathCount returns errcode.Invalid if a request about regions has too many paths.
func CheckPathCount(pathCount int) error {
	if pathCount > region.MaxBatchSize {
		return errcode.New(errcode.Invalid, "the request has %d paths; the maximum is %d", pathCount, region.MaxBatchSize)
	}
	return nil
}

// RequireAgentCollection returns a collection that the calling agent publishes for its owner.
func (a *Authorizer) RequireAgentCollection(ctx context.Context, collectionID uint64) (*pb.Collection, error) {
	publisher, err := a.RequirePublisher(ctx)
	if err != nil {
		return nil, err
	}
	return a.RequireCollection(ctx, publisher, collectionID)
}

// RequireOwnedCollection confirms the state, and returns a collection of the calling user.
func (a *Authorizer) RequireOwnedCollection(ctx context.Context, name string) (*pb.Collection, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(name)); err != nil {
		return nil, err
	}
	if err := a.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return nil, err
	}
	return a.GetOwnedCollection(caller, name)
}

// GetOwnedCollection is RequireOwnedCollection for a state that the caller has confirmed.
func (a *Authorizer) GetOwnedCollection(user principal.Principal, name string) (*pb.Collection, error) {
	access := a.replica.GetReader(raftgroup.Access)
	if err := membership.VerifyAccess(access, user, user.GetAddress()); err != nil {
		return nil, err
	}
	return sharing.GetOwnedCollection(access, user.GetAddress(), name)
}

// RequirePublisher returns the record of the calling agent, whose user must be enabled. It confirms the access
// group, because the durability group cannot check the user, the collection's owner or the write key.
func (a *Authorizer) RequirePublisher(ctx context.Context) (*pb.Publisher, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleAgent); err != nil {
		return nil, err
	}
	if err := a.replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	return a.RequireUnconfirmedPublisher(ctx)
}

// RequireUnconfirmedPublisher is RequirePublisher for a call that only prolongs or ends the agent's own session.
func (a *Authorizer) RequireUnconfirmedPublisher(ctx context.Context) (*pb.Publisher, error) {
	agent, err := transport.RequirePeer(ctx, principal.RoleAgent)
	if err != nil {
		return nil, err
	}
	return local.RetryIfStale(ctx, a.replica, func() (*pb.Publisher, error) {
		access := a.replica.GetReader(raftgroup.Access)
		publisher, err := membership.GetPublisher(access, agent.Site, agent.Name)
		if err != nil {
			return nil, err
		}
		return publisher, membership.VerifyAccess(access, agent, publisher.Owner)
	}, raftgroup.Access)
}

// RequireCollection returns a collection that publisher publishes for its owner. It fails if the call belongs to a job or
// to a manager's protect that has lost its authority.
func (a *Authorizer) RequireCollection(ctx context.Context, publisher *pb.Publisher, collectionID uint64) (*pb.Collection, error) {
	return local.RetryIfStale(ctx, a.replica, func() (*pb.Collection, error) {
		collection, err := sharing.GetCollection(a.replica.GetReader(raftgroup.Access), collectionID)
		if err == nil && (collection.PublisherId != publisher.Id || collection.Owner != publisher.Owner) {
			err = errcode.New(errcode.Denied, "agent %q does not publish collection %d for its owner", publisher.Name, collectionID)
		}
		if err == nil {
			err = jobstatus.RequireAuthority(ctx, a.replica.Node, collection)
		}
		return collection, err
	}, raftgroup.Access)
}

// ProposeForSession proposes command for a session of the calling agent, and returns its log index.
func (a *Authorizer) ProposeForSession(ctx context.Context, sessionID uint64, command *pb.DurabilityCommand) (uint64, error) {
	publisher, err := a.RequireUnconfirmedPublisher(ctx)
	if err != nil {
		return 0, err
	}
	command.SessionId, command.PublisherId = sessionID, publisher.Id
	_, logIndex, err := a.replica.ProposeCommand(ctx, command)
	return logIndex, err
}
