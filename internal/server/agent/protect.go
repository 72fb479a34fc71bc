package agent

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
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
	// copyRegion, if set, restricts the target to the copies in that region that must be saved again.
	copyRegion string
	// otherRegions are those of the copies that must be saved again and that this target has left out.
	otherRegions []string
	// conflict is set if an existing copy lacks the requested region or retention, or cannot be read now.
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
		reportProgress := func() { _ = stream.Send(addProtectCounts(&pb.ProtectProgress{}, totals)) }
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
		err = protect.Run(ctx, protect.Job{
			Runtime: a.runtime, Source: source, Collection: target.collection, Region: cmp.Or(target.copyRegion, request.Region), RetainUntilNanos: request.RetainUntilNs,
			Files: listFiles,
			Report: func(progress *pb.ProtectProgress) {
				totals = addProtectCounts(progress, earlierTotals)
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
				collection: target.collection, path: target.path, copyRegion: target.copyRegion,
				failureCount: target.failureCount + 1,
			})
			continue
		}
		if err != nil {
			return err
		}
		conflict = cmp.Or(conflict, target.conflict, incompleteErr)
		for _, region := range target.otherRegions {
			targets = append(targets, &protectTarget{collection: target.collection, path: target.path, copyRegion: region})
		}
	}
	return conflict
}

// addProtectCounts adds the counts of earlier jobs to progress, and returns it.
func addProtectCounts(progress, earlier *pb.ProtectProgress) *pb.ProtectProgress {
	progress.FileCount += earlier.FileCount
	progress.TotalBytes += earlier.TotalBytes
	progress.StripeCount += earlier.StripeCount
	progress.StoredBytes += earlier.StoredBytes
	progress.PlannedBytes += earlier.PlannedBytes
	progress.SentBytes += earlier.SentBytes
	return progress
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
			if (err != nil || target.selectEntry(request, entry, a.runtime.Trust.GetDirectory())) && !yield(entry.GetFile(), err) {
				return
			}
		}
	}
}

// selectEntry reports whether the job of t saves entry, and notes what else the request needs for it. A
// copy that has not been released keeps its region, also when it is saved again.
func (t *protectTarget) selectEntry(request *pb.ProtectRequest, entry *pb.Entry, directory *pb.Directory) bool {
	hasCopy := entry.Region != "" && entry.DeleteAfterNs == 0
	if t.copyRegion != "" {
		return hasCopy && !entry.Durable && entry.Region == t.copyRegion
	}
	if hasCopy {
		t.conflict = cmp.Or(t.conflict, checkExistingCopy(request, t.collection, entry, directory))
	}
	if entry.IsCopyOffline && t.conflict == nil {
		t.conflict = errcode.New(errcode.Unavailable, "the durable copy of %q cannot be read now: too many of its sites or stores are down", entry.Path)
	}
	switch {
	case entry.Durable:
		t.hasShorterRetention = t.hasShorterRetention || entry.RetainUntilNs < request.RetainUntilNs
	case !hasCopy || entry.Region == cmp.Or(request.Region, t.collection.Region):
		return true
	case !slices.Contains(t.otherRegions, entry.Region):
		t.otherRegions = append(t.otherRegions, entry.Region)
	}
	return false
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

// checkExistingCopy returns an error unless the durable copy of entry satisfies request.
func checkExistingCopy(request *pb.ProtectRequest, collection *pb.Collection, entry *pb.Entry, directory *pb.Directory) error {
	if request.Region == "" || request.Region == entry.Region {
		return nil
	}
	// The collection may have had another region when the copy was saved.
	exceedsRequest := slices.ContainsFunc(directory.GetSites(), func(site *pb.Site) bool {
		return slices.Contains(site.Regions, entry.Region) && !slices.Contains(site.Regions, request.Region)
	})
	if exceedsRequest || request.Region != collection.Region {
		return errcode.New(errcode.Placement, "%q is already saved in region %q and cannot move to region %q", entry.Path, entry.Region, request.Region)
	}
	return nil
}
