package agent

import (
	"context"
	"fmt"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// authorizeProtector accepts the agent's owner, who may be disabled, and returns nil. It returns the caller if that is
// a manager of the collection that request names.
func (a *agent) authorizeProtector(ctx context.Context, request *pb.AuthorizeManagerRequest) (manager *pb.Subject, _ error) {
	refusal := a.requireUnconfirmedOwner(ctx)
	peer, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err != nil || errcode.Get(refusal) != errcode.Denied {
		return nil, refusal
	}
	request.Subject = transport.ToSubject(peer)
	_, err = pb.NewGroupsClient(a.runtime.Core).AuthorizeManager(ctx, request)
	if err != nil && errcode.Get(err) != errcode.Unavailable { // The core's text could reveal the owner's names.
		return nil, fmt.Errorf("%w; only the owner or a manager protects a collection", refusal)
	}
	return request.Subject, err
}

// requireProtector returns a context whose calls end with the caller's role as a manager.
func (a *agent) requireProtector(ctx context.Context, request *pb.ProtectRequest) (context.Context, error) {
	manager, err := a.authorizeProtector(ctx, &pb.AuthorizeManagerRequest{Collection: request.Name, Path: request.Path})
	if err != nil || manager == nil {
		return ctx, err
	}
	return commandorder.SetManager(ctx, manager), checkManagerRequest(request)
}

// checkManagerRequest refuses a region and a retention, because the owner could not undo those.
func checkManagerRequest(request *pb.ProtectRequest) error {
	if request.Region != "" || request.RetainUntilNs != 0 {
		return errcode.New(errcode.Denied, "only the owner of collection %q sets a region or a retention", request.Name)
	}
	return nil
}
