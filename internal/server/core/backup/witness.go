package backup

import (
	"context"
	"os"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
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

func (w witness) GetReplicaExtract(
	request *pb.ReplicaExtractRequest, stream pb.ReplicaWitness_GetReplicaExtractServer,
) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleCore); err != nil {
		return err
	}
	if int(request.Group) >= w.replica.GetGroupCount() {
		return errcode.New(errcode.Invalid, "metadata group %d does not exist", request.Group)
	}
	view := w.replica.OpenView(request.Group)
	defer view.Close()
	return SendExtract(view, view.AppliedIndex, view.AppliedTerm, request, stream.Send)
}

func (w witness) GetNewestBackup(ctx context.Context, _ *pb.Empty) (*pb.ArchivedBackup, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return FindNewestBackup(w.stateDirectories, w.trust.GetDirectory()), nil
}

// FindNewestBackup returns the newest intact one of a core's own backups whose history directory continues. The
// result is empty if there is none.
func FindNewestBackup(stateDirectories []string, directory *pb.Directory) *pb.ArchivedBackup {
	for _, file := range slices.Backward(archive{stateDirectories: stateDirectories}.listFiles()) {
		header, indexes, err := readHeaderAndIndexes(file.path)
		if err == nil && header.GetFederationId() == directory.GetFederationId() &&
			!raftgroup.IsUndoneIndex(indexes[raftgroup.Access], directory) {
			return &pb.ArchivedBackup{
				Path: []byte(file.path), AccessIndex: indexes[raftgroup.Access], DurabilityIndex: indexes[raftgroup.Durability],
			}
		}
	}
	return &pb.ArchivedBackup{}
}

// ReadIndexes verifies the backup at path, and returns its log indexes.
func ReadIndexes(path string) (Indexes, error) {
	_, indexes, err := readHeaderAndIndexes(path)
	return indexes, err
}

func readHeaderAndIndexes(path string) (_ *pb.BackupHeader, indexes Indexes, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, indexes, err
	}
	defer file.Close()
	reader, err := Open(file)
	var states []*pb.RaftAppliedState
	for err == nil && len(states) < len(indexes) {
		var chunk *pb.RaftSnapshotChunk
		chunk, err = reader.ReadChunk()
		states = AppendState(states, chunk)
	}
	if err != nil {
		return nil, indexes, err
	}
	for group := range indexes {
		indexes[group] = states[group].GetIndex()
	}
	return reader.Header, indexes, nil
}
