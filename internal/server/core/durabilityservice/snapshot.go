package durabilityservice

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// snapshotPageSize keeps a page with the longest paths near 2 MiB.
const snapshotPageSize = 256

// proposeSnapshotCommand returns the result of command and its log index.
func (s *service) proposeSnapshotCommand(ctx context.Context, command *pb.SnapshotCommand) (*pb.SnapshotResult, uint64, error) {
	result, logIndex, err := s.proposeCommand(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
	return result.GetSnapshot(), logIndex, err
}

// requireAgentCollection returns a collection that the calling agent publishes for its owner.
func (s *service) requireAgentCollection(ctx context.Context, collectionID uint64) (*pb.Collection, error) {
	publisher, err := s.requirePublisher(ctx)
	if err != nil {
		return nil, err
	}
	return s.requireCollection(ctx, publisher, collectionID)
}

// OpenStage implements pb.SnapshotsServer.
func (s *service) OpenStage(ctx context.Context, request *pb.OpenStageRequest) (*pb.OpenStageResponse, error) {
	if _, err := s.requireAgentCollection(ctx, request.CollectionId); err != nil {
		return nil, err
	}
	result, _, err := s.proposeSnapshotCommand(ctx, &pb.SnapshotCommand{
		CollectionId: request.CollectionId, Command: &pb.SnapshotCommand_OpenStage{OpenStage: request},
	})
	return result.GetOpened(), err
}

// CommitSnapshot implements pb.SnapshotsServer.
func (s *service) CommitSnapshot(
	request *pb.CommitSnapshotRequest, stream grpc.ServerStreamingServer[pb.CommitSnapshotProgress],
) error {
	ctx := stream.Context()
	collection, err := s.requireAgentCollection(ctx, request.CollectionId)
	if err != nil {
		return err
	}
	if err := s.prepareCommit(ctx, collection, request.StageId); err != nil {
		return err
	}
	if err := s.waitForClaimHolders(ctx, request, stream.Send); err != nil {
		return err
	}
	if degraded, err := s.countDegradedClaims(request, stream.Send); err != nil {
		return err
	} else if degraded != nil {
		return stream.Send(&pb.CommitSnapshotProgress{IsAborted: true, Degraded: degraded})
	}
	for range maxPlanAttempts {
		result, logIndex, err := s.proposeSnapshotCommand(ctx, &pb.SnapshotCommand{
			CollectionId: collection.Id, Command: &pb.SnapshotCommand_CommitStage{CommitStage: request.StageId},
		})
		if err == nil {
			err = s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
		}
		switch {
		case err != nil:
			return err
		case result.IsAborted:
			return stream.Send(&pb.CommitSnapshotProgress{IsAborted: true})
		case len(result.Snapshots) > 0:
			if err := s.confirmSnapshot(ctx, collection, request.StageId, result.Snapshots[0]); err != nil {
				return err
			}
			position := &pb.Position{Group: raftgroup.Durability, Index: logIndex}
			return stream.Send(&pb.CommitSnapshotProgress{Snapshot: result.Snapshots[0], Position: position})
		}
		if err := s.stageMissingEntries(ctx, request, stream.Send); err != nil {
			return err
		}
	}
	return errcode.New(errcode.Unavailable, "stage %d still has entries whose content is not saved", request.StageId)
}

// prepareCommit waits until the stage's entries, if it has any, would survive the promised failure.
func (s *service) prepareCommit(ctx context.Context, collection *pb.Collection, stageID uint64) error {
	// Another core may have staged the entries.
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
		return err
	}
	state, err := durability.GetSnapshotState(s.replica.GetReader(raftgroup.Durability), collection.Id)
	stage := state.GetOpenStage()
	if err != nil || stage.GetId() != stageID {
		return err
	}
	if stage.RetainUntilNs != 0 {
		if err := s.recordChange(collection.Owner, "retain", collection, [][]byte{stage.Path}); err != nil {
			return err
		}
	} else if stage.SweepDueNs == 0 {
		return nil
	}
	return s.waitForLossTolerance(ctx)
}

// waitForLossTolerance precedes each command that saves a file without committing a stripe.
func (s *service) waitForLossTolerance(ctx context.Context) error {
	return s.waitForLivePeers(ctx, func(isLive func(siteNode) bool) error {
		key, err := s.getWriteKey()
		if err != nil {
			return err
		}
		return s.checkLossTolerance(key.KeyId, isLive)
	})
}

// confirmSnapshot returns once a majority of the voters has committed the stage, as confirmCommit does.
func (s *service) confirmSnapshot(ctx context.Context, collection *pb.Collection, stageID uint64, committed *pb.Snapshot) error {
	view := s.replica.OpenView(raftgroup.Durability)
	state, err := durability.GetSnapshotState(view, collection.Id)
	view.Close()
	if err != nil {
		return err
	}
	if state.LastCommittedStageId < stageID {
		return errcode.New(errcode.Unavailable, "the replica of site %s does not have snapshot %d", s.site, committed.Id)
	}
	return s.replica.WaitMajorityAgreement(ctx, raftgroup.Durability, view.AppliedIndex)
}

