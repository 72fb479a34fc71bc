package publishing

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// confirmBatches returns receive, except that each batch follows a linearizable read of the access group that
// began after its arrival. The batches that arrive during one read share the next, and one that names a
// recent read needs none. ctx must end.
func confirmBatches(
	ctx context.Context, core *view.Core, receive func() (*pb.ChangeBatch, error),
) func() (*pb.ChangeBatch, error) {
	received, window := make(chan *pb.ChangeBatch, maxPendingBatchCount), semaphore.NewWeighted(windowBytes)
	getWeight := func(batch *pb.ChangeBatch) int64 { return int64(min(proto.Size(batch), windowBytes)) }
	var receiveErr error
	go func() {
		defer close(received)
		for receiveErr == nil {
			var batch *pb.ChangeBatch
			if batch, receiveErr = receive(); receiveErr != nil {
				return
			}
			if receiveErr = window.Acquire(ctx, getWeight(batch)); receiveErr != nil {
				return
			}
			select {
			case received <- batch:
			case <-ctx.Done():
				receiveErr = ctx.Err()
			}
		}
	}()
	confirmedCount := 0
	return func() (*pb.ChangeBatch, error) {
		batch, isOpen := <-received
		if !isOpen {
			return nil, receiveErr
		}
		window.Release(getWeight(batch))
		if confirmedCount > 0 {
			confirmedCount--
			return batch, nil
		}
		if index := batch.ConfirmedAccessIndex; index != 0 && index <= core.Replica.GetAppliedIndex(raftgroup.Access) {
			return batch, nil
		}
		confirmedCount = len(received)
		return batch, core.Replica.WaitLinearizable(ctx, raftgroup.Access)
	}
}
