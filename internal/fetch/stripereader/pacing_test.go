package stripereader

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader/stripetest"
)

func TestPacedReadHedgesOnlyALongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := newPayload(1 << 20)
		stripe := stripetest.Encode(1, defaultLayout, payload)
		stripe.SetFault(stripetest.Slow, 1)
		request := Request{
			Stripe: stripe.Manifest, Ranges: coverPayload(len(payload)), IdleTimeout: time.Hour, IsPaced: true,
			Visit: func(*Batch) error { return nil },
			Open: func(ctx context.Context, groupIndex int, ranges []*pb.ByteRange) (io.ReadCloser, error) {
				if groupIndex == 0 {
					time.Sleep(15 * time.Second)
				}
				return stripe.Open(ctx, groupIndex, ranges)
			},
		}
		require.NoError(t, New().Read(t.Context(), request))
		require.EqualValues(t, len(payload)/8*7, stripe.RequestedSize.Load(), "bytes from the stores but the slow one")

		stripe.SetFault(stripetest.Silent, 1)
		request.Open = stripe.Open
		start := time.Now()
		require.NoError(t, New().Read(t.Context(), request))
		require.Less(t, time.Since(start), pacedHedgeDelay+time.Second)
	})
}
