// Package regions decides the region of each file that a protect saves, and narrows the regions of saved data.
package regions

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/compactor"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/node"
)

// Service creates the policies of requests.
type Service struct {
	registry  *collections.Registry
	indexer   *indexer.Service
	originals *originals.Service
	compactor *compactor.Service
	runtime   *node.Runtime
	// memory is shared by all uploads of the agent.
	memory *protect.MemoryBudget

	trackedInodesMutex sync.Mutex
	// trackedInodesByName caches the results of loadTrackedInodes.
	trackedInodesByName map[string]observedInodes
	// pruningRequestsByName has the arguments of requestPruning. trackedInodesMutex guards it.
	pruningRequestsByName map[string]map[string]uint64
	// creationsByName has a *creationTracker for each collection.
	creationsByName sync.Map
}

// NewService returns a service that moves data with compactions, and saves shared files from reads. It must precede
// the first scan.
func NewService(reads *originals.Service, compactions *compactor.Service) *Service {
	s := &Service{
		registry: reads.Registry, indexer: reads.Indexer, originals: reads, compactor: compactions, runtime: reads.Registry.Runtime,
		trackedInodesByName: map[string]observedInodes{}, pruningRequestsByName: map[string]map[string]uint64{}, memory: protect.NewMemoryBudget(),
	}
	s.indexer.BeginScanObserver = s.beginScanObserver
	s.indexer.ObserveDirectoryEvent = func(name string, event dataset.Event) { s.getCreationTracker(name).observeEvent(event) }
	return s
}

// Target is the part of a request that lies in one collection.
type Target struct {
	Collection *pb.Collection
	// Path is within the requested name, which may be a project.
	Path []byte
	// Linked is set for a path of a project that has symbolic links.
	Linked *linktree.LinkedItems
}

// Policy decides the regions for the part of a request that lies in one collection.
type Policy struct {
	service    *Service
	core       pb.RegionsClient
	collection *pb.Collection
	// name is the collection's or a project's, and path is within it.
	name string
	path []byte
	// linked is that of the Target.
	linked *linktree.LinkedItems
	// linkTargets, if set, are paths of the collection that replace name and path.
	linkTargets [][]byte
	// requestedRegion may be empty.
	requestedRegion string
	isForPublish    bool
	// staysPending is set if no confirmation follows, so that the first step must move the data.
	staysPending bool
	// isScheduled is set for a run of a schedule, whose request outlasts a refusal.
	isScheduled bool
	// limiter, if set, paces the fragments that a narrowing sends.
	limiter *rate.Limiter
	// ReportPosition, if set, receives a position that includes the rules and moves of a confirmed narrowing.
	ReportPosition func(*pb.Position)
	// loadRules sets rules, once.
	loadRules func() error
	refusals  *regionRefusals
	bounds    *regionBounds
	// LinkErr is the error of BindProjectLinks. If it is set, only files that have a copy are saved.
	LinkErr error

	mutex sync.Mutex
	// rules is the response with the highest log index.
	rules *pb.ResolveRegionsResponse
}

// BeginPolicy precedes the scan and the uploads for target. Without a
// requested region it returns at once. ctx must last until ConfirmRegions has returned.
func (s *Service) BeginPolicy(
	ctx context.Context, request *pb.ProtectRequest, target *Target, isScheduled bool, limiter *rate.Limiter,
) (*Policy, error) {
	p := s.NewPolicy(request, target)
	p.isScheduled, p.limiter = isScheduled && request.Region != "", limiter
	err := p.beginNarrowing(ctx)
	if request.Region != "" && (err == nil || isScheduled && errcode.Get(err) == errcode.Placement) {
		err = cmp.Or(err, p.RecordRuleInodes(ctx))
	}
	return p, err
}

func (s *Service) NewPolicy(request *pb.ProtectRequest, target *Target) *Policy {
	return &Policy{
		service: s, collection: target.Collection, name: request.Name, path: target.Path, linked: target.Linked,
		requestedRegion: request.Region, core: pb.NewRegionsClient(s.runtime.Core),
	}
}

