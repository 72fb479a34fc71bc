package federation

import (
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func (s *instanceService) ListAgents(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.EnrolledAgent]) error {
	caller, err := transport.RequirePeer(stream.Context(), principal.RoleUser, principal.RoleAdmin)
	if err != nil {
		return err
	}
	state, err := s.core.getCurrentState(stream.Context())
	if err == nil && caller.Role == principal.RoleUser {
		err = membership.VerifyAccess(state, caller, caller.GetAddress())
	}
	if err != nil {
		return err
	}
	publishers, err := membership.ListPublishers(state, caller.Site)
	if err != nil {
		return err
	}
	registry, err := membership.GetRegistry(state)
	if err != nil {
		return err
	}
	for _, publisher := range publishers {
		if caller.Role == principal.RoleUser && publisher.Owner != caller.GetAddress() {
			continue
		}
		agent := principal.Principal{Site: publisher.Site, Role: principal.RoleAgent, Name: publisher.Name}
		record, err := membership.GetNodeRecord(state, agent)
		if err != nil {
			return err
		}
		agent.Generation = record.Generation
		if err := stream.Send(&pb.EnrolledAgent{
			Name: agent.Name, Owner: publisher.Owner, Host: record.Holder.GetHost(),
			IsRevoked: principal.VerifyNotRevoked(membership.FindSite(registry, agent.Site), agent) != nil,
		}); err != nil {
			return err
		}
	}
	return nil
}
