package stripereader

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
)

func TestBalancedReadTakesOnlyWholeRowsFromIdleParity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowSize, partialSize = 4 << 20, 1 << 20
		payload := newPayload(4 * rowSize)
		stripe, reader := stripetest.Encode(1, defaultLayout, payload), New()
		for _, group := range stripe.Manifest.Groups[:2] {
			reader.getStore(group).AddLoad(rowSize)
		}
		var sizes [10]atomic.Uint64
		var visitedSize atomic.Int64
		ranges := coverPayload(2*rowSize + partialSize)
		require.NoError(t, reader.Read(t.Context(), Request{
			Stripe: stripe.Manifest, Ranges: ranges, IdleTimeout: 10 * time.Second, BalancesLoad: true,
			Open: func(ctx context.Context, groupIndex int, requested []*pb.ByteRange) (io.ReadCloser, error) {
				for _, next := range requested {
					sizes[groupIndex].Add(next.Length)
				}
				return stripe.Open(ctx, groupIndex, requested)
			},
			Visit: func(batch *Batch) error {
				for _, i := range batch.Indexes {
					assert.True(t, bytes.Equal(payload[ranges[i].Offset:ranges[i].getEnd()], batch.GetData(i)))
					visitedSize.Add(int64(ranges[i].Size))
				}
				return nil
			},
		}))
		require.EqualValues(t, 2*rowSize+partialSize, visitedSize.Load())
		require.Equal(t, visitedSize.Load(), stripe.RequestedSize.Load())
		require.LessOrEqual(t, int(sizes[0].Load()+sizes[1].Load()), partialSize)
		require.EqualValues(t, 2*rowSize/4, sizes[8].Load()+sizes[9].Load())
	})
}
