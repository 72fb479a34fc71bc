// Package keyservice is the core's side of key management. It publishes the key state, commits the
// key holders' steps, verifies that the holders have their shares, and on the leader of the access
// group starts and ends attempts. It never sees a share.
package keyservice

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
)

const (
	// maxWatchStaleness ends a watch on a replica that is cut off, so that the gateway tries another.
	maxWatchStaleness = 15 * time.Second
	// watchCheckInterval is the longest time between two checks of that staleness.
	watchCheckInterval = 5 * time.Second
)

type service struct {
	pb.UnimplementedKeysServer
	replica *consensus.Node
	monitor *Monitor
}

// New registers the Keys service and returns the loops of monitor and of the coordinator.
func New(runtime *node.Runtime, replica *consensus.Node, monitor *Monitor) node.Service {
	pb.RegisterKeysServer(runtime.Server, &service{replica: replica, monitor: monitor})
	runtime.AddWarnings(monitor.listWarnings)
	return func(ctx context.Context) error {
		var probes sync.WaitGroup
		defer probes.Wait()
		probes.Go(func() { monitor.runLoop(ctx) })
		if !replica.WaitForVersion(ctx, version.Minimum) {
			return nil
		}
		return (&coordinator{replica: replica, monitor: monitor, logger: runtime.Logger}).runLoop(ctx)
	}
}

// GetKeyEpoch answers from the local replica, since a public key never changes. Only the answer
// that there is no such key yet is linearizable.
func (s *service) GetKeyEpoch(ctx context.Context, request *pb.KeyEpochRequest) (*pb.KeyEpoch, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAdmin, principal.RoleAgent, principal.RoleGateway); err != nil {
		return nil, err
	}
	keys, evidence, err := s.monitor.GetKeys()
	if err == nil && keys.Find(request.GetKeyId()) == nil {
		if err = s.replica.WaitLinearizable(ctx, raftgroup.Access); err == nil {
			keys, evidence, err = s.monitor.GetKeys()
		}
	}
	return cmp.Or(evidence.SelectEpoch(keys.Find(request.GetKeyId())), new(pb.KeyEpoch)), err
}

func (s *service) WatchKeyState(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.KeyState]) error {
	ctx := stream.Context()
	if _, err := transport.RequirePeer(ctx, principal.RoleGateway); err != nil {
		return err
	}
	var sent *pb.KeyState
	for ctx.Err() == nil {
		view := s.replica.OpenView(raftgroup.Access)
		state, err := keyepoch.GetState(view)
		appliedIndex := view.AppliedIndex
		view.Close()
		if err != nil {
			return err
		}
		if sent == nil || state.GetVersion() != sent.GetVersion() {
			if err := stream.Send(state); err != nil {
				return err
			}
			sent = state
		}
		if waitForEntry(ctx, s.replica, appliedIndex, watchCheckInterval) {
			continue
		}
		if staleness := s.replica.GetStaleness(raftgroup.Access); staleness > maxWatchStaleness {
			return errcode.New(errcode.Unavailable, "the replica's access state was last confirmed %v ago, limit %v", staleness, maxWatchStaleness)
		}
	}
	return ctx.Err()
}

// waitForEntry reports whether an access entry after appliedIndex was applied within timeout.
func waitForEntry(ctx context.Context, replica *consensus.Node, appliedIndex uint64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if replica.WaitApplied(ctx, raftgroup.Access, appliedIndex+1) == nil {
		return true
	}
	<-ctx.Done() // a stopped replica fails at once, and callers loop
	return false
}

func (s *service) SubmitKeyCommand(ctx context.Context, command *pb.KeyCommand) (*pb.Empty, error) {
	peer, err := transport.RequirePeer(ctx, principal.RoleGateway)
	if err != nil {
		return nil, err
	}
	if command.GetOpen() != nil || command.GetStartDealing() != nil {
		return nil, errcode.New(errcode.Denied, "gateway of site %q submitted a step of the coordinator", peer.Site)
	}
	command.Site = peer.Site
	return new(pb.Empty), proposeCommand(ctx, s.replica, command)
}

func proposeCommand(ctx context.Context, replica *consensus.Node, command *pb.KeyCommand) error {
	wrapped := &pb.AccessCommand{Command: &pb.AccessCommand_Key{Key: command}}
	_, err := replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Access, Message: wrapped})
	return err
}
