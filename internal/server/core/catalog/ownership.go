package catalog

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// changeName proposes command for the caller, who must have one of roles.
func (s *server) changeName(ctx context.Context, message *pb.ChangeNameRequest, command *pb.SharingCommand, roles ...principal.Role) (*pb.SharingResult, *pb.Position, error) {
	r, err := s.beginDirectRequest(ctx, roles...)
	if err != nil {
		return nil, nil, err
	}
	if err := names.ValidateName(message.Name); err != nil {
		return nil, nil, err
	}
	command.Name, command.Actor = message.Name, transport.ToSubject(r.caller)
	if command.User, err = r.getCallerUser(ctx); err != nil {
		return nil, nil, err
	}
	return s.proposeSharing(ctx, message, command)
}

func (s *server) TransferName(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	if _, _, err := principal.ParseAddress(message.NewOwner); err != nil {
		return nil, err
	}
	if administrator, err := transport.RequirePeer(ctx, principal.RoleAdmin); err == nil {
		return s.approveTransfer(ctx, administrator, message)
	}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_TransferName{TransferName: message.NewOwner}}
	_, position, err := s.changeName(ctx, message, command, principal.RoleUser)
	if err != nil {
		return nil, err
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position}}, nil
}

// approveTransfer fails with errcode.Denied until enough sites have approved.
func (s *server) approveTransfer(ctx context.Context, administrator principal.Principal, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	if err := names.ValidateName(message.Name); err != nil {
		return nil, err
	}
	approval := &pb.SharingCommand_ApproveTransfer{ApproveTransfer: &pb.TransferApproval{Site: administrator.Site, NewOwner: message.NewOwner}}
	result, position, err := s.proposeSharing(ctx, message, &pb.SharingCommand{
		User: administrator.GetAddress(), Actor: transport.ToSubject(administrator), Name: message.Name, Command: approval,
	})
	if err != nil {
		return nil, err
	}
	if result.MissingApprovalCount > 0 {
		return nil, errcode.New(errcode.Denied, "the approval of site %s is recorded; %q is transferred to %s when the administrators of %d more sites run the same command",
			administrator.Site, message.Name, message.NewOwner, result.MissingApprovalCount)
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position}}, nil
}

func (s *server) UnpublishCollection(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	command := &pb.SharingCommand{Command: &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}}
	result, position, err := s.changeName(ctx, message, command, readerRoles...)
	if err != nil {
		return nil, err
	}
	// Readers already ignore the entries of an unpublished collection; this frees their space.
	if err := s.clearCollection(ctx, result.Collection); err != nil {
		return nil, err
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position}}, nil
}

// clearCollection deletes the entries of the collection's earlier incarnations, and fences the batches from before
// its last move.
func (s *server) clearCollection(ctx context.Context, collection *pb.Collection) error {
	target := &pb.IndexIncarnation{PublisherId: collection.PublisherId, CollectionId: collection.Id, Incarnation: collection.Incarnation}
	target.MoveCount = collection.MoveCount
	return s.proposeIndex(ctx, collection.Shard, &pb.IndexCommand{Command: &pb.IndexCommand_ClearCollection{ClearCollection: target}})
}
