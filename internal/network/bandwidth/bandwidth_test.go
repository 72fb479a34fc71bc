package bandwidth

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// slowCore delays every grant by a second.
type slowCore struct {
	grpc.ClientConnInterface
	grantCount atomic.Int64
}

func (c *slowCore) Invoke(_ context.Context, _ string, _, response any, _ ...grpc.CallOption) error {
	c.grantCount.Add(1)
	response.(*pb.AcquireBandwidthResponse).DelayNs = int64(time.Second)
	return nil
}

func TestLimiterBooksOnlyTwoPiecesAheadInEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := &slowCore{}
		limiter := NewLimiter(core)
		var waiting errgroup.Group
		for range 10 {
			waiting.Go(func() error { return limiter.WaitToSend(t.Context(), PieceSize) })
			waiting.Go(func() error { return limiter.WaitToReceive(t.Context(), PieceSize) })
		}
		synctest.Wait()
		require.EqualValues(t, 4, core.grantCount.Load())
		require.NoError(t, waiting.Wait())
		require.NoError(t, limiter.WaitToSend(t.Context(), 10*PieceSize))
	})
}