// CheckRequestedRegion returns errcode.Placement if the collection or a rule of the target excludes the requested
// region. It sets no rule and moves no data.
func (p *Policy) CheckRequestedRegion(ctx context.Context) error {
	if p.requestedRegion == "" {
		return nil
	}
	withoutPaths := &pb.NarrowRegionRequest{
		Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, CollectionId: p.collection.Id, Region: p.requestedRegion,
	}
	if _, err := protect.CallCore(ctx, p.core.NarrowRegion, withoutPaths); err != nil {
		return errcode.FromRPC(err)
	}
	for paths, err := range p.listRulePaths(ctx) {
		if err != nil {
			return err
		}
		files := make([]*pb.FileVersion, len(paths))
		for i, path := range paths {
			files[i] = &pb.FileVersion{Path: path}
		}
		if _, err := p.requestRegions(ctx, files, 0); err != nil {
			return err
		}
		p.service.registry.GetState(p.collection.Name).WorkCount.Add(1)
	}
	return nil
}

// NarrowCollection precedes the registration of request, and returns once no stripe of a known collection
// is outside the requested region.
func (s *Service) NarrowCollection(
	ctx context.Context, request *pb.PublishRequest, root string, reportPosition func(*pb.Position),
) error {
	known := s.registry.FindCollection(request.Name)
	if request.Region == "" || request.DryRun || known == nil || s.registry.FindLostCollection(request.Name) != nil {
		return nil
	}
	// Another root is refused unless the collection is unpublished, which known may not show yet.
	if string(known.Root) != root {
		if _, err := s.registry.PreviewRegistration(ctx, request, root); err != nil {
			return err
		}
	}
	p := &Policy{service: s, collection: known, name: known.Name, requestedRegion: request.Region, isForPublish: true}
	p.ReportPosition = reportPosition
	if err := p.beginNarrowing(ctx); err != nil {
		return err
	}
	return p.ConfirmRegions(ctx)
}

func (p *Policy) beginNarrowing(ctx context.Context) error {
	p.core, p.refusals, p.bounds = pb.NewRegionsClient(p.service.runtime.Core), &regionRefusals{}, newRegionBounds()
	p.loadRules = once.NewValue(func() error {
		_, err := p.requestRegions(ctx, nil, 0)
		if err == nil && !p.isForPublish {
			err = p.repeatNarrowings(ctx)
		}
		return err
	})
	if p.requestedRegion == "" {
		go func() { _ = p.loadRules() }()
		return nil
	}
	if err := p.loadRules(); err != nil {
		return err
	}
	if err := p.runStep(ctx, pb.NarrowingStep_NARROWING_STEP_BEGIN); err != nil {
		return p.CancelIfRefused(ctx, err)
	}
	_, err := p.requestRegions(ctx, nil, 0)
	return err
}

// SaveFiles is protect.Run with each file in its region; it ignores job.Region. It iterates job.Files
// once, and may be called repeatedly.
func (p *Policy) SaveFiles(ctx context.Context, job protect.Job) error {
	job.Memory = p.service.memory
	job.ResolveRegions = func(ctx context.Context, files []*pb.FileVersion, isOutdated bool) ([]string, uint64, error) {
		if err := p.loadRules(); err != nil {
			return nil, 0, err
		}
		regions, regionVersion, err := p.resolveRegions(ctx, files, isOutdated)
		p.applyBounds(files, regions)
		return regions, regionVersion, err
	}
	return protect.RunByRegion(ctx, job)
}

// ConfirmRegions follows the last upload, and returns nil only if every copy in the target is legal. With
// a requested region, no store then has a fragment of a wider stripe that may hold the target's data.
func (p *Policy) ConfirmRegions(ctx context.Context) error {
	switch err := p.loadRules(); {
	case err != nil:
		return err
	case p.requestedRegion == "" && !p.getRules().HasWiderStripes:
		return nil
	}
	err := p.narrowFormerProjectTargets(ctx)
	if err == nil {
		err = p.runStep(ctx, pb.NarrowingStep_NARROWING_STEP_CONFIRM)
	}
	err = p.CancelIfRefused(ctx, err)
	if err == nil && p.requestedRegion != "" && p.ReportPosition != nil {
		if _, err = p.requestRegions(ctx, nil, 0); err == nil {
			p.ReportPosition(&pb.Position{Group: raftgroup.Durability, Index: p.getRules().LogIndex})
		}
	}
	if err != nil || p.requestedRegion == "" {
		return err
	}
	if p.isForPublish {
		return p.deleteReplacedNarrowing(ctx)
	}
	return p.recordNarrowing(ctx)
}

