package view

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// retryableRequest is a mutation whose retries carry the same request ID.
type retryableRequest interface {
	proto.Message
	GetRequestId() []byte
}

// DeriveRequestID scopes a client's request ID to its sender, operation and arguments, so that no
// other request can receive its result. It returns nil for a request without an ID.
func DeriveRequestID(sender, operation string, message retryableRequest) ([]byte, error) {
	if len(message.GetRequestId()) == 0 {
		return nil, nil
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(fmt.Appendf(nil, "%s\x00%s\x00", sender, operation), message)
	digest := sha256.Sum256(encoded)
	return digest[:16], err
}

// ProposeSharing commits command. A message with a request ID takes effect at most once.
func (c *Core) ProposeSharing(ctx context.Context, message retryableRequest, command *pb.SharingCommand) (*pb.SharingResult, *pb.Position, error) {
	proposal := consensus.Proposal{
		Group: raftgroup.Access, Message: &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: command}},
	}
	var err error
	if message != nil {
		if proposal.RequestID, err = DeriveRequestID(command.User, fmt.Sprintf("%T", command.Command), message); err != nil {
			return nil, nil, err
		}
	}
	committed, err := c.Replica.Propose(ctx, proposal)
	if err != nil {
		return nil, nil, err
	}
	// The entry reaches this replica at about the time of its result. Applying it before the reply
	// spares the caller's next request a linearizable read.
	(&Request{Core: c}).WaitAppliedWithTimeout(ctx, raftgroup.Access, committed.Index)
	result := &pb.SharingResult{}
	return result, &pb.Position{Group: raftgroup.Access, Index: committed.Index}, proto.Unmarshal(committed.Value, result)
}

func NewIndexProposal(shard uint32, command *pb.IndexCommand) consensus.Proposal {
	return consensus.Proposal{Group: raftgroup.GetIndexID(shard), Message: command}
}

func (c *Core) ProposeIndex(ctx context.Context, shard uint32, command *pb.IndexCommand) error {
	_, err := c.Replica.Propose(ctx, NewIndexProposal(shard, command))
	return err
}

// NewCommand completes command as the caller's change of name.
func (r *Request) NewCommand(name string, command *pb.SharingCommand) *pb.SharingCommand {
	command.Actor, command.User, command.Name = transport.ToSubject(r.Caller), r.Caller.GetAddress(), name
	return command
}
