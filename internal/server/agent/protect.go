package agent

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// retentionBatchSize keeps a request with the longest paths near 2 MiB.
const retentionBatchSize = 512

// protectTarget is the part of a request that lies in one collection.
type protectTarget struct {
	collection *pb.Collection
	// path is within the requested name, which may be a project.
	path []byte
	// conflict is set if an existing copy cannot be read now.
	conflict error
	// hasShorterRetention is set if an earlier copy is retained for less time than the request asks.
	hasShorterRetention bool
	// failureCount counts the earlier attempts whose epoch ended.
	failureCount int
}

// Protect implements pb.AgentServer.
func (a *agent) Protect(request *pb.ProtectRequest, stream pb.Agent_ProtectServer) error {
	ctx := stream.Context()
	if err := a.requireOwner(ctx); err != nil {
		return err
	}
	targets, err := a.findProtectTargets(ctx, request)
	if err != nil {
		return err
	}
	source := a.newSource()
	defer source.closeRoots()
	totals := &pb.ProtectProgress{}
	var conflict error
	for i := 0; i < len(targets); i++ {
		target, earlierTotals := targets[i], totals
		reportProgress := func() { _ = stream.Send(protect.AddCounts(&pb.ProtectProgress{}, totals)) }
		regions, err := a.beginRegionPolicy(ctx, request, target.collection, target.path)
		if err != nil {
			return err
		}
		current, incompleteErr, err := a.completeIndex(ctx, target.collection.Name, reportProgress)
		if err != nil {
			return err
		}
		target.collection = a.findCollection(target.collection.Name)
		// The epoch vouches for the listing, so its confirmation runs beside the uploads that follow it.
		collection := target.collection
		confirmEpoch := sync.OnceValue(func() error { return a.confirmEpoch(ctx, current, collection) })
		listFiles := func(yield func(*pb.FileVersion, error) bool) {
			a.listUnsavedFiles(ctx, request, target)(yield)
			go func() { _ = confirmEpoch() }()
		}
		err = regions.saveFiles(ctx, protect.Job{
			Runtime: a.runtime, Source: source, Collection: target.collection, RetainUntilNanos: request.RetainUntilNs,
			Files: listFiles,
			Report: func(progress *pb.ProtectProgress) {
				totals = protect.AddCounts(progress, earlierTotals)
				if request.Name != target.collection.Name {
					for _, failure := range totals.Failures {
						failure.Path = names.JoinProjectPath(target.collection.Name, failure.Path)
					}
				}
				_ = stream.Send(totals) // A broken stream cancels ctx.
			},
		})
		if err != nil {
			return err
		}
		if err := a.extendRetention(ctx, request, target, reportProgress); err != nil {
			return err
		}
		err = confirmEpoch()
		if errors.Is(err, errEpochEnded) && target.failureCount+1 < maxUpdateAttemptCount {
			targets = append(targets, &protectTarget{
				collection: target.collection, path: target.path,
				failureCount: target.failureCount + 1,
			})
			continue
		}
		if err != nil {
			return err
		}
		conflict = cmp.Or(conflict, regions.confirmRegions(ctx), target.conflict, incompleteErr)
	}
	return conflict
}

// findProtectTargets returns at least one target.
func (a *agent) findProtectTargets(ctx context.Context, request *pb.ProtectRequest) ([]*protectTarget, error) {
	if err := names.ValidatePrefix(request.Path); err != nil {
		return nil, err
	}
	if collection := a.findCollection(request.Name); collection != nil {
		return []*protectTarget{{collection: collection, path: request.Path}}, nil
	}
	info, err := a.catalog.GetName(ctx, &pb.GetNameRequest{Name: request.Name, Consistency: &pb.Consistency{Linearizable: true}})
	if err != nil {
		return nil, err
	}
	var targets []*protectTarget
	for _, listed := range info.Collections {
		collection := a.getCollection(listed.Id)
		switch {
		case collection == nil || info.Project == nil:
		case len(request.Path) == 0:
			targets = append(targets, &protectTarget{collection: collection, path: []byte(collection.Name)})
		case names.IsWithin(request.Path, []byte(collection.Name)):
			targets = append(targets, &protectTarget{collection: collection, path: request.Path})
		}
	}
	if len(targets) == 0 {
		return nil, errcode.New(errcode.NotFound, "agent %q publishes nothing at path %q of %q", a.runtime.Principal.GetAddress(), request.Path, request.Name)
	}
	return targets, nil
}

// listUnsavedFiles iterates over the versions in target that have no durable copy, or must be saved again.
func (a *agent) listUnsavedFiles(ctx context.Context, request *pb.ProtectRequest, target *protectTarget) iter.Seq2[*pb.FileVersion, error] {
	return func(yield func(*pb.FileVersion, error) bool) {
		for entry, err := range a.listEntries(ctx, &pb.ListRequest{Name: request.Name, Path: target.path, IsForProtect: true}) {
			// A project still names a collection after all its items have been removed.
			if errcode.Get(err) == errcode.NotFound && len(request.Path) == 0 && len(target.path) > 0 {
				return
			}
			if (err != nil || target.selectEntry(request, entry)) && !yield(entry.GetFile(), err) {
				return
			}
		}
	}
}

// selectEntry reports whether entry must be saved, and notes what else the request needs for it.
func (t *protectTarget) selectEntry(request *pb.ProtectRequest, entry *pb.Entry) bool {
	if entry.IsCopyOffline && t.conflict == nil {
		t.conflict = errcode.New(errcode.Unavailable, "the durable copy of %q cannot be read now: too many of its sites or stores are down", entry.Path)
	}
	t.hasShorterRetention = t.hasShorterRetention || entry.Durable && entry.RetainUntilNs < request.RetainUntilNs
	return !entry.Durable
}

// extendRetention applies the request's retention to the copies in target that were saved earlier.
func (a *agent) extendRetention(ctx context.Context, request *pb.ProtectRequest, target *protectTarget, reportProgress func()) error {
	if !target.hasShorterRetention {
		return nil
	}
	batch := &pb.ExtendRetentionRequest{RetainUntilNs: request.RetainUntilNs}
	sendBatch := func() error {
		_, err := pb.NewDurabilityClient(a.runtime.Core).ExtendRetention(ctx, batch)
		batch.Files = nil
		reportProgress()
		return err
	}
	for entry, err := range a.listEntries(ctx, &pb.ListRequest{Name: request.Name, Path: target.path}) {
		if entry.GetDurable() && entry.RetainUntilNs < request.RetainUntilNs {
			if batch.Files = append(batch.Files, entry.File); len(batch.Files) == retentionBatchSize {
				err = sendBatch()
			}
		}
		if err != nil {
			return err
		}
	}
	return sendBatch()
}