// CancelIfRefused returns err. If that is a refusal, it first drops the request's unconfirmed rules, which
// would otherwise make later protects fail too. An interrupted narrowing keeps them, and so do a schedule and a failed
// cancellation, whose error makes the client repeat the request.
func (p *Policy) CancelIfRefused(ctx context.Context, err error) error {
	if errcode.Get(err) == errcode.Placement && p.requestedRegion != "" && !p.isScheduled {
		if cancelErr := p.runStep(ctx, pb.NarrowingStep_NARROWING_STEP_CANCEL); cancelErr != nil {
			return errcode.New(errcode.Unavailable, "%s; region %q stays pending, because its cancellation failed: %s",
				err.Error(), p.requestedRegion, cancelErr.Error())
		}
	}
	return err
}

// ListStores returns the stores to which the uploads may go, or nothing if they are many or unknown.
func (p *Policy) ListStores() []*pb.ResolveRegionsResponse_Store {
	if p.loadRules() != nil {
		return nil
	}
	return p.getRules().GetStores()
}

func (p *Policy) getRules() *pb.ResolveRegionsResponse {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.rules
}

// requestRegions calls the core, and updates p.rules.
func (p *Policy) requestRegions(
	ctx context.Context, files []*pb.FileVersion, minLogIndex uint64,
) (*pb.ResolveRegionsResponse, error) {
	request := &pb.ResolveRegionsRequest{
		CollectionId: p.collection.Id, Region: p.requestedRegion, MinLogIndex: minLogIndex,
	}
	for _, file := range files {
		request.Files = append(request.Files, &pb.ResolveRegionsRequest_File{Path: file.Path, Hash: file.Hash})
	}
	response, err := protect.CallCore(ctx, p.core.ResolveRegions, request)
	if err != nil {
		return nil, errcode.FromRPC(err)
	}
	if !response.SupportsRules {
		return nil, errcode.New(errcode.Unavailable, "the cores have yet to summarize the stripes of federation version 1")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if response.LogIndex >= p.rules.GetLogIndex() {
		p.rules = response
	}
	return response, nil
}

// resolveRegions implements protect.RegionResolver. While all files have one region, it makes no call.
func (p *Policy) resolveRegions(
	ctx context.Context, files []*pb.FileVersion, isOutdated bool,
) ([]string, uint64, error) {
	if isOutdated {
		if _, err := p.requestRegions(ctx, nil, 0); err != nil {
			return nil, 0, err
		}
	}
	rules := p.getRules()
	regions := make([]string, 0, len(files))
	for len(regions) < len(files) {
		if rules.UniformRegion != "" {
			regions = append(regions, rules.UniformRegion)
			continue
		}
		batch := files[len(regions):min(len(files), len(regions)+region.MaxBatchSize)]
		response, err := p.requestRegions(ctx, batch, rules.LogIndex)
		if err != nil {
			return nil, 0, err
		}
		if len(response.Regions) != len(batch) {
			return nil, 0, errcode.New(errcode.Unavailable, "the core resolved %d regions, expected %d",
				len(response.Regions), len(batch))
		}
		regions = append(regions, response.Regions...)
	}
	return regions, rules.RegionVersion, nil
}

// runStep applies step to the whole target.
func (p *Policy) runStep(ctx context.Context, step pb.NarrowingStep) error {
	for paths, err := range p.listRulePaths(ctx) {
		if err == nil {
			err = p.waitForStep(ctx, &pb.NarrowRegionRequest{
				Step: step, CollectionId: p.collection.Id, Paths: paths, Region: p.requestedRegion, IsForPublish: p.isForPublish,
				CanSaveSharedFiles: true,
			})
		}
		if err != nil {
			return err
		}
		p.service.registry.GetState(p.collection.Name).WorkCount.Add(1)
	}
	return nil
}

// waitForStep runs the compactions that request needs and, for a confirmation, has their sources deleted.
func (p *Policy) waitForStep(ctx context.Context, request *pb.NarrowRegionRequest) error {
	// A step aborts the wider stripes of a running compaction.
	if request.Region != "" && request.Step != pb.NarrowingStep_NARROWING_STEP_CANCEL {
		release, err := p.service.compactor.AcquireCompaction(ctx, p.collection.Name)
		if err != nil {
			return err
		}
		defer release()
	}
	deletions := p.service.compactor.NewDeletionWaiter(p.collection)
	var lastAttempt sharedFileAttempt
	for range timing.Repeat(ctx, compactor.DeletionPollInterval, timing.FixedDelay, timing.Immediately) {
		response, err := protect.CallCore(ctx, p.core.NarrowRegion, request)
		switch {
		case err != nil:
			return errcode.FromRPC(err)
		case len(response.SharedFiles) > 0:
			err = p.saveSharedFiles(ctx, request.Region, response.SharedFiles, &lastAttempt)
			deletions.LastProgress = time.Now()
		case response.NeedsCompaction:
			job := p.service.compactor.NewCompaction(p.collection, &pb.PlanCompactionRequest{Narrowing: request})
			job.Limiter = p.limiter
			job.ReportSwitch = func(*pb.CompactProgress) { deletions.LastProgress = time.Now() }
			err = protect.Compact(ctx, job)
			// The uploads that follow may replace what cannot be moved. errcode.Corrupt stands for a lost stripe.
			if code := errcode.Get(err); request.Step == pb.NarrowingStep_NARROWING_STEP_BEGIN &&
				code != errcode.Placement && (!p.staysPending || err == nil || code == errcode.Corrupt) {
				return context.Cause(ctx)
			}
			if err == nil && deletions.HasStalled() {
				err = errcode.New(errcode.Unavailable, "a running protect has a stripe outside region %q",
					request.Region)
			}
		case response.NeedsBackups || len(response.UnconfirmedSites) > 0:
			var pending *pb.FinishCompactionResponse
			pending, err = deletions.PollDeletions(ctx)
			if err == nil && deletions.HasStalled() && response.NeedsBackups {
				err = compactor.GetRetentionError(pending)
			}
			if err == nil && deletions.HasStalled() && !response.NeedsBackups {
				err = errcode.New(errcode.Unavailable, "sites %q have not confirmed the deletion of stripes that were "+
					"not restricted to region %q", response.UnconfirmedSites, request.Region)
			}
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// listRulePaths yields the collection's paths that the target covers, in batches. A project gets a rule for
// each of its files, because their neighbours are not part of the request.
func (p *Policy) listRulePaths(ctx context.Context) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		if p.linkTargets != nil {
			yield(p.linkTargets, nil)
			return
		}
		if p.name == p.collection.Name {
			yield([][]byte{p.path}, nil)
			return
		}
		var paths [][]byte
		for entry, err := range p.listTarget(ctx) {
			if err != nil {
				yield(nil, err)
				return
			}
			if len(paths) == region.MaxBatchSize {
				if !yield(paths, nil) {
					return
				}
				paths = nil
			}
			if p.getsRule(entry) {
				paths = append(paths, entry.File.Path)
			}
		}
		yield(paths, nil)
	}
}

// getsRule reports whether a project's narrowing covers item. A rule on a traversed link would restrict the whole
// directory that it leads to. narrowFormerProjectTargets covers the other links of a chain.
func (p *Policy) getsRule(item *pb.Entry) bool {
	return item.File.Type != pb.EntryType_ENTRY_TYPE_DIRECTORY && !item.IsChainLink &&
		(p.linked == nil || p.linked.CoversPath(string(item.File.Path)))
}

// listTarget iterates over a project's items, or a collection's files and copies. It may yield none.
func (p *Policy) listTarget(ctx context.Context) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		query := &pb.ListRequest{Name: p.name, Path: p.path, IncludeVersions: p.name == p.collection.Name}
		query.MarksChainLinks = p.linked == nil
		for entry, err := range linktree.ListItems(ctx, p.service.registry, query, p.linked) {
			if errcode.Get(err) == errcode.NotFound || !yield(entry, err) {
				return
			}
		}
	}
}
