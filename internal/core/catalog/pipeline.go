package catalog

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/access/sharing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/index"
	"github.com/fedstore/fedstore/internal/pb"
)

const (
	// windowBytes bounds the unacknowledged batches of one publisher at this core, and so what a
	// rescan can queue ahead of other publishers. It is about 32,000 changes: 300,000 a second at a
	// commit latency of 100 ms.
	windowBytes = 2 << 20
	// maxPendingBatchCount bounds them by count; a small batch takes this share of the window.
	maxPendingBatchCount = 256
)

// publisherWindows maps a publisher ID to the *semaphore.Weighted that all its streams share.
type publisherWindows struct{ windows sync.Map }

func (w *publisherWindows) getWindow(publisherID uint64) *semaphore.Weighted {
	window, _ := w.windows.LoadOrStore(publisherID, semaphore.NewWeighted(windowBytes))
	return window.(*semaphore.Weighted)
}

type pendingBatch struct {
	sequence uint64
	proposal consensus.Proposal
	// future is guarded by pipeline.mutex.
	future *consensus.Future
}

func (b *pendingBatch) getWindowBytes() int64 {
	return int64(min(max(len(b.proposal.Command), windowBytes/maxPendingBatchCount), windowBytes))
}

// pipeline proposes the batches of one stream without waiting, and acknowledges them in order.
type pipeline struct {
	*server
	window *semaphore.Weighted
	// arrivals has one element for each of pending, and is closed when the stream has no more.
	arrivals chan struct{}

	// mutex also orders proposals. Each of pending holds its bytes of window.
	mutex    sync.Mutex
	pending  []*pendingBatch
	isClosed bool
}

func (s *server) PublishChanges(stream grpc.BidiStreamingServer[pb.ChangeBatch, pb.ChangeAcknowledgement]) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	r, publisher, err := s.beginAgentRequest(ctx)
	if err != nil {
		return err
	}
	p := &pipeline{server: s, window: s.windows.getWindow(publisher.Id), arrivals: make(chan struct{}, maxPendingBatchCount)}
	defer p.closePipeline()
	// The receiver blocks in Recv until this handler returns, so it cannot be waited for.
	var receiveErr error
	go func() {
		defer close(p.arrivals)
		receiveErr = p.receiveBatches(ctx, r, stream.Recv)
	}()
	for range p.arrivals {
		acknowledgement, err := p.finishOldestBatch(ctx)
		if err != nil {
			return err
		}
		if err := stream.Send(acknowledgement); err != nil {
			return err
		}
	}
	return receiveErr
}

func (p *pipeline) receiveBatches(ctx context.Context, r *request, receive func() (*pb.ChangeBatch, error)) error {
	for {
		message, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		// A stream is long-lived, so each batch is a request of its own.
		r.confirmedGroups = nil
		batch, err := r.prepareBatch(ctx, message)
		if err != nil {
			return err
		}
		if err := p.window.Acquire(ctx, batch.getWindowBytes()); err != nil {
			return err
		}
		if !p.proposeBatch(ctx, batch) {
			p.window.Release(batch.getWindowBytes())
			return nil
		}
		p.arrivals <- struct{}{}
	}
}

// prepareBatch checks that the calling agent may send message, and encodes it.
func (r *request) prepareBatch(ctx context.Context, message *pb.ChangeBatch) (*pendingBatch, error) {
	packed, err := index.PackChanges(message)
	if err != nil {
		return nil, err
	}
	changes := &pb.IndexChanges{Epoch: message.Epoch, Sequence: message.Sequence, CollectionId: message.CollectionId, PackedChanges: packed}
	var shard uint32
	err = r.checkAccess(ctx, func() error {
		reader := r.replica.GetReader(consensus.AccessGroup)
		publisher, err := getPublisher(reader, r.caller)
		if err != nil {
			return err
		}
		collection, err := sharing.GetCollection(reader, message.CollectionId)
		switch {
		case err != nil && !isRefusal(err):
			return err
		case collection.GetPublisherId() != publisher.Id || collection.GetOwner() != publisher.Owner:
			return errcode.New(errcode.Denied, "agent %q does not publish collection %d for %s", publisher.Name, message.CollectionId, publisher.Owner)
		case collection.Unpublished:
			return errcode.New(errcode.NotFound, "collection %q is unpublished", collection.Name)
		}
		changes.PublisherId, changes.Incarnation, shard = publisher.Id, collection.Incarnation, publisher.Shard
		return nil
	})
	if err != nil {
		return nil, err
	}
	proposal, err := newIndexProposal(shard, &pb.IndexCommand{Command: &pb.IndexCommand_ApplyChanges{ApplyChanges: changes}})
	return &pendingBatch{sequence: message.Sequence, proposal: proposal}, err
}

// proposeBatch returns false if the pipeline is closed.
func (p *pipeline) proposeBatch(ctx context.Context, batch *pendingBatch) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		batch.future = p.replica.ProposeAsync(ctx, batch.proposal)
		p.pending = append(p.pending, batch)
	}
	return !p.isClosed
}

func (p *pipeline) finishOldestBatch(ctx context.Context) (*pb.ChangeAcknowledgement, error) {
	p.mutex.Lock()
	oldest := p.pending[0]
	p.mutex.Unlock()
	committed, err := oldest.future.Wait(ctx)
	if errcode.Get(err) == errcode.Unavailable && ctx.Err() == nil {
		// A change of leader has put this batch ahead of its predecessor, which has now been applied.
		// The shard refused the later batches too, so all are proposed again.
		p.mutex.Lock()
		for _, batch := range p.pending {
			batch.future = p.replica.ProposeAsync(ctx, batch.proposal)
		}
		p.mutex.Unlock()
		committed, err = oldest.future.Wait(ctx)
	}
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	p.pending[0], p.pending = nil, p.pending[1:]
	p.mutex.Unlock()
	p.window.Release(oldest.getWindowBytes())
	return &pb.ChangeAcknowledgement{Sequence: oldest.sequence, Position: &pb.Position{Group: oldest.proposal.Group, Index: committed.Index}}, nil
}

func (p *pipeline) closePipeline() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, batch := range p.pending {
		p.window.Release(batch.getWindowBytes())
	}
	p.pending, p.isClosed = nil, true
}
