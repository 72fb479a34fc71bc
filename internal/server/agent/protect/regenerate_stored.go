package protect

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxUnpacedBytes is about how much of a remainder is requested at once, after its budget has been acquired.
const maxUnpacedBytes = 16 << 20

// storedStripeReader implements storedReader for a stripe that has lost one group.
type storedStripeReader struct {
	*regenerator
	opened         *openedStripe
	lostGroupIndex int
	// readBytes is the traffic of all calls of readCiphertext, without hedged requests.
	readBytes uint64
}

func (s *storedStripeReader) readCiphertext(
	ctx context.Context, ranges []stripereader.Range, visit func(int, []byte) bool,
) error {
	stripe := proto.CloneOf(s.opened.stripe)
	stripe.Groups[s.lostGroupIndex].Unavailable = true
	pacer := bandwidth.NewPacer(s.limiter.WaitToReceive, getReadBytes(s.opened.geometry, s.lostGroupIndex, ranges))
	for first, end := 0, 0; first < len(ranges); first = end {
		var readBytes uint64
		for ; end < len(ranges) && readBytes < maxUnpacedBytes; end++ {
			readBytes += getReadBytes(s.opened.geometry, s.lostGroupIndex, ranges[end:end+1])
		}
		if err := pacer.WaitForBytes(ctx, int(readBytes)); err != nil {
			return err
		}
		s.readBytes += readBytes
		visitBatch := func(batch *stripereader.Batch) error {
			for _, index := range batch.Indexes {
				if !visit(first+index, batch.GetData(index)) {
					batch.Reject(index)
				}
			}
			return nil
		}
		var receivedBytes atomic.Int64
		err := s.engine.ReadPacedPayload(storeclient.WithRepairTraffic(ctx, &receivedBytes), s.opened.scope.collectionName,
			stripe, ranges[first:end], s.getIdleTimeout(), visitBatch)
		// The read of a store that waits long for its budget is hedged.
		if hedgedBytes := int(receivedBytes.Load()) - int(readBytes); err == nil && hedgedBytes > 0 {
			err = s.limiter.WaitToReceive(ctx, hedgedBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getIdleTimeout suits the source with the lowest repair budget.
func (s *storedStripeReader) getIdleTimeout() (timeout time.Duration) {
	for groupIndex, group := range s.opened.stripe.GetGroups() {
		if groupIndex != s.lostGroupIndex {
			budget := placement.GetRepairBudget(s.runtime.Trust.GetSite(group.GetSite()))
			timeout = max(timeout, bandwidth.GetIdleTimeout(budget))
		}
	}
	return timeout
}

func (s *storedStripeReader) listSuccessorBlocks(
	ctx context.Context, file *pb.FileVersion, first, end uint64,
) ([]blob.Node, error) {
	request := &pb.PlanBlobsRequest{CollectionId: s.opened.stripe.GetCollectionId(), Files: []*pb.FileVersion{file}}
	response, err := CallCore(ctx, pb.NewBlobsClient(s.runtime.Core).PlanBlobs, request)
	successor := response.GetPlans()[0].GetPredecessor()
	if successor == nil {
		return nil, err
	}
	table, err := s.engine.OpenTable(ctx, s.opened.scope.collectionName, successor)
	if err != nil {
		return nil, err
	}
	for nodes := slices.Clone(table.RootChildren); ; {
		nodes = slices.DeleteFunc(nodes, func(node blob.Node) bool {
			nodeFirst, nodeEnd := node.GetBlockRange(successor.GetSize())
			return node.IsHole() || nodeEnd <= first || nodeFirst >= end
		})
		if len(nodes) == 0 || nodes[0].Tier == 0 {
			return nodes, nil
		}
		children, err := table.ReadPages(ctx, nodes)
		if err != nil {
			return nil, err
		}
		nodes = slices.Concat(children...)
	}
}
