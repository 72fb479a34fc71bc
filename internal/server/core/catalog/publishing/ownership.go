package publishing

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// changeName proposes command for the caller, who must have one of roles.
func changeName(ctx context.Context, core *view.Core, message *pb.ChangeNameRequest, command *pb.SharingCommand, roles ...principal.Role) (*pb.SharingResult, *pb.Position, error) {
	r, err := core.BeginDirectRequest(ctx, roles...)
	if err != nil {
		return nil, nil, err
	}
	if err := names.ValidateOwnedName(message.Name); err != nil {
		return nil, nil, err
	}
	command.Name, command.Actor = message.Name, transport.ToSubject(r.Caller)
	if command.User, err = r.GetCallerUser(ctx); err != nil {
		return nil, nil, err
	}
	if command.GetTransferName() != "" {
		if err := core.RequireConfirmedFiles(ctx, command.User, message.Name); err != nil {
			return nil, nil, err
		}
	}
	return core.ProposeSharing(ctx, message, command)
}

func (s *Service) TransferName(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	if _, _, err := principal.ParseAddress(message.NewOwner); err != nil {
		return nil, err
	}
	if administrator, err := transport.RequirePeer(ctx, principal.RoleAdmin); err == nil {
		return approveTransfer(ctx, s.core, administrator, message)
	}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_TransferName{TransferName: message.NewOwner}}
	result, position, err := changeName(ctx, s.core, message, command, principal.RoleUser)
	if err != nil {
		return nil, err
	}
	if result.IsTransferRequested {
		return nil, errcode.New(errcode.Denied, "the request is recorded; %q is transferred to %s when its owner runs the same "+
			"command or, if the owner is disabled or at a lost site, when administrators do", message.Name, message.NewOwner)
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position}}, nil
}

// approveTransfer fails with errcode.Denied until enough sites have approved.
func approveTransfer(ctx context.Context, core *view.Core, administrator principal.Principal, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	if err := names.ValidateOwnedName(message.Name); err != nil {
		return nil, err
	}
	approval := &pb.SharingCommand_ApproveTransfer{ApproveTransfer: &pb.TransferApproval{Site: administrator.Site, NewOwner: message.NewOwner}}
	result, position, err := core.ProposeSharing(ctx, message, &pb.SharingCommand{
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

func (s *Service) UnpublishCollection(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	if err := recordReplacedVersions(ctx, s.core, message.Name); err != nil {
		return nil, err
	}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_UnpublishCollection{UnpublishCollection: &pb.Empty{}}}
	result, position, err := changeName(ctx, s.core, message, command, view.ReaderRoles...)
	if err != nil {
		return nil, err
	}
	// Readers already ignore the entries of an unpublished collection; this frees their space.
	if err := ClearCollection(ctx, s.core.Replica, result.Collection); err != nil {
		return nil, err
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position}}, nil
}

// ClearCollection deletes the entries of the collection's earlier incarnations, and fences the batches from before
// its last move.
func ClearCollection(ctx context.Context, replica *consensus.Node, collection *pb.Collection) error {
	target := &pb.IndexIncarnation{PublisherId: collection.PublisherId, CollectionId: collection.Id, Incarnation: collection.Incarnation}
	target.MoveCount = collection.MoveCount
	command := &pb.IndexCommand{Command: &pb.IndexCommand_ClearCollection{ClearCollection: target}}
	_, err := replica.Propose(ctx, view.NewIndexProposal(collection.Shard, command))
	return err
}
