package store

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// After a restore, a store may keep a group that no manifest places at its site. The site's other stores ask
// it before they take a group of the same stripe.

// refuseSiblingGroups fails unless every store of siblings confirms that it keeps no other group than groupIndex.
func (s *server) refuseSiblingGroups(ctx context.Context, siblings []*pb.Group, stripeID uint64, groupIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	for _, sibling := range siblings {
		connection, err := s.dialer.GetConnection(transport.GetStoreTarget(sibling), "")
		if err == nil {
			_, err = pb.NewStripeWitnessClient(connection).CheckKeptGroup(ctx,
				&pb.CheckKeptGroupRequest{StripeId: stripeID, GroupIndex: uint32(groupIndex)})
		}
		if err != nil {
			return errcode.New(errcode.Get(err), "store %q of this site: %w", sibling.Store, errcode.FromRPC(err))
		}
	}
	return nil
}

func (w stripeWitness) CheckKeptGroup(ctx context.Context, request *pb.CheckKeptGroupRequest) (*pb.Empty, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleStore); err != nil {
		return nil, err
	}
	view, err := w.server.getView(ctx, request.StripeId, 0)
	if err != nil {
		return nil, err
	}
	return abandonIfHung(ctx, w.server.disks, func(context.Context) (*pb.Empty, error) {
		return &pb.Empty{}, refuseKeptGroup(w.server.disks, view, int(request.GroupIndex))
	})
}
