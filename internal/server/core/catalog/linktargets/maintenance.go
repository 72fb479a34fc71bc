package linktargets

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

const (
	linkPollInterval = 2 * time.Second
	// linkSweepInterval separates the passes over a collection that lacks no target. It is also the least time for which
	// a target is unreferenced before its deletion, during which a running protect or addition can still refer to it.
	linkSweepInterval = 24 * time.Hour
	// linkPassPauseFactor keeps the passes over one collection below 1% of the time.
	linkPassPauseFactor = 100
	// linkBatchTimeout bounds one batch of an agent, which may read each link from its durable copy.
	linkBatchTimeout = 2 * time.Minute
	// maxAgentRetryDelay bounds the backoff while an agent does not answer.
	maxAgentRetryDelay = time.Minute
	maxLinkPassCount   = 4
)

// linkPassState is what a shard's leader remembers of one collection between passes.
type linkPassState struct {
	// token is held during a pass, and guards the other fields.
	token chan struct{}
	// No pass starts before earliestTime. One starts at dueTime, or once the link mark differs from backfillIndex.
	earliestTime, dueTime time.Time
	backfillIndex         uint64
	retryDelay            time.Duration
	// unreferenced are the hashes that had no reference at sweepTime, which was log index sweepIndex of the shard.
	unreferenced []content.Hash
	sweepTime    time.Time
	sweepIndex   uint64
}

// RunMaintenance keeps, in the shards that this core leads, a target for each referenced link and for no other.
func RunMaintenance(ctx context.Context, core *view.Core) {
	states := map[uint64]*linkPassState{}
	var passes sync.WaitGroup
	defer passes.Wait()
	// A new leader sweeps every collection, which can take hours. The passes for missing targets do not queue behind that.
	sweepSlots, backfillSlots := semaphore.NewWeighted(maxLinkPassCount), semaphore.NewWeighted(maxLinkPassCount)
	limiter := newScanLimiter()
	core.RepeatPass(ctx, linkPollInterval, "maintain link targets", func(ctx context.Context) error {
		collections, err := sharing.ListCollections(core.Replica.GetReader(raftgroup.Access))
		for _, collection := range collections {
			if !core.Replica.IsLeader(raftgroup.GetIndexID(collection.Shard)) || !core.StoresLinkTargets(collection) {
				continue
			}
			if states[collection.Id] == nil {
				states[collection.Id] = &linkPassState{token: make(chan struct{}, 1)}
			}
			state := states[collection.Id]
			select {
			case state.token <- struct{}{}:
			default:
				continue
			}
			_, backfillIndex, err := index.GetLinkMark(core.GetShardReader(collection), collection.Id)
			if now := time.Now(); err != nil || now.Before(state.earliestTime) || now.Before(state.dueTime) && backfillIndex == state.backfillIndex {
				<-state.token
				continue
			}
			slots := sweepSlots
			if state.retryDelay > 0 || backfillIndex != state.backfillIndex {
				slots = backfillSlots
			}
			passes.Go(func() {
				defer func() { <-state.token }()
				if slots.Acquire(ctx, 1) == nil {
					defer slots.Release(1)
					runLinkPass(ctx, core, collection.Id, state, limiter)
				}
			})
		}
		return err
	})
}

// runLinkPass runs one pass if this core still leads the collection's shard, and schedules the next.
func runLinkPass(ctx context.Context, core *view.Core, collectionID uint64, state *linkPassState, limiter *rate.Limiter) {
	collection, err := sharing.GetCollection(core.Replica.GetReader(raftgroup.Access), collectionID)
	if err != nil || !core.Replica.IsLeader(raftgroup.GetIndexID(collection.Shard)) {
		return
	}
	_, backfillIndex, err := index.GetLinkMark(core.GetShardReader(collection), collection.Id)
	if err != nil {
		return
	}
	pass := linkPass{LinkSource: NewLinkSource(&view.Request{Core: core}, collection), state: state, limiter: limiter}
	startTime := time.Now()
	err = pass.runPass(ctx, startTime)
	state.retryDelay = min(max(2*state.retryDelay, linkPollInterval), linkSweepInterval)
	delay := state.retryDelay
	if err != nil {
		delay = min(delay, maxAgentRetryDelay)
		core.Runtime.Logger.Debug("link targets are incomplete", "collection", collection.Name, "error", err)
	} else if !pass.hasUnknownTargets {
		state.retryDelay, delay = 0, linkSweepInterval
	}
	pause := min(linkPassPauseFactor*(time.Since(startTime)-pass.waitDuration), time.Hour)
	state.earliestTime, state.dueTime, state.backfillIndex = time.Now().Add(pause), time.Now().Add(delay), backfillIndex
}

// linkPass compares the stored targets of one collection with the links among its entries, items and durable copies.
type linkPass struct {
	*LinkSource
	state   *linkPassState
	limiter *rate.Limiter
	// isReferenced has a key for each stored target, and isInferred for those that an exact one should replace.
	isReferenced, isInferred map[content.Hash]bool
	batch                    []*pb.FileVersion
	hasUnknownTargets        bool
	// waitDuration is the time that the pass has waited for the agent, for other cores and for limiter.
	waitDuration time.Duration
}

