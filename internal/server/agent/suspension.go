package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

var errSuspended = errors.New("it was not scanned")

// verifyNotSuspended fails with errSuspended until the owner has confirmed collection after a restore. The core would
// refuse its batches, and so end the epoch of the other collections. It requires u.lock.
func (u *updater) verifyNotSuspended(ctx context.Context, current *epoch, collection *pb.Collection) error {
	isRestored := raftgroup.IsLaterHistory(u.agent.accessIndex.Load(), collection.Id)
	if !isRestored || collection.Id == 0 || u.confirmedEpoch == current {
		return nil
	}
	request := &pb.CheckCollectionRequest{CollectionId: collection.Id}
	_, err := protect.CallCore(ctx, pb.NewSuspensionClient(u.agent.runtime.Core).CheckCollection, request)
	switch {
	case errcode.Get(err) == errcode.Denied:
		return fmt.Errorf("%w; %w", errcode.FromRPC(err), errSuspended)
	case err != nil && !errcode.IsUnimplemented(err): // A core of federation version 3 suspends nothing.
		return errcode.FromRPC(err)
	}
	u.confirmedEpoch = current
	return nil
}

type restoreRecordsServer struct {
	pb.UnimplementedRestoreRecordsServer
	*agent
}

// ApplyRestoreRecord also requests a scan, which runs if the collection has been confirmed.
func (s restoreRecordsServer) ApplyRestoreRecord(
	request *pb.RestoreRecordRequest, stream grpc.ServerStreamingServer[pb.RestoreRecord],
) error {
	ctx := stream.Context()
	if err := s.requireOwner(ctx); err != nil {
		return err
	}
	collection, err := s.getRestoredCollection(ctx, request)
	if err != nil {
		return err
	}
	policy := s.newRegionPolicy(&pb.ProtectRequest{Name: collection.Name}, &protectTarget{collection: collection})
	policy.refusals = &regionRefusals{}
	if request.AppliesRegions {
		if _, err = policy.requestRegions(ctx, nil, 0); err == nil {
			err = policy.repeatNarrowings(ctx)
		}
	}
	record := &pb.AgentNarrowings{}
	if err := errors.Join(err, s.readRecord(getNarrowingsFileName(collection), record)); err != nil {
		return err
	}
	for _, narrowing := range record.Narrowings {
		if raftgroup.IsSameHistory(narrowing.LogIndex, request.FirstIndex) {
			continue
		}
		for paths := range slices.Chunk(narrowing.Paths, region.MaxBatchSize) {
			page := &pb.RestoreRecord{}
			for _, path := range paths {
				rule := &pb.PathRegion{Path: path, Region: narrowing.Region}
				if refusal := policy.refusals.findRefusal(path); refusal != nil {
					rule.Refusal = errcode.ToFailure(refusal)
				}
				page.Regions = append(page.Regions, rule)
			}
			if err := stream.Send(page); err != nil {
				return err
			}
		}
	}
	s.queueChange(collection.Name, "", scan.ScopeSubtree)
	return nil
}

// getRestoredCollection returns the collection of request once an epoch of its history has repeated the registrations.
func (a *agent) getRestoredCollection(ctx context.Context, request *pb.RestoreRecordRequest) (*pb.Collection, error) {
	_, err := a.getEpoch(ctx)
	if err == nil && !raftgroup.IsSameHistory(a.accessIndex.Load(), request.FirstIndex) {
		a.replaceEpoch(ctx)
		_, err = a.getEpoch(ctx)
	}
	if err != nil {
		return nil, err
	}
	if accessIndex := a.accessIndex.Load(); !raftgroup.IsSameHistory(accessIndex, request.FirstIndex) {
		return nil, errcode.New(errcode.Unavailable, "the agent's core has log index %d, which is not of the history "+
			"that begins at %d", accessIndex, request.FirstIndex)
	}
	collection := a.findCollection(request.Collection)
	if collection == nil {
		return nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %.80q",
			a.runtime.Principal.GetAddress(), request.Collection)
	}
	if refusal := a.getUpdater(collection.Name).registrationError.Load(); refusal != nil {
		current, err := a.readCollection(ctx, collection.Name)
		if err != nil {
			return nil, err
		} else if !current.GetUnpublished() {
			return nil, fmt.Errorf("%w; or run 'fedstore unpublish'", *refusal)
		}
	}
	return collection, nil
}
