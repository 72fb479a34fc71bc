package writer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// ExtendRetention implements pb.DurabilityServer.
func (s *Service) ExtendRetention(
	ctx context.Context, request *pb.ExtendRetentionRequest,
) (*pb.ExtendRetentionResponse, error) {
	if len(request.Files) == 0 {
		_, err := s.callers.RequirePublisher(ctx)
		return &pb.ExtendRetentionResponse{}, err
	}
	check, err := s.callers.StartAgentCheck(ctx, request.Files[0].CollectionId)
	if err != nil {
		return nil, err
	}
	collection := check.Collection
	command := &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RETAIN, RetainUntilNs: request.RetainUntilNs, PinsCopies: request.PinsCopies,
		PinKind: request.PinKind, VerifiesCopies: request.VerifiesCopies,
	}
	var paths [][]byte
	for _, file := range request.Files {
		paths = append(paths, file.Path)
		if file.CollectionId != collection.Id {
			return nil, errcode.New(errcode.Invalid, "files belong to collections %d and %d; expected one", collection.Id, file.CollectionId)
		}
		command.Files = append(command.Files, &pb.FileVersion{
			CollectionId: collection.Id, Path: file.Path, Hash: file.Hash,
			Type: file.Type, Mode: file.Mode, MtimeNs: file.MtimeNs,
		})
	}
	change, err := s.prepareRetention(ctx, check, command, paths)
	if err != nil {
		return nil, err
	}
	result, logIndex, err := s.replica.ProposeCommand(ctx, local.NewUpdateCopiesCommand(command))
	if err != nil {
		change.RetractIfRejected(err)
		return nil, err
	}
	if absent := result.AbsentIndexes; len(absent) > 0 && !command.VerifiesCopies {
		change.MarkUnconfirmed()
		return nil, errcode.New(errcode.Unavailable, "the copy of %q was deleted during the protect", paths[absent[0]])
	}
	if err := s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex); err != nil {
		return nil, err
	}
	response := &pb.ExtendRetentionResponse{
		DegradedIndexes: result.RefusedIndexes, AbsentIndexes: result.AbsentIndexes,
		Position: &pb.Position{Group: raftgroup.Durability, Index: logIndex},
	}
	return response, s.replica.WaitMajorityAgreement(ctx, raftgroup.Durability, logIndex)
}

// prepareRetention runs the checks of command, and records it, in one round trip.
func (s *Service) prepareRetention(
	ctx context.Context, check callers.AgentCheck, command *pb.UpdateCopiesCommand, paths [][]byte,
) (*callers.Change, error) {
	waitForCatchUp := s.callers.StartCatchUp(ctx, check)
	var change *callers.Change
	isLikely := s.health.CheckWriteKey() == nil && command.RetainUntilNs == 0
	record := startRecord(isLikely, func() (err error) {
		if command.VerifiesCopies && command.RetainUntilNs == 0 {
			return nil
		}
		change, err = s.callers.BeginChange(check.Collection.Owner, "retain", check.Collection, paths)
		return err
	})
	checkHolders := func(ctx context.Context) error {
		if !command.VerifiesCopies {
			return waitForCatchUp()
		}
		return s.health.WaitForHoldersAfter(ctx, waitForCatchUp, s.newUnsavedCopyScanner(command.Files))
	}
	checkTolerance := func(ctx context.Context) error {
		if command.PinKind == pb.PinKind_PIN_KIND_DEGRADED {
			return nil // A degraded pin cancels a release, and saves nothing.
		}
		return s.health.WaitForLossToleranceAfter(ctx, waitForCatchUp)
	}
	if err := health.RunChecks(ctx, checkTolerance, checkHolders); err != nil {
		if isLikely && record() == nil {
			change.Retract()
		}
		return nil, err
	}
	err := record()
	return change, err
}

// newUnsavedCopyScanner scans those copies of files, which belong to one collection, that are not saved yet.
func (s *Service) newUnsavedCopyScanner(files []*pb.FileVersion) health.CopyScanner {
	return func(visit func(kv.Reader, *pb.DurableCopy) error) error {
		view := s.replica.OpenView(raftgroup.Durability)
		defer view.Close()
		state, err := contentstate.GetSnapshotState(view, files[0].CollectionId)
		if err != nil {
			return err
		}
		for _, file := range files {
			durableCopy, err := contentstate.GetCopy(view, file.CollectionId, file.Path, file.Hash)
			if durableCopy != nil && !contentstate.IsSaved(state, durableCopy) {
				err = visit(view, durableCopy)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}
