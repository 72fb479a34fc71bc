package protect

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// lastRoomClient refuses every reservation but the first, which it answers only after a refusal.
type lastRoomClient struct {
	pb.DurabilityClient
	requestCount atomic.Int32
	refused      oneTimeSignal
}

func (c *lastRoomClient) ReserveStripes(
	ctx context.Context, request *pb.ReserveStripesRequest, _ ...grpc.CallOption,
) (*pb.ReserveStripesResponse, error) {
	if c.requestCount.Add(1) > 1 {
		defer c.refused.fire()
		return nil, errcode.New(errcode.Placement, "no room is left")
	}
	if err := c.refused.wait(ctx); err != nil {
		return nil, err
	}
	return c.DurabilityClient.ReserveStripes(ctx, request)
}

func TestRefusalOfAConcurrentReservationSparesTheGrantedOne(t *testing.T) {
	f := newFixture(t, 4, 2, 2)
	f.limits.maxRecordCount = 2
	f.addFiles(100, 100, 100, 100, 100, 100)
	client := &lastRoomClient{DurabilityClient: pb.NewDurabilityClient(f.runtime.Core), refused: newSignal()}
	final, err := f.runPipeline(t.Context(), client, func(*jobPipeline) {})
	require.Equal(t, errcode.Placement, errcode.Get(err))
	require.EqualValues(t, 2, final.FileCount)
}
