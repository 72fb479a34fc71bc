package rebuild

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// prepareTimeout covers the agent's batch delay and the replacement of a silent key holder.
const prepareTimeout = 10 * time.Second

// PrepareTask announces a regeneration to its owner, and reports whether that refused it. The agent
// then unwraps the seeds of many tasks together, and before they hold any budget.
func (f *Fetcher) PrepareTask(ctx context.Context, task *pb.RepairTask) (isRefused bool) {
	pending := task.GetPlacements()[0]
	regeneration := &pb.Regeneration{StripeId: task.GetStripe().GetId(), GroupIndex: pending.GetGroupIndex(), LogIndex: pending.GetLogIndex()}
	return pending.GetMethod() == pb.RepairMethod_REPAIR_METHOD_REGENERATE && <-f.preparer.queueRegeneration(ctx, task.GetOwner(), regeneration)
}

func (f *Fetcher) prepareRegenerations(ctx context.Context, owner *pb.Subject, regenerations []*pb.Regeneration) (refusedIndexes []uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	ctx, stop := f.watchSite(ctx, owner.GetSite(), &watchdog.Clock{})
	defer stop()
	err = f.callOwner(owner, func(target transport.Target) (err error) {
		refusedIndexes, err = storeclient.PrepareRegenerations(ctx, f.dialer, target, regenerations)
		return err
	})
	return refusedIndexes, err
}

// preparer sends one request at a time to each owner, with the regenerations that were queued meanwhile.
type preparer struct {
	sendRequest func(context.Context, *pb.Subject, []*pb.Regeneration) (refusedIndexes []uint32, err error)

	mutex sync.Mutex
	// queues has a key for each owner whose drainQueue is running.
	queues map[ownerKey][]preparation
}

type ownerKey struct{ site, name string }

type preparation struct {
	regeneration *pb.Regeneration
	isRefused    chan bool
}

// queueRegeneration returns a channel that receives whether owner refused. Other regenerations may be sent
// with ctx too.
func (p *preparer) queueRegeneration(ctx context.Context, owner *pb.Subject, regeneration *pb.Regeneration) <-chan bool {
	key, isRefused := ownerKey{owner.GetSite(), owner.GetName()}, make(chan bool, 1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue, isDraining := p.queues[key]
	p.queues[key] = append(queue, preparation{regeneration, isRefused})
	if !isDraining {
		go p.drainQueue(ctx, owner, key)
	}
	return isRefused
}

func (p *preparer) takeQueue(key ownerKey) []preparation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := p.queues[key]
	p.queues[key] = nil
	if queue == nil {
		delete(p.queues, key)
	}
	return queue
}

// drainQueue refuses nothing after a failure, since the request for a group needs no preparation.
func (p *preparer) drainQueue(ctx context.Context, owner *pb.Subject, key ownerKey) {
	var err error
	for queue := p.takeQueue(key); queue != nil; queue = p.takeQueue(key) {
		for batch := range slices.Chunk(queue, storeclient.MaxPreparedCount) {
			var regenerations []*pb.Regeneration
			for _, queued := range batch {
				regenerations = append(regenerations, queued.regeneration)
			}
			var refusedIndexes []uint32
			if err == nil {
				refusedIndexes, err = p.sendRequest(ctx, owner, regenerations)
			}
			for index, queued := range batch {
				queued.isRefused <- slices.Contains(refusedIndexes, uint32(index))
			}
		}
	}
}
