package fragment

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// delayedCore answers after delay, with err or logIndex.
type delayedCore struct {
	pb.DurabilityClient
	delay    time.Duration
	logIndex uint64
	err      error
}

func (c delayedCore) GetStripe(ctx context.Context, _ *pb.GetStripeRequest, _ ...grpc.CallOption) (*pb.GetStripeResponse, error) {
	if err := errors.Join(timing.Sleep(ctx, c.delay), c.err); err != nil {
		return nil, err
	}
	return &pb.GetStripeResponse{LogIndex: c.logIndex}, nil
}

func TestStoreAsksAnotherCoreWhileItsOwnLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ownIndex, otherIndex, roundTrip, lag = 1, 2, 50 * time.Millisecond, 10 * time.Second
		var otherErr error
		lookups := stripeLookups{selectOtherCore: func() pb.DurabilityClient {
			return delayedCore{delay: roundTrip, logIndex: otherIndex, err: otherErr}
		}}
		requireAnswer := func(request *pb.GetStripeRequest, ownDelay time.Duration, expectedIndex uint64, expectedDuration time.Duration) {
			t.Helper()
			start := time.Now()
			response, err := lookups.getStripe(t.Context(), delayedCore{delay: ownDelay, logIndex: ownIndex}, request)
			require.NoError(t, err)
			require.Equal(t, expectedIndex, response.LogIndex)
			require.Equal(t, expectedDuration, time.Since(start))
			synctest.Wait()
		}
		requireAnswer(&pb.GetStripeRequest{}, hedgeDelay/2, ownIndex, hedgeDelay/2)
		requireAnswer(&pb.GetStripeRequest{}, lag, otherIndex, hedgeDelay+roundTrip)
		requireAnswer(&pb.GetStripeRequest{}, lag, otherIndex, roundTrip)
		requireAnswer(&pb.GetStripeRequest{RequireAgreement: true}, lag, ownIndex, lag)
		requireAnswer(&pb.GetStripeRequest{}, hedgeDelay/2, ownIndex, hedgeDelay/2)
		otherErr = errors.New("the other core has failed")
		requireAnswer(&pb.GetStripeRequest{}, lag, ownIndex, lag)
	})
}
