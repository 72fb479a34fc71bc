// Package catalog serves the Catalog and Publishing services of a core.
//
// Lookups read the local replica and report its staleness. A refusal of a name is confirmed by a
// linearizable read first, so a user who has just been granted access is never refused.
// Authorizations and fetches rest on a linearizable read of the access group that begins after the
// request has arrived, and are in the site's audit log before they are answered. A replica that
// lags behind what a request needs forwards the request to the leader of the lagging group.
package catalog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/node"
)

type server struct {
	pb.UnimplementedCatalogServer
	pb.UnimplementedPublishingServer
	pb.UnimplementedTagsServer

	runtime      *node.Runtime
	replica      *consensus.Node
	keyMonitor   *keyservice.Monitor
	auditLog     *audit.Log
	resolutions  *resolutionCache
	withholdings withholdingCache
	coverages    coverageCache
	windows      publisherWindows
	lagStates    []lagState // by group
	impairment   atomic.Pointer[impairment]
}

// New registers the services on runtime.Server. The returned service expires grants and prunes
// project items, and maintains and closes the site's audit log.
func New(runtime *node.Runtime, replica *consensus.Node, keyMonitor *keyservice.Monitor) (node.Service, *audit.Log) {
	s := registerServer(runtime, replica, keyMonitor)
	return s.runMaintenance, s.auditLog
}

func registerServer(runtime *node.Runtime, replica *consensus.Node, keyMonitor *keyservice.Monitor) *server {
	s := &server{
		runtime:     runtime,
		replica:     replica,
		keyMonitor:  keyMonitor,
		auditLog:    audit.Open(runtime.Config.StateDirectories, runtime.State, runtime.Logger),
		resolutions: newResolutionCache(replica),
		lagStates:   make([]lagState, replica.GetGroupCount()),
	}
	s.auditLog.SetClock(replica.GetUnixNanos)
	pb.RegisterCatalogServer(runtime.Server, s)
	pb.RegisterPublishingServer(runtime.Server, s)
	pb.RegisterTagsServer(runtime.Server, s)
	runtime.Server.SetLookupHandler(s.serveLookups)
	return s
}

// retryableRequest is a mutation whose retries carry the same request ID.
type retryableRequest interface {
	proto.Message
	GetRequestId() []byte
}

// deriveRequestID scopes a client's request ID to its sender, operation and arguments, so that no
// other request can receive its result. It returns nil for a request without an ID.
func deriveRequestID(sender, operation string, message retryableRequest) ([]byte, error) {
	if len(message.GetRequestId()) == 0 {
		return nil, nil
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(fmt.Appendf(nil, "%s\x00%s\x00", sender, operation), message)
	digest := sha256.Sum256(encoded)
	return digest[:16], err
}

// proposeSharing commits command. A message with a request ID takes effect at most once.
func (s *server) proposeSharing(ctx context.Context, message retryableRequest, command *pb.SharingCommand) (*pb.SharingResult, *pb.Position, error) {
	proposal := consensus.Proposal{
		Group: raftgroup.Access, Message: &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: command}},
	}
	var err error
	if message != nil {
		if proposal.RequestID, err = deriveRequestID(command.User, fmt.Sprintf("%T", command.Command), message); err != nil {
			return nil, nil, err
		}
	}
	committed, err := s.replica.Propose(ctx, proposal)
	if err != nil {
		return nil, nil, err
	}
	// The entry reaches this replica at about the time of its result. Applying it before the reply
	// spares the caller's next request a linearizable read.
	(&request{server: s}).waitBriefly(ctx, raftgroup.Access, committed.Index)
	result := &pb.SharingResult{}
	return result, &pb.Position{Group: raftgroup.Access, Index: committed.Index}, proto.Unmarshal(committed.Value, result)
}

func newIndexProposal(shard uint32, command *pb.IndexCommand) consensus.Proposal {
	return consensus.Proposal{Group: raftgroup.GetIndexID(shard), Message: command}
}

func (s *server) proposeIndex(ctx context.Context, shard uint32, command *pb.IndexCommand) error {
	_, err := s.replica.Propose(ctx, newIndexProposal(shard, command))
	return err
}