// stageMissingEntries records as missing the entries of a stage whose content has not been saved.
func (s *service) stageMissingEntries(
	ctx context.Context, request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
) error {
	for start, isDone := []byte(nil), false; !isDone; {
		var batch durability.EntryBatch
		progress := &pb.CommitSnapshotProgress{}
		tree, err := durability.NewTreeReader(s.replica.GetReader(raftgroup.Durability), request.CollectionId)
		if err != nil {
			return err
		}
		start, isDone, err = scanTreePage(tree, start, false, func(path []byte) (bool, error) {
			if !batch.CanAdd(path) {
				return false, nil
			}
			entry, err := tree.FindPendingEntry(path, request.StageId)
			if entry != nil {
				batch.AddEntry(path, durability.AppendTreeEntry(nil, entry.GetPackedVersion(), true))
				progress.MissingPaths = append(progress.MissingPaths, bytes.Clone(path))
			}
			return true, err
		})
		if err = errors.Join(err, tree.Close()); err == nil && batch.Count > 0 {
			_, _, err = s.proposeEntries(ctx, &pb.Collection{Id: request.CollectionId}, request.StageId, batch.Packed)
		}
		if err != nil {
			return err
		}
		if err := send(progress); err != nil {
			return err
		}
	}
	return nil
}

// scanTreePage visits one page of the paths from start on, until visit declines one, and returns the
// start of the next page.
func scanTreePage(
	tree *durability.TreeReader, start []byte, includesCopies bool, visit func(path []byte) (isAccepted bool, _ error),
) (next []byte, isDone bool, _ error) {
	var path []byte
	for range maxPagePathCount {
		found, hasPath := tree.SeekPath(start, includesCopies)
		if !hasPath {
			return nil, true, nil
		}
		path = append(path[:0], found...)
		if isAccepted, err := visit(path); err != nil || !isAccepted {
			return path, false, err
		}
		start = names.AppendSuccessor(start[:0], path)
	}
	return start, false, nil
}

// requireOwnedCollection confirms the state, and returns a collection of the calling user.
func (s *service) requireOwnedCollection(ctx context.Context, name string) (*pb.Collection, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(name)); err != nil {
		return nil, err
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return nil, err
	}
	return s.getOwnedCollection(caller, name)
}

func (s *service) getOwnedCollection(user principal.Principal, name string) (*pb.Collection, error) {
	access := s.replica.GetReader(raftgroup.Access)
	if err := membership.VerifyAccess(access, user, user.GetAddress()); err != nil {
		return nil, err
	}
	return sharing.GetOwnedCollection(access, user.GetAddress(), name)
}

func (s *service) sendSnapshots(
	stream grpc.ServerStreamingServer[pb.SnapshotPage], collectionID uint64, snapshots []*pb.Snapshot, err error,
) error {
	if err == nil {
		reportProgress := func() error { return stream.Send(&pb.SnapshotPage{}) }
		err = durability.AddBaseCounts(s.replica.GetReader(raftgroup.Durability), collectionID, snapshots, reportProgress)
	}
	for page := range slices.Chunk(snapshots, snapshotPageSize) {
		if err == nil {
			err = stream.Send(&pb.SnapshotPage{Snapshots: page})
		}
	}
	return err
}

// ListSnapshots implements pb.SnapshotsServer.
func (s *service) ListSnapshots(request *pb.ListSnapshotsRequest, stream grpc.ServerStreamingServer[pb.SnapshotPage]) error {
	collection, err := s.requireOwnedCollection(stream.Context(), request.Collection)
	if err != nil {
		return err
	}
	snapshots, err := durability.ListSnapshots(s.replica.GetReader(raftgroup.Durability), collection.Id)
	return s.sendSnapshots(stream, collection.Id, snapshots, err)
}

// PruneSnapshots implements pb.SnapshotsServer.
func (s *service) PruneSnapshots(request *pb.PruneSnapshotsRequest, stream grpc.ServerStreamingServer[pb.SnapshotPage]) error {
	ctx := stream.Context()
	collection, err := s.requireOwnedCollection(ctx, request.Collection)
	if err != nil {
		return err
	}
	if request.DryRun {
		snapshots, err := durability.ListSnapshots(s.replica.GetReader(raftgroup.Durability), collection.Id)
		if err == nil {
			snapshots, err = durability.SelectPrunedSnapshots(snapshots, request.Rules, s.replica.GetUnixNanos(),
				s.replica.GetVersion(raftgroup.Durability))
		}
		if err == nil {
			err = s.sendPruneEffects(ctx, collection, snapshots, stream.Send)
		}
		return s.sendSnapshots(stream, collection.Id, snapshots, err)
	}
	if err := s.recordChange(collection.Owner, "prune", collection, [][]byte{nil}); err != nil {
		return err
	}
	prune := &pb.PruneSnapshotsCommand{Rules: request.Rules, RetentionPeriodNs: s.trust.GetDirectory().GetRetentionPeriodNs()}
	command := &pb.SnapshotCommand{CollectionId: collection.Id, Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}}
	var requestID []byte
	if len(request.RequestId) > 0 {
		digest := sha256.Sum256(fmt.Appendf(nil, "prune %d %s", collection.Id, request.RequestId))
		requestID = digest[:16]
	}
	result, logIndex, err := s.proposeRequest(ctx, requestID,
		&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
	if err == nil {
		err = stream.Send(&pb.SnapshotPage{Position: &pb.Position{Group: raftgroup.Durability, Index: logIndex}})
	}
	if err == nil {
		err = s.sendPruneEffects(ctx, collection, result.GetSnapshot().GetSnapshots(), stream.Send)
	}
	return s.sendSnapshots(stream, collection.Id, result.GetSnapshot().GetSnapshots(), err)
}
