package store

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// budgetRecorder is a core that grants every AcquireBandwidth at once.
type budgetRecorder struct {
	grpc.ClientConnInterface
	sendBytes atomic.Uint64
}

func (r *budgetRecorder) Invoke(_ context.Context, _ string, request, _ any, _ ...grpc.CallOption) error {
	acquisition, _ := request.(*pb.AcquireBandwidthRequest)
	r.sendBytes.Add(acquisition.GetSendBytes())
	return nil
}

func TestReadForARegenerationTakesTheRepairBudget(t *testing.T) {
	recorder := &budgetRecorder{}
	f := startFixture(t, func(s *server) func(context.Context) error {
		s.groups.limiter = bandwidth.NewLimiter(recorder)
		return s.runLoops
	})
	stripe, stream := f.reserveAndUpload(100_000)
	f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
		stripe.State = pb.StripeState_STRIPE_STATE_COMMITTED
	})
	f.requireReadable(stripe, stream)
	require.Zero(t, recorder.sendBytes.Load())

	var receivedBytes atomic.Int64
	response, err := storeclient.ReadGroup(storeclient.WithRepairTraffic(t.Context(), &receivedBytes), f.dialer,
		stripe.Groups[0], &pb.ReadGroupRequest{
			StripeId: stripe.Id, Ranges: []*pb.ByteRange{{Length: 1000}}, Name: storetest.ReadableName, File: &pb.FileVersion{},
		})
	require.NoError(t, err)
	defer response.Close()
	_, err = io.ReadAll(response)
	require.NoError(t, err)
	require.EqualValues(t, 1000, recorder.sendBytes.Load())
	require.EqualValues(t, 1000, receivedBytes.Load())
}
