// Package protectjob runs a protect of a collection or a project: it scans, plans, uploads with package protect, and
// commits.
package protectjob

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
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
	// captures is shared by all protects.
	captures *scan.CaptureBudget
	// locks has a *collectionLocks by collection name.
	locks sync.Map
}

// collectionLocks is what the protects of one collection share.
type collectionLocks struct {
	// stageLock is held while a protect opens a stage, and for as long as no other protect may abort that stage.
	stageLock      *semaphore.Weighted
	projectUploads projectUploads
	changingPaths  changingPaths
}

// NewService returns a service that reads files from reads, and takes their regions from policies.
func NewService(reads *originals.Service, policies *regions.Service) *Service {
	return &Service{
		registry: reads.Registry, indexer: reads.Indexer, originals: reads, regions: policies,
		runtime:  reads.Registry.Runtime,
		captures: scan.NewCaptureBudget(reads.Registry.Runtime.Config.StateDirectories),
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
	attempt  Attempt
	source   *originals.Source
	reporter *protectReporter
	// isOwnerConfirmed is set once a majority has confirmed the owner as enabled.
	isOwnerConfirmed bool
	// confirmation is that of the last stage that was opened.
	confirmation indexer.Confirmation
}

// protectTarget is the part of a request that lies in one collection.
type protectTarget struct {
	regions.Target
	// links is set for a snapshot.
	links *regions.LinkRegions
	// changing is set for a snapshot, and belongs to its current stage.
	changing *changingFiles
	// unverified is set for a project. It has the files that this pass must verify and retain.
	unverified *fileQueue
}

// ProgressSink receives the progress of a protect. Calls do not overlap.
type ProgressSink interface {
	Send(*pb.ProtectProgress) error
}

// Attempt describes a protect that is an attempt of a detached or scheduled job. It is zero for a client's call.
type Attempt struct {
	// JobID and LogIndex are the log indexes at which the job and the attempt began.
	JobID, LogIndex uint64
	// IsScheduled is set for the runs of a schedule, and IsRepetition for those after the first.
	IsScheduled, IsRepetition bool
	// IsForWholeProject is set if the request's path is a collection's name that the user has not given.
	IsForWholeProject bool
	// These are as in protect.Job.
	Limiter        *rate.Limiter
	MaxPayloadSize uint64
}

// RunProtect runs request for the agent's owner, and reports to stream. It fails unless that user is enabled.
func (s *Service) RunProtect(ctx context.Context, request *pb.ProtectRequest, attempt Attempt, stream ProgressSink) error {
	job := &protectJob{
		service: s, request: request, attempt: attempt,
		source: s.originals.NewSource(originals.PurposeProtect), reporter: newProtectReporter(stream),
	}
	defer job.source.CloseRoots()
	err := job.runJob(protect.WithAttemptObserver(ctx, job.reporter.recordAttempt))
	if err != nil && errcode.Get(err) != errcode.Unavailable {
		return cmp.Or(job.confirmOwner(ctx), err) // A disabled owner must not learn what else is wrong.
	}
	return err
}

func (j *protectJob) confirmOwner(ctx context.Context) (err error) {
	if !j.isOwnerConfirmed {
		err = j.service.registry.ConfirmOwner(ctx)
		j.isOwnerConfirmed = err == nil
	}
	return err
}

func (j *protectJob) runJob(ctx context.Context) error {
	targets, err := j.service.findProtectTargets(ctx, j.request)
	if err != nil {
		return err
	}
	if err := j.service.registry.CheckCallerRoot(string(targets[0].Collection.Root), j.request.CallerRoot); err != nil {
		return err
	}
	if j.request.Name != targets[0].Collection.Name {
		j.isOwnerConfirmed = true // by findProtectTargets
		return j.saveProject(ctx, targets)
	}
	// Otherwise the first step opens a stage, which confirms the owner.
	if j.request.Region != "" {
		if err := j.confirmOwner(ctx); err != nil {
			return err
		}
	}
	return j.visitTargets(ctx, targets, j.saveTarget)
}

func (s *Service) isVersionActive(required uint32) bool {
	return version.Decode(s.runtime.Trust.GetRegistry().GetFederationVersion()) >= required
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
	policy, err := j.service.regions.BeginPolicy(ctx, j.request, &target.Target, j.attempt.IsScheduled, j.attempt.Limiter)
	if err != nil {
		return err
	}
	policy.ReportPosition = j.reporter.addPosition
	j.connectToStores(ctx, policy, 0)
	if isProject {
		policy.LinkErr = policy.BindProjectLinks(ctx, j.reporter.addFailure)
		err = cmp.Or(policy.LinkErr, j.saveListedFiles(ctx, target, policy))
	} else {
		err = j.saveSnapshot(ctx, target, policy)
	}
	if err == nil {
		err = policy.RecordRuleInodes(ctx) // The rules now include those of link targets and renamed paths.
	}
	if err != nil {
		return policy.CancelIfRefused(ctx, err)
	}
	return policy.ConfirmRegions(ctx)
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
