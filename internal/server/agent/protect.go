package agent

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// protectJob is one call of Protect.
type protectJob struct {
	*agent
	request  *pb.ProtectRequest
	source   *source
	reporter *protectReporter
}

// protectTarget is the part of a request that lies in one collection.
type protectTarget struct {
	collection *pb.Collection
	// path is within the requested name, which may be a project.
	path []byte
	// links is set for a snapshot.
	links *linkRegions
	// linked is set for a path of a project that has symbolic links.
	linked *linkedItems
	// unverified is set for a project. It has the files that this pass must verify and retain.
	unverified *fileQueue
	// isOvertaken is protect.Job.IsOvertaken.
	isOvertaken func(*pb.FileVersion) bool
	// beginLinks is protect.Job.BeginLinks.
	beginLinks func([]*pb.FileVersion) (end func())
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
	if err := a.checkCallerRoot(string(targets[0].collection.Root), request.CallerRoot); err != nil {
		return err
	}
	job := &protectJob{agent: a, request: request, source: a.newSource(), reporter: newProtectReporter(stream)}
	defer job.source.closeRoots()
	ctx = protect.WithAttemptObserver(ctx, job.reporter.recordAttempt)
	if request.Name != targets[0].collection.Name {
		return job.saveProject(ctx, targets)
	}
	return job.visitTargets(ctx, targets, job.saveTarget)
}

// visitTargets reports progress for each call of visit, and returns the first error. It ends early if that is
// errcode.Unavailable, because the client then repeats the call.
func (j *protectJob) visitTargets(
	ctx context.Context, targets []*protectTarget, visit func(context.Context, *protectTarget) error,
) (err error) {
	for _, target := range targets {
		if errcode.Get(err) == errcode.Unavailable {
			break
		}
		name := target.collection.Name
		endCollection := j.reporter.beginCollection(j.getUpdater(name), j.request.Name != name)
		err = cmp.Or(err, visit(ctx, target))
		endCollection()
	}
	return err
}

// getImmediateRetention returns the retention that the copies of target get when they are uploaded or pinned.
func (j *protectJob) getImmediateRetention(target *protectTarget) (retainUntilNanos int64) {
	if target.unverified != nil {
		return 0
	}
	return j.request.RetainUntilNs
}

func (j *protectJob) saveTarget(ctx context.Context, target *protectTarget) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isProject := j.request.Name != target.collection.Name
	// A narrowing moves data before the scan.
	if !isProject && j.request.Region != "" {
		if err := j.requirePublished(ctx, target.collection.Name); err != nil {
			return err
		}
		if err := j.checkNarrowedPath(ctx, j.request, target); err != nil {
			return err
		}
	}
	regions, err := j.beginRegionPolicy(ctx, j.request, target)
	if err != nil {
		return err
	}
	regions.reportPosition = j.reporter.addPosition
	if isProject {
		regions.linkErr = j.bindProjectLinks(ctx, regions)
		err = cmp.Or(regions.linkErr, j.saveListedFiles(ctx, target, regions, pb.SessionPurpose_SESSION_PURPOSE_PROJECT))
	} else {
		err = j.saveSnapshot(ctx, target, regions)
	}
	if err != nil {
		return regions.cancelIfRefused(ctx, err)
	}
	return regions.confirmRegions(ctx)
}

// saveFiles uploads files, which ascend by path as far as possible.
func (j *protectJob) saveFiles(
	ctx context.Context, target *protectTarget, regions *regionPolicy, purpose pb.SessionPurpose,
	files iter.Seq2[*pb.FileVersion, error],
) error {
	files = regions.omitRefusedFiles(files, j.reporter.addFailure)
	return regions.saveFiles(ctx, protect.Job{
		Runtime: j.runtime, Source: j.source, Collection: target.collection, Purpose: purpose,
		RetainUntilNanos: j.getImmediateRetention(target), Files: files, Report: j.reporter.beginUploads(),
		IsOvertaken: target.isOvertaken, BeginLinks: target.beginLinks,
	})
}

// requirePublished asks the core, because the agent may not know of an unpublish yet.
func (a *agent) requirePublished(ctx context.Context, name string) error {
	request := &pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}}
	info, err := protect.CallCore(ctx, a.catalog.GetName, request)
	if slices.ContainsFunc(info.GetCollections(), (*pb.Collection).GetUnpublished) {
		return newUnpublishedError(name)
	}
	return err
}

func newUnpublishedError(name string) error {
	return errcode.New(errcode.NotFound, "collection %q is unpublished, so it has nothing to protect", name)
}

func newOfflineError(path []byte) error {
	return errcode.New(errcode.Unavailable,
		"the durable copy of %q cannot be read now: too many of its sites or stores are down or unconfirmed", path)
}

// findProtectTargets returns at least one target.
func (a *agent) findProtectTargets(ctx context.Context, request *pb.ProtectRequest) ([]*protectTarget, error) {
	if err := names.ValidateTargetPath(request.Path); err != nil {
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
		case collection == nil || info.Project == nil || a.isTransferred(listed):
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
