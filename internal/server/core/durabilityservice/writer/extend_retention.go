package writer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// ExtendRetention implements pb.DurabilityServer.
func (s *Service) ExtendRetention(
	ctx context.Context, request *pb.ExtendRetentionRequest,
) (*pb.ExtendRetentionResponse, error) {
	publisher, err := s.callers.RequirePublisher(ctx)
	if err != nil || len(request.Files) == 0 {
		return &pb.ExtendRetentionResponse{}, err
	}
	collection, err := s.callers.RequireCollection(ctx, publisher, request.Files[0].CollectionId)
	if err != nil {
		return nil, err
	}
	command := &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RETAIN, RetainUntilNs: request.RetainUntilNs, PinsCopies: request.PinsCopies,
		PinKind: request.PinKind, VerifiesCopies: request.VerifiesCopies,
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
		return nil, err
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
	if command.VerifiesCopies {
		if err := s.health.WaitForHolders(ctx, s.newUnsavedCopyScanner(command.Files)); err != nil {
			return nil, err
		}
	}
	// A degraded pin cancels a release, and saves nothing.
	if command.PinKind != pb.PinKind_PIN_KIND_DEGRADED {
		if err := s.health.WaitForLossTolerance(ctx); err != nil {
			return nil, err
		}
	}
	if !command.VerifiesCopies || command.RetainUntilNs != 0 {
		if err := s.callers.RecordChange(publisher.Owner, "retain", collection, paths); err != nil {
			return nil, err
		}
	}
	result, logIndex, err := s.replica.ProposeCommand(ctx, local.NewUpdateCopiesCommand(command))
	if err != nil {
		return nil, err
	}
	if absent := result.AbsentIndexes; len(absent) > 0 && !command.VerifiesCopies {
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
