package publishing

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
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

// pendingBatch has been proposed, and holds windowBytes of its publisher's window.
type pendingBatch struct {
	group       raftgroup.ID
	sequence    uint64
	windowBytes int64
	future      *consensus.Future
}

// PublishChanges proposes each batch without waiting for its predecessor, and acknowledges in order.
func (s *Service) PublishChanges(stream grpc.BidiStreamingServer[pb.ChangeBatch, pb.ChangeAcknowledgement]) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	r, publisher, err := beginAgentRequest(ctx, s.core)
	if err != nil {
		return err
	}
	window, pending := s.windows.getWindow(publisher.Id), make(chan pendingBatch, maxPendingBatchCount)
	var receiveErr error
	go func() {
		receiveErr = proposeBatches(ctx, r, confirmBatches(ctx, s.core, stream.Recv), window, pending)
		close(pending)
		// Recv blocks until the handler returns, so this goroutine releases what the handler leaves.
		<-ctx.Done()
		for batch := range pending {
			window.Release(batch.windowBytes)
		}
	}()
	sendWindow := streamWindow{largeStreamCount: &s.largeStreamCount}
	defer sendWindow.recordBatch(0)
	for batch := range pending {
		committed, err := batch.future.Wait(ctx)
		window.Release(batch.windowBytes)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := stream.Send(&pb.ChangeAcknowledgement{
			Sequence: batch.sequence, Position: &pb.Position{Group: batch.group, Index: committed.Index},
			WindowBytes: sendWindow.recordBatch(batch.windowBytes),
		}); err != nil {
			return err
		}
	}
	return cmp.Or(receiveErr, ctx.Err())
}

func proposeBatches(ctx context.Context, r *view.Request, receive func() (*pb.ChangeBatch, error), window *semaphore.Weighted, pending chan<- pendingBatch) error {
	for {
		message, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		r.ConfirmedGroups = []raftgroup.ID{raftgroup.Access} // by receive
		proposal, err := prepareBatch(ctx, r, message)
		if err != nil {
			return err
		}
		weight := int64(min(max(proto.Size(proposal.Message), windowBytes/maxPendingBatchCount), windowBytes))
		if err := window.Acquire(ctx, weight); err != nil {
			return err
		}
		// The window admits no more batches than the channel holds.
		pending <- pendingBatch{
			group: proposal.Group, sequence: message.Sequence, windowBytes: weight, future: r.Replica.ProposeAsync(ctx, proposal),
		}
	}
}

// prepareBatch checks that the calling agent may send message, and encodes it.
func prepareBatch(ctx context.Context, r *view.Request, message *pb.ChangeBatch) (consensus.Proposal, error) {
	packed, err := index.PackChanges(message)
	if err != nil {
		return consensus.Proposal{}, err
	}
	changes := &pb.IndexChanges{Epoch: message.Epoch, Sequence: message.Sequence, CollectionId: message.CollectionId, PackedChanges: packed}
	var shard uint32
	err = r.CheckAccess(ctx, func() error {
		reader := r.Replica.GetCachedReader(raftgroup.Access)
		publisher, err := view.GetPublisher(reader, r.Caller)
		if err != nil {
			return err
		}
		collection, err := sharing.GetCollection(reader, message.CollectionId)
		switch {
		case err != nil && !errcode.IsRefusal(err):
			return err
		case collection.GetPublisherId() != publisher.Id || collection.GetOwner() != publisher.Owner:
			return errcode.New(errcode.Denied, "agent %q does not publish collection %d for %s", publisher.Name, message.CollectionId, publisher.Owner)
		case message.MoveCount != collection.MoveCount:
			return errcode.New(errcode.Conflict, "collection %q has move count %d, not %d: it has moved during the scan, "+
				"or the agent's release has no --move and needs an upgrade", collection.Name, collection.MoveCount, message.MoveCount)
		case collection.Unpublished:
			return errcode.New(errcode.NotFound, "collection %q is unpublished", collection.Name)
		case message.Incarnation != nil && *message.Incarnation != collection.Incarnation:
			return errcode.New(errcode.NotFound, "collection %q was unpublished after the scan of batch %d: it has "+
				"incarnation %d, not %d", collection.Name, message.Sequence, collection.Incarnation, *message.Incarnation)
		}
		changes.PublisherId, changes.Incarnation, shard = publisher.Id, collection.Incarnation, collection.Shard
		changes.MoveCount = collection.MoveCount
		if r.StoresLinkTargets(collection) {
			changes.LinkTargets = message.LinkTargets
		}
		if r.Replica.GetVersion(raftgroup.GetIndexID(shard)) >= version.V5 {
			changes.ScanPhase = *cmp.Or(message.ScanPhase, pb.ScanPhase_SCAN_PHASE_COMPLETE.Enum())
			changes.SkippedPaths, changes.AccessIndex = message.SkippedPaths, r.Replica.GetAppliedIndex(raftgroup.Access)
		}
		return nil
	})
	if err == nil && r.Replica.GetVersion(raftgroup.GetIndexID(shard)) >= version.V5 {
		changes.ArchivedChangeIndexes, err = archived.ListArchivedChanges(r.Replica.GetReader(raftgroup.Durability), message)
	}
	if err != nil {
		return consensus.Proposal{}, err
	}
	return view.NewIndexProposal(shard, &pb.IndexCommand{Command: &pb.IndexCommand_ApplyChanges{ApplyChanges: changes}}), nil
}
