package writer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// maxPlanBytes keeps a reply to PlanBlobs, whose parts can be many, within the limit of a message.
const maxPlanBytes = transport.MaxMessageSize / 2

func checkFiles(files []*pb.FileVersion, maxCount int) error {
	if len(files) > maxCount {
		return errcode.New(errcode.Invalid, "the request has %d files; the maximum is %d", len(files), maxCount)
	}
	for _, file := range files {
		if err := names.ValidatePath(file.GetPath()); err != nil {
			return err
		}
		if len(file.Hash) != content.HashSize {
			return errcode.New(errcode.Invalid, "hash of %q has %d bytes; expected %d",
				file.Path, len(file.Hash), content.HashSize)
		}
	}
	return nil
}

// PlanBlobs implements pb.BlobsServer.
func (s *Service) PlanBlobs(ctx context.Context, request *pb.PlanBlobsRequest) (*pb.PlanBlobsResponse, error) {
	collection, err := s.callers.RequireJobCollection(ctx, request.CollectionId)
	if err := cmp.Or(err, checkFiles(request.Files, pack.MaxItemCount)); err != nil {
		return nil, err
	}
	if err := s.replica.WaitApplied(ctx, raftgroup.Durability, request.MinLogIndex); err != nil {
		return nil, err
	}
	plannedIndex := s.replica.GetAppliedIndex(raftgroup.Durability)
	response, err := s.planFiles(collection, request)
	if len(response.GetPlans()) > 0 {
		err = s.health.WaitForFailureDetector(ctx)
		if err == nil && s.replica.GetAppliedIndex(raftgroup.Durability) != plannedIndex {
			return s.planFiles(collection, request)
		}
	}
	return response, err
}

func (s *Service) planFiles(
	collection *pb.Collection, request *pb.PlanBlobsRequest,
) (_ *pb.PlanBlobsResponse, err error) {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	judge, err := contentstate.NewReuseJudge(state, state.Table, collection.Id)
	if err != nil {
		return nil, err
	}
	tree, err := contentstate.NewTreeReader(state, collection.Id)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, tree.Close()) }()
	blobs := contentstate.NewBlobCursor(state)
	defer blobs.Close()
	if err := blobs.LoadFileBlobs(collection.Id, request.Files); err != nil {
		return nil, err
	}
	response, planBytes := &pb.PlanBlobsResponse{Plans: map[uint32]*pb.BlobPlan{}}, 0
	for i, file := range request.Files {
		plan, err := judge.PlanBlob(tree, blobs, file, cmp.Or(request.Region, collection.Region))
		if err != nil {
			return nil, err
		}
		if plan == nil {
			continue
		}
		// A part that is left out is sent again.
		plan.Parts = slices.DeleteFunc(plan.Parts, func(part *pb.BlobPart) bool {
			planBytes += proto.Size(part)
			return planBytes > maxPlanBytes
		})
		response.Plans[uint32(i)] = plan
	}
	return response, nil
}

// LinkCopies implements pb.BlobsServer.
func (s *Service) LinkCopies(ctx context.Context, request *pb.LinkCopiesRequest) (*pb.LinkCopiesResponse, error) {
	if _, err := s.callers.RequirePublisher(ctx); err != nil || len(request.Files) == 0 {
		return &pb.LinkCopiesResponse{}, err
	}
	collection, err := s.callers.RequireAgentCollection(ctx, request.Files[0].GetCollectionId())
	if err := cmp.Or(err, checkFiles(request.Files, contentstate.MaxCopyBatchSize)); err != nil {
		return nil, err
	}
	var paths [][]byte
	for _, file := range request.Files {
		paths = append(paths, file.Path)
		if file.CollectionId != collection.Id {
			return nil, errcode.New(errcode.Invalid, "files belong to collections %d and %d; expected one",
				collection.Id, file.CollectionId)
		}
	}
	// The command's proposer_index must follow the pins of earlier protects.
	if request.Purpose == pb.SessionPurpose_SESSION_PURPOSE_PROJECT {
		if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
			return nil, err
		}
	}
	if err := s.health.WaitForFailureDetector(ctx); err != nil {
		return nil, err
	}
	if err := s.health.WaitForLossTolerance(ctx); err != nil {
		return nil, err
	}
	change, err := s.callers.BeginChange(collection.Owner, "protect", collection, paths)
	if err != nil {
		return nil, err
	}
	command := contentstate.NewLinkCommand(collection.Id, collection.Region, request)
	command.PublisherId = collection.PublisherId
	result, logIndex, err := s.replica.ProposeCommand(ctx, command)
	if err != nil {
		change.RetractIfRejected(err)
		return nil, err
	}
	if len(result.RefusedIndexes) > 0 {
		s.omitRefusedLinks(change, collection, paths, result.RefusedIndexes)
	}
	err = s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
	if err == nil {
		err = s.manifests.CopyManifests(context.WithoutCancel(ctx), result.SupersedingStripeIds)
	}
	if err == nil {
		err = s.replica.WaitMajorityAgreement(ctx, raftgroup.Durability, logIndex)
	}
	return &pb.LinkCopiesResponse{LogIndex: logIndex, RefusedIndexes: result.RefusedIndexes}, err
}

// omitRefusedLinks replaces change with a record of the paths that were linked. It keeps change if that cannot be written.
func (s *Service) omitRefusedLinks(change *callers.Change, collection *pb.Collection, paths [][]byte, refusedIndexes []uint32) {
	var linkedPaths [][]byte
	for i, path := range paths {
		if !slices.Contains(refusedIndexes, uint32(i)) {
			linkedPaths = append(linkedPaths, path)
		}
	}
	if len(linkedPaths) == 0 || s.callers.RecordChange(collection.Owner, "protect", collection, linkedPaths) == nil {
		change.Retract()
	}
}
