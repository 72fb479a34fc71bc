package suspension

import (
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// proposeCommand commits command for the caller, who must have role.
func (s *service) proposeCommand(
	ctx context.Context, role principal.Role, command *pb.SuspensionCommand,
) (*pb.ConfirmationResult, error) {
	caller, err := transport.RequirePeer(ctx, role)
	if err != nil {
		return nil, err
	}
	command.Actor = transport.ToSubject(caller)
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	committed, err := s.replica.Propose(ctx, consensus.Proposal{
		Group: raftgroup.Access, Message: &pb.AccessCommand{Command: &pb.AccessCommand_Suspension{Suspension: command}},
	})
	if err != nil {
		return nil, err
	}
	result := &pb.ConfirmationResult{}
	return result, proto.Unmarshal(committed.Value, result)
}

func (s *service) ConfirmSite(ctx context.Context, request *pb.ConfirmSiteRequest) (*pb.ConfirmationResult, error) {
	return s.proposeCommand(ctx, principal.RoleAdmin,
		&pb.SuspensionCommand{Command: &pb.SuspensionCommand_ConfirmSite{ConfirmSite: request}})
}

func (s *service) ConfirmNames(ctx context.Context, request *pb.ConfirmNamesRequest) (*pb.ConfirmationResult, error) {
	for _, name := range request.Names {
		if err := names.ValidateOwnedName(name); err != nil {
			return nil, err
		}
	}
	if request.AwaitsScan == nil {
		if err := s.setDefaultScanWait(ctx, request); err != nil {
			return nil, err
		}
	}
	return s.proposeCommand(ctx, principal.RoleUser,
		&pb.SuspensionCommand{Command: &pb.SuspensionCommand_ConfirmNames{ConfirmNames: request}})
}

// validateOwners checks pb.ApproveNamesRequest.Owners.
func validateOwners(owners string) (err error) {
	if strings.Contains(owners, "@") {
		_, _, err = principal.ParseAddress(owners)
	} else if owners != "" {
		err = principal.ValidateName("site", owners)
	}
	return err
}

func (s *service) ApproveNames(ctx context.Context, request *pb.ApproveNamesRequest) (*pb.ConfirmationResult, error) {
	err := validateOwners(request.Owners)
	if err == nil && request.NewOwner != "" {
		_, _, err = principal.ParseAddress(request.NewOwner)
	}
	if err != nil {
		return nil, err
	}
	return s.proposeCommand(ctx, principal.RoleAdmin,
		&pb.SuspensionCommand{Command: &pb.SuspensionCommand_ApproveNames{ApproveNames: request}})
}

// CheckCollection is reached only if checkRequest has accepted its request.
func (s *service) CheckCollection(ctx context.Context, _ *pb.CheckCollectionRequest) (*pb.Empty, error) {
	_, err := transport.RequirePeer(ctx, principal.RoleAgent)
	return &pb.Empty{}, err
}
