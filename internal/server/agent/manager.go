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

// requireProtector accepts the agent's owner, and a manager of the collection that request names. A manager sets no
// region and no retention, because the owner could not undo those. The calls of the returned context
// end with the manager's role.
func (a *agent) requireProtector(ctx context.Context, request *pb.ProtectRequest) (context.Context, error) {
	refusal := a.requireUnconfirmedOwner(ctx)
	peer, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err != nil || errcode.Get(refusal) != errcode.Denied {
		return ctx, refusal
	}
	_, err = pb.NewGroupsClient(a.runtime.Core).AuthorizeManager(ctx,
		&pb.AuthorizeManagerRequest{Subject: transport.ToSubject(peer), Collection: request.Name, Path: request.Path})
	switch {
	case errcode.Get(err) == errcode.Unavailable:
		return ctx, err
	case err != nil: // The core's text could reveal the owner's names.
		return ctx, fmt.Errorf("%w; only the owner or a manager protects collection %.80q", refusal, request.Name)
	case request.Region != "" || request.RetainUntilNs != 0:
		return ctx, errcode.New(errcode.Denied, "only the owner of collection %q sets a region or a retention", request.Name)
	}
	return commandorder.SetManager(ctx, transport.ToSubject(peer)), nil
}
