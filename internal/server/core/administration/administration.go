// Package administration lets a site's administrators inspect, back up and recover the replica of
// their own core.
package administration

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

type service struct {
	pb.UnimplementedReplicaAdministrationServer
	runtime *node.Runtime
	replica *consensus.Node
}

// New registers the service on runtime.Server. Its background work repeats a `core recover` after the core has restarted itself.
func New(runtime *node.Runtime, replica *consensus.Node) (node.Service, error) {
	pb.RegisterReplicaAdministrationServer(runtime.Server, &service{runtime: runtime, replica: replica})
	return func(ctx context.Context) error {
		if runtime.IsDiskTrusted.Load() {
			if _, err := replica.TrustDisk(ctx); err != nil && ctx.Err() == nil {
				runtime.Logger.Warn("cannot repeat 'core recover' after the restart", "error", err)
			}
		}
		<-ctx.Done()
		return nil
	}, nil
}

func (s *service) requireOwnAdministrator(ctx context.Context) (principal.Principal, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if site := s.runtime.Principal.Site; err == nil && caller.Site != site {
		err = errcode.New(errcode.Denied, "%s does not administer site %q", caller, site)
	}
	return caller, err
}

func (s *service) GetReplicaStatus(ctx context.Context, request *pb.ReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil || request.GetIncludeDigests() {
		if _, err := s.requireOwnAdministrator(ctx); err != nil {
			return nil, err
		}
	}
	result := &pb.ReplicaStatus{MirrorCount: uint32(s.replica.GetMirrorCount())}
	for group := range raftgroup.ID(s.replica.GetGroupCount()) {
		status := s.replica.GetStatus(group)
		encoded := &pb.ReplicaGroupStatus{
			Group: group, Leader: status.Leader, Voters: status.Voters, Term: status.Term, CommitIndex: status.CommitIndex,
			AppliedIndex: status.AppliedIndex, StalenessNs: int64(s.replica.GetStaleness(group)), IsRecovering: status.IsRecovering, IsVoting: status.IsVoting,
		}
		if request.GetIncludeDigests() {
			var err error
			if encoded.Digest, encoded.AppliedIndex, err = s.replica.HashState(ctx, group); err != nil {
				return nil, err
			}
		}
		result.Groups = append(result.Groups, encoded)
	}
	return result, nil
}

func (s *service) TrustDisk(ctx context.Context, _ *pb.Empty) (*pb.TrustDiskResponse, error) {
	caller, err := s.requireOwnAdministrator(ctx)
	if err != nil {
		return nil, err
	}
	s.runtime.Logger.Warn("an administrator vouches for the metadata disk", "administrator", caller.GetAddress())
	groups, err := s.replica.TrustDisk(ctx)
	if len(groups) > 0 {
		s.runtime.IsDiskTrusted.Store(true)
	}
	return &pb.TrustDiskResponse{RecoveredGroups: groups, ListsGroups: true}, err
}

func (s *service) BackUp(request *pb.BackUpRequest, stream pb.ReplicaAdministration_BackUpServer) error {
	caller, err := s.requireOwnAdministrator(stream.Context())
	if err != nil {
		return err
	}
	if !request.GetAllowStale() {
		if err := backup.ConfirmCurrent(stream.Context(), s.replica); err != nil {
			return errcode.New(errcode.Get(err), "%w; --allow-stale takes this site's state as it is", err)
		}
	}
	s.runtime.Logger.Info("backing up the metadata", "administrator", caller.GetAddress())
	if request.GetAllowStale() {
		return s.replica.BackUp(stream.Send)
	}
	return backup.ReadConsistentBackup(stream.Context(), s.replica, func(views *consensus.Backup) error {
		return views.SendSnapshots(stream.Send)
	})
}

// RecordExport makes compactions keep the stripes of the backup.
func (s *service) RecordExport(ctx context.Context, position *pb.Position) (*pb.Empty, error) {
	if _, err := s.requireOwnAdministrator(ctx); err != nil {
		return nil, err
	}
	logIndex := min(position.Index, s.replica.GetAppliedIndex(raftgroup.Durability))
	activeVersion := s.replica.GetVersion(raftgroup.Durability)
	command, err := contentstate.NewExportCommand(s.replica.GetReader(raftgroup.Durability), logIndex,
		s.runtime.Trust.GetRegistry().GetRetentionPeriodNs())
	if err != nil {
		return &pb.Empty{}, err
	}
	command.FormatVersion = keyspace.GetFormatVersion(activeVersion)
	_, err = s.replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Message: command})
	return &pb.Empty{}, err
}