func (p *linkPass) runPass(ctx context.Context, now time.Time) error {
	r, collection, startTime := p.request, p.collection, time.Now()
	stateView := r.Replica.OpenView(raftgroup.GetIndexID(collection.Shard))
	defer stateView.Close()
	err := r.ConfirmGroups(ctx, raftgroup.Access, raftgroup.Durability)
	if p.waitDuration = time.Since(startTime); err != nil {
		return err
	}
	p.isReferenced, p.isInferred = map[content.Hash]bool{}, map[content.Hash]bool{}
	err = index.ScanLinkRecords(stateView, collection.Id, func(hash []byte, record *pb.IndexLinkRecord) {
		p.isReferenced[content.Hash(hash)] = false
		if record.Target.IsInferred {
			p.isInferred[content.Hash(hash)] = true
		}
	})
	if err == nil {
		shard := pacedReader{stateView, ctx, p.limiter, &p.waitDuration}
		durability := pacedReader{r.Replica.GetReader(raftgroup.Durability), ctx, p.limiter, &p.waitDuration}
		err = scanReferencedLinks(r.Core, shard, durability, collection, func(link *pb.FileVersion) error { return p.addLink(ctx, link) })
	}
	if err == nil {
		err = p.loadBatch(ctx)
	}
	if err != nil || now.Sub(p.state.sweepTime) < linkSweepInterval {
		return err
	}
	return p.deleteUnreferenced(ctx, now, stateView.AppliedIndex)
}

func (p *linkPass) addLink(ctx context.Context, link *pb.FileVersion) error {
	hash := content.Hash(link.Hash)
	_, isStored := p.isReferenced[hash]
	if isStored {
		p.isReferenced[hash] = true
	}
	if !isStored || p.isInferred[hash] {
		p.batch = append(p.batch, link)
	}
	if len(p.batch) < maxTargetBatchCount {
		return ctx.Err()
	}
	return p.loadBatch(ctx)
}

func (p *linkPass) loadBatch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, linkBatchTimeout)
	defer cancel()
	startTime := time.Now()
	err := p.loadTargets(ctx, p.batch)
	p.waitDuration += time.Since(startTime)
	for _, link := range p.batch {
		if p.TargetByHash[string(link.Hash)] == nil {
			p.hasUnknownTargets = true
			continue
		}
		p.isReferenced[content.Hash(link.Hash)] = true
		delete(p.isInferred, content.Hash(link.Hash))
	}
	p.batch = nil
	clear(p.TargetByHash)
	return err
}

// deleteUnreferenced deletes the targets that neither this pass nor the previous sweep has found a reference to.
func (p *linkPass) deleteUnreferenced(ctx context.Context, now time.Time, logIndex uint64) error {
	var hashes [][]byte
	for _, hash := range p.state.unreferenced {
		if isReferenced, isStored := p.isReferenced[hash]; isStored && !isReferenced {
			hashes = append(hashes, hash[:])
		}
	}
	for batch := range slices.Chunk(hashes, index.MaxBatchChangeCount) {
		change := &pb.IndexLinkTargets{DeletedHashes: batch, ReadIndex: p.state.sweepIndex}
		if err := changeLinkTargets(ctx, p.request.Core, p.collection, change); err != nil {
			return err
		}
	}
	p.state.unreferenced, p.state.sweepTime, p.state.sweepIndex = nil, now, logIndex
	for hash, isReferenced := range p.isReferenced {
		if !isReferenced {
			p.state.unreferenced = append(p.state.unreferenced, hash)
		}
	}
	return nil
}

// scanReferencedLinks visits the links among the entries and items in shard, and among the durable copies.
func scanReferencedLinks(core *view.Core, shard, durability kv.Reader, collection *pb.Collection, visit func(*pb.FileVersion) error) (err error) {
	projects, err := sharing.ListProjects(core.Replica.GetReader(raftgroup.Access), func(project *pb.Project) bool {
		return slices.Contains(project.CollectionIds, collection.Id)
	})
	for i := 0; i < len(projects) && err == nil; i++ {
		err = index.ScanItemLinks(shard, projects[i].Id, collection.Id, visit)
	}
	if err == nil {
		err = index.ScanEntryLinks(shard, collection.Id, visit)
	}
	if err != nil {
		return err
	}
	copies, err := contentstate.NewCopyCursor(durability, collection.Id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, copies.Close()) }()
	for isValid := copies.Seek(nil); isValid; isValid = copies.Next() {
		durableCopy, err := copies.GetCopy()
		if err != nil {
			return err
		}
		for _, file := range contentstate.ListVersionsByType(durableCopy) {
			if file.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
				continue
			}
			if err := visit(file); err != nil {
				return err
			}
		}
	}
	return nil
}
