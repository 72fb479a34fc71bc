package backup

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// witness implements pb.ReplicaWitnessServer.
type witness struct {
	pb.UnimplementedReplicaWitnessServer
	replica          *consensus.Node
	stateDirectories []string
	trust            *identity.Trust
}

func (w witness) authorizeRead(ctx context.Context, group raftgroup.ID) error {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return err
	}
	if int(group) >= w.replica.GetGroupCount() {
		return errcode.New(errcode.Invalid, "metadata group %d does not exist", group)
	}
	return nil
}

func (w witness) GetReplicaExtract(
	request *pb.ReplicaExtractRequest, stream pb.ReplicaWitness_GetReplicaExtractServer,
) error {
	if err := w.authorizeRead(stream.Context(), request.Group); err != nil {
		return err
	}
	if request.IncludesLog {
		return w.replica.ReadWholeLog(request.Group, func(state kv.Reader, last *pb.RaftAppliedState) error {
			return SendExtract(state, last.Index, last.Term, request, stream.Send)
		})
	}
	view := w.replica.OpenView(request.Group)
	defer view.Close()
	return SendExtract(view, view.AppliedIndex, view.AppliedTerm, request, stream.Send)
}

func (w witness) GetNewestBackup(ctx context.Context, _ *pb.Empty) (*pb.ArchivedBackup, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	newest := FindNewestBackup(w.stateDirectories, w.trust.GetRegistry())
	if newest == nil {
		return &pb.ArchivedBackup{}, nil
	}
	return &pb.ArchivedBackup{
		Path:        []byte(newest.Path),
		AccessIndex: newest.States[raftgroup.Access].GetIndex(), DurabilityIndex: newest.States[raftgroup.Durability].GetIndex(),
	}, nil
}

func (w witness) ListRestoreSources(ctx context.Context, _ *pb.Empty) (*pb.RestoreSources, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	states, logEnds, err := w.replica.ListGroupPositions()
	sources := &pb.RestoreSources{ReplicaStates: states, LogEnds: logEnds, HasMismatch: len(w.replica.GetMismatches()) > 0}
	if newest := FindNewestBackup(w.stateDirectories, w.trust.GetRegistry()); newest != nil {
		sources.BackupPath, sources.BackupStates = []byte(newest.Path), newest.States
	}
	return sources, err
}

func (w witness) ReadSourceGroup(request *pb.SourceGroupRequest, stream pb.ReplicaWitness_ReadSourceGroupServer) error {
	if err := w.authorizeRead(stream.Context(), request.Group); err != nil {
		return err
	}
	path := string(request.BackupPath)
	if path == "" {
		return w.replica.BackUpGroup(request.Group, request.IncludesLog, stream.Send)
	}
	if !slices.Contains(archive{stateDirectories: w.stateDirectories}.listPaths(), path) {
		return errcode.New(errcode.NotFound, "%q is not one of this core's backups", path)
	}
	return SendGroup(path, request.Group, stream.Send)
}

// FindNewestBackup returns the newest intact one of a core's own backups whose history registry continues, or nil.
func FindNewestBackup(stateDirectories []string, registry *pb.SiteRegistry) *Summary {
	for _, path := range slices.Backward(archive{stateDirectories: stateDirectories}.listPaths()) {
		summary, err := ReadSummary(path)
		if err == nil && summary.Header.GetFederationId() == registry.GetFederationId() &&
			!raftgroup.IsUndoneIndex(summary.States[raftgroup.Access].GetIndex(), registry) {
			return summary
		}
	}
	return nil
}
