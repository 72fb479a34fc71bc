package retention

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// snapshotPageSize keeps a page with the longest paths near 2 MiB.
const snapshotPageSize = 256

func (s *Service) sendSnapshots(
	stream grpc.ServerStreamingServer[pb.SnapshotPage], collectionID uint64, snapshots []*pb.Snapshot, err error,
) error {
	reportProgress := func() error { return stream.Send(&pb.SnapshotPage{}) }
	if err == nil {
		err = contentstate.AddBaseCounts(s.replica.GetReader(raftgroup.Durability), collectionID, snapshots, reportProgress)
	}
	var lostCounts map[uint64]uint64
	if err == nil {
		lostCounts, err = s.countLostFiles(collectionID, snapshots, reportProgress)
	}
	for _, snapshot := range snapshots {
		for _, count := range snapshot.Counts.GetUnstableCounts() {
			snapshot.Counts.MissingCount += count
		}
	}
	for page := range slices.Chunk(snapshots, snapshotPageSize) {
		reply := &pb.SnapshotPage{Snapshots: page, LostFileCounts: map[uint64]uint64{}}
		for _, snapshot := range page {
			if count := lostCounts[snapshot.Id]; count > 0 {
				reply.LostFileCounts[snapshot.Id] = count
			}
		}
		if err == nil {
			err = stream.Send(reply)
		}
	}
	return err
}

// ListSnapshots implements pb.SnapshotsServer.
func (s *Service) ListSnapshots(request *pb.ListSnapshotsRequest, stream grpc.ServerStreamingServer[pb.SnapshotPage]) error {
	collection, err := s.callers.RequireSnapshotReader(stream.Context(), request.Collection)
	if err != nil {
		return err
	}
	snapshots, err := contentstate.ListSnapshots(s.replica.GetReader(raftgroup.Durability), collection.Id)
	return s.sendSnapshots(stream, collection.Id, snapshots, err)
}

// PruneSnapshots implements pb.SnapshotsServer.
func (s *Service) PruneSnapshots(request *pb.PruneSnapshotsRequest, stream grpc.ServerStreamingServer[pb.SnapshotPage]) error {
	ctx := stream.Context()
	collection, err := s.callers.RequireOwnedCollection(ctx, request.Collection)
	if err != nil {
		return err
	}
	if request.Rules != nil {
		request.Rules.KeptSnapshotIds, err = s.listFallbackSnapshots(collection.Id, func() error { return stream.Send(&pb.SnapshotPage{}) })
		if err != nil {
			return err
		}
	}
	if request.DryRun {
		snapshots, err := contentstate.ListSnapshots(s.replica.GetReader(raftgroup.Durability), collection.Id)
		if err == nil {
			snapshots, err = contentstate.SelectPrunedSnapshots(snapshots, request.Rules, s.replica.GetUnixNanos(),
				s.replica.GetVersion(raftgroup.Durability))
		}
		if err == nil {
			err = s.sendPruneEffects(ctx, collection, snapshots, stream.Send)
		}
		return s.sendSnapshots(stream, collection.Id, snapshots, err)
	}
	change, err := s.callers.BeginChange(collection.Owner, "prune", collection, [][]byte{nil})
	if err != nil {
		return err
	}
	prune := &pb.PruneSnapshotsCommand{Rules: request.Rules, RetentionPeriodNs: s.trust.GetRegistry().GetRetentionPeriodNs()}
	command := &pb.SnapshotCommand{CollectionId: collection.Id, Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}}
	var requestID []byte
	if len(request.RequestId) > 0 {
		digest := sha256.Sum256(fmt.Appendf(nil, "prune %d %s", collection.Id, request.RequestId))
		requestID = digest[:16]
	}
	result, logIndex, err := s.replica.ProposeRequest(ctx, requestID,
		&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
	change.RetractIfRejected(err)
	if err == nil {
		err = stream.Send(&pb.SnapshotPage{Position: &pb.Position{Group: raftgroup.Durability, Index: logIndex}})
	}
	if err == nil {
		err = s.sendPruneEffects(ctx, collection, result.GetSnapshot().GetSnapshots(), stream.Send)
	}
	return s.sendSnapshots(stream, collection.Id, result.GetSnapshot().GetSnapshots(), err)
}
