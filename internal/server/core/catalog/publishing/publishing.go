package publishing

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// beginAgentRequest authenticates an agent and returns its record.
func beginAgentRequest(ctx context.Context, core *view.Core) (r *view.Request, publisher *pb.Publisher, err error) {
	if r, err = core.BeginDirectRequest(ctx, principal.RoleAgent); err != nil {
		return nil, nil, err
	}
	err = r.CheckAccess(ctx, func() error {
		publisher, err = view.GetPublisher(core.Replica.GetReader(raftgroup.Access), r.Caller)
		return err
	})
	return r, publisher, err
}

func (s *Service) RegisterCollection(ctx context.Context, message *pb.RegisterCollectionRequest) (*pb.RegisterCollectionResponse, error) {
	r, publisher, err := beginAgentRequest(ctx, s.core)
	if err != nil {
		return nil, err
	}
	if err := names.ValidateName(message.Name); err != nil {
		return nil, err
	}
	options := &pb.CollectionOptions{AgentSite: publisher.Site, AgentName: publisher.Name, Root: message.Root, Excludes: message.Excludes, Region: message.Region}
	options.Moves = message.Moves
	result, position, err := s.core.ProposeSharing(ctx, nil, &pb.SharingCommand{
		User: publisher.Owner, Actor: transport.ToSubject(r.Caller), Name: message.Name, Command: &pb.SharingCommand_RegisterCollection{RegisterCollection: options},
	})
	if err != nil {
		return nil, err
	}
	// An interrupted unpublish may have left entries, and the agent before a move may have batches on their way.
	if result.Collection.Incarnation > 0 || result.Collection.MoveCount > 0 {
		if err := ClearCollection(ctx, s.core.Replica, result.Collection); err != nil {
			return nil, err
		}
	}
	return &pb.RegisterCollectionResponse{Collection: result.Collection, Position: position, Created: result.Created}, nil
}

func (s *Service) BeginEpoch(ctx context.Context, message *pb.BeginEpochRequest) (*pb.BeginEpochResponse, error) {
	r, publisher, err := beginAgentRequest(ctx, s.core)
	if err != nil {
		return nil, err
	}
	shard := publisher.Shard
	if message.Shard != nil {
		shard = *message.Shard
		if shardCount := s.core.Runtime.Trust.GetRegistry().GetIndexShardCount(); shard >= shardCount {
			return nil, errcode.New(errcode.Invalid, "shard is %d, expected less than %d", shard, shardCount)
		}
	}
	proposal := view.NewIndexProposal(shard, &pb.IndexCommand{Command: &pb.IndexCommand_BeginEpoch{BeginEpoch: publisher.Id}})
	if proposal.RequestID, err = view.DeriveRequestID(r.Caller.GetAddress(), "BeginEpoch", message); err != nil {
		return nil, err
	}
	future := s.core.Replica.ProposeAsync(ctx, proposal)
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	collections, err := sharing.ListPublisherCollections(s.core.Replica.GetReader(raftgroup.Access), publisher.Id)
	if err != nil {
		return nil, err
	}
	registrationIndexes := map[string]uint64{}
	for _, collection := range collections {
		index, err := sharing.GetRegistrationIndex(s.core.Replica.GetReader(raftgroup.Access), collection.Id)
		if err != nil {
			return nil, err
		}
		registrationIndexes[collection.Name] = index
	}
	committed, err := future.Wait(ctx)
	if err != nil {
		return nil, err
	}
	var state pb.IndexPublisherState
	if err := proto.Unmarshal(committed.Value, &state); err != nil {
		return nil, err
	}
	return &pb.BeginEpochResponse{
		Publisher: publisher, Collections: collections, AccessIndex: s.core.Replica.GetAppliedIndex(raftgroup.Access),
		Epoch: state.Epoch, LastBatchEpoch: state.LastBatchEpoch, LastBatchSequence: state.LastBatchSequence,
		RegistrationIndexes: registrationIndexes,
	}, nil
}
