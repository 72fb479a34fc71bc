// Package protectjob runs a protect of a collection or a project: it scans, plans, uploads with package protect, and
// commits.
package protectjob

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
	"github.com/fedstore/fedstore/internal/server/node"
)

// progressInterval is the time between two messages to a client.
const progressInterval = 100 * time.Millisecond

// Service runs protects.
type Service struct {
	registry  *collections.Registry
	indexer   *indexer.Service
	originals *originals.Service
	regions   *regions.Service
	runtime   *node.Runtime
	// locks has a *collectionLocks by collection name.
	locks sync.Map
}

// collectionLocks orders the protects of one collection.
type collectionLocks struct {
	// stageLock is held while a protect opens a stage, and for as long as no other protect may abort that stage.
	stageLock      *semaphore.Weighted
	projectUploads projectUploads
}

// NewService returns a service that reads files from reads, and takes their regions from policies.
func NewService(reads *originals.Service, policies *regions.Service) *Service {
	return &Service{
		registry: reads.Registry, indexer: reads.Indexer, originals: reads, regions: policies,
		runtime: reads.Registry.Runtime,
	}
}

func (s *Service) getLocks(name string) *collectionLocks {
	locks, _ := s.locks.LoadOrStore(name, &collectionLocks{stageLock: semaphore.NewWeighted(1)})
	return locks.(*collectionLocks)
}

// protectJob is one call of RunProtect.
type protectJob struct {
	service  *Service
	request  *pb.ProtectRequest
	source   *originals.Source
	reporter *protectReporter
}

// protectTarget is the part of a request that lies in one collection.
type protectTarget struct {
	regions.Target
	// links is set for a snapshot.
	links *regions.LinkRegions
	// unverified is set for a project. It has the files that this pass must verify and retain.
	unverified *fileQueue
	// isOvertaken is protect.Job.IsOvertaken.
	isOvertaken func(*pb.FileVersion) bool
	// beginLinks is protect.Job.BeginLinks.
	beginLinks func([]*pb.FileVersion) (end func())
}

// RunProtect runs request for the agent's owner, and reports to stream.
func (s *Service) RunProtect(ctx context.Context, request *pb.ProtectRequest, stream pb.Agent_ProtectServer) error {
	targets, err := s.findProtectTargets(ctx, request)
	if err != nil {
		return err
	}
	if err := s.registry.CheckCallerRoot(string(targets[0].Collection.Root), request.CallerRoot); err != nil {
		return err
	}
	job := &protectJob{service: s, request: request, source: s.originals.NewSource(originals.PurposeProtect), reporter: newProtectReporter(stream)}
	defer job.source.CloseRoots()
	ctx = protect.WithAttemptObserver(ctx, job.reporter.recordAttempt)
	if request.Name != targets[0].Collection.Name {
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
		name := target.Collection.Name
		endCollection := j.reporter.beginCollection(j.service.registry.GetState(name), j.request.Name != name)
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
	isProject := j.request.Name != target.Collection.Name
	// A narrowing moves data before the scan.
	if !isProject && j.request.Region != "" {
		if err := j.service.requirePublished(ctx, target.Collection.Name); err != nil {
			return err
		}
		if err := j.service.regions.CheckNarrowedPath(ctx, j.request, &target.Target); err != nil {
			return err
		}
	}
	policy, err := j.service.regions.BeginPolicy(ctx, j.request, &target.Target)
	if err != nil {
		return err
	}
	policy.ReportPosition = j.reporter.addPosition
	if isProject {
		policy.LinkErr = policy.BindProjectLinks(ctx, j.reporter.addFailure)
		err = cmp.Or(policy.LinkErr, j.saveListedFiles(ctx, target, policy, pb.SessionPurpose_SESSION_PURPOSE_PROJECT))
	} else {
		err = j.saveSnapshot(ctx, target, policy)
	}
	if err != nil {
		return policy.CancelIfRefused(ctx, err)
	}
	return policy.ConfirmRegions(ctx)
}

// saveFiles uploads files, which ascend by path as far as possible.
func (j *protectJob) saveFiles(
	ctx context.Context, target *protectTarget, policy *regions.Policy, purpose pb.SessionPurpose,
	files iter.Seq2[*pb.FileVersion, error],
) error {
	files = policy.OmitRefusedFiles(files, j.reporter.addFailure)
	return policy.SaveFiles(ctx, protect.Job{
		Runtime: j.service.runtime, Source: j.source, Collection: target.Collection, Purpose: purpose,
		RetainUntilNanos: j.getImmediateRetention(target), Files: files, Report: j.reporter.beginUploads(),
		IsOvertaken: target.isOvertaken, BeginLinks: target.beginLinks,
	})
}

// requirePublished asks the core, because the agent may not know of an unpublish yet.
func (s *Service) requirePublished(ctx context.Context, name string) error {
	request := &pb.GetNameRequest{Name: name, Consistency: &pb.Consistency{Linearizable: true}}
	info, err := protect.CallCore(ctx, s.registry.Catalog.GetName, request)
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
func (s *Service) findProtectTargets(ctx context.Context, request *pb.ProtectRequest) ([]*protectTarget, error) {
	if err := names.ValidateTargetPath(request.Path); err != nil {
		return nil, err
	}
	if collection := s.registry.FindCollection(request.Name); collection != nil {
		return []*protectTarget{{Target: regions.Target{Collection: collection, Path: request.Path}}}, nil
	}
	info, err := s.registry.Catalog.GetName(ctx, &pb.GetNameRequest{Name: request.Name, Consistency: &pb.Consistency{Linearizable: true}})
	if err != nil {
		return nil, err
	}
	var targets []*protectTarget
	for _, listed := range info.Collections {
		collection := s.registry.GetCollection(listed.Id)
		switch {
		case collection == nil || info.Project == nil || s.registry.IsTransferred(listed):
		case len(request.Path) == 0:
			targets = append(targets, &protectTarget{Target: regions.Target{Collection: collection, Path: []byte(collection.Name)}})
		case names.IsWithin(request.Path, []byte(collection.Name)):
			targets = append(targets, &protectTarget{Target: regions.Target{Collection: collection, Path: request.Path}})
		}
	}
	if len(targets) == 0 {
		return nil, errcode.New(errcode.NotFound, "agent %q publishes nothing at path %q of %q", s.runtime.Principal.GetAddress(), request.Path, request.Name)
	}
	return targets, nil
}
