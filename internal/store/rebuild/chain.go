package rebuild

import (
	"bytes"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/bufferpool"
	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/repair/bandwidth"
)

// decodeChunkInChain has k stores decode the chunk in turn, so that each link carries it once.
func (t *transfer) decodeChunkInChain(ctx context.Context, c *chunk) (err error) {
	chain := &pb.DecodeChain{DecodedGroupIndex: uint32(t.groupIndex)}
	excluded := make([]bool, len(c.slices))
	excluded[t.groupIndex] = true
	for range t.geometry.GetDataGroupCount() {
		groupIndex, release := t.claimSource(excluded, c.size)
		defer release()
		chain.SourceGroupIndexes = append(chain.SourceGroupIndexes, uint32(groupIndex))
	}
	// The busiest site comes first, where it need not receive.
	slices.Reverse(chain.SourceGroupIndexes)
	c.slices[t.groupIndex], err = t.readChunk(ctx, c, chain.SourceGroupIndexes[len(chain.SourceGroupIndexes)-1], chain)
	return err
}

// DecodePartially serves the link of request's decode chain at which the caller's group is. It returns,
// in a pooled buffer, the sum of the terms up to the caller's, whose bytes readOwnRange supplies.
func (f *Fetcher) DecodePartially(ctx context.Context, stripe *pb.Stripe, request *pb.ReadGroupRequest, readOwnRange func(io.Writer) error) ([]byte, error) {
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil {
		return nil, err
	}
	sourceIndexes := request.GetDecodeChain().GetSourceGroupIndexes()
	position := slices.Index(sourceIndexes, request.GetGroupIndex())
	if position < 0 || int(slices.Max(sourceIndexes)) >= geometry.GetGroupCount() || len(request.GetRanges()) != 1 || request.GetRanges()[0].GetLength() > bandwidth.PieceSize {
		return nil, errcode.New(errcode.Invalid, "a decode chain needs group %d among its sources %v, and one range of at most %d bytes",
			request.GetGroupIndex(), sourceIndexes, bandwidth.PieceSize)
	}
	size := int(request.GetRanges()[0].GetLength())
	own := bufferpool.Get(size)
	defer bufferpool.Put(own)
	var sum []byte
	reading, ctx := errgroup.WithContext(ctx)
	reading.Go(func() error { return readOwnRange(bytes.NewBuffer(own[:0])) })
	reading.Go(func() (err error) {
		if position == 0 {
			sum = bufferpool.Get(size)
			clear(sum)
			return nil
		}
		if err := f.limiter.WaitToReceive(ctx, size); err != nil {
			return err
		}
		upstream := proto.CloneOf(request)
		upstream.GroupIndex = sourceIndexes[position-1]
		sum, err = f.readRange(ctx, stripe, upstream)
		return err
	})
	if err = reading.Wait(); err == nil {
		err = geometry.AddDecodingTerm(sum, own, request.GetGroupIndex(), request.GetDecodeChain().GetDecodedGroupIndex(), sourceIndexes)
	}
	if err != nil {
		bufferpool.Put(sum)
		return nil, err
	}
	return sum, nil
}
